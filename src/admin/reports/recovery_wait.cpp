#include "admin/reports/recovery_wait.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "consensus/record/membership.h"

namespace sitelog::admin {
namespace {

using consensus::RecoveryWait;

std::string convert_to_lowercase(std::string text) {
  std::ranges::transform(text, text.begin(),
                         [](unsigned char character) { return static_cast<char>(std::tolower(character)); });
  return text;
}

bool has_log(const consensus::NodeView& node) {
  return node.is_reachable() && std::max(node.status().verified_lsn(), node.status().flushed_lsn()) != 0;
}

std::vector<std::string> copy_names(const consensus::NameList& names) { return {names.begin(), names.end()}; }

}  // namespace

Json report_recovery_wait(const consensus::ClusterView& view) {
  if (!view.has_recovery_wait()) return nullptr;
  const RecoveryWait& wait = view.recovery_wait();
  return {{"reason", convert_to_lowercase(RecoveryWait::Reason_Name(wait.reason()))},
          {"remedy", convert_to_lowercase(RecoveryWait::Remedy_Name(wait.remedy()))},
          {"awaited_nodes", copy_names(wait.awaited_nodes())},
          {"rebooted_nodes", copy_names(wait.rebooted_nodes())},
          {"unlisted_nodes", copy_names(wait.unlisted_nodes())},
          {"damaged_nodes", copy_names(wait.damaged_nodes())}};
}

std::string advise_forced_promotion(const consensus::ClusterView& view) {
  const RecoveryWait& wait = view.recovery_wait();
  const consensus::NameList unusable_names =
      wait.reason() == RecoveryWait::UNUSABLE_HOLDERS ? wait.damaged_nodes() : consensus::NameList{};
  std::vector<std::string> silent_names;
  const consensus::NodeView* target = nullptr;
  for (const consensus::NodeView& node : view.nodes()) {
    if (consensus::contains_name(unusable_names, node.name())) continue;
    if (!node.is_reachable()) {
      silent_names.push_back(node.name());
    } else if (!node.status().has_no_store() &&
               (target == nullptr || node.status().verified_lsn() > target->status().verified_lsn())) {
      target = &node;
    }
  }
  // Otherwise: the operator promotes an empty node, and writes resume on an empty ledger.
  if (target != nullptr && unusable_names.empty() && std::ranges::none_of(view.nodes(), has_log)) {
    const std::string alternative = silent_names.empty() ? ""
                                                         : fmt::format("start {}; if they are destroyed, ",
                                                                       fmt::join(silent_names, ", "));
    return alternative +
           "no node has any log, so restore the ledger from the archive or a backup; see: sitelog restore "
           "--help";
  }
  const std::string command = fmt::format("sitelog promote --to {} --accept-data-loss --dry-run",
                                          target == nullptr ? "NODE" : target->name());
  if (!unusable_names.empty()) {
    const std::string alternative = silent_names.empty() ? ""
                                                         : fmt::format("start {}; if they are destroyed: ",
                                                                       fmt::join(silent_names, ", "));
    silent_names.insert(silent_names.end(), unusable_names.begin(), unusable_names.end());
    return fmt::format("{}stop {}, and give up that log: {} --destroyed {}", alternative,
                       fmt::join(unusable_names, ", "), command, fmt::join(silent_names, ","));
  }
  if (silent_names.empty()) return "no member can prove that it has every confirmed write: " + command;
  return fmt::format("start {}; if they are destroyed: {} --destroyed {}", fmt::join(silent_names, ", "),
                     command, fmt::join(silent_names, ","));
}

}  // namespace sitelog::admin
