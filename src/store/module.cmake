# See rocksdb/hardware_crc32c.cpp. The linker can redirect the calls only in the static library.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set(crc32c_symbol _ZN7rocksdb6crc32c6ExtendEjPKcm)
  target_link_options(sitelog_store INTERFACE "LINKER:--wrap=${crc32c_symbol}" "LINKER:--undefined=__wrap_${crc32c_symbol}")
endif()
