cmake_minimum_required(VERSION 3.25)
project(sitelog VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELWITHDEBINFO "-O2 -g1 -DNDEBUG")

option(SITELOG_BUILD_TESTS "Build the tests, the simulator and the microbenchmarks" ON)
option(SITELOG_LINK_TIME_OPTIMIZATION "Optimize the executor at link time; OFF shortens each link" ON)
set(SITELOG_SANITIZER "" CACHE STRING "Argument of -fsanitize, such as address,undefined or thread")

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_compile_definitions(SITELOG_VERSION="${PROJECT_VERSION}" _FILE_OFFSET_BITS=64)
# net/asio.cpp compiles Asio's non-template code once, instead of in every translation unit. Without the last
# definition Asio 1.22 decides from the include order, and one file then frees what another got from new.
add_compile_definitions(ASIO_SEPARATE_COMPILATION ASIO_NO_DEPRECATED ASIO_HAS_STD_ALIGNED_ALLOC=1)
if(SITELOG_SANITIZER)
  # Instrumentation causes false warnings, which the ordinary build checks for anyway.
  add_compile_options(-fsanitize=${SITELOG_SANITIZER} -fno-sanitize-recover=all -O1 -w)
  add_link_options(-fsanitize=${SITELOG_SANITIZER})
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
include(cmake/commit_path.cmake)
include(cmake/build_speed.cmake)

# A module may depend only on modules that are listed before it.
add_module(base DEPENDS fmt::fmt spdlog::spdlog tl::expected Threads::Threads PkgConfig::xxhash)
add_module(env DEPENDS sitelog_base)
add_module(rule DEPENDS sitelog_base nlohmann_json::nlohmann_json)
add_module(config DEPENDS sitelog_rule tomlplusplus::tomlplusplus)
add_module(log DEPENDS sitelog_env)
add_module(store DEPENDS sitelog_log ${rocksdb_library} absl::flat_hash_map absl::inlined_vector
                         ${liburing_archive})
add_module(net DEPENDS sitelog_config OpenSSL::SSL PkgConfig::liblz4 protobuf::libprotobuf)
add_module(replication DEPENDS sitelog_config sitelog_log absl::inlined_vector protobuf::libprotobuf)
add_module(copy DEPENDS sitelog_replication sitelog_store)
add_module(consensus DEPENDS sitelog_replication absl::strings)
add_module(archive DEPENDS sitelog_consensus sitelog_copy sitelog_net OpenSSL::Crypto PkgConfig::libcurl
                           PkgConfig::libzstd PkgConfig::pugixml)
add_module(resp DEPENDS sitelog_base absl::inlined_vector absl::strings)
add_module(ledger DEPENDS sitelog_resp sitelog_store OpenSSL::Crypto PkgConfig::libzstd)
add_module(execution DEPENDS sitelog_consensus sitelog_ledger)
add_module(monitor DEPENDS sitelog_consensus sitelog_net sitelog_resp PkgConfig::httplib)
add_module(frontend DEPENDS sitelog_net sitelog_execution)
add_module(node DEPENDS sitelog_archive sitelog_copy sitelog_frontend)
add_module(gateway DEPENDS sitelog_frontend)
add_module(admin DEPENDS sitelog_node sitelog_monitor)
add_module(tools/bench DEPENDS sitelog_frontend PkgConfig::hiredis PkgConfig::libzstd)
add_module(tools/backup DEPENDS sitelog_admin)
add_module(http DEPENDS sitelog_admin sitelog_gateway PkgConfig::httplib PkgConfig::prometheus)
add_module(tools/local_cluster DEPENDS sitelog_monitor)

file(GLOB cli_sources CONFIGURE_DEPENDS src/tools/cli/*.cpp)
add_executable(sitelog ${cli_sources})
target_link_libraries(sitelog PRIVATE sitelog_http sitelog_backup sitelog_bench sitelog_local_cluster CLI11::CLI11)
use_precompiled_headers(sitelog network)
if(NOT SITELOG_SANITIZER)
  target_link_libraries(sitelog PRIVATE PkgConfig::jemalloc)
endif()

add_executable(echo_server EXCLUDE_FROM_ALL benchmarks/echo_server.cpp)

include(cmake/packaging.cmake)

if(SITELOG_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
