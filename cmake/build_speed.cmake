# The compiler cache and the precompiled headers (journal/decisions/build-speed.md).

# Relative paths let several checkouts share one cache. The sloppiness is what ccache requires for precompiled headers.
find_program(ccache_program ccache REQUIRED)
set(CMAKE_CXX_COMPILER_LAUNCHER
    ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
    CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_mtime,include_file_ctime ${ccache_program})
add_compile_options($<$<COMPILE_LANGUAGE:CXX>:-fpch-preprocess>)

# Only headers of libraries are listed, so that no change of the project invalidates a precompiled header.
set(base_headers
    <algorithm> <array> <atomic> <chrono> <condition_variable> <deque> <filesystem> <fstream> <functional> <map>
    <memory> <mutex> <optional> <random> <set> <span> <stop_token> <string> <thread> <variant> <vector>
    <absl/container/inlined_vector.h> <fmt/format.h> <fmt/ranges.h> <spdlog/spdlog.h> <tl/expected.hpp>
    <google/protobuf/extension_set.h> <google/protobuf/generated_message_reflection.h>
    <google/protobuf/map_field_inl.h> <google/protobuf/message.h> <google/protobuf/repeated_field.h>)
set(network_headers
    <asio/io_context.hpp> <asio/ip/tcp.hpp> <asio/post.hpp> <asio/steady_timer.hpp> <asio/thread_pool.hpp>
    <nlohmann/json.hpp>)

# Defines the target `name`_headers, from which use_precompiled_headers takes the result.
function(add_precompiled_headers name)
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/${name}_headers.cpp CONTENT "")
  add_library(${name}_headers OBJECT ${PROJECT_BINARY_DIR}/${name}_headers.cpp)
  target_link_libraries(${name}_headers PRIVATE fmt::fmt spdlog::spdlog)
  target_precompile_headers(${name}_headers PRIVATE ${ARGN})
endfunction()

function(use_precompiled_headers target name)
  target_precompile_headers(${target} REUSE_FROM ${name}_headers)
endfunction()

add_precompiled_headers(base ${base_headers})
add_precompiled_headers(network ${base_headers} ${network_headers})
