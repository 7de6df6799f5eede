#include "config/config.h"

#include "base/text.h"

namespace sitelog::config {
namespace {

template <class Process>
Result<const Process*> find_process(const std::vector<Process>& processes, std::string_view noun,
                                    std::string_view name) {
  std::vector<std::string> names;
  for (const Process& process : processes) {
    if (process.name == name) return &process;
    names.push_back(process.name);
  }
  return make_error(R"(the configuration has no {} named "{}"{})", noun, make_printable(name),
                    format_suggestion(name, names));
}

}  // namespace

Result<const NodeConfig*> Config::find_node(std::string_view name) const {
  return find_process(nodes, "node", name);
}

Result<const ProcessConfig*> Config::find_monitor(std::string_view name) const {
  return find_process(monitors, "monitor", name);
}

std::vector<rule::Member> Config::get_rule_members() const {
  std::vector<rule::Member> members;
  members.reserve(nodes.size());
  for (const NodeConfig& node : nodes) members.push_back({node.name, node.site, node.ack_level});
  return members;
}

}  // namespace sitelog::config
