# slow_disk.cpp holds this library as data, so that a copy of the one binary can run a local cluster.
add_library(disk_delay MODULE ${PROJECT_SOURCE_DIR}/src/tools/disk_delay/preload.cpp)
target_include_directories(disk_delay PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(disk_delay PRIVATE -fno-sanitize=all -U_FILE_OFFSET_BITS)
target_link_options(disk_delay PRIVATE -fno-sanitize=all -s)
add_dependencies(sitelog_local_cluster disk_delay)
set_source_files_properties(
  ${PROJECT_SOURCE_DIR}/src/tools/local_cluster/slow_disk.cpp
  PROPERTIES OBJECT_DEPENDS ${PROJECT_BINARY_DIR}/libdisk_delay.so
             COMPILE_DEFINITIONS SITELOG_DISK_DELAY_LIBRARY="${PROJECT_BINARY_DIR}/libdisk_delay.so")
