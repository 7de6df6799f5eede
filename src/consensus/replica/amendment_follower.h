#pragma once

#include <cstdint>
#include <string>

#include "config/config.h"
#include "consensus/replica/local_state.h"

namespace sitelog::consensus {

// A standby's side of the Amendment: stores and acknowledges it, and asks the primary for admission while no
// monitor registers this process.
class AmendmentFollower {
 public:
  // The references must outlive this object.
  AmendmentFollower(const config::Config& config, std::string name, std::uint64_t incarnation,
                    LocalState& local_state, ReplicaHost& host, TimePoint now);

  // `amendment` is from a heartbeat of the record's epoch. Returns whether it is new, and must be saved.
  bool handle_amendment(const Amendment& amendment);
  void handle_admission_grant(const AdmissionGrant& grant);
  void send_message_if_due(TimePoint now);

 private:
  bool is_at_recorded_address() const;

  const config::Config& config_;
  std::string name_;
  std::uint64_t incarnation_;
  LocalState& local_state_;
  ReplicaHost& host_;
  TimePoint start_time_;
  TimePoint next_send_time_;
  bool has_published_members_ = false;
};

}  // namespace sitelog::consensus
