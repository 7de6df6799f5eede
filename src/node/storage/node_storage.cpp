#include "node/storage/node_storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "consensus/record/history.h"
#include "consensus/record/membership.h"
#include "consensus/record/record.h"
#include "consensus/replica/local_state.h"
#include "node/storage/payload_coverage.h"
#include "node/storage/state_file.h"
#include "node/storage/void_log.h"

namespace sitelog::node {
namespace {

// Only an acknowledgement at the level `received` can exceed the flushed LSN.
std::optional<log::AckEntry> find_own_ack_entry(const consensus::ClusterRecord& record,
                                                const std::string& node_name) {
  const auto membership = consensus::Membership::parse(record.configuration());
  const auto index = membership ? membership->find_index(node_name) : std::nullopt;
  if (!index || (*membership)[*index].ack_level == AckLevel::kReceived) return std::nullopt;
  return log::AckEntry{Epoch{record.epoch()}, *index};
}

}  // namespace

NodeStorage::NodeStorage(env::FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)) {}

Result<NodeStorage::OpenResult> NodeStorage::open(env::FileSystem& file_system, store::Storage& storage,
                                                  const Options& options) {
  const Result<consensus::DataOwner> owner =
      check_data_owner(file_system, options.directory, options.node_name);
  SITELOG_RETURN_IF_ERROR(owner);
  std::unique_ptr<NodeStorage> node(new NodeStorage(file_system, options.directory));
  const auto has_state_file = node->load_state();
  SITELOG_RETURN_IF_ERROR(has_state_file);
  *node->initial_state_.mutable_owner() = *owner;
  const store::StorageState applied_state = storage.get_applied_state();
  const Position applied_position = applied_state.position;
  // A store whose volume is only unmounted may have applied a damaged frame, and needs the log after it.
  const bool is_store_missing = applied_position.lsn == Lsn{} &&
                                file_system.has_file(options.directory / "log" / "owner") == true &&
                                file_system.has_file(options.directory / "store" / "owner") == false;
  log::LogOptions log_options = options.log;
  log_options.can_cut_at_damage = !is_store_missing;
  log_options.own_ack_entry = find_own_ack_entry(node->initial_state_.record(), options.node_name);
  auto log = log::Log::open(file_system, options.directory / "log", log_options,
                            std::max(applied_position.lsn, options.verified_lsn));
  if (!log && is_store_missing && log.error().code == ErrorCode::kCorruption) {
    return NeedsReset{fmt::format("its store directory was empty, as if its volume were not mounted, and {}",
                                  log.error().message)};
  }
  SITELOG_RETURN_IF_ERROR(log);
  node->log_ = std::move(*log);
  const log::OpenReport& report = node->log_->get_open_report();
  node->end_position_ =
      report.end_position.lsn == applied_position.lsn ? applied_position : report.end_position;

  std::string reason = node->find_reset_reason(*has_state_file, applied_state);
  if (reason.empty()) {
    const Result<> scheduled = schedule_payload_repair(storage, *node->log_);
    if (!scheduled && scheduled.error().code != ErrorCode::kCorruption)
      return tl::unexpected(scheduled.error());
    if (!scheduled) reason = scheduled.error().message;
  }
  // The next open finds the same reason in the same files: the log keeps its record of a loss until below.
  if (!reason.empty()) return NeedsReset{std::move(reason), node->has_applied_void_log(applied_position)};
  if (!*has_state_file) SITELOG_RETURN_IF_ERROR(node->mark_suspect("its data directory was empty"));
  if (!options.suspect_reason.empty()) SITELOG_RETURN_IF_ERROR(node->mark_suspect(options.suspect_reason));
  if (report.has_lost_data()) {
    SITELOG_RETURN_IF_ERROR(node->mark_suspect(fmt::format("its log was damaged: {}", report.detail)));
    SITELOG_RETURN_IF_ERROR(node->log_->acknowledge_data_loss());
  }

  node->database_ = std::make_unique<store::Database>(options.database, storage, *node->log_);
  node->commit_lsn_ = applied_position.lsn;
  SITELOG_RETURN_IF_ERROR(node->write_missing_owner_files(*owner));
  const consensus::DurableState& state = node->initial_state_;
  const Lsn commit_lsn =
      std::max({applied_position.lsn, report.max_commit_lsn,
                Epoch{state.commit_epoch()} == node->end_position_.epoch ? Lsn{state.commit_lsn()} : Lsn{}});
  // Release 0.1.0 saved a record before it found a conflict. The registration reports it.
  if (!consensus::voids_committed_log(state.record(), node->end_position_, commit_lsn))
    SITELOG_RETURN_IF_ERROR(node->drop_void_log(state.record()));
  node->update_flushed_lsn();
  node->set_commit_lsn(std::min(commit_lsn, node->get_end_lsn()));
  return node;
}

Result<> NodeStorage::save_suspect_reason(env::FileSystem& file_system,
                                          const std::filesystem::path& directory, const std::string& reason) {
  NodeStorage node(file_system, directory);
  // A node without a state file is suspect anyway.
  return node.load_state().and_then(
      [&](bool has_state_file) { return has_state_file ? node.mark_suspect(reason) : Result<>{}; });
}

Result<> NodeStorage::repair_owner_files(env::FileSystem& file_system, const std::filesystem::path& directory,
                                         const std::string& node_name, bool is_log_a_volume) {
  const Result<consensus::DataOwner> owner = check_data_owner(file_system, directory, node_name);
  SITELOG_RETURN_IF_ERROR(owner);
  const std::optional<std::string> damage = find_owner_file_damage(file_system, directory);
  if (!damage) return {};
  spdlog::warn("rewriting an owner file: {}", *damage);
  if (is_log_a_volume && is_log_owner_unknown(file_system, directory, *owner))
    SITELOG_RETURN_IF_ERROR(save_suspect_reason(file_system, directory, *damage));
  return NodeStorage(file_system, directory).write_missing_owner_files(*owner);
}

Result<bool> NodeStorage::load_state() {
  auto state = read_state_file(file_system_, directory_);
  if (!state && state.error().code == ErrorCode::kCorruption) {
    // Registration restores the promise and the record, and the log's own epochs validate it.
    return mark_suspect("its state file was damaged").map([] { return true; });
  }
  SITELOG_RETURN_IF_ERROR(state);
  if (*state) initial_state_ = std::move(**state);
  return state->has_value();
}

// A named node writes `log/owner` before it takes part in an epoch, and is suspect from its reset until then.
bool NodeStorage::is_log_directory_missing() const {
  return end_position_.lsn == Lsn{} && initial_state_.suspect_reason().empty() &&
         initial_state_.start_count() != 0 && initial_state_.record().epoch() != 0 &&
         !initial_state_.owner().node_name().empty() &&
         file_system_.has_file(directory_ / "log" / "owner") == false;
}

std::string NodeStorage::find_reset_reason(bool has_state_file,
                                           const store::StorageState& applied_state) const {
  const Position applied_position = applied_state.position;
  const log::OpenReport& report = log_->get_open_report();
  if (!has_state_file && end_position_.lsn != Lsn{}) return "its state file was missing";
  if (initial_state_.owner().cluster_id() == 0 && end_position_.lsn != Lsn{})
    return "nothing showed which cluster its log belongs to";
  if (report.condition == log::LogCondition::kEndsBelowScanStart ||
      log_->get_start_lsn() > applied_position.lsn || log_->get_end_lsn() < applied_position.lsn) {
    return fmt::format("its log did not cover LSN {}, which its store had applied. {}", applied_position.lsn,
                       report.detail);
  }
  if (is_log_directory_missing()) return "its log directory was empty, as if its volume were not mounted";
  if (has_applied_void_log(applied_position)) {
    return fmt::format("a forced promotion voided log that its store had applied, up to {}",
                       format_position(applied_position));
  }
  return "";
}

bool NodeStorage::has_applied_void_log(Position applied_position) const {
  return consensus::is_cut_by_force(initial_state_.record(), end_position_) &&
         consensus::History(initial_state_.record()).get_cut_lsn(end_position_.epoch) < applied_position.lsn;
}

Result<> NodeStorage::mark_suspect(const std::string& reason) {
  spdlog::warn("this node is suspect: {}", reason);
  return consensus::record_suspicion(initial_state_, reason) ? save_state(initial_state_) : Result<>{};
}

void NodeStorage::append_frame(log::Frame frame) {
  end_position_ = {frame.get_epoch(), frame.get_end_lsn()};
  log_->append(std::move(frame));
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
  if (consensus::is_cut_by_force(record, end_position_)) return Truncation::kNeedsRestart;
  return drop_void_log(record).map([] { return Truncation::kDone; });
}

Result<> NodeStorage::drop_void_log(const consensus::ClusterRecord& record) {
  const consensus::History history(record);
  const Lsn cut_lsn = history.get_cut_lsn(end_position_.epoch);
  if (cut_lsn >= end_position_.lsn) return {};

  SITELOG_CHECK(cut_lsn >= commit_lsn_, "epoch={} voids committed log: cut_lsn={} commit_lsn={}",
                record.epoch(), cut_lsn, commit_lsn_);
  if (consensus::is_cut_by_force(record, end_position_)) {
    SITELOG_RETURN_IF_ERROR(save_void_log(file_system_, *log_, cut_lsn,
                                          directory_ / fmt::format("void-log-{}", end_position_.epoch)));
  }
  spdlog::info("dropping the void log from lsn={} to lsn={}", cut_lsn, end_position_.lsn);
  SITELOG_RETURN_IF_ERROR(log_->truncate(cut_lsn));
  SITELOG_RETURN_IF_ERROR(database_->truncate(cut_lsn));
  end_position_ = history.get_position(cut_lsn);
  return {};
}

}  // namespace sitelog::node
