#include "consensus/replica/local_state.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"
#include "consensus/quorum/view.h"
#include "consensus/record/record.h"
#include "consensus/replica/identity_decision.h"

namespace sitelog::consensus {

LocalState::LocalState(std::string name, std::uint64_t incarnation, DurableState state, ReplicaHost& host,
                       ReplicaStorage& storage, BootPageStorage& page_storage)
    : name_(std::move(name)),
      state_(std::move(state)),
      host_(host),
      storage_(storage),
      page_(page_storage,
            decide_identity(state_, page_storage.read_page(),
                            {storage.get_end_position(), storage.get_max_end_lsn()}, incarnation)),
      history_(state_.record()) {
  if (get_record().version() != 0) membership_ = Membership::load(get_record());
  if (state_.has_loss() && storage_.get_end_lsn() == Lsn{}) state_.set_has_lost_all_data(true);
  // Only a kept page has a token other than this incarnation.
  has_new_page_ = state_.token() == incarnation || state_.directory_id() == incarnation;
  spdlog::info("node {} has {} token={:016x} and directory_id={:016x}", name_,
               has_new_page_ ? "the new" : "kept its", state_.token(), state_.directory_id());
  if (has_new_page_) {
    request_work(Work::kAwaitedSave);
    return;
  }
  record_saved_state(state_);
  // Otherwise: damage hides an acknowledged frame together with the evidence of its write, and the node
  // reports a log that ends before it.
  if (storage_.get_max_end_lsn() > storage_.get_end_lsn())
    storage_.raise_max_end_lsn(page_.get_content().position.lsn);
}

std::optional<std::size_t> LocalState::find_own_index() const {
  return membership_ ? membership_->find_index(name_) : std::nullopt;
}

std::uint64_t LocalState::get_epoch_claim_id() const {
  return get_record().history().empty() ? 0 : get_record().history().rbegin()->claim_id();
}

Lsn LocalState::get_max_end_lsn() const {
  return std::max(storage_.get_max_end_lsn(), page_.get_content().position.lsn);
}

Result<> LocalState::limit_max_end_lsn(Lsn end_lsn) {
  const Lsn limit_lsn = std::max(end_lsn, storage_.get_end_lsn());
  page_.limit_inherited_lsn(limit_lsn);
  return limit_lsn < storage_.get_max_end_lsn() ? storage_.limit_max_end_lsn(limit_lsn) : Result<>{};
}

bool LocalState::record_log_conflict(const ClusterRecord& record) {
  if (record.cluster_id() != state_.owner().cluster_id()) return false;
  const std::string conflict =
      describe_log_conflict(get_record(), record, storage_.get_end_position(), storage_.get_commit_lsn());
  if (conflict.empty()) return false;
  spdlog::critical("node {} keeps its log and leaves the cluster: {}", name_, conflict);
  state_.set_log_conflict(conflict);
  request_work(Work::kAwaitedSave);
  return true;
}

bool LocalState::can_adopt(const ClusterRecord& record) const {
  if (state_.owner().cluster_id() != 0 && record.cluster_id() != state_.owner().cluster_id()) return false;
  if (record.version() <= get_record().version() || record.format_version() != kRecordFormatVersion)
    return false;
  return get_record().version() == 0 || is_successor(get_record(), record);
}

void LocalState::adopt_record(const ClusterRecord& record) {
  SITELOG_CHECK(record.fence_epoch() >= get_record().fence_epoch() && record.epoch() >= get_record().epoch(),
                "fence_epoch={} epoch={} would revoke the promise of fence_epoch={} epoch={}",
                record.fence_epoch(), record.epoch(), get_record().fence_epoch(), get_record().epoch());
  const bool is_new_epoch = !membership_ || record.epoch() != get_record().epoch();
  // A new view in etcd alone is not saved, so that it never delays a commit. No promise depends on it.
  if (is_new_epoch || record.fence_epoch() != get_record().fence_epoch()) request_work(Work::kAwaitedSave);
  *state_.mutable_record() = record;
  state_.mutable_owner()->set_cluster_id(record.cluster_id());
  if (is_new_epoch || is_fenced()) offered_view_.reset();
  if (!is_new_epoch) return;
  state_.clear_view();
  // Otherwise: a fenced node reports a void tail as log of the record's epoch, and wins the recovery with it.
  if (!is_fenced() || !is_mutated("rank_by_raw_length")) request_work(Work::kTruncation);
  history_ = History(record);
  membership_ = Membership::load(record);
}

void LocalState::accept_record_as_current() {
  if (!state_.log_conflict().empty() || state_.owner().node_name().empty()) request_work(Work::kAwaitedSave);
  state_.clear_log_conflict();
  state_.mutable_owner()->set_node_name(name_);
}

bool LocalState::has_flushed_all_acks() const {
  const Lsn flushed_lsn = storage_.get_flushed_lsn();
  const BootPageContent& page = page_.get_content();
  // Otherwise: a process acknowledges from memory and crashes. Damage hides that loss, so the next one keeps
  // its token and clears the flag. A power loss then takes the page, which alone had that LSN.
  return flushed_lsn == storage_.get_end_lsn() &&
         (page.position.lsn <= flushed_lsn || page.is_position_inherited || is_mutated("forget_earlier_ack"));
}

void LocalState::set_may_ack_unflushed(bool may_ack_unflushed) {
  if (may_ack_unflushed == state_.may_ack_unflushed()) return;
  state_.set_may_ack_unflushed(may_ack_unflushed);
  // A role does not wait for the flag to be cleared: a power loss before that only changes the directory id.
  request_work(may_ack_unflushed || is_fenced() ? Work::kAwaitedSave : Work::kBackgroundSave);
}

void LocalState::record_catch_up() {
  if (!state_.has_lost_all_data() || is_mutated("weaken_after_catch_up")) return;
  state_.clear_has_lost_all_data();
  request_work(Work::kBackgroundSave);
}

const View* LocalState::get_saved_view() const {
  return saved_view_.sequence() != 0 && saved_view_.epoch() == get_record().epoch() ? &saved_view_ : nullptr;
}

void LocalState::offer_view(const View& view) {
  if (view.epoch() == get_record().epoch() &&
      view.sequence() > (offered_view_ ? *offered_view_ : state_.view()).sequence())
    offered_view_ = view;
}

void LocalState::set_final_view(const View& view) {
  SITELOG_CHECK(view.epoch() == get_record().epoch() && Lsn{view.commit_lsn()} <= storage_.get_flushed_lsn(),
                "{} does not fit epoch={} flushed_lsn={}", format_view(view), get_record().epoch(),
                storage_.get_flushed_lsn());
  *state_.mutable_view() = view;
}

void LocalState::update_views() {
  SITELOG_CHECK(is_durable(), "pending_work={}", static_cast<int>(get_pending_work()));
  // A new page has inherited only the bound of the log, which falls when a read error ends.
  if (has_new_page_) page_.limit_inherited_lsn(storage_.get_max_end_lsn());
  // Otherwise: a lagging node saves a newer view, which excludes it from the quorums of the older one, and
  // lacks the log that a recovery under the newer one must reach.
  if (offered_view_ && (storage_.get_verified_lsn() >= Lsn{offered_view_->commit_lsn()} ||
                        is_mutated("save_view_before_log"))) {
    *state_.mutable_view() = *std::exchange(offered_view_, std::nullopt);
    request_work(Work::kBackgroundSave);
  }
  if (!is_token_listed() && (is_listed_in(state_.view()) || is_listed_in(get_record().view()))) {
    spdlog::info("a view of epoch={} lists the token of node {}", get_record().epoch(), name_);
    page_.record_listing();
  }
  if (!is_token_listed() || (!state_.has_loss() && !state_.is_unnamed())) return;
  state_.clear_loss();
  state_.clear_is_unnamed();
  record_catch_up();
  request_work(Work::kBackgroundSave);
}

// A fallback view lists tokens without comparing their logs with the commits.
bool LocalState::is_listed_in(const View& view) const {
  return view.sequence() != kFallbackViewSequence && lists_token(view, name_, state_.token()) &&
         storage_.get_verified_lsn() >= Lsn{view.commit_lsn()};
}

LocalState::Work LocalState::get_pending_work() const {
  // Otherwise: the node reports a promise whose save is still running, loses power, and then acknowledges
  // writes of the deposed primary.
  return is_mutated("trust_running_save") && is_fenced() ? unstarted_work_
                                                         : std::max(unstarted_work_, running_work_);
}

std::optional<std::uint64_t> LocalState::get_running_save() const {
  return running_work_ == Work::kNone ? std::nullopt : std::optional(save_count_);
}

void LocalState::start_save(const std::function<void(const Result<>&)>& handler) {
  if (unstarted_work_ == Work::kNone || running_work_ != Work::kNone) return;
  update_log_positions();
  ++save_count_;
  running_work_ = std::exchange(unstarted_work_, Work::kNone);
  struct Save {
    DurableState state;
    bool needs_truncation = false;
    Result<> result;
    Result<ReplicaStorage::Truncation> truncation = ReplicaStorage::Truncation::kDone;
  };
  const auto save = std::make_shared<Save>(Save{state_, running_work_ == Work::kTruncation});
  const auto run_save = [&storage = storage_, save] {
    save->result = storage.save_state(save->state);
    // Otherwise: the log is cut by a history that the disk lacks, the node restarts with the older record,
    // and its shorter log passes for a loss. After a crash between the two, opening the storage truncates.
    save->needs_truncation &= save->result.has_value() || is_mutated("truncate_before_save");
    if (save->needs_truncation) save->truncation = storage.truncate_to_history(save->state.record());
  };
  host_.start_state_job(run_save, [this, save, handler] {
    Result<> result = save->result;
    if (save->needs_truncation) storage_.finish_truncation();
    if (result) record_saved_state(save->state);
    if (!save->truncation) {
      result = tl::unexpected(save->truncation.error());
    } else if (*save->truncation == ReplicaStorage::Truncation::kNeedsRestart) {
      host_.request_restart();
      result = make_error("a forced promotion voided part of its log");
    }
    if (!result) request_work(running_work_);
    // Otherwise: a fence arrives while a view is being saved, and the end of that save passes for the
    // promise.
    if (result && is_mutated("trust_earlier_save")) unstarted_work_ = Work::kNone;
    running_work_ = Work::kNone;
    handler(result);
  });
}

Result<> LocalState::save_for_shutdown() {
  // Otherwise: the state of an earlier job replaces this one, which the page then claims.
  if (!is_mutated("overwrite_newer_state")) host_.stop_state_jobs();
  update_log_positions();
  return storage_.save_state(state_).map([this] { record_saved_state(state_); });
}

void LocalState::record_saved_state(const DurableState& state) {
  const ClusterRecord& record = state.record();
  SITELOG_CHECK(!state.has_view() || state.view().epoch() == record.epoch(), "view_epoch={} epoch={}",
                state.view().epoch(), record.epoch());
  const Epoch page_epoch = page_.get_content().position.epoch;
  const Lsn cut_lsn =
      Epoch{record.epoch()} == page_epoch ? Lsn::max() : History(record).get_cut_lsn(page_epoch);
  page_.record_saved_state(record.fence_epoch(), Epoch{record.epoch()}, cut_lsn, state.view().sequence());
  saved_view_ = state.view();
}

void LocalState::update_log_positions() {
  const std::uint64_t epoch = get_number(storage_.get_end_position().epoch);
  state_.set_end_lsn(storage_.get_end_lsn().get_offset());
  if (epoch == state_.commit_epoch() && storage_.get_commit_lsn() <= Lsn{state_.commit_lsn()}) return;
  state_.set_commit_epoch(epoch);
  state_.set_commit_lsn(storage_.get_commit_lsn().get_offset());
}

}  // namespace sitelog::consensus
