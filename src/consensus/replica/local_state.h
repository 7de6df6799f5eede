#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "consensus/durable_state.pb.h"
#include "consensus/messages.pb.h"
#include "consensus/record/history.h"
#include "consensus/record/membership.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// Makes the node suspect in every epoch until it registers again. Returns whether `state` changed.
bool record_suspicion(DurableState& state, const std::string& reason);

// A node's own protocol state: its registration, its newest record and whether it is suspect.
// Changes take effect in memory first; the node may act on them once is_durable() holds again.
class LocalState {
 public:
  LocalState(std::string name, std::uint64_t incarnation, DurableState state, ReplicaHost& host,
             ReplicaStorage& storage);

  const ClusterRecord& get_record() const { return state_.record(); }
  const History& get_history() const { return history_; }
  // Requires a record. The reference is valid until a record with another epoch is adopted.
  const Membership& get_membership() const { return membership_.value(); }
  std::optional<std::size_t> find_own_index() const;
  bool is_registered() const { return is_registered_; }
  bool is_fenced() const { return get_record().fence_epoch() > get_record().epoch(); }
  const std::string& get_suspect_reason() const { return state_.suspect_reason(); }
  // Whether the node may have lost log that it acknowledged in the record's epoch.
  bool is_suspect_in_epoch() const;
  // As in NodeStatus. A disk that was rolled back cannot show this, so it is true after every start.
  bool is_log_unverified() const { return get_record().epoch() < first_verified_epoch_; }
  bool has_lost_all_data() const { return state_.has_lost_all_data(); }
  bool is_only_unnamed() const { return state_.is_only_unnamed(); }
  const std::string& get_log_conflict() const { return state_.log_conflict(); }
  bool may_ack_unflushed() const { return state_.may_ack_unflushed(); }
  // Returns 0 until the count of this start is durable.
  std::uint64_t get_start_count() const { return saved_start_count_; }

  // Returns true if `record` voids log that is committed by this node's knowledge or by `observation`. The
  // node then keeps its log and its record, and stays unregistered for the rest of this incarnation.
  bool refuse_conflicting_record(const ClusterRecord& record, const Observation& observation);
  // Whether `record` is newer than the stored one and continues its history.
  bool can_adopt(const ClusterRecord& record) const;
  void adopt_record(const ClusterRecord& record);
  // Requires that the registration's record has been adopted, and that the log conforms to it.
  void apply_registration(const Registration& registration);
  // Whether the node is unregistered, its record and its directory name it, and it has no log conflict.
  bool is_unregistered_member() const;
  // Empty unless such a node is a standby of its record's epoch.
  std::optional<Admission> make_admission_request() const;
  // Lists this process in the state file. It may request an admission once that is durable.
  void record_admission_request();
  const auto& get_admission_incarnations() const { return state_.admission_incarnations(); }
  // Registers the node for this epoch. Its disk has not been compared with etcd, so it becomes suspect.
  // It stays evidence for a recovery of this epoch if its log reaches `acked_lsn`; see Admission.
  void apply_admission(Lsn acked_lsn);
  const Amendment& get_amendment() const { return state_.amendment(); }
  void set_amendment(const Amendment& amendment);
  void clear_suspect();  // The log has all that the node's earlier processes acknowledged.
  void set_may_ack_unflushed(bool may_ack_unflushed);

  bool is_log_conforming() const { return !needs_truncation_; }  // To the record's history.
  bool is_durable() const { return !needs_save_ && is_log_conforming(); }
  void request_save() { needs_save_ = true; }  // Each save includes the commit LSN.
  Result<> make_durable();

 private:
  void assign_node_name();
  void save_commit_lsn(Lsn commit_lsn);
  void mark_suspect(const std::string& reason);

  std::string name_;
  std::uint64_t incarnation_;
  DurableState state_;
  ReplicaHost& host_;
  ReplicaStorage& storage_;
  History history_;
  std::optional<Membership> membership_;
  bool has_start_count_ = false;
  std::uint64_t saved_start_count_ = 0;
  std::uint64_t first_verified_epoch_ = UINT64_MAX;
  bool is_registered_ = false;
  bool is_admitted_ = false;
  bool has_refused_record_ = false;
  bool needs_save_ = false;
  bool needs_truncation_ = false;
};

}  // namespace sitelog::consensus
