#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "config/config.h"
#include "consensus/replica/local_state.h"

namespace sitelog::consensus {

// A standby's side of the Amendment: stores and acknowledges it, and asks for the current epoch and for
// admission to it while no monitor registers this process.
class AmendmentFollower {
 public:
  // The references must outlive this object.
  AmendmentFollower(const config::Config& config, std::string name, std::uint64_t incarnation,
                    LocalState& local_state, ReplicaHost& host, TimePoint now);

  // `amendment` is from a heartbeat of the record's epoch. Returns whether it is new, and must be saved.
  bool handle_amendment(const Amendment& amendment);
  void handle_admission_grant(const AdmissionGrant& grant);
  // Whether this unregistered process needs `record`, which a peer has sent, to ask for admission.
  bool needs_record(const ClusterRecord& record, TimePoint now) const;
  void send_message_if_due(TimePoint now);

 private:
  bool is_at_recorded_address() const;
  bool is_seeking_admission(TimePoint now) const;
  void send_ack();
  void request_admission();

  const config::Config& config_;
  std::string name_;
  std::uint64_t incarnation_;
  LocalState& local_state_;
  ReplicaHost& host_;
  TimePoint start_time_;
  TimePoint next_send_time_;
  std::optional<std::uint64_t> published_epoch_;  // Whose members the host connects to.
};

}  // namespace sitelog::consensus
