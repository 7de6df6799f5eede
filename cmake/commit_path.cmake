# The executor's files are optimized together at link time, which gains more than a tenth of its throughput
# (journal/decisions/executor-throughput.md).
file(GLOB ledger_sources CONFIGURE_DEPENDS src/ledger/*.cpp)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-mprfchw)  # For prefetch_for_writing. GCC inlines only between files with equal -m options.
endif()
if(SITELOG_SANITIZER OR NOT SITELOG_LINK_TIME_OPTIMIZATION)
  return()
endif()
set_source_files_properties(
  ${ledger_sources}
  src/log/frame.cpp
  src/execution/executor.cpp
  src/execution/transaction_runner.cpp
  src/execution/write_hinter.cpp
  src/store/read_set.cpp
  src/store/record.cpp
  src/store/tail/tail.cpp
  src/store/tail/tail_arena.cpp
  src/store/tail/tail_index.cpp
  src/store/transaction.cpp
  PROPERTIES COMPILE_OPTIONS "-flto;-ffat-lto-objects")
add_link_options(-flto=auto)
