// One random schedule of the abstract protocol: views, tokens, rollbacks, damaged logs, read barriers,
// changes of the rule and the members, and recoveries with and without a view. It has no clock, and the
// primary chooses its views at random, so a safe schedule owes nothing to a timeout or a policy.
#pragma once

#include <cstdint>
#include <random>
#include <string>

#include "model/mutation.h"
#include "model/state.h"

namespace sitelog::model {

// How often each event happened, by its description. It shows that the schedules were not vacuous.
using EventCounts = std::map<std::string_view, std::uint64_t>;

class ProtocolModel {
 public:
  ProtocolModel(std::uint64_t seed, Mutation mutation, EventCounts& event_counts);

  // Returns the first violation, or an empty string.
  std::string run_schedule();

 private:
  // protocol_model.cpp
  bool is_mutated(Mutation mutation) const { return mutation_ == mutation; }
  int draw(std::size_t bound) { return static_cast<int>(random_() % bound); }
  NodeSet draw_set() { return random_() & all_nodes_; }
  int draw_primary();
  const Configuration* draw_configuration();
  int get_first_view_id(int epoch) const;
  template <class T>
  T take_message(std::vector<T>& messages) {
    std::swap(messages[draw(messages.size())], messages.back());
    T message = messages.back();
    messages.pop_back();
    return message;
  }
  template <class T>
  void post_message(std::vector<T>& messages, const T& message) {
    if (messages.size() >= 16) take_message(messages);
    messages.push_back(message);
  }
  NodeSet select_nodes(const auto& predicate) const {
    NodeSet nodes = 0;
    for (int node = 0; node < node_count_; ++node) nodes |= NodeSet{predicate(node)} << node;
    return nodes;
  }

  // Each action takes the index of a random node, which some ignore.

  // faults.cpp
  void crash_process(int index) { start_process(index, /*keeps_page=*/true); }
  void reboot_host(int index) { start_process(index, /*keeps_page=*/false); }
  void cut_power(int index);
  void wipe_disk(int index);
  void revert_reporter(int index);
  void take_snapshot(int index);
  void restore_snapshot(int index);
  void damage_entry(int index);
  void damage_end(int index);
  void partition_network(int index);
  void attest_node(int index);
  static bool is_rolled_back(const Node& node);

  // node.cpp
  void start_process(int index, bool keeps_page);
  void update_page(Node& node, int lsn) const;
  void set_bound(Node& node, int lsn) const;
  int get_history_limit(const Node& node, const History& history) const;
  void adopt_history(Node& node, const History& history) const;
  void flush_log(int index);
  void replicate_log(int index);
  void deliver_heartbeat(int index);
  void scrub_log(int index);
  void repair_log(int index);

  // primary.cpp
  NodeSet select_voters(const Primary& primary, const View& view, int Ack::*field, int min_value) const;
  bool is_closed_by_nodes(const Primary& primary, int view_id) const;
  void advance_commit_lsn(int index);
  void complete_barrier(const Primary& primary);
  void append_entry(int index);
  void deliver_ack(int index);
  void start_barrier(int index);
  void issue_view(int index);
  void request_view(int index);
  void record_view(int index);
  void deliver_record(int index);

  // recovery_quorum.cpp
  void add_report(Recovery& recovery, int index) const;
  bool has_quorum(const Recovery& recovery, int view_id, int end_lsn, bool uses_attestations) const;
  std::vector<int> find_usable_views(const Recovery& recovery, int end_lsn,
                                     bool have_all_reported = false) const;
  bool has_all_reports(Recovery recovery) const;
  static int get_highest_verified_lsn(const Recovery& recovery);

  // recovery.cpp
  bool is_fenced_reporter(const Recovery& recovery, int index) const;
  void store_tail(Recovery& recovery, int index);
  void claim_epoch(int index);
  void fence_node(int index);
  void choose_candidate(int index);
  void copy_tail(int index);
  void activate_epoch(int index);

  // fallback.cpp
  View make_fallback_view(int epoch) const;
  void install_fallback_view(const View& view);
  void rebuild_record(int index);
  void upgrade_cluster(int index);

  // oracle.cpp
  void finalize_log(const Log& log, int length, NodeSet holders);
  bool holds_entry(const Node& node, int lsn) const;
  void check_history(const Node& node);
  void forget_lost_entries(int index);
  bool has_holder(int lsn) const;
  void check_quorums(int index);
  void check_progress(int index);

  std::mt19937_64 random_;
  Mutation mutation_;
  EventCounts& event_counts_;
  const std::vector<Configuration>& configurations_;  // All of one layout.
  int node_count_;
  NodeSet all_nodes_;
  int last_id_ = 0;
  int step_ = 0;

  PerNode<Node> nodes_;
  Record record_;  // In etcd.
  std::vector<View> views_;
  std::array<std::optional<Recovery>, 2> recoveries_;  // One for each monitor.
  std::vector<Record> published_records_;
  std::vector<Ack> acks_;
  std::vector<Heartbeat> heartbeats_;
  std::vector<int> view_requests_;
  NodeSet isolated_nodes_ = 0;
  bool has_slow_monitor_ = false;
  bool has_misreads_ = false;
  bool changes_configuration_ = false;

  Log final_log_;                       // The entries that were confirmed, or that an activation kept.
  std::vector<NodeSet> final_holders_;  // By LSN: the nodes that acknowledged the entry and never lost it.
  bool has_no_copy_ = false;            // Every holder lost a final entry, which ends the schedule.
  std::string violation_;
};

}  // namespace sitelog::model
