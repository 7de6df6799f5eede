# The tests preload this library into nodes; support/disk.py controls it.
add_library(disk_faults MODULE support/disk_faults.cpp)
target_compile_options(disk_faults PRIVATE -U_FILE_OFFSET_BITS)  # It defines both pread and pread64.
target_link_libraries(disk_faults PRIVATE ${CMAKE_DL_LIBS})

# support/clocks.py preloads this library.
add_library(shifted_clock MODULE support/shifted_clock.cpp)
