#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/types.h"
#include "consensus/record/record_send_limiter.h"
#include "consensus/recovery/etcd_view.h"
#include "consensus/recovery/monitor_host.h"
#include "consensus/recovery/peer_table.h"

namespace sitelog::consensus {

// Registers starting nodes, and keeps the observations that reveal a node with an older disk.
//
// A node first gets the result of an etcd read that began after it started. It then saves a start count
// above the registered one, and is registered once etcd holds that count.
class Registrar {
 public:
  Registrar(MonitorHost& host, const PeerTable& peers, const EtcdView& etcd)
      : host_(host), peers_(peers), etcd_(etcd) {}

  // Remembers the committed log that `status` proves.
  void observe_node(const std::string& name, const NodeStatus& status);
  Lsn get_known_commit_lsn() const;
  // Returns the known commit LSN without the log that an epoch has adopted but not yet confirmed. It is a
  // lower bound: a monitor that started during such an epoch may know of no confirmation.
  Lsn get_confirmed_lsn() const;

  // Whether an unregistered node awaits a read, or a write of its start count.
  bool needs_read() const;
  bool needs_write() const;

  void handle_read_started();
  // Whether a registration depends on the read that was last started.
  bool is_reading() const { return !reading_incarnations_.empty(); }
  void handle_read_succeeded() { verified_incarnations_ = reading_incarnations_; }

  // Returns the stored observations merged with the newer ones in memory.
  Observations make_observations() const;

  // Answers `name` if it is unregistered and its read has completed.
  void send_registration(const std::string& name);
  void handle_peer_state(const std::string& peer) { record_limiter_.reset_peer(peer); }

  // A process is superseded once another has registered under its name. Each knows nothing of what the other
  // acknowledged, so only the later one counts. Returns whether `status` is from such a process, and tells
  // it.
  bool reject_superseded_process(const std::string& name, const NodeStatus& status) const;
  // Lets the primary of `record` reject those processes too.
  void set_start_counts(ClusterRecord& record) const;

 private:
  const NodeStatus* find_unregistered_node(const std::string& name) const;
  bool is_verified(const std::string& name, const NodeStatus& status) const;
  // Returns the status of `name` if it has saved a start count that etcd does not hold yet.
  const NodeStatus* find_unsaved_start(const std::string& name) const;
  Observation get_stored_observation(const std::string& name) const;
  Observation merge_observation(const std::string& name) const;
  void send_observation(const std::string& name, std::uint64_t incarnation) const;

  MonitorHost& host_;
  const PeerTable& peers_;
  const EtcdView& etcd_;
  std::map<std::string, std::uint64_t> reading_incarnations_;
  std::map<std::string, std::uint64_t> verified_incarnations_;
  std::map<std::string, Position> durable_commit_positions_;
  RecordSendLimiter record_limiter_;
  Position commit_position_;
  Lsn confirmed_lsn_;  // The highest reported commit LSN that exceeded the start LSN of its epoch.
};

}  // namespace sitelog::consensus
