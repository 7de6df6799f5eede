#include "consensus/replica/record_filter.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/mutation.h"
#include "consensus/record/cluster_identity.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/feature_level.h"

namespace sitelog::consensus {

RecordFilter::RecordFilter(const config::Config& config, const FileSettings& file_settings, LocalState& state,
                           const ReplicaStorage& storage)
    : config_(config), file_settings_(file_settings), state_(state), storage_(storage) {
  const auto index = state.find_own_index();
  if (!index) return;
  // Release 0.1.0 saved a record before it compared it with the log.
  has_refused_history_ = state.record_log_conflict(state.get_record());
  // A directory that was copied or mounted elsewhere must not join the cluster that its record names.
  can_follow_saved_record_ = check_site(state.get_record()) &&
                             !state.get_fields().owner().node_name().empty() &&
                             is_member_in_file(state.get_membership().get_member(*index), config);
}

// A log that is newer than the record, as after the loss of the state file, is not on that record's history.
bool RecordFilter::is_joined() const {
  return (is_registered_ || can_follow_saved_record_) && site_conflict_.empty() && level_check_ &&
         state_.get_fields().log_conflict().empty() &&
         storage_.get_end_position().epoch <= Epoch{state_.get_record().epoch()};
}

RecordFilter::Verdict RecordFilter::check_record(const ClusterRecord& record, bool is_from_monitor) {
  if (has_refused_history_ || !level_check_) return Verdict::kIgnore;
  // The directory and the monitor may both be from another cluster than the file describes.
  if (!is_joined() && (!is_from_monitor || count_shared_members(record, config_) == 0))
    return Verdict::kIgnore;
  // Otherwise: the node acknowledges a record that it cannot replay, and a commit depends on that copy.
  if (state_.can_adopt(record) && !is_mutated("adopt_unsupported_level"))
    level_check_ = check_record_level(record);
  if (!level_check_) return Verdict::kLeave;
  has_refused_history_ = state_.record_log_conflict(record);
  if (has_refused_history_) return Verdict::kLeave;
  const bool is_new = state_.can_adopt(record);
  if (!is_new && record.version() != state_.get_record().version()) return Verdict::kIgnore;
  if (!check_site(record)) return Verdict::kLeave;
  return is_new ? Verdict::kAdopt : Verdict::kIgnore;
}

void RecordFilter::handle_monitor_record(const ClusterRecord& record) {
  const ClusterRecord& own_record = state_.get_record();
  if (is_registered() || has_refused_history_ || !site_conflict_.empty() || !state_.find_own_index()) return;
  // A record that was not adopted is from another cluster, or from an etcd that went backwards.
  if (record.cluster_id() != own_record.cluster_id() || record.version() != own_record.version() ||
      record.claim_id() != own_record.claim_id() || count_shared_members(record, config_) == 0)
    return;
  state_.accept_record_as_current();
  is_registered_ = true;
}

// The rule counts a node by its site in the record, so a node that may be elsewhere takes no role.
bool RecordFilter::check_site(const ClusterRecord& record) {
  const std::string conflict = find_site_conflict(record.configuration(), file_settings_);
  if (std::exchange(site_conflict_, conflict) != conflict && !conflict.empty())
    spdlog::error("node {} does not join the cluster: {}", file_settings_.member().name(), conflict);
  return conflict.empty();
}

}  // namespace sitelog::consensus
