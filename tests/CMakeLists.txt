find_package(GTest CONFIG REQUIRED)
find_package(rapidcheck CONFIG REQUIRED)
find_package(benchmark CONFIG REQUIRED)

add_precompiled_headers(test ${base_headers} <gmock/gmock.h> <gtest/gtest.h>)
target_link_libraries(test_headers PRIVATE GTest::gmock)

# Test doubles that the unit tests and the simulator share.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
list(FILTER support_sources EXCLUDE REGEX "/mutation_selector\\.cpp$")
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(test_support PUBLIC sitelog_ledger)
target_compile_definitions(test_support INTERFACE SITELOG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
use_precompiled_headers(test_support base)

# The product's reference to the selector is weak, so a linker would not take it from an archive.
add_library(mutation_selector OBJECT support/mutation_selector.cpp)
target_include_directories(mutation_selector PRIVATE ${CMAKE_CURRENT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(test_support INTERFACE $<TARGET_OBJECTS:mutation_selector>)
add_dependencies(test_support mutation_selector)

add_library(unit_main STATIC unit_main.cpp)
target_link_libraries(unit_main PUBLIC GTest::gmock)

# Adds the GoogleTest executable `target` as the test `name`, or as `name`_0, `name`_1 and so on if the
# variable `target`_shard_count is set. The remaining arguments are environment variables.
function(add_sharded_test name target)
  if(NOT DEFINED ${target}_shard_count)
    add_test(NAME ${name} COMMAND ${target})
    set_tests_properties(${name} PROPERTIES ENVIRONMENT "${ARGN}")
    return()
  endif()
  math(EXPR last_shard "${${target}_shard_count} - 1")
  foreach(shard RANGE ${last_shard})
    add_test(NAME ${name}_${shard} COMMAND ${target})
    set(environment GTEST_TOTAL_SHARDS=${${target}_shard_count} GTEST_SHARD_INDEX=${shard} ${ARGN})
    set_tests_properties(${name}_${shard} PROPERTIES ENVIRONMENT "${environment}")
  endforeach()
endfunction()

# These take minutes with a sanitizer.
set(replication_test_shard_count 4)
set(node_test_shard_count 4)
set(store_test_shard_count 8)

# unit/golden/ covers the formats of all modules.
add_library(sitelog_golden INTERFACE)
target_link_libraries(sitelog_golden INTERFACE sitelog_backup)

# The files under unit/<module>/ become the executable <module>_test.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  get_filename_component(module ${directory} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE sitelog_${module} test_support unit_main rapidcheck)
  use_precompiled_headers(${module}_test test)
  add_sharded_test(${module}_test ${module}_test RC_PARAMS=seed=1)
endforeach()

target_link_libraries(archive_test PRIVATE PkgConfig::httplib)

file(GLOB subdirectory_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file ${subdirectory_lists})
  get_filename_component(directory ${list_file} DIRECTORY)
  add_subdirectory(${directory})
endforeach()
