add_executable(log_write_benchmark log_write_benchmark.cpp)
target_link_libraries(log_write_benchmark PRIVATE sitelog_log CLI11::CLI11 PkgConfig::jemalloc)

add_executable(link_benchmark link_benchmark.cpp)
target_link_libraries(link_benchmark PRIVATE sitelog_local_cluster CLI11::CLI11 PkgConfig::jemalloc)
