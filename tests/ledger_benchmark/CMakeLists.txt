add_executable(ledger_benchmark executor_benchmark.cpp ledger_benchmark.cpp)
target_link_libraries(ledger_benchmark PRIVATE sitelog_bench sitelog_execution test_support benchmark::benchmark_main
                                               PkgConfig::jemalloc)
