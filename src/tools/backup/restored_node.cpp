#include "tools/backup/restored_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/system.h"
#include "base/text.h"
#include "config/settings.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/feature_level.h"
#include "consensus/record/record.h"
#include "copy/checkpoint_set.h"
#include "copy/copy_check.h"
#include "copy/missing_log.h"
#include "ledger/ledger_check.h"
#include "node/storage/data_directory.h"
#include "node/storage/identity_file.h"
#include "node/storage/payload_coverage.h"
#include "node/storage/state_file.h"
#include "store/payload_verifier.h"
#include "tools/backup/backup_set.h"
#include "tools/backup/damaged_file_error.h"
#include "tools/backup/damaged_log.h"
#include "tools/backup/payload_report.h"
#include "tools/backup/restored_configuration.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

// The old cluster, and any cluster restored from it earlier, used epochs that no backup knows. A random gap
// keeps their positions from being valid in the new cluster.
constexpr std::uint64_t kEpochGapRange = 2'000'000;
// Bounds the report's memory. Its ranges of log name all lost payloads.
constexpr std::size_t kMaxLostIdCount = 1'000'000;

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

// Invariant: each unexpired payload is verified in the restored directory, or lies in one of these ranges.
struct RestoredState {
  store::StateDigest digest;
  LsnRanges damaged_log;       // Only some payloads in it are lost.
  LsnRanges lost_log;          // Neither the source nor an object of the archive has it.
  LsnRanges archive_only_log;  // Its objects exist, unless the source is a backup or `archive_error` is set.
  std::string archive_error;
  std::uint64_t lost_payload_count = 0;
  std::vector<std::string> lost_payload_ids;
};

void locate_absent_log(const RestoreSource& source, const store::StorageState& storage_state,
                       const log::Log& log, RestoredState& state) {
  state.lost_log = intersect_ranges(log.get_missing_ranges(), storage_state.log_payload_ranges);
  state.archive_only_log = list_archive_only_log(storage_state, replication::list_segments(log, Lsn::max()));
  if (!source.list_archived_log || state.archive_only_log.empty()) return;
  spdlog::info("checking that the archive has the objects of {} of older log",
               format_rounded_byte_count(count_bytes(state.archive_only_log)));
  const Result<LsnRanges> archived_log = source.list_archived_log(state.archive_only_log);
  if (!archived_log) {  // Hours of restoring must not be discarded for it.
    state.archive_error = archived_log.error().message;
    return;
  }
  state.lost_log = unite_ranges(state.lost_log, subtract_ranges(state.archive_only_log, *archived_log));
  state.archive_only_log = *archived_log;
}

// Keeps in the ranges of `state` only those that hold a payload.
void verify_state(const store::Database& database, Lsn expiry_lsn, RestoredState& state) {
  ledger::LedgerCheck ledger_check;
  store::PayloadVerifier payloads(database, database.get_visible_lsn(),
                                  unite_ranges(state.damaged_log, state.lost_log));
  LsnRanges unused_lost_log = state.lost_log;
  LsnRanges unused_archived_log = state.archive_only_log;
  const auto mark_as_used = [](LsnRanges& unused_log, LsnRange byte) {
    if (overlaps_range(unused_log, byte))
      unused_log.erase(std::ranges::upper_bound(unused_log, byte.begin, {}, &LsnRange::end));
  };
  state.digest = get_or_throw(store::compute_digest(*database.create_snapshot(), [&](const store::Row& row) {
    ledger_check.add_row(row);
    const store::PayloadReference& payload = row.version.payload;
    if (payload.size == 0 || payload.address < expiry_lsn) return true;
    const LsnRange byte{payload.address, payload.address + 1};
    mark_as_used(unused_lost_log, byte);
    mark_as_used(unused_archived_log, byte);
    const bool is_missing = overlaps_range(state.lost_log, byte);
    if (!is_missing) payloads.add_reference(payload);
    const bool is_lost =
        is_missing || (overlaps_range(state.damaged_log, byte) && !database.read_payload(payload));
    if (is_lost && ++state.lost_payload_count <= kMaxLostIdCount)
      state.lost_payload_ids.push_back(make_printable(row.key.name));
    return true;
  }));
  state.lost_log = subtract_ranges(state.lost_log, unused_lost_log);
  state.archive_only_log = subtract_ranges(state.archive_only_log, unused_archived_log);
  if (const Result<> checked = ledger_check.check_invariants(); !checked)
    throw std::runtime_error("the restored ledger is inconsistent: " + checked.error().message);
  const Result<> verified =
      payloads.verify_payloads({}).and_then([&](std::uint64_t) { return payloads.verify_logged_payloads(); });
  if (!verified) throw std::runtime_error("the restored data is damaged: " + verified.error().message);
}

// The nodes treat that log as after a rebuild that no member can complete. Its ranges must end at frames.
void record_missing_log(const LsnRanges& lost_payloads, const path& log_directory, log::Log& log) {
  LsnRanges gaps = subtract_ranges({{Lsn{}, log.get_end_lsn()}}, replication::list_segments(log, Lsn::max()));
  std::erase_if(gaps, [&](LsnRange gap) { return !overlaps_range(lost_payloads, gap); });
  gaps = unite_ranges(gaps, log.get_missing_ranges());
  get_or_throw(replication::save_missing_log(env::get_posix_file_system(), log_directory, gaps));
  log.set_missing_ranges(gaps);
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
  get_or_throw(replication::open_missing_log(env::get_posix_file_system(), data_directory / "log", *log));
  if (const auto gaps = get_or_throw(node::find_missing_payloads(*store, *log)); !gaps.empty()) {
    // A backup lists the log that it lacks, whereas a checkpoint omits the payloads that no member had.
    if (!source.list_archived_log) {
      throw std::runtime_error(fmt::format("{} is incomplete: {}", base.value().path.string(),
                                           replication::make_missing_payload_error(gaps.front()).message));
    }
    record_missing_log(gaps, data_directory / "log", *log);
  }

  store::Database database(options.database, *store, *log);
  replay_log(source.read_frames, source.list_archived_log, source.position, *log, *store, database);
  const store::StorageState storage_state = store->get_applied_state();
  RestoredState state{.damaged_log = list_damaged_log(data_directory)};
  locate_absent_log(source, storage_state, *log, state);
  verify_state(database, storage_state.payload_expiry_lsn, state);
  return state;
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
       {"lost_payload_count", restored.lost_payload_count},
       {"archive_error", make_optional_string(restored.archive_error)},
       {"lost_payload_ids", restored.lost_payload_ids},
       {"data_directory", data_directory}},
      fmt::format(
          "Restored position {} to {}: {} keys, state digest {}.\n"
          "It belongs to the new cluster {}. Start etcd, the monitors and every node, the others with "
          "empty data directories, and run `sitelog store rebuild`.\n",
          format_position(position), data_directory.string(), digest.row_count, digest.hash, cluster_id)};
  add_damaged_log(restored.damaged_log, report);
  add_archive_only_log(restored.archive_only_log, report);
  if (!restored.archive_error.empty())
    report.text +=
        fmt::format("WARNING: it is unknown whether the archive has that log: {}\n", restored.archive_error);
  add_lost_log(restored.lost_log, report);
  for (const std::string& id : restored.lost_payload_ids)
    report.text += fmt::format("WARNING: the payload of {} is lost.\n", id);
  return report;
}

}  // namespace sitelog::admin
