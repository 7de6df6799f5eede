#include "consensus/replica/local_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "consensus/record/record.h"
#include "consensus/record/suspect_reason.h"

namespace sitelog::consensus {
namespace {

// Bounds the size of the state file and of a status.
constexpr int kMaxAdmissionIncarnationCount = 32;

}  // namespace

bool record_suspicion(DurableState& state, const std::string& reason) {
  const bool is_new_loss = state.suspect_reason() == kUnflushedLogReason && reason != kUnflushedLogReason;
  if (!state.suspect_reason().empty() && state.first_intact_epoch() == 0 && !state.is_only_unnamed() &&
      !is_new_loss)
    return false;
  state.set_is_only_unnamed(false);
  state.set_suspect_reason(make_printable(reason));  // A state file with invalid UTF-8 would not parse.
  state.set_first_intact_epoch(0);
  return true;
}

LocalState::LocalState(std::string name, std::uint64_t incarnation, DurableState state, ReplicaHost& host,
                       ReplicaStorage& storage)
    : name_(std::move(name)),
      incarnation_(incarnation),
      state_(std::move(state)),
      host_(host),
      storage_(storage),
      history_(state_.record()) {
  if (get_record().version() != 0) membership_ = Membership::load(get_record());
  if (state_.may_ack_unflushed())
    mark_suspect(get_suspect_reason().empty() ? std::string(kUnflushedLogReason) : get_suspect_reason());
  // The registration saves this before the node fetches anything.
  if (!state_.suspect_reason().empty() && storage_.get_end_lsn() == Lsn{}) state_.set_has_lost_all_data(true);
}

std::optional<std::size_t> LocalState::find_own_index() const {
  return membership_ ? membership_->find_index(name_) : std::nullopt;
}

bool LocalState::is_suspect_in_epoch() const {
  return !state_.suspect_reason().empty() &&
         (state_.first_intact_epoch() == 0 || get_record().epoch() < state_.first_intact_epoch());
}

bool LocalState::refuse_conflicting_record(const ClusterRecord& record, const Observation& observation) {
  if (has_refused_record_) return true;
  if (record.cluster_id() != state_.owner().cluster_id()) return false;
  const Position end = storage_.get_end_position();
  Lsn commit_lsn = storage_.get_commit_lsn();
  if (is_log_conforming() && observation.epoch() == get_record().epoch())
    commit_lsn = std::max(commit_lsn, std::min(end.lsn, Lsn{observation.durable_commit_lsn()}));
  const std::string conflict = describe_log_conflict(get_record(), record, end, commit_lsn);
  if (conflict.empty()) return false;

  state_.set_log_conflict(conflict);
  spdlog::critical("node {} keeps its log and leaves the cluster: {}", name_, state_.log_conflict());
  save_commit_lsn(commit_lsn);
  has_refused_record_ = needs_save_ = true;
  is_registered_ = false;
  return true;
}

void LocalState::save_commit_lsn(Lsn commit_lsn) {
  const std::uint64_t epoch = get_number(storage_.get_end_position().epoch);
  if (epoch == state_.commit_epoch() && commit_lsn <= Lsn{state_.commit_lsn()}) return;
  state_.set_commit_epoch(epoch);
  state_.set_commit_lsn(commit_lsn.get_offset());
}

bool LocalState::can_adopt(const ClusterRecord& record) const {
  if (state_.owner().cluster_id() != 0 && record.cluster_id() != state_.owner().cluster_id()) return false;
  if (record.version() <= get_record().version() || record.format_version() != kRecordFormatVersion)
    return false;
  return get_record().version() == 0 || is_successor(get_record(), record);
}

void LocalState::adopt_record(const ClusterRecord& record) {
  const bool is_new_epoch = !membership_ || record.epoch() != get_record().epoch();
  // A change of voters alone is not saved, so that it never delays a commit. No promise depends on it.
  needs_save_ |= is_new_epoch || record.fence_epoch() != get_record().fence_epoch();
  // An operator can change an address within an epoch, if no recovery can run without that node.
  const bool has_new_address =
      !std::ranges::equal(record.configuration().members(), get_record().configuration().members(), {},
                          &Member::peer_address, &Member::peer_address);
  *state_.mutable_record() = record;
  state_.mutable_owner()->set_cluster_id(record.cluster_id());
  if (!is_new_epoch && has_new_address && is_registered_) host_.publish_members(record.configuration());
  if (!is_new_epoch) return;
  state_.clear_amendment();
  // Only a higher start count supersedes the node's earlier processes beyond the epoch of the admission.
  if (std::exchange(is_admitted_, false)) is_registered_ = false;
  needs_truncation_ = true;
  history_ = History(record);
  membership_ = Membership::load(record);
  if (is_registered_) host_.publish_members(record.configuration());
}

void LocalState::apply_registration(const Registration& registration) {
  const Observation& observation = registration.observation();
  if (has_start_count_ && observation.start_count() <= state_.start_count()) {
    if (observation.start_count() < state_.start_count()) return;  // etcd does not hold this start yet.
    is_registered_ = observation.incarnation() == incarnation_;
    if (is_registered_) {
      host_.publish_members(get_record().configuration());
      return;
    }
  }
  if (state_.owner().node_name().empty()) assign_node_name();
  // Another process of this node has used this count, or a higher one.
  if (has_start_count_ || state_.start_count() < observation.start_count()) {
    mark_suspect(fmt::format("its start count is {}, but {} is registered", state_.start_count(),
                             observation.start_count()));
  }
  const Lsn observed_lsn =
      std::min(Lsn{observation.durable_commit_lsn()}, history_.get_cut_lsn(Epoch{observation.epoch()}));
  if (storage_.get_end_lsn() < observed_lsn) {
    mark_suspect(fmt::format("its log ends at LSN {}, but it had flushed LSN {}", storage_.get_end_lsn(),
                             observed_lsn));
  }
  if (get_record().epoch() == 0) clear_suspect();  // Nothing has been acknowledged in this cluster yet.
  // The loss preceded this start, when no epoch after the registration's had been activated.
  if (!state_.suspect_reason().empty() && state_.first_intact_epoch() == 0)
    state_.set_first_intact_epoch(get_record().epoch() + 1);
  first_verified_epoch_ = std::min(first_verified_epoch_, get_record().epoch() + 1);
  state_.set_start_count(std::max(state_.start_count(), observation.start_count()) + 1);
  state_.clear_log_conflict();
  has_start_count_ = true;
  needs_save_ = true;
}

bool LocalState::is_unregistered_member() const {
  return !is_registered_ && find_own_index() && state_.owner().node_name() == name_ &&
         state_.log_conflict().empty();
}

std::optional<Admission> LocalState::make_admission_request() const {
  const ClusterRecord& record = get_record();
  if (!is_unregistered_member() || is_fenced() || record.epoch() == 0 || record.primary() == name_)
    return std::nullopt;
  Admission request;
  request.set_cluster_id(record.cluster_id());
  request.set_epoch(record.epoch());
  request.set_claim_id(record.claim_id());
  request.set_incarnation(incarnation_);
  request.set_start_count(state_.start_count());
  return request;
}

void LocalState::record_admission_request() {
  auto& incarnations = *state_.mutable_admission_incarnations();
  if (std::ranges::count(incarnations, incarnation_) != 0) return;
  if (incarnations.size() >= kMaxAdmissionIncarnationCount) incarnations.erase(incarnations.begin());
  incarnations.Add(incarnation_);
  needs_save_ = true;
}

void LocalState::apply_admission(Lsn acked_lsn) {
  const bool is_intact = !is_suspect_in_epoch() && is_log_conforming() && storage_.get_end_lsn() >= acked_lsn;
  mark_suspect("it restarted while no monitor could register it");
  state_.set_first_intact_epoch(is_intact ? get_record().epoch() : get_record().epoch() + 1);
  first_verified_epoch_ = state_.first_intact_epoch();
  saved_start_count_ = state_.start_count();
  is_registered_ = is_admitted_ = needs_save_ = true;
}

void LocalState::set_amendment(const Amendment& amendment) {
  *state_.mutable_amendment() = amendment;
  needs_save_ = true;
}

// Nothing shows which member acknowledged the log of a directory without a name.
void LocalState::assign_node_name() {
  state_.mutable_owner()->set_node_name(name_);
  if (is_suspect_in_epoch()) return;
  mark_suspect("its data directory is from an earlier release, and had no node name");
  state_.set_is_only_unnamed(true);
}

void LocalState::mark_suspect(const std::string& reason) {
  if (!record_suspicion(state_, reason)) return;
  spdlog::warn("node {} is suspect: {}", name_, reason);
  needs_save_ = true;
}

void LocalState::clear_suspect() {
  first_verified_epoch_ = 0;
  if (state_.suspect_reason().empty()) return;
  spdlog::info("node {} is no longer suspect", name_);
  state_.clear_suspect_reason();
  state_.clear_first_intact_epoch();
  state_.clear_is_only_unnamed();
  state_.clear_has_lost_all_data();
  needs_save_ = true;
}

void LocalState::set_may_ack_unflushed(bool may_ack_unflushed) {
  needs_save_ |= may_ack_unflushed != state_.may_ack_unflushed();
  state_.set_may_ack_unflushed(may_ack_unflushed);
}

Result<> LocalState::make_durable() {
  // After a crash between the two steps, opening the storage repeats the truncation.
  if (needs_save_) {
    save_commit_lsn(storage_.get_commit_lsn());
    if (auto saved = storage_.save_state(state_); !saved) return saved;
    needs_save_ = false;
    if (has_start_count_) saved_start_count_ = state_.start_count();
  }
  if (!needs_truncation_) return {};
  const auto truncation = storage_.truncate_to_history(get_record());
  if (!truncation) return tl::unexpected(truncation.error());
  if (*truncation == ReplicaStorage::Truncation::kNeedsRestart) {
    host_.request_restart();
    return make_error("a forced promotion voided part of its log");
  }
  needs_truncation_ = false;
  return {};
}

}  // namespace sitelog::consensus
