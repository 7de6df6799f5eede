#include "tools/backup/restored_node.h"

#include <algorithm>

#include "base/system.h"
#include "base/text.h"
#include "config/settings.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/feature_level.h"
#include "consensus/record/record.h"
#include "copy/copy_check.h"
#include "ledger/ledger_check.h"
#include "node/storage/data_directory.h"
#include "node/storage/identity_file.h"
#include "node/storage/payload_coverage.h"
#include "node/storage/state_file.h"
#include "store/payload_verifier.h"
#include "tools/backup/backup_set.h"
#include "tools/backup/damaged_file_error.h"
#include "tools/backup/damaged_log.h"
#include "tools/backup/restored_configuration.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

// The old cluster, and any cluster restored from it earlier, used epochs that no backup knows. A random gap
// keeps their positions from being valid in the new cluster.
constexpr std::uint64_t kEpochGapRange = 2'000'000;

// Returns `log/` and `store/`, if they exist. They can be volumes.
std::set<path> check_empty(const path& data_directory) {
  std::set<path> volumes;
  for (const path& entry : list_volume_entries(data_directory)) {
    if (entry.filename() == "lock") continue;
    if (std::ranges::count(kBackupSubdirectories, entry.filename()) != 0 && is_directory(entry) &&
        list_volume_entries(entry).empty()) {
      volumes.insert(entry);
      continue;
    }
    throw std::runtime_error(
        fmt::format("the data directory {} is not empty: it has {}. Move its contents away",
                    data_directory.string(), entry.filename().string()));
  }
  return volumes;
}

void remove_restored_data(const path& data_directory, const std::set<path>& volumes) {
  for (const char* name : {"state", "identity", "store", "log"}) {
    const path entry = data_directory / name;
    for (const path& removed : volumes.contains(entry) ? list_volume_entries(entry) : std::vector{entry})
      std::filesystem::remove_all(removed);
  }
}

// The new cluster keeps the history up to `position`, so that clients' positions stay valid or void. Its last
// epoch starts at `position`, so no recovery can choose a shorter log; no process ever serves that epoch.
consensus::ClusterRecord make_restored_record(const config::Config& config, const std::string& node_name,
                                              const RestoreSource& source) {
  const Position position = source.position;
  consensus::ClusterRecord record = get_or_throw(consensus::make_initial_record(config, make_random_id()));
  const consensus::ClusterRecord& old_record = source.record;
  consensus::inherit_feature_level(old_record, record);
  consensus::copy_epochs(old_record, position.epoch, record);
  record.set_epoch(std::max(record.epoch(), source.max_fence_epoch + 1));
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

struct RestoredState {
  store::StateDigest digest;
  LsnRanges damaged_log;
  std::vector<std::string> lost_payload_ids;  // The other payloads in `damaged_log` are intact.
};

RestoredState verify_state(const store::Database& database, const LsnRanges& damaged_log) {
  ledger::LedgerCheck ledger_check;
  store::PayloadVerifier payloads(database, database.get_visible_lsn(), damaged_log);
  RestoredState state{.damaged_log = damaged_log};
  state.digest = get_or_throw(store::compute_digest(*database.create_snapshot(), [&](const store::Row& row) {
    ledger_check.add_row(row);
    const store::PayloadReference& payload = row.version.payload;
    payloads.add_reference(payload);
    if (overlaps_range(damaged_log, {payload.address, payload.address + 1}) &&
        !database.read_payload(payload))
      state.lost_payload_ids.push_back(make_printable(row.key.name));
    return true;
  }));
  if (const Result<> checked = ledger_check.check_invariants(); !checked)
    throw std::runtime_error("the restored ledger is inconsistent: " + checked.error().message);
  const Result<> verified =
      payloads.verify_payloads({}).and_then([&](std::uint64_t) { return payloads.verify_logged_payloads(); });
  if (!verified) throw std::runtime_error("the restored data is damaged: " + verified.error().message);
  return state;
}

RestoredState restore_data(const config::StorageConfig& config, const RestoreSource& source,
                           const path& data_directory) {
  const std::optional<RestoreBase> base = source.copy_base(data_directory);
  if (base) get_or_throw(log::mark_as_copy(env::get_posix_file_system(), data_directory / "log"));
  const auto store =
      get_or_throw(store::open_rocksdb_storage(node::make_store_options(config, data_directory)));
  const Lsn base_lsn = store->get_applied_state().position.lsn;
  if (base && base_lsn != base->lsn) {
    throw DamagedFileError(base->path, "store",
                           {fmt::format("it opens at lsn={}, expected lsn={}", base_lsn, base->lsn)});
  }
  const node::NodeStorage::Options options = node::make_storage_options(config, data_directory);
  const auto log = get_or_throw(
      log::Log::open(env::get_posix_file_system(), data_directory / "log", options.log, base_lsn));
  if (log->get_open_report().has_lost_data() || log->get_end_lsn() != base_lsn)
    throw std::runtime_error(fmt::format("the backup's log does not end at its store's lsn={}", base_lsn));
  if (const auto gaps = get_or_throw(node::find_missing_payloads(*store, *log)); !gaps.empty()) {
    throw std::runtime_error(fmt::format("{} is incomplete: {}", base.value().path.string(),
                                         replication::make_missing_payload_error(gaps.front()).message));
  }

  store::Database database(options.database, *store, *log);
  replay_log(source.read_frames, source.position, *log, *store, database);
  return verify_state(database, list_damaged_log(data_directory));
}

}  // namespace

Report create_restored_node(const config::Config& file_config, const RestoreTarget& target,
                            const RestoreSource& source) {
  const Position position = source.position;
  const config::Config config = get_or_throw(make_restored_config(
      file_config, merge_old_configurations(source.record, position.epoch, source.newest_record),
      target.stated_sites));
  const path& data_directory = get_or_throw(config.find_node(target.node_name))->data_directory;
  consensus::DurableState state;
  *state.mutable_record() = make_restored_record(config, target.node_name, source);
  state.mutable_owner()->set_node_name(target.node_name);

  const node::DirectoryLock lock(data_directory);
  const std::set<path> volumes = check_empty(data_directory);
  RestoredState restored;
  try {
    restored = restore_data(config.storage, source, data_directory);
    // The state file comes last: without it, a node discards the log and the store of an interrupted restore.
    node::write_identity(data_directory / "identity");
    get_or_throw(node::write_state_file(env::get_posix_file_system(), data_directory, state));
  } catch (const std::exception&) {
    remove_restored_data(data_directory, volumes);
    throw;
  }

  const std::string cluster_id = fmt::format("{:016x}", state.record().cluster_id());
  const store::StateDigest& digest = restored.digest;
  Report report{
      {{"position", format_position(position)},
       {"state_digest", digest.hash},
       {"key_count", digest.row_count},
       {"cluster_id", cluster_id},
       {"payload_retention", config::list_settings(config).at(std::string(config::kPayloadRetentionKey))},
       {"lost_payload_ids", restored.lost_payload_ids},
       {"data_directory", data_directory}},
      fmt::format(
          "Restored position {} to {}: {} keys, state digest {}.\n"
          "It belongs to the new cluster {}. Start etcd, the monitors and every node, the others with "
          "empty data directories, and run `sitelog store rebuild`.\n",
          format_position(position), data_directory.string(), digest.row_count, digest.hash, cluster_id)};
  add_damaged_log(restored.damaged_log, report);
  for (const std::string& id : restored.lost_payload_ids)
    report.text += fmt::format("WARNING: the payload of {} is lost.\n", id);
  return report;
}

}  // namespace sitelog::admin
