#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "consensus/durable_state.pb.h"
#include "consensus/record/history.h"
#include "consensus/record/membership.h"
#include "consensus/replica/boot_page.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// What a node keeps in its state file and its boot page: its identity, its newest record and its saved view.
//
// A change takes effect in memory first, and is saved off the replica's thread. Invariants:
// - The node acknowledges and reports nothing of a record or an identity until is_durable() holds again.
// - It acknowledges only get_saved_view(), and has flushed the log below that view's commit LSN.
// - One save runs at a time. It writes the state file, then truncates the log to the history in that file,
// and
//   then updates the boot page.
// - The changes that end is_durable() occur only while the node has no role.
class LocalState {
 public:
  // Runs decide_identity. `incarnation` also serves as a new token or directory id.
  LocalState(std::string name, std::uint64_t incarnation, DurableState state, ReplicaHost& host,
             ReplicaStorage& storage, BootPageStorage& page_storage);

  const ClusterRecord& get_record() const { return state_.record(); }
  const History& get_history() const { return history_; }
  // Requires a record. The reference is valid until a record with another epoch is adopted.
  const Membership& get_membership() const { return membership_.value(); }
  std::optional<std::size_t> find_own_index() const;
  bool is_fenced() const { return get_record().fence_epoch() > get_record().epoch(); }
  // The claim that started the record's epoch.
  std::uint64_t get_epoch_claim_id() const;

  // The fields of DurableState that have no accessor here.
  const DurableState& get_fields() const { return state_; }
  BootPage& get_boot_page() { return page_; }
  bool is_token_listed() const { return page_.get_content().is_token_listed; }
  // No process with this directory id has acknowledged log from here on. Lsn::max() if that is unknown.
  Lsn get_max_end_lsn() const;
  // `end_lsn` is the primary's, from a time after this process started. An error leaves a higher bound.
  Result<> limit_max_end_lsn(Lsn end_lsn);

  // Returns true, and saves the conflict, if `record` voids log that this node knows to be committed.
  bool record_log_conflict(const ClusterRecord& record);
  // Whether `record` is newer than the stored one and continues its history.
  bool can_adopt(const ClusterRecord& record) const;
  void adopt_record(const ClusterRecord& record);
  // A monitor holds the node's record. Ends an earlier log conflict, and names an unnamed directory.
  void accept_record_as_current();
  void set_may_ack_unflushed(bool may_ack_unflushed);
  // Whether the flushed log covers what this process, and each earlier one with its token, has acknowledged.
  bool has_flushed_all_acks() const;
  void record_catch_up();  // The log has reached the primary's.

  // Null unless the node has saved a view of the record's epoch.
  const View* get_saved_view() const;
  // `view` is from the primary of the record's epoch. update_views saves it.
  void offer_view(const View& view);
  // Includes the last view of this node as the primary in save_for_shutdown.
  void set_final_view(const View& view);
  // Requires is_durable(). Takes the offered view once its log is flushed, and notices a view that lists the
  // node's token, or a bound that the log has found for its damage.
  void update_views();

  bool is_log_conforming() const {
    return get_pending_work() < Work::kTruncation;
  }  // To the record's history.
  bool is_durable() const { return get_pending_work() < Work::kAwaitedSave; }
  // Does nothing if no change is unsaved, or if a save is running. `handler` runs on the replica's thread.
  void start_save(const std::function<void(const Result<>&)>& handler);
  // Identifies the save that is running.
  std::optional<std::uint64_t> get_running_save() const;
  // Blocks, and saves the commit LSN too. A void tail stays until the storage is opened again.
  Result<> save_for_shutdown();

 private:
  // Each includes the ones before it.
  enum class Work : std::uint8_t { kNone, kBackgroundSave, kAwaitedSave, kTruncation };

  void request_work(Work work) { unstarted_work_ = std::max(unstarted_work_, work); }
  Work get_pending_work() const;
  void record_saved_state(const DurableState& state);
  void update_log_positions();
  bool is_listed_in(const View& view) const;

  std::string name_;
  DurableState state_;
  ReplicaHost& host_;
  ReplicaStorage& storage_;
  bool has_new_page_ = false;
  BootPage page_;
  History history_;
  std::optional<Membership> membership_;
  std::optional<View> offered_view_;
  View saved_view_;  // In the state file and the page. Its sequence is 0 if they hold none.
  Work unstarted_work_ = Work::kNone;
  Work running_work_ = Work::kNone;
  std::uint64_t save_count_ = 0;
};

}  // namespace sitelog::consensus
