# The tests preload this library into nodes; support/disk.py controls it.
add_library(disk_faults MODULE support/disk_faults.cpp)
target_compile_options(disk_faults PRIVATE -U_FILE_OFFSET_BITS)  # It defines both pread and pread64.
target_link_libraries(disk_faults PRIVATE ${CMAKE_DL_LIBS})

# test_monitor_suspension.py preloads this library.
add_library(suspension_clock MODULE support/suspension_clock.cpp)
