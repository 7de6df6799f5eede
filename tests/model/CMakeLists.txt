# The model shares no code with the product.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cpp$")
add_library(model_library STATIC ${sources})
target_include_directories(model_library PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(recovery_model main.cpp)
target_link_libraries(recovery_model PRIVATE model_library CLI11::CLI11 fmt::fmt Threads::Threads)

add_executable(model_test guard_test.cpp protocol_test.cpp)
target_link_libraries(model_test PRIVATE model_library GTest::gtest_main)
add_test(NAME model_test COMMAND model_test)
