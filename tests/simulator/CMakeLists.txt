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
add_test(NAME simulator_seed_4319 COMMAND simulator --first-seed 4319 --seeds 1)
add_test(NAME simulator_seed_804956 COMMAND simulator --first-seed 804956 --seeds 1)

# For a bug under the README's "Known issues". The test is skipped if the seed fails with `expected_error`.
function(add_known_bug_test seed expected_error)
  add_test(NAME simulator_seed_${seed} COMMAND simulator --first-seed ${seed} --seeds 1)
  set_tests_properties(simulator_seed_${seed} PROPERTIES SKIP_REGULAR_EXPRESSION "${expected_error}")
endfunction()
add_known_bug_test(800205 "no write succeeded for 30 s after the faults ended")
add_known_bug_test(803317 "no write succeeded for 30 s after the faults ended")

# These take minutes, so each of their seeds is a test of its own.
set(site_return_shard_count 10)
set(site_loss_rule_shard_count 4)

file(GLOB names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.cpp)
list(TRANSFORM names REPLACE "_test\\.cpp$" "")
foreach(name ${names})
  add_executable(${name}_test ${name}_test.cpp)
  target_link_libraries(${name}_test PRIVATE simulator_library GTest::gmock_main)
  if(NOT DEFINED ${name}_shard_count)
    add_test(NAME simulator_${name} COMMAND ${name}_test)
    continue()
  endif()
  math(EXPR last_shard "${${name}_shard_count} - 1")
  foreach(shard RANGE ${last_shard})
    add_test(NAME simulator_${name}_${shard} COMMAND ${name}_test)
    set_tests_properties(simulator_${name}_${shard} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${${name}_shard_count};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endforeach()
target_link_libraries(prediction_test PRIVATE sitelog_admin)

include(mutations.cmake)
