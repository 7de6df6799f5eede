#include "archive/format/object_names.h"

#include <charconv>

namespace sitelog::archive {

std::uint64_t take_number(std::string_view& text, int base) {
  std::uint64_t number = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number, base).ptr;
  text.remove_prefix(std::min<std::size_t>(end - text.data() + 1, text.size()));
  return number;
}

std::string format_branch_id(const BranchId& branch) {
  return fmt::format("{:016x}/{}-{:016x}", branch.cluster_id, branch.epoch, branch.claim_id);
}

std::optional<BranchId> parse_branch_id(std::string_view text) {
  std::string_view rest = text;
  const BranchId branch{take_number(rest, 16), Epoch{take_number(rest, 10)}, take_number(rest, 16)};
  return format_branch_id(branch) == text ? std::optional(branch) : std::nullopt;
}

std::string format_branch_object_name(const BranchId& branch) { return format_branch_id(branch) + "/branch"; }

std::string format_log_prefix(const BranchId& branch) { return format_branch_id(branch) + "/log/"; }

// A directory holds the objects of 100 MB of log, so that it stays small even if each object is.
std::string format_log_object_name(const BranchId& branch, Lsn end_lsn) {
  const std::string digits = fmt::format("{:020}", end_lsn);
  return fmt::format("{}{}/{}/{}", format_log_prefix(branch), digits.substr(0, 9), digits.substr(9, 3),
                     digits);
}

std::optional<Lsn> parse_log_object_name(const BranchId& branch, std::string_view name) {
  std::string_view digits = name.substr(name.rfind('/') + 1);
  const Lsn end_lsn{take_number(digits, 10)};
  return format_log_object_name(branch, end_lsn) == name ? std::optional(end_lsn) : std::nullopt;
}

std::string format_record_prefix(const BranchId& branch) { return format_branch_id(branch) + "/record/"; }

std::string format_checkpoint_prefix(const BranchId& branch) {
  return format_branch_id(branch) + "/checkpoint/";
}

}  // namespace sitelog::archive
