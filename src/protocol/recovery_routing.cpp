#include "protocol/recovery_routing.h"

#include <algorithm>
#include <tuple>

#include "protocol/record.h"

namespace sitelog::protocol {
namespace {

bool can_fetch_from(const NodeReports& reports, const std::string& name, const std::string& source_name) {
  const NodeReport& receiver = reports.at(name);
  return contains_name(receiver.status->connected_peers(), source_name) &&
         Lsn{reports.at(source_name).status->log_start_lsn()} <= receiver.end_lsn;
}

// Returns a node that holds the planned log, preferably one that `name` reaches within its own site.
std::string choose_holder(const RecoveryContext& context, const RecoveryPlan& plan,
                          const NodeReports& reports, const std::string& name) {
  const auto rank_source = [&](const auto& entry) {
    const auto& [source_name, source] = entry;
    return std::tuple(source.end_lsn >= plan.end_lsn,
                      contains_name(reports.at(name).status->connected_peers(), source_name),
                      can_fetch_from(reports, name, source_name), !source.status->is_disk_stalled(),
                      context.membership.get_site(source_name) == context.membership.get_site(name),
                      source_name == plan.get_primary());
  };
  return std::ranges::max_element(reports, {}, rank_source)->first;
}

bool can_relay(const RecoveryContext& context, const RecoveryPlan& plan, const NodeReports& reports,
               const std::string& name) {
  const auto report = reports.find(name);
  return report != reports.end() && plan.membership.find_index(name) &&
         report->second.status->disk_fault().empty() &&
         can_fetch_from(reports, name, choose_holder(context, plan, reports, name));
}

}  // namespace

std::string RecoveryRouter::choose_log_source(const RecoveryContext& context, const RecoveryPlan& plan,
                                              const NodeReports& reports, const std::string& name) {
  std::string holder = choose_holder(context, plan, reports, name);
  const std::string& site = context.membership.get_site(name);
  if (!are_relays_enabled_ || context.membership.get_site(holder) == site) return holder;

  std::string& relay = relays_[site];
  const bool should_replace_relay =
      !can_relay(context, plan, reports, relay) ||
      reports.at(name).end_lsn - reports.at(relay).end_lsn > context.config.replication.window_bytes;
  if (should_replace_relay) {
    if (can_relay(context, plan, reports, name)) relay = name;
    return holder;
  }
  return relay != name && can_fetch_from(reports, name, relay) ? relay : holder;
}

}  // namespace sitelog::protocol
