#include "store/rocksdb/account_warm_up.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/scheduling.h"
#include "base/system.h"
#include "store/accounts/account_loader.h"
#include "store/rocksdb/key_range_split.h"

namespace sitelog::store {
namespace {

constexpr std::uint64_t kMinSlowLoadBytes = 40 * kMiB;  // About a million accounts.

}  // namespace

std::jthread start_account_warm_up(AccountTable& table, rocksdb::DB& database,
                                   rocksdb::ColumnFamilyHandle* family,
                                   std::shared_ptr<const StorageSnapshot> snapshot, Lsn snapshot_lsn,
                                   std::atomic<bool>& is_loading) {
  std::uint64_t file_bytes = 0;
  database.GetIntProperty(family, rocksdb::DB::Properties::kLiveSstFilesSize, &file_bytes);
  is_loading = file_bytes >= kMinSlowLoadBytes;
  return std::jthread([&table, &is_loading, &database, family, source = std::move(snapshot),
                       snapshot_lsn](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "account_load");
    // With a smaller share of the CPU, the cold lookups that this load ends would starve it.
    lower_thread_priority(/*nice_increment=*/0);
    const TimePoint start_time = get_time();
    const Result<std::uint64_t> account_count =
        load_accounts(table, *source, snapshot_lsn, split_key_range(database, family), stop_token);
    if (!account_count) {
      spdlog::warn("cannot load the account table: {}", account_count.error().message);
    } else if (is_loading && !stop_token.stop_requested()) {
      spdlog::info("loaded the account table: account_count={} table_bytes={} seconds={:.1f}", *account_count,
                   table.get_used_bytes(), to_seconds(get_time() - start_time));
    }
    is_loading = false;
  });
}

}  // namespace sitelog::store
