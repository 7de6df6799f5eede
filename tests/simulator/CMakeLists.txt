file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(simulator_library STATIC ${sources})
target_link_libraries(simulator_library PUBLIC sitelog_node test_support CLI11::CLI11)
# The mutated simulators share this object file.
add_library(simulator_main OBJECT main.cpp)
target_link_libraries(simulator_main PRIVATE simulator_library)
add_executable(simulator $<TARGET_OBJECTS:simulator_main>)
target_link_libraries(simulator PRIVATE simulator_library)

cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR seed_count "${core_count} * 150")
add_test(NAME simulator COMMAND simulator --seeds ${seed_count})
add_test(NAME simulator_determinism COMMAND simulator --first-seed 1000000 --seeds 20 --repeat)
add_test(NAME simulator_quarantine_seeds COMMAND simulator --reuse-quarantined-log --seeds 32)
add_test(NAME simulator_seed_4319 COMMAND simulator --first-seed 4319 --seeds 1)
add_test(NAME simulator_seed_800205 COMMAND simulator --first-seed 800205 --seeds 1)
add_test(NAME simulator_seed_803317 COMMAND simulator --first-seed 803317 --seeds 1)
add_test(NAME simulator_seed_804956 COMMAND simulator --first-seed 804956 --seeds 1)

# These take minutes, so each of their seeds is a test of its own.
set(site_return_test_shard_count 10)
set(site_loss_rule_test_shard_count 4)

file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.cpp)
list(TRANSFORM names REPLACE "_test\\.cpp$" "")
foreach(name ${names})
  add_executable(${name}_test ${name}_test.cpp)
  target_link_libraries(${name}_test PRIVATE simulator_library GTest::gmock_main)
  add_sharded_test(simulator_${name} ${name}_test)
endforeach()
target_link_libraries(prediction_test PRIVATE sitelog_admin)

include(mutations.cmake)
