file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(simulator_library STATIC ${sources})
target_link_libraries(simulator_library PUBLIC sitelog_node test_support CLI11::CLI11)
add_executable(simulator ${PROJECT_SOURCE_DIR}/src/base/empty.cpp)
target_link_libraries(simulator PRIVATE simulator_library)

cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR seed_count "${core_count} * 150")
add_test(NAME simulator COMMAND simulator --seeds ${seed_count})
add_test(NAME simulator_determinism COMMAND simulator --first-seed 1000000 --seeds 20 --repeat)

include(mutations.cmake)
