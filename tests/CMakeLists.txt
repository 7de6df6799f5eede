find_package(GTest CONFIG REQUIRED)
find_package(rapidcheck CONFIG REQUIRED)
find_package(benchmark CONFIG REQUIRED)

# Test doubles that the unit tests and the simulator share.
file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(test_support PUBLIC sitelog_ledger)
target_compile_definitions(test_support INTERFACE SITELOG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

add_library(unit_main STATIC unit_main.cpp)
target_link_libraries(unit_main PUBLIC GTest::gmock)

# The files under unit/<module>/ become the executable <module>_test.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  get_filename_component(module ${directory} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE sitelog_${module} test_support unit_main rapidcheck)
  add_test(NAME ${module}_test COMMAND ${module}_test)
  set_tests_properties(${module}_test PROPERTIES ENVIRONMENT RC_PARAMS=seed=1)
endforeach()

file(GLOB subdirectory_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file ${subdirectory_lists})
  get_filename_component(directory ${list_file} DIRECTORY)
  add_subdirectory(${directory})
endforeach()
