// Validates and lists the names of members.
#include <algorithm>
#include <cctype>

#include "rule/rule.h"

namespace sitelog::rule {

bool is_name_character(char character) {
  return std::isalnum(static_cast<unsigned char>(character)) != 0 || character == '-' || character == '_' ||
         character == '.';
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength &&
         std::isalnum(static_cast<unsigned char>(name.front())) != 0 &&
         std::ranges::all_of(name, is_name_character);
}

NodeSet get_site_nodes(std::string_view site, std::span<const Member> members) {
  NodeSet nodes = 0;
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (members[index].site == site) nodes |= make_node_set(index);
  }
  return nodes;
}

std::vector<std::string> get_site_names(std::span<const Member> members) {
  std::vector<std::string> sites;
  for (const Member& member : members) {
    if (std::ranges::count(sites, member.site) == 0) sites.push_back(member.site);
  }
  return sites;
}

std::vector<std::string> get_node_names(NodeSet nodes, std::span<const Member> members) {
  std::vector<std::string> names;
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (contains(nodes, index)) names.push_back(members[index].name);
  }
  return names;
}

std::string format_node_set(NodeSet nodes, std::span<const Member> members) {
  return fmt::to_string(fmt::join(get_node_names(nodes, members), ", "));
}

}  // namespace sitelog::rule
