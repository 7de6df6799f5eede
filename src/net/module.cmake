# asio.cpp compiles Asio's non-template code once, instead of in every translation unit.
target_compile_definitions(sitelog_net PUBLIC ASIO_SEPARATE_COMPILATION ASIO_NO_DEPRECATED)
