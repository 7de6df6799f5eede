find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf REQUIRED)
foreach(package absl CLI11 fmt nlohmann_json RocksDB spdlog tl-expected tomlplusplus)
  find_package(${package} CONFIG REQUIRED)
endforeach()

find_package(PkgConfig REQUIRED)
pkg_check_modules(hiredis REQUIRED IMPORTED_TARGET hiredis)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
pkg_check_modules(libcurl REQUIRED IMPORTED_TARGET libcurl)
# The prefix "lz4" would overwrite the variables of RocksDB's Findlz4 module.
pkg_check_modules(liblz4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(libzstd REQUIRED IMPORTED_TARGET libzstd)
find_library(liburing_archive liburing.a REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(pugixml REQUIRED IMPORTED_TARGET pugixml)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# The shared library calls __tls_get_addr for each key that a merge or a scan compares (journal/decisions/account-table.md).
# ThreadSanitizer can ignore uninstrumented code only in a shared library.
set(rocksdb_library RocksDB::rocksdb)
if(SITELOG_SANITIZER)
  set(rocksdb_library RocksDB::rocksdb-shared)
endif()
