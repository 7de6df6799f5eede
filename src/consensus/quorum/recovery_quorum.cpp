#include "consensus/quorum/recovery_quorum.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/mutation.h"
#include "consensus/quorum/view_quorum.h"

namespace sitelog::consensus {
namespace {

using rule::NodeSet;
using NameList = google::protobuf::RepeatedPtrField<std::string>;

template <class Predicate>
NodeSet select_reporters(const QuorumInput& input, Predicate predicate) {
  NodeSet nodes = 0;
  for (std::size_t index = 0; index < input.reports.size(); ++index) {
    if (input.reports[index] && predicate(*input.reports[index], input.rules.get_members()[index].name))
      nodes |= rule::make_node_set(index);
  }
  return nodes;
}

NodeSet get_reporters(const QuorumInput& input) {
  return select_reporters(input, [](const auto&, const auto&) { return true; });
}

bool is_fallback(const View& view) { return view.sequence() == kFallbackViewSequence; }

// Only `store rebuild` writes a fallback view with tokens.
bool is_rebuilt_fallback(const View& view) {
  return is_fallback(view) &&
         std::ranges::any_of(view.nodes(), [](const ViewNode& node) { return node.identity().token() != 0; });
}

// Returns the reporter's saved view if a recovery may use it.
const View* find_newer_view(const QuorumInput& input, const QuorumReport& report) {
  const View* view = report.saved_view;
  if (view == nullptr || view->epoch() != input.etcd_view.epoch()) return nullptr;
  // The lost etcd can have closed any view: a node saves a freeze, etcd alone takes the next view, commits
  // resume, and after `store rebuild` the freeze would void them.
  if (is_fallback(input.etcd_view) && !is_mutated("use_reported_view_after_rebuild")) return nullptr;
  // The same sequence applies to every view that is older than etcd's.
  return view->sequence() > input.etcd_view.sequence() || is_mutated("use_view_older_than_record") ? view
                                                                                                   : nullptr;
}

// Hypotheses under which a wait is evaluated again, to find out what would end it.
struct Assumptions {
  bool are_reports_repeated = false;
  bool are_nodes_attested = false;
};

class QuorumEvaluator {
 public:
  explicit QuorumEvaluator(const QuorumInput& input)
      : input_(input), committed_lsn_(std::max(input.known_commit_lsn, Lsn{input.etcd_view.commit_lsn()})) {
    SITELOG_CHECK(input.reports.size() == input.rules.get_members().size(), "report_count={} member_count={}",
                  input.reports.size(), input.rules.get_members().size());
    if (input.etcd_view.epoch() != 0) {
      add_view(input.etcd_view);
      SITELOG_CHECK(!views_.empty(), "etcd's view is invalid: {}", format_view(input.etcd_view));
    }
    for (const std::optional<QuorumReport>& report : input.reports) {
      if (!report) continue;
      end_lsn_ = std::max(end_lsn_, report->verified_lsn);
      committed_lsn_ = std::max(committed_lsn_, report->primary_commit_lsn.value_or(Lsn{}));
      if (const View* view = find_newer_view(input, *report)) add_view(*view);
    }
    knowledge_ = compute_knowledge();
  }

  std::optional<RecoveryEnd> find_end(Assumptions assumptions = {}) const {
    // Otherwise: the voters that hold a commit leave the view, and then fail. The new voters are a quorum of
    // that view, although they have not received the commit yet.
    if (end_lsn_ < committed_lsn_ && !is_mutated("skip_start_check")) return std::nullopt;
    return find_proven_end(assumptions);
  }

  RecoveryWait explain_wait() const {
    RecoveryWait wait = make_wait();
    const bool has_pending_repair = find_repairing_nodes() != 0;
    if (find_end({.are_reports_repeated = true})) {
      wait.set_reason(RecoveryWait::PENDING_REPORT);
      *wait.mutable_awaited_nodes() = get_names(find_outdated_reporters());
      return wait;
    }
    const Assumptions after_attestation{.are_reports_repeated = true, .are_nodes_attested = true};
    if (has_pending_repair) {
      wait.set_reason(RecoveryWait::PENDING_REPAIR);
    } else if (find_proven_end({.are_reports_repeated = true})) {
      wait.set_reason(RecoveryWait::MISSING_COMMITTED_LOG);
    }
    if (find_end(after_attestation)) {
      wait.set_remedy(RecoveryWait::ATTESTATION);
    } else if (!has_pending_repair) {
      wait.set_remedy(RecoveryWait::FORCED_PROMOTION);
    }
    // Any member can have a copy of committed log, but only an eligible one can be in a commit set.
    const NodeSet useful_nodes =
        end_lsn_ < committed_lsn_ ? input_.rules.get_all_nodes() : get_eligible_nodes();
    *wait.mutable_awaited_nodes() = get_names(useful_nodes & ~get_reporters(input_));
    return wait;
  }

  RecoveryDecision force_end(NodeSet abandoned_nodes) const {
    RecoveryWait wait = make_wait();
    // Otherwise: a site is cut off from the monitors with the only copies, and its log is voided although
    // the operator knows nothing of it.
    const NodeSet silent_nodes = input_.rules.get_all_nodes() & ~get_reporters(input_) & ~abandoned_nodes;
    if (silent_nodes != 0 && !is_mutated("force_past_unnamed_node")) {
      wait.set_reason(RecoveryWait::UNNAMED_SILENT_NODE);
      wait.set_remedy(RecoveryWait::FORCED_PROMOTION);
      *wait.mutable_awaited_nodes() = get_names(silent_nodes);
      return tl::unexpected(wait);
    }
    // Otherwise: two survivors have damage at different LSNs, and the log beyond the later one is voided
    // although together they hold all of it.
    if (find_repairing_nodes() != 0 && !is_mutated("force_before_repair")) {
      wait.set_reason(RecoveryWait::PENDING_REPAIR);
      return tl::unexpected(wait);
    }
    // Otherwise: the last holder runs with its log volume unmounted, and its log is voided although a mount
    // would bring it back.
    const NodeSet damaged_nodes = find_damaged_nodes() & ~abandoned_nodes;
    if (damaged_nodes != 0 && !is_mutated("force_past_damaged_node")) {
      wait.set_reason(RecoveryWait::UNNAMED_DAMAGED_NODE);
      wait.set_remedy(RecoveryWait::FORCED_PROMOTION);
      *wait.mutable_awaited_nodes() = get_names(damaged_nodes);
      return tl::unexpected(wait);
    }
    return RecoveryEnd{end_lsn_, end_lsn_, committed_lsn_, RecoveryProof::kForced};
  }

  RequestKnowledge get_knowledge() const { return knowledge_; }

  const View& get_newest_view() const {
    if (views_.empty()) return input_.etcd_view;
    return *std::ranges::max_element(views_, {}, [](const UsableView& entry) {
              return entry.view->sequence();
            })->view;
  }

 private:
  struct UsableView {
    const View* view;
    ViewQuorum quorum;
  };

  void add_view(const View& view) {
    const auto is_same = [&](const UsableView& entry) { return entry.view->sequence() == view.sequence(); };
    if (std::ranges::any_of(views_, is_same)) return;
    Result<ViewQuorum> quorum = ViewQuorum::parse(input_.rules, view);
    if (!quorum) return;
    committed_lsn_ = std::max(committed_lsn_, Lsn{view.commit_lsn()});
    views_.push_back({&view, std::move(*quorum)});
  }

  RequestKnowledge compute_knowledge() const {
    if (views_.empty()) return {};
    const ViewRoles& roles = views_.front().quorum.get_roles();
    const NodeSet first_reporters =
        is_rebuilt_fallback(input_.etcd_view) ? roles.eligible : rule::make_node_set(roles.primary_index);
    return {get_newest_view().sequence(), (first_reporters & ~get_reporters(input_)) == 0};
  }

  // Includes the primary.
  NodeSet get_eligible_nodes() const {
    if (views_.empty()) return 0;
    const ViewRoles& roles = views_.front().quorum.get_roles();
    // With only the voters: the primary adds a voter without etcd and commits with it, and the nodes that
    // saved that view are rolled back.
    return rule::make_node_set(roles.primary_index) |
           (is_mutated("await_only_voters") ? roles.voters : roles.eligible);
  }

  NodeSet find_damaged_nodes() const {
    return select_reporters(
        input_, [&](const QuorumReport& report, const auto&) { return report.max_end_lsn > end_lsn_; });
  }

  // Such a node can take the frames up to the end from another reporter, and may then verify its own beyond.
  NodeSet find_repairing_nodes() const {
    return find_damaged_nodes() & select_reporters(input_, [&](const QuorumReport& report, const auto&) {
             const bool is_verifying = report.is_repair_pending && !is_mutated("ignore_pending_repair");
             // The node with the longest log can lack a frame that its store has applied. Another node that
             // needs that frame would hold up a forced promotion for ever.
             const bool is_blocked = report.is_repair_blocked && !is_mutated("await_blocked_repair");
             return (report.verified_lsn < end_lsn_ || is_verifying) && !is_blocked;
           });
  }

  NodeSet find_outdated_reporters() const {
    return select_reporters(input_, [&](const QuorumReport& report, const auto&) {
      return get_request(report, {}) != get_request(report, {.are_reports_repeated = true});
    });
  }

  RequestKnowledge get_request(const QuorumReport& report, Assumptions assumptions) const {
    if (!report.request) return knowledge_;
    return assumptions.are_reports_repeated ? merge_knowledge(*report.request, knowledge_) : *report.request;
  }

  bool have_all_reported(Assumptions assumptions) const {
    const NodeSet primary = rule::make_node_set(views_.front().quorum.get_roles().primary_index);
    const NodeSet late_reporters = select_reporters(input_, [&](const QuorumReport& report, const auto&) {
      // An earlier reporter can lose its disk, rejoin the primary and acknowledge more.
      return get_request(report, assumptions).has_first_reports || is_mutated("accept_report_before_primary");
    });
    // Otherwise: one holder is rolled back, and the other cannot read the write yet, because its repair has
    // not finished, or a read error has not ended.
    const NodeSet damaged_nodes = is_mutated("accept_hidden_log") ? 0 : find_damaged_nodes();
    const NodeSet complete_nodes = (late_reporters | (primary & get_reporters(input_))) & ~damaged_nodes;
    return (get_eligible_nodes() & ~complete_nodes) == 0;
  }

  bool is_proven(const View& view, const QuorumReport& report, const std::string& name, RecoveryProof proof,
                 Assumptions assumptions) const {
    // The primary may still run. Otherwise: a node reports, loses its disk, rejoins it and acknowledges more,
    // under a view that this recovery ignores.
    if (is_rebuilt_fallback(view) && !get_request(report, assumptions).has_first_reports &&
        !is_mutated("accept_report_before_all_after_rebuild"))
      return false;
    if (lists_token(view, name, report.token)) return true;
    // A rebooted node may have been rolled back to before its acknowledgement, and cannot tell.
    if (proof == RecoveryProof::kTokens && !is_mutated("trust_rebooted_report")) return false;
    // A node that knows of a loss has another directory id, and no statement makes its log complete.
    if (!lists_directory_id(view, name, report.directory_id) && !is_mutated("attest_other_directory"))
      return false;
    // Otherwise: a node reports, is rolled back to before its promise, and joins the primary under a new
    // token. The view that lists that token has the same directory id.
    if (get_request(report, assumptions).view_sequence < view.sequence() && !is_mutated("attest_before_view"))
      return false;
    return proof != RecoveryProof::kAttestation || report.is_attested ||
           (assumptions.are_nodes_attested && report.can_be_attested);
  }

  // Whether every commit set of `usable` has a proven reporter that acknowledged nothing beyond `end_lsn`.
  bool is_quorum(const UsableView& usable, Lsn end_lsn, RecoveryProof proof, Assumptions assumptions) const {
    const View& view = *usable.view;
    const NodeSet nodes = select_reporters(input_, [&](const QuorumReport& report, const std::string& name) {
      // A commit set that has saved a newer view has closed this one, and later commits need none of it.
      const View* newer_view = find_newer_view(input_, report);
      if (name != view.primary() && newer_view != nullptr && newer_view->sequence() > view.sequence() &&
          !is_mutated("count_reporter_with_newer_view"))
        return false;
      // Otherwise: the only reporter of a commit set has a damaged frame, and the log after it is voided.
      const Lsn bound_lsn = is_mutated("ignore_max_end_lsn") ? report.verified_lsn : report.max_end_lsn;
      return report.primary_commit_lsn.value_or(bound_lsn) <= end_lsn &&
             is_proven(view, report, name, proof, assumptions);
    });
    // A majority of the members can lack the one remote standby that acknowledged a write.
    if (is_mutated("majority_gate")) return 2 * std::popcount(nodes) >= std::ssize(input_.reports);
    return usable.quorum.intersects_every_commit_set(nodes);
  }

  bool has_quorum(Lsn end_lsn, RecoveryProof proof, Assumptions assumptions) const {
    return views_.empty() || std::ranges::any_of(views_, [&](const UsableView& usable) {
             return is_quorum(usable, end_lsn, proof, assumptions);
           });
  }

  Lsn find_min_end(RecoveryProof proof, Assumptions assumptions) const {
    std::vector<Lsn> lsns{std::min(committed_lsn_, end_lsn_)};
    for (const std::optional<QuorumReport>& report : input_.reports) {
      if (report && report->verified_lsn > committed_lsn_) lsns.push_back(report->verified_lsn);
    }
    std::ranges::sort(lsns);
    return *std::ranges::partition_point(lsns, [&](Lsn lsn) { return !has_quorum(lsn, proof, assumptions); });
  }

  std::optional<RecoveryEnd> find_proven_end(Assumptions assumptions) const {
    // Otherwise: the operator accepts the loss of what no survivor holds, and two survivors that were rolled
    // back are a quorum for an end that voids the log of the others.
    if (input_.etcd_view.has_unproven_tokens() && !is_mutated("trust_unproven_tokens")) {
      const bool is_complete = knowledge_.has_first_reports &&
                               (find_damaged_nodes() & views_.front().quorum.get_roles().eligible) == 0;
      if (!is_complete || !has_quorum(end_lsn_, RecoveryProof::kAllReported, assumptions))
        return std::nullopt;
      return RecoveryEnd{end_lsn_, end_lsn_, committed_lsn_, RecoveryProof::kAllReported};
    }
    for (const RecoveryProof proof : {RecoveryProof::kTokens, RecoveryProof::kAttestation}) {
      if (has_quorum(end_lsn_, proof, assumptions))
        return RecoveryEnd{end_lsn_, find_min_end(proof, assumptions), committed_lsn_, proof};
    }
    // Any of these reporters may have been rolled back, so only the longest log is safe.
    if (have_all_reported(assumptions) && has_quorum(end_lsn_, RecoveryProof::kAllReported, assumptions))
      return RecoveryEnd{end_lsn_, end_lsn_, committed_lsn_, RecoveryProof::kAllReported};
    return std::nullopt;
  }

  NameList get_names(NodeSet nodes) const {
    const std::vector<std::string> names = rule::get_node_names(nodes, input_.rules.get_members());
    return {names.begin(), names.end()};
  }

  RecoveryWait make_wait() const {
    RecoveryWait wait;
    wait.set_verified_lsn(end_lsn_.get_offset());
    wait.set_committed_lsn(committed_lsn_.get_offset());
    const View& view = get_newest_view();
    const NodeSet unproven_nodes =
        select_reporters(input_, [&](const QuorumReport& report, const auto& name) {
          return !lists_token(view, name, report.token) &&
                 !(report.is_attested && lists_directory_id(view, name, report.directory_id));
        });
    const NodeSet listed_nodes = select_reporters(input_, [&](const QuorumReport& report, const auto& name) {
      return lists_directory_id(view, name, report.directory_id);
    });
    *wait.mutable_rebooted_nodes() = get_names(unproven_nodes & listed_nodes);
    *wait.mutable_unlisted_nodes() = get_names(unproven_nodes & ~listed_nodes);
    *wait.mutable_damaged_nodes() = get_names(find_damaged_nodes());
    return wait;
  }

  const QuorumInput& input_;
  std::vector<UsableView> views_;  // etcd's comes first.
  Lsn end_lsn_;
  Lsn committed_lsn_;
  RequestKnowledge knowledge_;
};

}  // namespace

RecoveryDecision decide_recovery(const QuorumInput& input) {
  const QuorumEvaluator evaluator(input);
  const std::optional<RecoveryEnd> end = evaluator.find_end();
  if (!end) return tl::unexpected(evaluator.explain_wait());
  SITELOG_CHECK(end->min_end_lsn <= end->end_lsn, "min_end_lsn={} end_lsn={}", end->min_end_lsn,
                end->end_lsn);
  return *end;
}

RecoveryDecision decide_forced_recovery(const QuorumInput& input, NodeSet abandoned_nodes) {
  const QuorumEvaluator evaluator(input);
  if (const std::optional<RecoveryEnd> end = evaluator.find_end()) return *end;
  // The proof is only one request away, and may need fewer of the silent nodes.
  if (evaluator.find_end({.are_reports_repeated = true})) return tl::unexpected(evaluator.explain_wait());
  return evaluator.force_end(abandoned_nodes);
}

RequestKnowledge merge_knowledge(RequestKnowledge left, RequestKnowledge right) {
  return {std::max(left.view_sequence, right.view_sequence),
          left.has_first_reports || right.has_first_reports};
}

RequestKnowledge get_request_knowledge(const QuorumInput& input) {
  return QuorumEvaluator(input).get_knowledge();
}

const View& find_newest_view(const QuorumInput& input) { return QuorumEvaluator(input).get_newest_view(); }

std::string describe_recovery_wait(const RecoveryWait& wait) {
  const auto describe_nodes = [](const NameList& names, std::string_view prefix, std::string_view suffix) {
    return names.empty() ? "" : fmt::format("{}{}{}", prefix, fmt::join(names, ", "), suffix);
  };
  switch (wait.reason()) {
    case RecoveryWait::MISSING_COMMITTED_LOG:
      return fmt::format("the longest reachable log ends at LSN {}, but LSN {} is committed{}{}",
                         wait.verified_lsn(), wait.committed_lsn(),
                         describe_nodes(wait.awaited_nodes(), "; it may be on ", ""),
                         describe_nodes(wait.damaged_nodes(), "; the log of ", " is damaged"));
    case RecoveryWait::PENDING_REPAIR:
      return fmt::format("the damaged log of {} may extend beyond LSN {}, and its repair has not finished",
                         fmt::join(wait.damaged_nodes(), ", "), wait.verified_lsn());
    case RecoveryWait::PENDING_REPORT:
      return fmt::format("{} must answer the fence again", fmt::join(wait.awaited_nodes(), ", "));
    case RecoveryWait::UNNAMED_SILENT_NODE:
      return fmt::format(
          "{} may hold log beyond LSN {}, but cannot report it; start or repair each node, or, if it is "
          "destroyed, name it: --destroyed {}",
          fmt::join(wait.awaited_nodes(), ", "), wait.verified_lsn(),
          fmt::join(wait.awaited_nodes(), " --destroyed "));
    case RecoveryWait::UNNAMED_DAMAGED_NODE:
      return fmt::format(
          "{} runs, and its damaged log may extend beyond LSN {}; mount or repair that log, or give it up: "
          "promote that node, or stop it and name it with --destroyed",
          fmt::join(wait.awaited_nodes(), ", "), wait.verified_lsn());
    case RecoveryWait::UNUSABLE_HOLDERS:
      return fmt::format(
          "the nodes with an intact store cannot obtain the log beyond LSN {}: the next frame is damaged or "
          "trimmed on {}, whose store is corrupt",
          wait.verified_lsn(), fmt::join(wait.damaged_nodes(), ", "));
    default:
      return fmt::format(
          "no reachable nodes can prove that they hold every confirmed write{}{}{}{}",
          describe_nodes(wait.awaited_nodes(), "; one may exist only on nodes that do not report: ", ""),
          describe_nodes(wait.rebooted_nodes(), "; ", " rebooted, which looks the same as a restored disk"),
          describe_nodes(wait.unlisted_nodes(), "; ", " may have lost log, or had not caught up"),
          describe_nodes(wait.damaged_nodes(), "; the log of ",
                         fmt::format(" is damaged, and may extend beyond LSN {}", wait.verified_lsn())));
  }
}

}  // namespace sitelog::consensus
