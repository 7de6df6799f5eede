// Decides which sites hold the old payloads: those that a rebuilt node copies after it has become a voter,
// and those that the nodes trim once they are archived. No proof of a recovery depends on it.
#pragma once

#include <map>
#include <span>
#include <string>

#include "base/lsn_ranges.h"
#include "consensus/messages.pb.h"
#include "rule/rule.h"

namespace sitelog::consensus {

// Sets the ranges and the byte count of `status`. Many ranges are joined to fewer that cover them.
void set_missing_payloads(const LsnRanges& ranges, BackfillStatus& status);
LsnRanges list_missing_payloads(const NodeStatus& status);

// Returns the log below `end_lsn` that belongs in the archive's objects.
LsnRanges list_archived_ranges(const ArchiveState& state, Lsn end_lsn);

// The key of config::list_settings that summarizes the [[archive]] tables.
inline constexpr std::string_view kArchiveTablesKey = "archive";
// Returns its value in the node's file. It is empty without a table, and before release 0.5.0.
std::string get_archive_tables(const NodeStatus& status);

// A primary's ArchiveStatus is evidence for this long, which covers a change of the epoch.
inline constexpr Duration kMaxArchiveStatusAge = std::chrono::seconds(10);

struct ArchiveEvidence {
  const ArchiveStatus* status = nullptr;  // Null if no primary has reported one recently.
  bool is_configured = false;             // Some node's file has [[archive]] tables.

  // Stopping the archive and removing its tables is how an operator gives up the trimmed payloads.
  bool is_retired() const { return status != nullptr && status->state().is_stopped() && !is_configured; }
  bool is_unknown() const { return status == nullptr && is_configured; }
};

// Invariant: a site holds a range only on current evidence, which is the status of one of its nodes, or a
// location that the primary counts and that works. A trim record is no evidence. Every report and every check
// of a departure takes its answer from here. See journal/decisions/reports-need-evidence.md.
class PayloadCopies {
 public:
  // Counts the locations. `archive.status` must outlive this object.
  explicit PayloadCopies(const ArchiveEvidence& archive);

  // Counts a node whose log below `end_lsn` is intact, apart from list_absent_log.
  void add_node(const std::string& site, const NodeStatus& status, Lsn end_lsn);

  // Returns the archived log that the node may have trimmed, or left out of a rebuild.
  LsnRanges list_trimmed_log(const NodeStatus& status) const;
  // Also returns the payloads that it has yet to copy.
  LsnRanges list_absent_log(const NodeStatus& status) const;

  const LsnRanges& get_archived_log() const { return archived_log_; }
  const std::map<std::string, LsnRanges>& get_site_logs() const { return site_logs_; }
  // Return the parts of `ranges` that no site holds; and that fewer than two sites hold.
  LsnRanges select_unheld_log(const LsnRanges& ranges) const;
  LsnRanges select_unprotected_log(const LsnRanges& ranges) const;

 private:
  void add_copy(const std::string& site, const LsnRanges& ranges);

  LsnRanges archived_log_;  // What the nodes may have trimmed. All log, if the archive's state is unknown.
  std::map<std::string, LsnRanges> site_logs_;
};

struct SiteNode {
  std::string site;
  const NodeStatus* status = nullptr;  // Null for a node that does not answer.
};

// Whether `rule` cannot be met inside the primary's site.
bool needs_two_sites(const rule::Rule& rule, std::size_t primary_index);

struct EndangeredPayloads {
  LsnRanges ranges;           // Empty if the node may leave.
  bool is_last_copy = false;  // Otherwise one other site has a copy.
};

// Returns the old payloads that `leaving_node` may hold, and that would have no copy without it or, with
// `keeps_two_sites`, a copy in only one other site. Each of `remaining_nodes` must have a status.
EndangeredPayloads find_endangered_payloads(std::span<const SiteNode> remaining_nodes,
                                            const SiteNode& leaving_node, const ArchiveEvidence& archive,
                                            bool keeps_two_sites);

}  // namespace sitelog::consensus
