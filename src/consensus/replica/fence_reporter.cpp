#include "consensus/replica/fence_reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace sitelog::consensus {

Result<> FenceReporter::attest() {
  if (state_.get_fields().is_unnamed()) {
    return make_error(
        "its data directory is from release 0.1.0 and has no node name, so it may be another member's; start "
        "every member instead");
  }
  spdlog::warn("an operator attests that directory_id={:016x} was neither restored nor cloned",
               state_.get_fields().directory_id());
  is_attested_ = true;
  return {};
}

bool FenceReporter::handle_request(const FenceRequest& request) {
  const ClusterRecord& record = state_.get_record();
  if (request.fence_epoch() != record.fence_epoch() || request.claim_id() != record.claim_id()) return false;
  if (request.fence_epoch() == request_.fence_epoch() &&
      request.request_number() <= request_.request_number())
    return false;
  request_ = request;
  return true;
}

// The first report waits until all log that the node may have acknowledged is flushed. Later ones follow the
// flushed LSN while the node repairs its log or fetches the chosen one.
bool FenceReporter::update() {
  SITELOG_CHECK(state_.is_durable(), "the promise of fence_epoch={} is not durable",
                state_.get_record().fence_epoch());
  if (!state_.is_fenced()) return false;
  const bool is_flushed = storage_.get_flushed_lsn() == storage_.get_end_lsn();
  // The flag outlasts the flush if damage hides acknowledged log. The report's max_end_lsn covers that.
  const bool is_clearing_flag = state_.get_fields().may_ack_unflushed() && state_.has_flushed_all_acks();
  if (!log_ && (!is_flushed || is_clearing_flag)) return false;
  // Frames of a repair can be appended but not flushed yet.
  const Lsn verified_lsn = storage_.get_verified_lsn();
  const ReportedLog log{verified_lsn, storage_.is_repair_pending() || !is_flushed};
  // The activation makes the holders of the log voters, so a report counts as an acknowledgement.
  state_.get_boot_page().record_lsn(verified_lsn);
  return std::exchange(log_, log) != log && is_flushed;
}

std::optional<FenceReport> FenceReporter::make_report(Lsn commit_lsn) const {
  if (!log_) return std::nullopt;
  const ClusterRecord& record = state_.get_record();
  SITELOG_CHECK(state_.is_fenced() && log_->verified_lsn <= state_.get_max_end_lsn(),
                "fence_epoch={} epoch={} verified_lsn={} max_end_lsn={}", record.fence_epoch(),
                record.epoch(), log_->verified_lsn, state_.get_max_end_lsn());
  FenceReport report;
  report.set_fence_epoch(record.fence_epoch());
  report.set_claim_id(record.claim_id());
  if (request_.fence_epoch() == record.fence_epoch()) report.set_request_number(request_.request_number());
  report.set_token(state_.get_fields().token());
  report.set_directory_id(state_.get_fields().directory_id());
  if (const View* view = state_.get_saved_view()) *report.mutable_view() = *view;
  report.set_verified_lsn(log_->verified_lsn.get_offset());
  report.set_is_repair_pending(log_->is_repair_pending);
  report.set_max_end_lsn(state_.get_max_end_lsn().get_offset());
  report.set_is_attested(is_attested());
  report.set_knows_of_loss(state_.get_fields().has_loss());
  // Only this process could commit in the epoch, and it has stopped. The start LSN covers the earlier epochs.
  if (record.primary() == state_.get_fields().owner().node_name() &&
      record.primary_incarnation() == incarnation_)
    report.set_primary_commit_lsn(
        std::max(commit_lsn, state_.get_history().get_last_start_lsn()).get_offset());
  return report;
}

}  // namespace sitelog::consensus
