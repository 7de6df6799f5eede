// docs/archive-format.md lists the names. Their numbers have a fixed width, so names sort as numbers do.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace sitelog::archive {

// One history of one cluster. A forced promotion, a store rebuild and a restore each start a new one.
struct BranchId {
  std::uint64_t cluster_id = 0;
  Epoch epoch{};  // consensus::find_last_branch_epoch
  std::uint64_t claim_id = 0;
  constexpr auto operator<=>(const BranchId&) const = default;
};

// "<cluster id>/<epoch>-<claim id>", which is also the directory of the branch's objects.
std::string format_branch_id(const BranchId& branch);
std::optional<BranchId> parse_branch_id(std::string_view text);

// The object that holds a location's random id.
inline constexpr const char* kLocationIdName = "archive-id";
std::string format_branch_object_name(const BranchId& branch);

std::string format_log_prefix(const BranchId& branch);
std::string format_log_object_name(const BranchId& branch, Lsn end_lsn);
// Returns the end LSN, if `name` is that of a log object of `branch`.
std::optional<Lsn> parse_log_object_name(const BranchId& branch, std::string_view name);

std::string format_record_prefix(const BranchId& branch);
std::string format_checkpoint_prefix(const BranchId& branch);

// Parses the digits at the start of `text`, and removes them and one separator. Returns 0 if there are none.
std::uint64_t take_number(std::string_view& text, int base);

}  // namespace sitelog::archive
