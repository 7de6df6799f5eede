#include "consensus/record/record.h"

#include <algorithm>
#include <utility>

#include "consensus/quorum/view.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/feature_level.h"
#include "consensus/record/history.h"

namespace sitelog::consensus {
namespace {

// The lost etcd can have issued versions and claims that no surviving node has seen. A rebuilt record
// skips at least this many, so that it reuses none of them.
constexpr std::uint64_t kRebuildVersionGap = 1'000'000;
constexpr std::uint64_t kRebuildEpochGap = 1'000;
constexpr std::uint64_t kRandomEpochGapRange = 2'000'000;
// For the rest of a request, and for the automatic recoveries that follow the first refusal.
constexpr std::uint64_t kRecordMarginBytes = 18 * kKiB;

// An earlier rebuild from the same record can have started a history of which no trace is left. A cluster
// uses less than one epoch per millisecond, so the time is above all epochs of that history, and its
// positions are void. If the clock is behind `fence_epoch`, a random gap still keeps the epochs distinct.
std::uint64_t choose_rebuilt_fence_epoch(std::uint64_t fence_epoch, std::int64_t unix_time_ms,
                                         std::uint64_t random_id) {
  const std::uint64_t min_epoch = fence_epoch + kRebuildEpochGap;
  if (std::cmp_less(unix_time_ms, fence_epoch)) return min_epoch + random_id % kRandomEpochGapRange;
  return std::max(min_epoch, static_cast<std::uint64_t>(unix_time_ms));
}

// No process serves the epoch that `restore` writes, and the other members start empty.
bool is_restored(const ClusterRecord& record) {
  return record.epoch() != 0 && record.primary_incarnation() == 0;
}

bool knows_of_loss(const NodeState& node) { return node.record.version() == 0 || node.status.has_loss(); }

// Returns the members that may have held records or log that no node in `nodes` has.
NameList list_missing_nodes(const ClusterRecord& record, const std::vector<NodeState>& nodes) {
  NameList names;
  for (const Member& member : record.configuration().members()) {
    const auto node = std::ranges::find(nodes, member.name(), &NodeState::name);
    if (node == nodes.end() || (!is_restored(record) && knows_of_loss(*node))) *names.Add() = member.name();
  }
  return names;
}

// The lost etcd can have closed any view without a standby saving the next, so no reported view is usable.
void replace_view(const std::vector<NodeState>& nodes, RebuiltRecords& records) {
  ClusterRecord& record = records.record;
  if (record.epoch() == 0) return;
  const Membership membership = Membership::load(record);
  const std::size_t primary_index = membership.find_index(record.primary()).value();
  View newest_view = record.view();
  for (const NodeState& node : nodes) {
    const View& view = node.status.view();
    if (view.epoch() == record.epoch() && view.sequence() > newest_view.sequence()) newest_view = view;
  }
  std::vector<NodeIdentity> identities(membership.size());
  rule::NodeSet destroyed_nodes = membership.get_all_nodes();
  bool has_unproven_tokens = false;
  for (const NodeState& node : nodes) {
    const auto index = membership.find_index(node.name);
    if (!index) continue;
    destroyed_nodes &= ~rule::make_node_set(*index);
    if (knows_of_loss(node)) continue;
    identities[*index].set_token(node.status.token());
    identities[*index].set_directory_id(node.status.directory_id());
    if (is_restored(record) || lists_token(newest_view, node.name, node.status.token())) continue;
    *records.unproven_nodes.Add() = node.name;
    has_unproven_tokens |= !node.status.is_attested();
  }
  *record.mutable_view() = make_fallback_view(membership.get_rule().get_members(), Epoch{record.epoch()},
                                              primary_index, destroyed_nodes, identities);
  record.mutable_view()->set_commit_lsn(newest_view.commit_lsn());
  record.mutable_view()->set_has_unproven_tokens(has_unproven_tokens);
}

}  // namespace

Result<> upgrade_record(ClusterRecord& record) {
  // The data of a lower level than this release's stays readable.
  if (get_feature_level(record) > get_release().max_level) return check_record_level(record);
  const bool is_current = record.version() == 0 || record.format_version() == kRecordFormatVersion;
  if (!is_current && record.format_version() != 1) {
    return make_error(ErrorCode::kUnsupportedVersion, "the cluster record has format version {}; expected {}",
                      record.format_version(), kRecordFormatVersion);
  }
  SITELOG_RETURN_IF_ERROR(check_epoch_archive(record.archive()));
  if (is_current) return {};
  const Result<Membership> membership = Membership::parse(record.configuration());
  SITELOG_RETURN_IF_ERROR(membership);
  record.set_format_version(kRecordFormatVersion);
  record.DiscardUnknownFields();  // The voters and start counts.
  if (const auto primary_index = membership->find_index(record.primary())) {
    *record.mutable_view() =
        make_upgrade_view(membership->get_rule().get_members(), Epoch{record.epoch()}, *primary_index);
  }
  return {};
}

Result<> check_record(const ClusterRecord& record) {
  SITELOG_RETURN_IF_ERROR(check_record_level(record));
  const Result<Membership> membership = Membership::parse(record.configuration());
  SITELOG_RETURN_IF_ERROR(membership);
  const View& view = record.view();
  if (view.epoch() != record.epoch() || view.primary() != record.primary()) {
    return make_error("the cluster record has epoch={} and primary={}, but the view ({})", record.epoch(),
                      record.primary(), format_view(view));
  }
  if (record.epoch() == 0) return {};
  return parse_view_roles(view, membership->get_rule().get_members()).map([](const ViewRoles&) {});
}

// A write carries the old and the new record.
std::uint64_t get_max_record_bytes(const config::EtcdConfig& etcd) {
  return etcd.max_request_bytes / 2 - kRecordMarginBytes;
}

Result<> check_record_size(const ClusterRecord& record, const config::EtcdConfig& etcd,
                           unsigned max_percent) {
  const std::uint64_t percent = 100 * record.ByteSizeLong() / get_max_record_bytes(etcd);
  if (percent < max_percent) return {};
  return make_error(
      "the history fills {}% of the cluster record; raise etcd's --max-request-bytes, and then "
      "etcd.max_request_bytes",
      percent);
}

Member make_member(const config::NodeConfig& node) {
  Member member;
  member.set_name(node.name);
  member.set_site(node.site);
  member.set_ack_level(std::string(format_ack_level(node.ack_level)));
  member.set_priority(node.priority);
  member.set_peer_address(node.peer_address);
  member.set_client_address(node.client_address);
  return member;
}

Result<ClusterRecord> make_initial_record(const config::Config& config, std::uint64_t cluster_id) {
  ClusterRecord record;
  record.set_format_version(kRecordFormatVersion);
  record.set_cluster_id(cluster_id);
  record.set_version(1);
  Configuration& configuration = *record.mutable_configuration();
  for (const config::NodeConfig& node : config.nodes) *configuration.add_members() = make_member(node);
  configuration.set_feature_level(get_number(get_release().max_level));
  configuration.set_rule(config.rule);
  configuration.set_site_loss_rule(config.site_loss_rule);
  configuration.set_preferred_site(config.preferred_site);
  store_cluster_settings(config::list_settings(config), configuration);
  return Membership::parse(configuration).map([&](const Membership&) { return record; });
}

bool has_last_epoch_of(const ClusterRecord& record, const ClusterRecord& other) {
  if (other.history().empty()) return true;
  const EpochEntry& last = *other.history().rbegin();
  return std::ranges::any_of(list_epochs(record), [&](const EpochView& view) {
    return view.epoch == Epoch{last.epoch()} && view.start_lsn == Lsn{last.start_lsn()} &&
           view.primary == last.primary() && view.claim_id.value_or(last.claim_id()) == last.claim_id();
  });
}

bool is_successor(const ClusterRecord& older, const ClusterRecord& newer) {
  if (newer.cluster_id() != older.cluster_id() || newer.fence_epoch() < older.fence_epoch()) return false;
  if (newer.fence_epoch() == older.fence_epoch() && newer.claim_id() != older.claim_id()) return false;
  return has_last_epoch_of(newer, older);
}

bool is_cut_by_force(const ClusterRecord& record, Position end) {
  Lsn valid_lsn = end.lsn;
  for (const EpochView& view : list_epochs(record)) {
    if (view.epoch <= end.epoch || view.start_lsn >= valid_lsn) continue;
    if (view.is_forced) return true;
    valid_lsn = view.start_lsn;
  }
  return false;
}

bool voids_committed_log(const ClusterRecord& record, Position end, Lsn commit_lsn) {
  if (Epoch{record.epoch()} <= end.epoch) return false;
  return History(record).get_cut_lsn(end.epoch) < std::min(commit_lsn, end.lsn) &&
         !is_cut_by_force(record, end);
}

std::string describe_log_conflict(const ClusterRecord& own_record, const ClusterRecord& record, Position end,
                                  Lsn commit_lsn) {
  const History history(record);
  // A node whose state file was damaged has only its log to show the epoch.
  const bool has_diverged =
      own_record.version() == 0
          ? end.lsn != Lsn{} && end.epoch < history.get_last_epoch() && !history.has_epoch(end.epoch)
          : !has_last_epoch_of(record, own_record) && !has_last_epoch_of(own_record, record);
  if (has_diverged) {
    return fmt::format(
        "this node's epoch {} is not in the history of epoch {}, and it holds committed log up to LSN {}",
        std::max(Epoch{own_record.epoch()}, end.epoch), record.epoch(), commit_lsn);
  }
  if (!voids_committed_log(record, end, commit_lsn)) return "";
  return fmt::format(
      "the history of epoch {} drops the log after LSN {}, but this node holds committed log up to LSN {}",
      record.epoch(), history.get_cut_lsn(end.epoch), commit_lsn);
}

// The gap also identifies the rebuilds of release 0.2.0 and earlier, which `rebuilds` does not list.
Epoch find_last_branch_epoch(const ClusterRecord& record) {
  Epoch branch_epoch{};
  Epoch previous_epoch{};
  for (const EpochView& view : list_epochs(record)) {
    if (view.is_forced || get_number(view.epoch) - get_number(previous_epoch) >= kRebuildEpochGap)
      branch_epoch = view.epoch;
    previous_epoch = view.epoch;
  }
  return branch_epoch;
}

bool has_forced_epoch_after(const ClusterRecord& record, Epoch epoch) {
  return find_last_branch_epoch(record) > epoch;
}

Result<RebuiltRecords> rebuild_records(const std::vector<NodeState>& nodes,
                                       const ClusterRecord& stored_record,
                                       const std::set<std::string>& destroyed_nodes, std::uint64_t claim_id,
                                       std::int64_t unix_time_ms) {
  const auto newest =
      std::ranges::max_element(nodes, {}, [](const NodeState& node) { return node.record.version(); });
  if (newest == nodes.end() || newest->record.version() == 0) {
    return make_error("no reachable node holds a cluster record");
  }
  SITELOG_RETURN_IF_ERROR(check_record_level(newest->record));
  RebuiltRecords records{newest->record, {}};
  ClusterRecord& record = records.record;
  std::vector<std::string> silent_names;
  for (const Member& member : record.configuration().members()) {
    if (std::ranges::count(nodes, member.name(), &NodeState::name) == 0 &&
        !destroyed_nodes.contains(member.name()))
      silent_names.push_back(member.name());
  }
  if (!silent_names.empty()) {
    return make_error(
        "{0} did not answer; start each, or state that it is destroyed, which can lose confirmed writes: "
        "--destroyed {0} with --dry-run describes the risk",
        fmt::join(silent_names, ","));
  }
  for (const NodeState& node : nodes) {
    if (destroyed_nodes.contains(node.name))
      return make_error("node {} is stated as destroyed but answered", node.name);
    if (node.record.version() == 0) continue;
    if (node.record.cluster_id() != record.cluster_id()) {
      return make_error("node {} belongs to cluster {:016x}, but node {} to cluster {:016x}", node.name,
                        node.record.cluster_id(), newest->name, record.cluster_id());
    }
    if (!is_successor(node.record, record)) {
      return make_error("the records of nodes {} and {} are from different histories", node.name,
                        newest->name);
    }
  }
  replace_view(nodes, records);
  record.set_fence_epoch(choose_rebuilt_fence_epoch(
      std::max(record.fence_epoch(), stored_record.fence_epoch()), unix_time_ms, claim_id));
  // A node of a discarded history with a higher version would stop the monitors, as if etcd went backwards.
  record.set_version(std::max(std::max(record.version(), stored_record.version()) + kRebuildVersionGap,
                              record.fence_epoch() * (kRebuildVersionGap / kRebuildEpochGap)));
  record.set_claim_id(claim_id);
  RecordRebuild& rebuild = *record.add_rebuilds();
  rebuild.set_fence_epoch(record.fence_epoch());
  *rebuild.mutable_missing_nodes() = list_missing_nodes(record, nodes);
  return records;
}

}  // namespace sitelog::consensus
