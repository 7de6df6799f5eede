// Builds and reads View messages. Every `members` parameter is the member list of the view's own epoch.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"
#include "consensus/quorum/view.pb.h"
#include "rule/rule.h"

namespace sitelog::consensus {

inline constexpr std::uint64_t kFallbackViewSequence = 0;
inline constexpr std::uint64_t kActivationViewSequence = 1;
// The directory id that a directory of release 0.3.0 or earlier takes, unless it is suspect of a loss. No
// random directory id may have this value.
inline constexpr std::uint64_t kUpgradeDirectoryId = 1;

// Invariants: `voters` lacks the primary, and includes `successors`. Except in a fallback view, `eligible`
// includes the primary and the voters.
struct ViewRoles {
  std::size_t primary_index = 0;
  rule::NodeSet voters = 0;
  rule::NodeSet successors = 0;
  rule::NodeSet eligible = 0;

  bool operator==(const ViewRoles&) const = default;
};

// The roles while every standby is healthy.
ViewRoles make_full_roles(std::size_t member_count, std::size_t primary_index);

// Fails if `view` names a node that is no member, or breaks an invariant of ViewRoles.
Result<ViewRoles> parse_view_roles(const View& view, std::span<const rule::Member> members);

// Returns an identity of zeros if `view` lists none for `name`.
const NodeIdentity& get_listed_identity(const View& view, std::string_view name);
bool lists_token(const View& view, std::string_view name, std::uint64_t token);
bool lists_directory_id(const View& view, std::string_view name, std::uint64_t directory_id);

// Such as "epoch=3 sequence=2 commit_lsn=4096 primary=a voters=b,c successors=b eligible=a,b,c,d".
std::string format_view(const View& view);

// In the next three functions `identities` is indexed by member, and has zeros for a member that is not
// listed.
View make_view(std::span<const rule::Member> members, Epoch epoch, std::uint64_t sequence, Lsn commit_lsn,
               const ViewRoles& roles, std::span<const NodeIdentity> identities);

// The first view of `epoch`. `holders` have flushed the log up to `start_lsn`, and become voters and
// successors. They and the primary are eligible even if `eligible` lacks them. No other node's identity is
// listed.
View make_activation_view(std::span<const rule::Member> members, Epoch epoch, Lsn start_lsn,
                          std::size_t primary_index, rule::NodeSet holders, rule::NodeSet eligible,
                          std::span<const NodeIdentity> identities);

// Stands in for the unknown views of `epoch`: every standby is a voter and none is a successor, so the plain
// rule applies. Every member but `destroyed_nodes` is eligible; that can exclude the primary.
View make_fallback_view(std::span<const rule::Member> members, Epoch epoch, std::size_t primary_index,
                        rule::NodeSet destroyed_nodes, std::span<const NodeIdentity> identities);

// The fallback view of a record of release 0.3.0 or earlier. It lists no token, and kUpgradeDirectoryId.
View make_upgrade_view(std::span<const rule::Member> members, Epoch epoch, std::size_t primary_index);

}  // namespace sitelog::consensus
