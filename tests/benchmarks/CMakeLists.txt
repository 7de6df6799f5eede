add_executable(log_write_benchmark log_write_benchmark.cpp)
target_link_libraries(log_write_benchmark PRIVATE sitelog_log CLI11::CLI11 PkgConfig::jemalloc)

add_executable(link_benchmark link_benchmark.cpp)
target_link_libraries(link_benchmark PRIVATE sitelog_local_cluster CLI11::CLI11 PkgConfig::jemalloc)

add_executable(transport_benchmark transport_benchmark.cpp)
target_link_libraries(transport_benchmark PRIVATE sitelog_net test_support benchmark::benchmark_main PkgConfig::jemalloc)

add_executable(packet_link packet_link.cpp)

add_executable(transfer_floor_benchmark transfer_floor_benchmark.cpp)
target_link_libraries(transfer_floor_benchmark PRIVATE sitelog_net sitelog_env)

add_executable(frame_benchmark frame_benchmark.cpp)
target_link_libraries(frame_benchmark PRIVATE sitelog_store benchmark::benchmark_main PkgConfig::jemalloc)
