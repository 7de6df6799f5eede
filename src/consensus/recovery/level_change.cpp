#include "consensus/recovery/level_change.h"

#include <fmt/ranges.h>

#include <optional>
#include <vector>

#include "base/mutation.h"
#include "consensus/record/feature_level.h"

namespace sitelog::consensus {
namespace {

template <class Status>
std::optional<Release> find_release(const Status* status) {
  return status == nullptr ? std::nullopt : std::optional(decode_release(status->release()));
}

}  // namespace

Result<> check_level_change(const RecoveryContext& context, const std::string& monitor_name,
                            const Operation& operation) {
  const FeatureLevel old_level = get_feature_level(context.record);
  const FeatureLevel level = get_feature_level(operation.configuration());
  if (!operation.has_configuration() || level == old_level) return {};
  // Otherwise: an older release joins a cluster whose log has records that it cannot replay.
  if (level < old_level && !is_mutated("lower_feature_level"))
    return make_error("the feature level cannot decrease from {} to {}", old_level, level);

  std::vector<std::string> blockers;
  const auto check_process = [&](const std::string& name, const std::optional<Release>& release) {
    if (!release) {
      blockers.push_back(name + " is not running or not reachable");
    } else if (!release->supports_level(level)) {
      blockers.push_back(fmt::format("{} runs release {}", name, release->name));
    }
  };
  for (const config::ProcessConfig& monitor : context.config.monitors) {
    check_process(monitor.name, monitor.name == monitor_name
                                    ? get_release()
                                    : find_release(context.peers.find_monitor(monitor.name)));
  }
  for (const Member& member : operation.configuration().members())
    check_process(member.name(), find_release(context.find_registered_node(member.name())));
  // Otherwise: the older processes exit at the activation, and writes stop if the rule needs them.
  if (blockers.empty() || is_mutated("finalize_beside_older_release")) return {};
  return make_error("feature level {} needs the support of every member and monitor, but {}", level,
                    fmt::join(blockers, ", "));
}

}  // namespace sitelog::consensus
