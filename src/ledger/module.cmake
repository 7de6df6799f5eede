target_link_libraries(sitelog_ledger PRIVATE PkgConfig::xxhash)
