#include "tools/backup/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/system.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/record.h"
#include "ledger/money_totals.h"
#include "node/storage/data_directory.h"
#include "node/storage/identity_file.h"
#include "node/storage/payload_coverage.h"
#include "node/storage/state_file.h"
#include "replication/copy/copy_check.h"
#include "tools/backup/backup_set.h"
#include "tools/backup/log_replay.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

// The old cluster, and any cluster restored from it earlier, used epochs that no backup knows. A random gap
// keeps their positions from being valid in the new cluster.
constexpr std::uint64_t kEpochGapRange = 2'000'000;

void check_empty(const path& data_directory) {
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    if (entry.path().filename() == "lock" || entry.path().filename() == "lost+found") continue;
    throw std::runtime_error(
        fmt::format("the data directory {} is not empty: it has {}. Move its contents away",
                    data_directory.string(), entry.path().filename().string()));
  }
}

// The default is the newest backup, and never an older one in its place.
Position choose_position(const BackupSet& set, const RestoreOptions& options) {
  for (const UnreadableBackup& backup : set.unreadable_backups)
    spdlog::warn("cannot use {}: {}", backup.path.string(), backup.reason);
  if (set.backups.empty())
    throw std::runtime_error(fmt::format("--from: {} holds no complete backup", options.directory.string()));
  if (options.position) return *options.position;
  const Backup& newest = set.backups.back();
  for (const UnreadableBackup& backup : set.unreadable_backups) {
    const std::optional<std::int64_t> time_ms = parse_backup_time_ms(backup.path);
    if (time_ms && time_ms < parse_backup_time_ms(newest.path)) continue;
    throw std::runtime_error(fmt::format(
        "the newest backup, {}, is unreadable. To restore {} instead and lose the later writes, pass "
        "--position {}",
        backup.path.string(), newest.path.filename().string(), format_position(newest.get_position())));
  }
  return newest.get_position();
}

void copy_backup(const Backup& backup, const path& data_directory) {
  env::FileSystem& file_system = env::get_posix_file_system();
  for (const char* name : kBackupSubdirectories)
    get_or_throw(file_system.create_directory(data_directory / name));
  for (const BackupFile& file : backup.manifest.files()) {
    const path name = file.path();
    if (name.parent_path() != "store" && name.parent_path() != "log")
      throw std::runtime_error(fmt::format("the manifest of {} has an invalid path", backup.path.string()));
    if (checksum_file(backup.path / name, data_directory / name) != file.checksum())
      throw std::runtime_error(
          fmt::format("{} is damaged: checksum mismatch", (backup.path / name).string()));
  }
  for (const char* name : kBackupSubdirectories)
    get_or_throw(file_system.sync_directory(data_directory / name));
}

// The new cluster keeps the history up to `position`, so that clients' positions stay valid or void. Its last
// epoch starts at `position`, so no recovery can choose a shorter log; no process ever serves that epoch.
consensus::ClusterRecord make_restored_record(const config::Config& config, const std::string& node_name,
                                              const std::vector<Backup>& backups, const RestorePlan& plan,
                                              Position position) {
  consensus::ClusterRecord record = get_or_throw(consensus::make_initial_record(config, make_random_id()));
  const consensus::ClusterRecord& old_record = plan.log_source->manifest.record();
  consensus::copy_epochs(old_record, position.epoch, record);
  for (const Backup& backup : backups)
    record.set_epoch(std::max(record.epoch(), backup.manifest.record().fence_epoch() + 1));
  record.set_epoch(record.epoch() + make_random_id() % kEpochGapRange);
  record.set_fence_epoch(record.epoch());
  record.set_claim_id(make_random_id());
  record.set_primary(node_name);

  consensus::EpochEntry& entry = *record.add_history();
  entry.set_epoch(record.epoch());
  entry.set_start_lsn(position.lsn.get_offset());
  entry.set_claim_id(record.claim_id());
  entry.set_primary(node_name);
  entry.set_unix_time_ms(get_unix_time_ms());
  entry.set_cause(fmt::format("restored position {} of cluster {:016x}", format_position(position),
                              old_record.cluster_id()));
  *entry.mutable_configuration() = record.configuration();
  return record;
}

store::StateDigest verify_state(const store::Database& database) {
  ledger::MoneyTotals totals;
  store::StateDigest digest =
      get_or_throw(store::compute_digest(*database.create_snapshot(), [&](const store::Row& row) {
        totals.add_row(row);
        return true;
      }));
  if (!totals.is_conserved()) {
    throw std::runtime_error(
        fmt::format("the restored ledger has {} corrupt rows, and balances of {}; expected {}",
                    totals.corrupt_row_count, totals.balance_sum, totals.opening_balance_sum));
  }
  return digest;
}

store::StateDigest restore_data(const config::StorageConfig& config, const RestorePlan& plan,
                                Position position, const path& data_directory) {
  if (plan.base != nullptr) copy_backup(*plan.base, data_directory);
  const auto store =
      get_or_throw(store::open_rocksdb_storage(node::make_store_options(config, data_directory)));
  const Lsn base_lsn = store->get_applied_state().position.lsn;
  const node::NodeStorage::Options options = node::make_storage_options(config, data_directory);
  const auto log = get_or_throw(
      log::Log::open(env::get_posix_file_system(), data_directory / "log", options.log, base_lsn));
  if (log->get_open_report().has_lost_data() || log->get_end_lsn() != base_lsn)
    throw std::runtime_error(fmt::format("the backup's log does not end at its store's lsn={}", base_lsn));
  if (const auto gaps = get_or_throw(node::find_missing_payloads(*store, *log)); !gaps.empty()) {
    throw std::runtime_error(fmt::format("{} is incomplete: {}", plan.base->path.string(),
                                         replication::make_missing_payload_error(gaps.front()).message));
  }

  store::Database database(options.database, *store, *log);
  replay_backup_log(plan.log_source->path / "log", position, *log, database);
  get_or_throw(store->flush());
  return verify_state(database);
}

}  // namespace

Report restore_backup(const config::Config& config, const RestoreOptions& options) {
  const path& data_directory = get_or_throw(config.find_node(options.node_name))->data_directory;
  const BackupSet set = load_backups(options.directory);
  const std::vector<Backup>& backups = set.backups;
  const Position position = choose_position(set, options);
  const RestorePlan plan = get_or_throw(plan_restore(backups, position));
  consensus::DurableState state;
  *state.mutable_record() = make_restored_record(config, options.node_name, backups, plan, position);
  state.mutable_owner()->set_node_name(options.node_name);

  const node::DirectoryLock lock(data_directory);
  check_empty(data_directory);
  store::StateDigest digest;
  try {
    digest = restore_data(config.storage, plan, position, data_directory);
    // The state file comes last: without it, a node discards the log and the store of an interrupted restore.
    node::write_identity(data_directory / "identity");
    get_or_throw(node::write_state_file(env::get_posix_file_system(), data_directory, state));
  } catch (const std::exception&) {
    for (const char* name : {"state", "identity", "store", "log"})
      std::filesystem::remove_all(data_directory / name);
    throw;
  }

  const std::string cluster_id = fmt::format("{:016x}", state.record().cluster_id());
  return {{{"position", format_position(position)},
           {"state_digest", digest.hash},
           {"key_count", digest.row_count},
           {"cluster_id", cluster_id},
           {"data_directory", data_directory}},
          fmt::format(
              "Restored position {} to {}: {} keys, state digest {}.\n"
              "It belongs to the new cluster {}. Start etcd, the monitors and every node, the others with "
              "empty data directories, and run `sitelog store rebuild`.\n",
              format_position(position), data_directory.string(), digest.row_count, digest.hash, cluster_id)};
}

}  // namespace sitelog::admin
