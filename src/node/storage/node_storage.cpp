#include "node/storage/node_storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"
#include "base/system.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/history.h"
#include "consensus/record/record.h"
#include "consensus/replica/data_loss.h"
#include "consensus/replica/log_fetcher.h"
#include "copy/missing_log.h"
#include "log/segment_file.h"
#include "log/segments/log_directory.h"
#include "node/storage/log_id.h"
#include "node/storage/payload_coverage.h"
#include "node/storage/state_file.h"
#include "node/storage/store_deletion_check.h"
#include "node/storage/void_log.h"

namespace sitelog::node {

using consensus::DataLoss;

namespace {

// Whether `record` knows `epoch` under another claim than `claim_id`. A claim id of 0 is unknown.
bool has_other_claim(const consensus::ClusterRecord& record, Epoch epoch, std::uint64_t claim_id) {
  return claim_id != 0 &&
         std::ranges::any_of(consensus::list_epochs(record), [&](const consensus::EpochView& view) {
           return view.epoch == epoch && view.claim_id.value_or(0) != 0 && view.claim_id != claim_id;
         });
}

}  // namespace

NodeStorage::NodeStorage(env::FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)) {}

Result<NodeStorage::OpenResult> NodeStorage::open(env::FileSystem& file_system, const StoreResult& store,
                                                  const Options& options) {
  const Result<consensus::DataOwner> owner =
      check_data_owner(file_system, options.directory, options.node_name);
  SITELOG_RETURN_IF_ERROR(owner);
  std::unique_ptr<NodeStorage> node(new NodeStorage(file_system, options.directory));
  const auto has_state_file = node->load_state();
  SITELOG_RETURN_IF_ERROR(has_state_file);
  *node->initial_state_.mutable_owner() = *owner;
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(options.directory / "log"));
  SITELOG_RETURN_IF_ERROR(node->choose_store(store));
  // Otherwise: such a store is ahead of the log, which then opens at the store's LSN. The node has neither
  // the frames nor a store for the gap, but reports it as verified.
  if (!is_mutated("open_log_at_store_of_other_claim")) node->reject_store_of_other_history();
  SITELOG_RETURN_IF_ERROR(node->open_log(options));
  node->reject_void_store();
  node->reject_store_of_other_history();
  const Position applied_position = node->store_->get_applied_state().position;
  if (std::string reason = node->find_reset_reason(applied_position); !reason.empty())
    return NeedsReset{std::move(reason)};
  SITELOG_RETURN_IF_ERROR(node->check_payloads());
  if (!*has_state_file) {
    SITELOG_RETURN_IF_ERROR(node->get_end_lsn() == Lsn{}
                                ? node->save_loss(DataLoss::EMPTY_DIRECTORY, "its data directory was empty")
                                : node->save_loss(DataLoss::DAMAGED_STATE, "its state file was missing"));
  }
  if (options.is_copy)
    SITELOG_RETURN_IF_ERROR(node->save_loss(DataLoss::COPIED_DIRECTORY, "its data directory is a copy"));
  SITELOG_RETURN_IF_ERROR(node->check_log_id(options));
  const log::OpenReport& report = node->log_->get_open_report();
  if (node->log_->has_faulty_range()) {
    spdlog::warn(
        "the log is intact up to lsn={}, and may have reached {}: {}", node->get_end_lsn(),
        node->get_max_end_lsn() == Lsn::max() ? "any LSN" : fmt::format("lsn={}", node->get_max_end_lsn()),
        report.detail);
  }

  node->database_ = std::make_unique<store::Database>(options.database, *node->store_, *node->log_);
  node->keeps_payloads_in_log_ = options.database.keep_payloads_in_log;
  node->commit_lsn_ = applied_position.lsn;
  SITELOG_RETURN_IF_ERROR(node->write_missing_owner_files(*owner));
  const consensus::DurableState& state = node->initial_state_;
  const Lsn commit_lsn =
      std::max({applied_position.lsn, report.max_commit_lsn,
                Epoch{state.commit_epoch()} == node->end_position_.epoch ? Lsn{state.commit_lsn()} : Lsn{}});
  // Release 0.1.0 saved a record before it found a conflict. RecordFilter reports it.
  if (!consensus::voids_committed_log(state.record(), node->end_position_, commit_lsn)) {
    SITELOG_RETURN_IF_ERROR(node->drop_void_log(state.record()));
    node->update_void_check(state.record());
  }
  node->history_epoch_ = Epoch{state.record().epoch()};
  node->finish_truncation();
  node->set_commit_lsn(std::min(commit_lsn, node->get_end_lsn()));
  return node;
}

Result<> NodeStorage::choose_store(const StoreResult& store) {
  if (!store) {
    store_error_ = store.error();
    return {};
  }
  const Lsn applied_lsn = store->get().get_applied_state().position.lsn;
  const auto gaps = find_log_gaps(file_system_, directory_ / "log", applied_lsn, {});
  SITELOG_RETURN_IF_ERROR(gaps);
  // A log without segments restarts at the store's position. With a gap, the log holds what was acknowledged.
  if (gaps->empty() || gaps->back().end == Lsn::max()) {
    store_ = &store->get();
  } else {
    store_error_ = {fmt::format("its store ends at LSN {}, but its log continues only at LSN {}", applied_lsn,
                                gaps->back().end),
                    ErrorCode::kCorruption};
  }
  return {};
}

Result<> NodeStorage::open_log(const Options& options) {
  const Position applied_position = store_->get_applied_state().position;
  // Otherwise: its volume is only unmounted, and the node reports that it has acknowledged nothing.
  if (is_log_directory_missing() && !is_mutated("trust_missing_log"))
    SITELOG_RETURN_IF_ERROR(log::save_max_end_lsn(file_system_, directory_ / "log", Lsn::max()));
  const auto scan_from_lsn =
      has_store() ? std::optional(std::max(applied_position.lsn, options.verified_lsn)) : std::nullopt;
  auto log = log::Log::open(file_system_, directory_ / "log", options.log, scan_from_lsn);
  SITELOG_RETURN_IF_ERROR(log);
  log_ = std::move(*log);
  if (log_->get_open_report().end_position.epoch < applied_position.epoch) {
    SITELOG_RETURN_IF_ERROR(drop_restored_void_log(options));
    log = log::Log::open(file_system_, directory_ / "log", options.log, scan_from_lsn);
    SITELOG_RETURN_IF_ERROR(log);
    log_ = std::move(*log);
  }
  end_position_ = log_->get_open_report().end_position;
  if (end_position_.lsn == applied_position.lsn) {
    end_position_ = applied_position;
  } else if (end_position_.epoch == Epoch{}) {  // The first frame of the scan is damaged.
    end_position_ = consensus::History(initial_state_.record()).get_position(end_position_.lsn);
    // Otherwise: the store does not open either, so nothing shows the log's epoch. A log that was trimmed
    // beyond the cut of a forced promotion passes for the new epoch's, and the node reports LSNs that it
    // lacks.
    const Position saved_end{Epoch{initial_state_.commit_epoch()},
                             std::min(Lsn{initial_state_.end_lsn()}, get_start_lsn())};
    if (!has_store() && consensus::is_cut_by_force(initial_state_.record(), saved_end) &&
        !is_mutated("guess_epoch_of_void_log"))
      end_position_.epoch = saved_end.epoch;
  }
  return {};
}

// Otherwise: only `log/` is rolled back, to before an epoch voided its end. The void frames are intact and
// lie below the applied LSN, where nothing truncates or repairs them, so clients read them as committed.
Result<> NodeStorage::drop_restored_void_log(const Options& options) {
  const Position applied_position = store_->get_applied_state().position;
  const consensus::History history(initial_state_.record());
  // Otherwise: earlier damage hides the void frames from the scan below, and those beyond the applied LSN
  // look like committed log that the history drops.
  const Position end_position = log_->get_open_report().end_position;
  const Lsn void_lsn = history.get_cut_lsn(end_position.epoch);
  if (end_position.epoch != Epoch{} && void_lsn < applied_position.lsn &&
      applied_position.lsn < end_position.lsn && !is_mutated("keep_restored_void_log"))
    return log_->truncate(std::max(void_lsn, log_->get_start_lsn())).map([this] { log_.reset(); });
  log_.reset();
  const auto log = log::Log::open(file_system_, directory_ / "log", options.log, std::nullopt);
  SITELOG_RETURN_IF_ERROR(log);
  const log::OpenReport& report = (*log)->get_open_report();
  const Epoch epoch = report.end_position.epoch;
  if (epoch == Epoch{} || epoch >= applied_position.epoch || is_mutated("keep_restored_void_log")) return {};
  Lsn cut_lsn = history.get_cut_lsn(epoch);
  // If `state` is as old, only the log's own commit LSN is known to be valid. After a hole, the later epochs
  // may still follow.
  if (history.get_last_epoch() < applied_position.epoch && !(*log)->has_faulty_range())
    cut_lsn = std::min(cut_lsn, report.max_commit_lsn);
  if (cut_lsn >= std::min(report.end_position.lsn, applied_position.lsn)) return {};
  spdlog::warn("the log is older than the store; dropping its end of epoch={} from lsn={}", epoch, cut_lsn);
  return (*log)->truncate(std::max(cut_lsn, (*log)->get_start_lsn()));
}

// Otherwise: only `store/` is rolled back, to before a forced promotion voided writes that it had applied.
// The node replays the later epoch's log on top of them, and never applies the writes that replaced them.
void NodeStorage::reject_void_store() {
  const Position position = store_->get_applied_state().position;
  if (position.lsn == Lsn{} || end_position_.epoch <= position.epoch) return;
  const consensus::History history(initial_state_.record());
  const Result<Epoch> last_epoch = log_->find_frame(Lsn{position.lsn - Lsn{1}}).map(&log::Frame::get_epoch);
  const auto is_of_store_epoch = [&](const log::Frame& frame) { return frame.get_epoch() == position.epoch; };
  const bool is_void =
      history.get_cut_lsn(position.epoch) < position.lsn || (last_epoch && *last_epoch > position.epoch);
  // Otherwise: `state` is as old as the store, and damage hides the frame. The first replay would destroy the
  // evidence, so the check cannot wait for the current record.
  const bool is_proven =
      history.get_last_epoch() >= end_position_.epoch || last_epoch == position.epoch ||
      !log_->read_intact_frames(position.lsn, /*max_bytes=*/0, is_of_store_epoch).empty() ||
      is_mutated("trust_unproven_store");
  if (is_proven && !is_void) return;
  store_error_ = {fmt::format("its store is at position {}, which a later epoch {} voided",
                              format_position(position), is_void ? "has" : "may have"),
                  ErrorCode::kCorruption};
  store_ = &get_absent_store();
}

// A truncation removes only the void frames beyond the applied LSN.
void NodeStorage::update_void_check(const consensus::ClusterRecord& record) {
  const auto history = std::make_shared<const consensus::History>(record);
  const Position applied_position = database_->get_applied_position();
  log_->set_void_check(
      [history, applied_position](const log::Frame& frame) {
        return frame.get_lsn() < applied_position.lsn && frame.get_epoch() <= history->get_last_epoch() &&
               (!consensus::is_on_history(frame, *history) ||
                frame.get_end_lsn() > history->get_cut_lsn(frame.get_epoch()));
      },
      /*is_complete=*/history->get_last_epoch() >= applied_position.epoch);
}

// Otherwise: `log/` is restored from a discarded history that used the same epoch number. Its position looks
// valid, so the node replays and acknowledges those frames.
bool NodeStorage::has_log_of_other_history(const consensus::ClusterRecord& record) const {
  const log::OpenReport& report = log_->get_open_report();
  return has_other_claim(record, report.end_position.epoch, report.end_claim_id) &&
         !is_mutated("trust_log_of_other_claim");
}

bool NodeStorage::has_store_of_other_history(const consensus::ClusterRecord& record) const {
  const store::StorageState state = store_->get_applied_state();
  return has_other_claim(record, state.position.epoch, state.claim_id) &&
         !is_mutated("trust_store_of_other_claim");
}

// Otherwise: only `store/` is restored from such a history. If a frame starts at its LSN, the node replays
// the log on top of discarded writes, and serves them.
void NodeStorage::reject_store_of_other_history() {
  const store::StorageState state = store_->get_applied_state();
  // Once it is open, the log shows the claim if `state` is lost.
  const log::OpenReport report = log_ ? log_->get_open_report() : log::OpenReport{};
  const bool contradicts_log = state.claim_id != 0 && report.end_claim_id != 0 &&
                               report.end_position.epoch == state.position.epoch &&
                               report.end_claim_id != state.claim_id;
  if ((!contradicts_log && !has_store_of_other_history(initial_state_.record())) ||
      is_mutated("trust_store_of_other_claim"))
    return;
  store_error_ = {fmt::format("its store is at position {} of another history, with claim_id={:016x}",
                              format_position(state.position), state.claim_id),
                  ErrorCode::kCorruption};
  store_ = &get_absent_store();
}

Result<> NodeStorage::check_log_id(const Options& options) {
  const auto own_ids = list_log_ids(file_system_, directory_ / "log");
  SITELOG_RETURN_IF_ERROR(own_ids);
  const auto saved_ids = list_log_ids(file_system_, directory_);
  SITELOG_RETURN_IF_ERROR(saved_ids);
  log_id_ = own_ids->empty() ? format_log_id(options.log.salt != 0 ? options.log.salt : make_random_id())
                             : own_ids->front();
  SITELOG_RETURN_IF_ERROR(save_log_id(file_system_, directory_ / "log", log_id_));
  // A start on an empty mount point is harmless until it appends, because a log without a bound proves
  // nothing. Only a saved bound counts: one that a read error hides can return.
  const auto saved_lsn = log::LogDirectory(file_system_, directory_ / "log").load_max_end_lsn();
  SITELOG_RETURN_IF_ERROR(saved_lsn);
  if (*saved_lsn == Lsn::max() && *saved_ids != std::vector{log_id_}) return {};
  // Otherwise: the node acknowledges writes into an empty mount point, the next boot mounts the old volume,
  // and an operator truthfully attests that no disk was restored.
  if (!saved_ids->empty() && std::ranges::count(*saved_ids, log_id_) == 0 && !is_mutated("trust_other_log"))
    SITELOG_RETURN_IF_ERROR(save_loss(DataLoss::DISCARDED_LOG, "it last wrote to another log directory"));
  is_log_id_saved_ = true;
  return save_log_id(file_system_, directory_, log_id_);
}

Result<> NodeStorage::check_payloads() {
  SITELOG_RETURN_IF_ERROR(replication::open_missing_log(file_system_, directory_ / "log", *log_));
  Result<> scheduled = schedule_payload_repair(*store_, *log_);
  if (scheduled || scheduled.error().code != ErrorCode::kCorruption) return scheduled;
  store_error_ = scheduled.error();  // The replacement of a store brings the segments that it refers to.
  return {};
}

Result<> NodeStorage::save_data_loss(env::FileSystem& file_system, const std::filesystem::path& directory,
                                     DataLoss::Cause cause, const std::string& detail) {
  NodeStorage node(file_system, directory);
  // A node without a state file knows of a loss anyway.
  return node.load_state().and_then(
      [&](bool has_state_file) { return has_state_file ? node.save_loss(cause, detail) : Result<>{}; });
}

Result<> NodeStorage::repair_owner_files(env::FileSystem& file_system, const std::filesystem::path& directory,
                                         const std::string& node_name, bool is_log_a_volume) {
  const Result<consensus::DataOwner> owner = check_data_owner(file_system, directory, node_name);
  SITELOG_RETURN_IF_ERROR(owner);
  const std::optional<std::string> damage = find_owner_file_damage(file_system, directory);
  if (!damage) return {};
  spdlog::warn("rewriting an owner file: {}", *damage);
  if (is_log_a_volume && is_log_owner_unknown(file_system, directory, *owner))
    SITELOG_RETURN_IF_ERROR(save_data_loss(file_system, directory, DataLoss::DAMAGED_STATE, *damage));
  return NodeStorage(file_system, directory).write_missing_owner_files(*owner);
}

Result<bool> NodeStorage::load_state() {
  auto state = read_state_file(file_system_, directory_);
  if (!state && state.error().code == ErrorCode::kCorruption) {
    // A monitor restores the record, and the log's own epochs validate it.
    return save_loss(DataLoss::DAMAGED_STATE, "its state file was damaged").map([] { return true; });
  }
  SITELOG_RETURN_IF_ERROR(state);
  if (*state) initial_state_ = std::move(**state);
  return state->has_value();
}

// A named node writes `log/owner` before it takes part in an epoch, and knows of a loss since its data was
// moved aside. A directory that cannot be read proves nothing, so it counts as missing.
bool NodeStorage::is_log_directory_missing() const {
  const auto names = log::list_segment_names(file_system_, directory_ / "log");
  const Result<bool> has_owner = file_system_.has_file(directory_ / "log" / "owner");
  return (!names || names->empty()) && !initial_state_.has_loss() && initial_state_.directory_id() != 0 &&
         initial_state_.record().epoch() != 0 && !initial_state_.owner().node_name().empty() &&
         !(has_owner && *has_owner);
}

std::string NodeStorage::find_reset_reason(Position applied_position) const {
  if (end_position_.lsn == Lsn{}) return "";
  if (initial_state_.owner().cluster_id() == 0) return "nothing showed which cluster its log belongs to";
  if (end_position_.epoch == Epoch{}) return "nothing showed which epoch its log belongs to";
  if (has_log_of_other_history(initial_state_.record())) return "its log belongs to a discarded history";
  const consensus::ClusterRecord& record = initial_state_.record();
  if (!consensus::is_cut_by_force(record, end_position_)) return "";
  const Lsn cut_lsn = consensus::History(record).get_cut_lsn(end_position_.epoch);
  if (cut_lsn < applied_position.lsn) {
    return fmt::format("a forced promotion voided log that its store had applied, up to {}",
                       format_position(applied_position));
  }
  // Otherwise: the store is corrupt, so it shows no applied LSN, and every start fails at the truncation.
  if (cut_lsn < get_start_lsn() && !is_mutated("truncate_trimmed_log"))
    return fmt::format("a forced promotion voided log that it had trimmed, up to LSN {}", get_start_lsn());
  return "";
}

Result<> NodeStorage::save_loss(DataLoss::Cause cause, const std::string& detail) {
  record_data_loss(initial_state_, cause, detail);
  return save_state(initial_state_);
}

void NodeStorage::raise_max_end_lsn(Lsn lsn) {
  if (get_max_end_lsn() == Lsn::max()) log_->lower_max_end_lsn(lsn);
  log_->raise_max_end_lsn(lsn);  // Also keeps a later look at the disk from lowering the bound further.
}

Result<> NodeStorage::limit_max_end_lsn(Lsn lsn) {
  log_->lower_max_end_lsn(lsn);
  return {};
}

// Otherwise: a member supplies the damaged frame, the node reports that LSN, and a recovery voids the intact
// frames that follow on this disk.
bool NodeStorage::is_repair_pending() const {
  return get_flushed_lsn() < get_end_lsn() || (log_->has_faulty_range() && hole_lsn_ != get_end_lsn());
}

void NodeStorage::append_frame(log::Frame frame) {
  if (!std::exchange(is_log_id_saved_, true)) get_or_throw(save_log_id(file_system_, directory_, log_id_));
  end_position_ = {frame.get_epoch(), frame.get_end_lsn()};
  log_->append(std::move(frame));
}

void NodeStorage::start_executing(Epoch epoch) {
  log_->lower_max_end_lsn(get_end_lsn());  // The history cannot have done so if the state file was lost.
  database_->start_executing(epoch);
}

void NodeStorage::set_commit_lsn(Lsn commit_lsn) {
  if (commit_lsn <= commit_lsn_) return;
  commit_lsn_ = commit_lsn;
  database_->set_commit_lsn(commit_lsn);
}

Result<> NodeStorage::save_state(const consensus::DurableState& state) {
  return write_state_file(file_system_, directory_, state).and_then([&] {
    return write_missing_owner_files(state.owner());
  });
}

Result<> NodeStorage::write_missing_owner_files(const consensus::DataOwner& owner) {
  if (has_owner_files_ || owner.cluster_id() == 0 || owner.node_name().empty()) return {};
  return write_owner_files(file_system_, directory_, owner).map([&] { has_owner_files_ = true; });
}

Result<NodeStorage::Truncation> NodeStorage::truncate_to_history(const consensus::ClusterRecord& record) {
  if (consensus::is_cut_by_force(record, end_position_) || has_log_of_other_history(record))
    return Truncation::kNeedsRestart;
  // Otherwise: `state` lacked that claim at the open, and the log ends below the store, so it showed none.
  if (has_store_of_other_history(record) && !is_mutated("keep_store_of_other_claim"))
    return Truncation::kNeedsRestart;
  SITELOG_RETURN_IF_ERROR(drop_void_log(record));
  SITELOG_RETURN_IF_ERROR(drop_void_faulty_range(record));
  history_epoch_ = Epoch{record.epoch()};
  update_void_check(record);
  return Truncation::kDone;
}

Result<> NodeStorage::drop_void_faulty_range(const consensus::ClusterRecord& record) {
  if (!log_->has_faulty_range() || history_epoch_ == Epoch{}) return {};
  // With the epoch of the last intact frame: the hole hides the start of a later epoch, whose confirmed
  // frames would pass for void ones.
  const Epoch epoch = is_mutated("bound_by_last_intact_epoch") ? end_position_.epoch : history_epoch_;
  const Lsn cut_lsn = std::max(consensus::History(record).get_cut_lsn(epoch), get_end_lsn());
  if (cut_lsn >= get_max_end_lsn()) return {};
  if (consensus::is_cut_by_force(record, {epoch, get_max_end_lsn()})) {
    SITELOG_RETURN_IF_ERROR(save_void_log(file_system_, *log_, directory_ / "log", cut_lsn,
                                          directory_ / fmt::format("void-log-{}", epoch)));
  }
  spdlog::info("dropping the void part of the faulty range, from lsn={}", cut_lsn);
  return log_->truncate(cut_lsn);
}

Result<> NodeStorage::drop_void_log(const consensus::ClusterRecord& record) {
  const consensus::History history(record);
  const Lsn cut_lsn = history.get_cut_lsn(end_position_.epoch);
  if (cut_lsn >= end_position_.lsn) return {};

  SITELOG_CHECK(cut_lsn >= commit_lsn_, "epoch={} voids committed log: cut_lsn={} commit_lsn={}",
                record.epoch(), cut_lsn, commit_lsn_);
  if (consensus::is_cut_by_force(record, end_position_)) {
    SITELOG_RETURN_IF_ERROR(save_void_log(file_system_, *log_, directory_ / "log", cut_lsn,
                                          directory_ / fmt::format("void-log-{}", end_position_.epoch)));
  }
  spdlog::info("dropping the void log from lsn={} to lsn={}", cut_lsn, end_position_.lsn);
  SITELOG_RETURN_IF_ERROR(log_->truncate(cut_lsn));
  SITELOG_RETURN_IF_ERROR(database_->truncate(cut_lsn));
  truncated_position_ = history.get_position(cut_lsn);
  return {};
}

void NodeStorage::finish_truncation() {
  update_flushed_lsn();  // A call during the truncation can have read the earlier LSN.
  if (!truncated_position_) return;
  end_position_ = *std::exchange(truncated_position_, std::nullopt);
  if (unrepairable_lsn_ >= end_position_.lsn) unrepairable_lsn_ = Lsn::max();
}

}  // namespace sitelog::node
