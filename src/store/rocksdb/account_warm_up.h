#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <thread>

#include "store/accounts/account_table.h"

namespace sitelog::store {

// Loads `table` in the background from `snapshot`, which is the state at `snapshot_lsn`. Nothing waits for
// that: until it ends, and if it fails, lookups fill the table. The references must outlive the thread.
// `is_loading` is true during the load, unless the accounts are so few that it takes under a second.
[[nodiscard]] std::jthread start_account_warm_up(AccountTable& table, rocksdb::DB& database,
                                                 rocksdb::ColumnFamilyHandle* family,
                                                 std::shared_ptr<const StorageSnapshot> snapshot,
                                                 Lsn snapshot_lsn, std::atomic<bool>& is_loading);

}  // namespace sitelog::store
