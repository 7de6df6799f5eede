# asio.cpp compiles Asio's non-template code once, instead of in every translation unit.
target_compile_definitions(sitelog_net PUBLIC ASIO_SEPARATE_COMPILATION ASIO_NO_DEPRECATED)
# Asio 1.22 otherwise decides this from the include order, and one file then frees what another got from new.
target_compile_definitions(sitelog_net PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC=1)
target_link_libraries(sitelog_net PUBLIC sitelog_env)
