#include "consensus/health/member_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "consensus/record/membership.h"

namespace sitelog::consensus {
namespace {

struct FaultText {
  std::string_view name;
  std::string_view label;
};

// Indexed by NodeFault.
constexpr auto kFaultTexts = std::to_array<FaultText>({
    {"site_conflict", "NOT COUNTED"},
    {"log_conflict", "LOG CONFLICT"},
    {"unregistered", "not registered with a monitor"},
    {"data_loss", "suspect"},
    {"unlisted_token", "suspect"},
    {"disk_fault", "cannot flush"},
    {"no_store", "cannot open its store"},
    {"rebuilding", "rebuilding"},
    {"stale", "refuses clients"},
    {"corrupt_store", "STORE CORRUPT"},
    {"damaged_log", "LOG DAMAGED"},
    {"blocked_replay", "replay is paused or stalled"},
});
static_assert(kFaultTexts.size() == static_cast<std::size_t>(NodeFault::kBlockedReplay) + 1);

const FaultText& get_text(NodeFault fault) { return kFaultTexts.at(static_cast<std::size_t>(fault)); }

}  // namespace

std::string_view get_fault_name(NodeFault fault) { return get_text(fault).name; }

std::string NodeCondition::Fault::describe() const {
  return fmt::format("{}{}{}", get_text(kind).label, detail.empty() ? "" : ": ", detail);
}

NodeCondition::NodeCondition(const NodeStatus& status) {
  using enum NodeFault;
  const auto add_fault = [&](NodeFault kind, std::string detail = {}) {
    faults_.push_back({kind, std::move(detail)});
  };
  const LogHealth& health = status.log_health();
  if (!status.site_conflict().empty()) add_fault(kSiteConflict, status.site_conflict());
  if (!status.log_conflict().empty()) add_fault(kLogConflict, status.log_conflict());
  if (faults_.empty() && !status.is_registered()) add_fault(kUnregistered);
  if (status.has_loss()) {
    add_fault(kDataLoss, status.loss().detail());
  } else if (!status.is_token_listed()) {
    add_fault(kUnlistedToken, "it started without its boot page, as after a reboot");
  }
  if (!status.disk_fault().empty()) add_fault(kDiskFault, status.disk_fault());
  if (status.has_no_store()) add_fault(kNoStore);
  if (status.catch_up().is_rebuilding()) add_fault(kRebuilding, "from " + status.catch_up().log_source());
  if (!status.stale_reason().empty()) add_fault(kStale, status.stale_reason());
  if (!health.store_corruption().empty()) {
    add_fault(kCorruptStore,
              fmt::format("{}; kept because {}", health.store_corruption(), health.reset_blocker()));
  }
  if (health.damaged_segment_count() != 0) {
    add_fault(kDamagedLog, fmt::format("at LSN {}; {}", health.first_damaged_lsn(),
                                       health.repair_error().empty() ? "repairing" : health.repair_error()));
  }
  if (status.is_replay_paused() || status.is_replay_stalled()) add_fault(kBlockedReplay);
}

const NodeCondition::Fault* NodeCondition::find_fault(std::initializer_list<NodeFault> kinds) const {
  const auto fault = std::ranges::find_first_of(faults_, kinds, {}, &Fault::kind);
  return fault == faults_.end() ? nullptr : &*fault;
}

std::string NodeCondition::get_detail(NodeFault kind) const {
  const Fault* fault = find_fault({kind});
  return fault == nullptr ? "" : fault->detail;
}

const NodeCondition::Fault* NodeCondition::find_service_fault() const {
  return faults_.empty() || faults_.front().kind > NodeFault::kStale ? nullptr : &faults_.front();
}

const View& get_effective_view(const ClusterRecord& record, const PrimaryStatus& primary) {
  return primary.open_views().empty() ? record.view() : primary.open_views(0);
}

MemberState assess_member(const MemberObservation& member, const ClusterRecord& record,
                          std::string_view serving_primary, const PrimaryStatus& primary) {
  MemberState state;
  if (member.last_status != nullptr) state.condition = NodeCondition(*member.last_status);
  const auto& entries = get_effective_view(record, primary).nodes();
  if (const auto entry = std::ranges::find(entries, member.name, &ViewNode::name); entry != entries.end()) {
    const bool has_other_token = member.is_reachable && member.last_status != nullptr &&
                                 member.last_status->token() != entry->identity().token();
    state.is_voter = entry->is_voter() && !has_other_token;
    state.is_successor = entry->is_successor() && !has_other_token;
    state.is_eligible = entry->is_eligible();
  }
  if (member.name == serving_primary) {
    state.role = MemberRole::kPrimary;
  } else if (member.is_reachable && !state.is_voter) {
    state.role = MemberRole::kNonVoter;
  } else if (member.is_reachable) {
    state.role = contains_name(primary.healthy_voters(), member.name) ? MemberRole::kHealthyVoter
                                                                      : MemberRole::kLaggingVoter;
  }
  return state;
}

}  // namespace sitelog::consensus
