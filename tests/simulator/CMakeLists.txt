file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(simulator_library STATIC ${sources})
target_link_libraries(simulator_library PUBLIC sitelog_node test_support)
use_precompiled_headers(simulator_library base)
if(NOT SITELOG_SANITIZER)
  target_link_libraries(simulator_library PUBLIC PkgConfig::jemalloc)  # Copying messages dominates a run.
endif()

add_executable(simulator main.cpp)
target_link_libraries(simulator PRIVATE simulator_library CLI11::CLI11)

cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR seed_count "${core_count} * 100")
add_test(NAME simulator COMMAND simulator --seeds ${seed_count})
add_test(NAME simulator_seed_2476 COMMAND simulator --first-seed 2476 --seeds 1)
# An open bug; see journal/bugs/late-simulator-failures.md. The test passes while the seed shows it.
add_test(NAME simulator_open_seed_3007941 COMMAND simulator --first-seed 3007941 --seeds 1)
set_tests_properties(simulator_open_seed_3007941 PROPERTIES PASS_REGULAR_EXPRESSION "violation: epoch 3 weakens the rule")
add_test(NAME simulator_determinism COMMAND simulator --first-seed 1000000 --seeds 20 --repeat)

set(SITELOG_SIMULATOR_TESTS "*" CACHE STRING "The files NAME_test.cpp in simulator_test, as a list of patterns for NAME")
list(TRANSFORM SITELOG_SIMULATOR_TESTS APPEND "_test.cpp" OUTPUT_VARIABLE patterns)
file(GLOB test_sources CONFIGURE_DEPENDS ${patterns})
add_executable(simulator_test ${test_sources})
target_link_libraries(simulator_test PRIVATE simulator_library sitelog_admin GTest::gmock_main)
use_precompiled_headers(simulator_test test)
set(simulator_test_shard_count 24)
add_sharded_test(simulator_test simulator_test)
