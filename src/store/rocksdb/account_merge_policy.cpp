#include "store/rocksdb/account_merge_policy.h"

#include <spdlog/spdlog.h>

#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {

Result<> update_account_merges(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                               std::uint64_t spare_bytes, bool are_accounts_resident) {
  std::uint64_t account_bytes = 0;
  database.GetIntProperty(family, rocksdb::DB::Properties::kLiveSstFilesSize, &account_bytes);
  const rocksdb::Options options = database.GetOptions(family);
  const MergePolicy current_policy{options.level0_file_num_compaction_trigger,
                                   options.compaction_options_universal.min_merge_width,
                                   options.compaction_options_universal.max_merge_width,
                                   options.compaction_options_universal.max_size_amplification_percent};
  const bool is_suspended = current_policy.max_new_run_percent == kUnlimitedNewRunPercent;
  // The margin keeps the log's changing size from switching the state at every call.
  const bool should_suspend = spare_bytes < account_bytes + (is_suspended ? account_bytes / 4 : 0);
  if (should_suspend != is_suspended) {
    spdlog::warn("{} merges of all accounts: account_bytes={} spare_bytes={}",
                 should_suspend ? "suspending" : "resuming", account_bytes, spare_bytes);
  }
  MergePolicy policy = are_accounts_resident ? kResidentAccountMerges : kColdAccountMerges;
  if (should_suspend) policy.max_new_run_percent = kUnlimitedNewRunPercent;
  if (policy == current_policy) return {};
  return convert_status(
      database.SetOptions(
          family,
          {{"level0_file_num_compaction_trigger", fmt::to_string(policy.trigger_run_count)},
           {"compaction_options_universal.min_merge_width", fmt::to_string(policy.min_merged_run_count)},
           {"compaction_options_universal.max_merge_width", fmt::to_string(policy.max_merged_run_count)},
           {"compaction_options_universal.max_size_amplification_percent",
            fmt::to_string(policy.max_new_run_percent)}}),
      "change of the account merges");
}

}  // namespace sitelog::store
