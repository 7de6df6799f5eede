#include "consensus/recovery/slow_primary.h"

#include <algorithm>

#include "base/mutation.h"
#include "consensus/health/node_health.h"
#include "consensus/health/stall_history.h"
#include "consensus/recovery/operation_check.h"

namespace sitelog::consensus {
namespace {

constexpr int kMaxImmediateReplacementCount = 4;
constexpr Duration kBackoff = 30s;
constexpr Duration kIneffectiveBackoff = std::chrono::minutes(10);
constexpr Duration kMaxBackoff = std::chrono::hours(24);
// A better node has at most this fraction of the primary's tail delay, and of its stalled time.
constexpr int kDelayDivisor = 2;
constexpr int kStallDivisor = 4;

struct Finding {
  Duration tail_delay;
  std::string description;
  NameList better_nodes;
};

// A stopped process cannot report its stall, so a silence that every process observes is added as one.
std::optional<NodeHealth> find_primary_health(const RecoveryContext& context) {
  const ClusterRecord& record = context.record;
  const NodeStatus* status = context.find_last_primary_status();
  if (status == nullptr || !status->primary().is_serving() ||
      status->health().stalls_size() != std::ssize(kStallWindows)) {
    return std::nullopt;
  }
  NodeHealth health = status->health();
  const Duration silence = context.peers.get_common_silence(record.primary());
  StallSummary& long_stalls = *health.mutable_stalls()->rbegin();
  if (silence >= kStallWindows.back().min_duration && long_stalls.count() > (health.is_stalled() ? 1U : 0U)) {
    long_stalls.set_recurring_ms(std::min(long_stalls.total_ms(), to_milliseconds(silence)));
    long_stalls.set_total_ms(long_stalls.total_ms() + to_milliseconds(silence));
    long_stalls.set_count(long_stalls.count() + 1);
  } else if (context.find_primary_status() == nullptr) {
    return std::nullopt;
  }
  return health;
}

template <class Predicate>
NameList select_better_nodes(const RecoveryContext& context, const NodeHealth& primary_health,
                             Predicate predicate) {
  return context.membership.get_names(context.membership.select_nodes([&](std::size_t index) {
    const NodeStatus* status = context.find_registered_node(context.membership[index].name);
    return status != nullptr && !status->has_primary() && predicate(status->health()) &&
           std::chrono::microseconds(status->health().flush_us()) <=
               estimate_tail_delay(primary_health) / kDelayDivisor;
  }));
}

// A primary whose own threads take its cores is overloaded, and would be on a node of its size too.
bool has_better_cpu(const CpuHealth& other, const CpuHealth& primary) {
  return other.core_count() != 0 && 1000 * other.core_count() >= kDelayDivisor * primary.used_millicores() &&
         other.wait_permille() <= primary.wait_permille() / kStallDivisor &&
         other.delay_us() <= primary.delay_us() / kStallDivisor;
}

double convert_to_milliseconds(std::uint64_t microseconds) {
  return static_cast<double>(microseconds) / 1000;
}

std::optional<Finding> find_slowness(const RecoveryContext& context) {
  const std::optional<NodeHealth> health = find_primary_health(context);
  if (!health) return std::nullopt;
  if (health->faster_quorum_us() != 0) {
    return Finding{estimate_tail_delay(*health),
                   fmt::format("its flushes took {:.1f} ms, and the standbys met the rule in {:.1f} ms",
                               convert_to_milliseconds(health->flush_us()),
                               convert_to_milliseconds(health->faster_quorum_us())),
                   select_better_nodes(context, *health, [](const NodeHealth&) { return true; })};
  }
  std::optional<Finding> finding;
  if (const CpuHealth& cpu = health->cpu(); cpu.is_starved()) {
    finding = {estimate_tail_delay(*health),
               fmt::format("it waited for a CPU {}% of the time, got {:.1f} cores, and ran {:.1f} ms late",
                           cpu.wait_permille() / 10, static_cast<double>(cpu.used_millicores()) / 1000,
                           convert_to_milliseconds(cpu.delay_us())),
               select_better_nodes(context, *health, [&](const NodeHealth& other) {
                 return has_better_cpu(other.cpu(), cpu);
               })};
  }
  for (int index = 0; index < health->stalls_size(); ++index) {
    const StallSummary& stalls = health->stalls(index);
    if (stalls.recurring_ms() == 0) continue;
    NameList better_nodes = select_better_nodes(context, *health, [&](const NodeHealth& other) {
      return index < other.stalls_size() &&
             other.stalls(index).total_ms() <= stalls.recurring_ms() / kStallDivisor;
    });
    if (finding && finding->better_nodes.size() >= better_nodes.size()) continue;
    finding = {estimate_tail_delay(*health),
               fmt::format("its process or disk stalled {} times in {} s, for {} ms in all", stalls.count(),
                           stalls.window_s(), stalls.total_ms()),
               std::move(better_nodes)};
  }
  return finding;
}

Duration get_remaining_backoff(const RecoveryContext& context) {
  const PrimaryStatus& primary = context.find_last_primary_status()->primary();
  // Otherwise: the successor is healthy and only later becomes slow, and stays for kIneffectiveBackoff.
  const bool was_healthy = primary.was_healthy() && !is_mutated("back_off_after_healthy_successor");
  const auto& history = context.record.history();
  Duration backoff{};
  int replacement_count = 0;
  for (auto entry = history.rbegin(); entry != history.rend(); ++entry) {
    const std::chrono::milliseconds age(history.rbegin()->unix_time_ms() - entry->unix_time_ms());
    if (!replaces_slow_primary(*entry) || age > kMaxBackoff) break;
    if (++replacement_count >= kMaxImmediateReplacementCount || !was_healthy)
      backoff = std::clamp(4 * backoff, was_healthy ? kBackoff : kIneffectiveBackoff, kMaxBackoff);
  }
  return backoff - std::chrono::milliseconds(primary.tenure_ms());
}

Result<Operation> plan_replacement(const RecoveryContext& context, const Finding& finding) {
  if (!context.config.replication.replace_slow_primary)
    return make_error("it stays because replication.replace_slow_primary is false");
  if (const Duration backoff = get_remaining_backoff(context); backoff > Duration{})
    return make_error("its predecessor was slow too, so it stays for {:.0f} s more", to_seconds(backoff));
  Operation operation;
  operation.set_replaced_primary(context.record.primary());
  const auto plan = probe_recovery(context, operation);
  SITELOG_RETURN_IF_ERROR(plan);
  const rule::NodeSet better_nodes = plan->membership.find_nodes(finding.better_nodes) & plan->ready_nodes;
  // Other standbys hide one standby's earlier stalls, but none hides the primary's.
  const NodeHealth& health = context.peers.find_node(plan->get_primary())->health();
  if (estimate_tail_delay(health) > finding.tail_delay / kDelayDivisor ||
      !rule::contains(better_nodes, plan->primary_index) ||
      !context.membership.get_rule().is_satisfied(plan->primary_index, better_nodes)) {
    return make_error("no other commit set is clearly faster");
  }
  Operation switchover = operation;
  switchover.set_primary(plan->get_primary());
  SITELOG_RETURN_IF_ERROR(check_operation(context, switchover));
  operation.set_trigger(RECOVERY_TRIGGER_SLOW_PRIMARY);
  operation.set_cause(fmt::format("primary {} was slow: {}; {} flushed in {:.1f} ms",
                                  context.record.primary(), finding.description, plan->get_primary(),
                                  convert_to_milliseconds(health.flush_us())));
  return operation;
}

}  // namespace

bool replaces_slow_primary(const EpochEntry& entry) {
  return entry.trigger() == RECOVERY_TRIGGER_SLOW_PRIMARY;
}

std::optional<Operation> find_slow_primary_replacement(const RecoveryContext& context) {
  const std::optional<Finding> finding = find_slowness(context);
  if (!finding) return std::nullopt;
  Result<Operation> operation = plan_replacement(context, *finding);
  return operation ? std::optional(std::move(*operation)) : std::nullopt;
}

std::string describe_slow_primary(const RecoveryContext& context) {
  const std::optional<Finding> finding = find_slowness(context);
  if (!finding) return "";
  const Result<Operation> operation = plan_replacement(context, *finding);
  return operation ? finding->description
                   : fmt::format("{}; {}", finding->description, operation.error().message);
}

}  // namespace sitelog::consensus
