#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "consensus/messages.pb.h"
#include "consensus/record/membership.h"

namespace sitelog::node {

// Decides whether a node with damaged data may move its log and store aside. The verdict of corruption can be
// wrong, or the same on every replica, so the other members must first show that they hold the data.
//
// The required position bounds every write that was or will be confirmed with this node's copy. For a running
// node it is the end of its log at the approving tick. For any other it is the longest log of a recovery
// quorum after the node has stopped, and includes the log that the primary can still confirm with the node's
// earlier acknowledgements. An approval needs one member that has read its store, and its log up to that
// position, from the disk; and a second site that has flushed up to it, if the rule promises one.
//
// From the guard's creation until it has caught up again, the node must not report itself as intact. Every
// report answers a query that was sent in that time, so of two damaged nodes at least one knows of the other.
//
// Performs no I/O, and is not thread-safe.
class ResetGuard {
 public:
  static constexpr Position kMaxPosition{Epoch{UINT64_MAX}, Lsn::max()};

  using Sender = std::function<void(const std::string& peer, const consensus::PeerMessage& message)>;

  struct Options {
    std::string node_name;
    std::uint64_t query_id = 0;  // Random.
    Position commit_position;    // The node knows that the log below it is committed.
    // The node still works as a member, so it delays its reset while the commit rule needs it.
    bool is_running = false;
    // For a node that is not running: where its data ends, and the last epoch that it may have acknowledged.
    Position data_end_position{};
    std::optional<Epoch> last_epoch{};  // Defaults to that of the record.
    consensus::StoreReport::LogLoss log_loss = consensus::StoreReport::NO_KNOWN_LOSS;
    // After a read error, `data_end_position` is only a lower bound, and this is the upper one.
    std::optional<Position> max_data_end_position{};
    // Set if the node only cuts its log at an unreadable block: it keeps the log up to this position.
    std::optional<Position> retained_position{};
  };

  ResetGuard(Options options, Sender send_message)
      : options_(std::move(options)), send_message_(std::move(send_message)) {}

  void handle_report(const std::string& peer, const consensus::StoreReport& report, TimePoint now);
  void handle_monitor_status(const consensus::MonitorStatus& status, TimePoint now);
  // For a running node, before each tick.
  void set_local_state(Position end_position, bool is_primary) {
    end_position_ = end_position;
    is_primary_ = is_primary;
  }
  // For a node that only cuts its log, once it has stored more of the log than the cut keeps.
  void set_retained_position(Position position) { options_.retained_position = position; }
  // For such a node: whether a member may still supply more of the log.
  void set_can_fetch(bool can_fetch) { can_fetch_ = can_fetch; }

  // Queries the members of `record` if that is due. Call it every kTickInterval.
  void handle_tick(const consensus::ClusterRecord& record, const consensus::Membership& membership,
                   TimePoint now);

  // These describe the last tick.
  bool is_reset_approved() const { return blocker_.empty(); }
  const std::string& get_blocker() const { return blocker_; }
  // Whether only the newest log is missing elsewhere, so that the node must let its log stop growing.
  bool should_pause_log() const { return should_pause_log_; }
  // Whether a monitor could make an intact member the primary, and writes would continue without this node.
  bool can_fail_over() const { return can_fail_over_; }
  // Returns the intact members if only a higher retained position can approve the cut, and otherwise none.
  const std::vector<std::string>& get_log_sources() const { return log_sources_; }

 private:
  struct ReceivedReport {
    consensus::StoreReport report;
    TimePoint time;
  };

  const consensus::StoreReport* find_report(const std::string& peer) const;
  rule::NodeSet find_members(const consensus::Membership& membership,
                             consensus::StoreReport::Condition condition) const;
  void choose_verifier(const consensus::ClusterRecord& record, const consensus::Membership& membership,
                       rule::NodeSet intact_nodes);
  std::string find_blocker(const consensus::ClusterRecord& record, const consensus::Membership& membership,
                           rule::NodeSet intact_nodes, Position required_position) const;
  bool is_verified_up_to(Position position) const;
  bool has_recovery_quorum(const consensus::ClusterRecord& record, const consensus::Membership& membership,
                           rule::NodeSet intact_nodes) const;
  rule::NodeSet find_unverified_members(const consensus::ClusterRecord& record,
                                        const consensus::Membership& membership,
                                        rule::NodeSet intact_nodes) const;
  void sample_required_position(const consensus::ClusterRecord& record,
                                const consensus::Membership& membership, rule::NodeSet intact_nodes,
                                TimePoint now);
  Position get_max_data_end_position() const;
  Position find_pending_position(const consensus::ClusterRecord& record) const;
  Position get_recent_position() const;
  rule::NodeSet find_unopened_members(const consensus::Membership& membership) const;
  rule::NodeSet find_preferred_unopened_members(const consensus::Membership& membership,
                                                std::size_t own_index, Position required_position) const;
  std::string find_missing_site_copy(const consensus::Membership& membership, rule::NodeSet intact_nodes,
                                     Position required_position) const;
  std::string find_earlier_reset(const consensus::Membership& membership, rule::NodeSet intact_nodes) const;
  std::uint64_t get_last_epoch(const consensus::ClusterRecord& record) const;
  void restart_verification();

  Options options_;
  const Sender send_message_;
  std::uint64_t query_id_ = options_.query_id;  // A member verifies its files once for each value.
  std::map<std::string, TimePoint>
      verification_times_;  // By peer: when its verification for `query_id_` first sufficed.
  std::map<std::string, ReceivedReport> reports_;
  std::string verifier_name_;  // The intact member that is asked to verify its files.
  std::string blocker_ = "no member has answered yet";
  std::vector<std::string> log_sources_;
  TimePoint next_query_time_;
  std::optional<Position> end_position_;
  bool can_fetch_ = options_.retained_position.has_value();
  bool should_pause_log_ = false;
  bool is_primary_ = false;
  // Recent samples of the required position. Reports lag, so the oldest chooses the verifier and starts the
  // pause. Only the newest approves.
  std::deque<std::pair<TimePoint, Position>> required_positions_;
  consensus::NameList monitored_names_;  // The nodes that an active monitor with access to etcd reaches.
  TimePoint monitor_status_time_;
  bool is_failover_available_ = false;  // Unlike `can_fail_over_`, it does not imply that writes continue.
  bool can_fail_over_ = false;
};

}  // namespace sitelog::node
