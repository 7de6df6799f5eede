#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <string>
#include <variant>

#include "consensus/replica/replica_host.h"
#include "log/log.h"
#include "node/storage/absent_store.h"
#include "store/database.h"

namespace sitelog::node {

// The log, the database and the state file as the Replica sees them. Starts no threads.
class NodeStorage final : public consensus::ReplicaStorage {
 public:
  struct Options {
    std::filesystem::path directory;
    std::string node_name;
    log::LogOptions log;
    store::DatabaseOptions database;
    bool is_copy = false;  // The directory was copied file by file, so it may be older than the original.
    // A frame boundary below which a rebuild has just verified and synced the log. Scanning it again would
    // delay the start by a time that grows with the store, while the peers trim the log that follows it.
    Lsn verified_lsn;
  };

  // The data is not of this cluster's history, so nothing of it can be used. To go on, call
  // save_data_loss, move the log and the store aside, and open again.
  struct NeedsReset {
    std::string reason;
  };
  // The store, or why it does not open. ErrorCode::kCorruption means that it must be replaced.
  using StoreResult = Result<std::reference_wrapper<store::Storage>>;
  using OpenResult = std::variant<std::unique_ptr<NodeStorage>, NeedsReset>;

  // Opens the log in any state, records a possible loss, and truncates to the saved record's history. The
  // node has no store if `store` is an error, or if the log starts beyond its position. Fails, and changes
  // nothing, if the directory belongs to another node. `file_system` and `store` must outlive the result.
  static Result<OpenResult> open(env::FileSystem& file_system, const StoreResult& store,
                                 const Options& options);

  // Durably runs record_data_loss on a `directory` that is not open.
  static Result<> save_data_loss(env::FileSystem& file_system, const std::filesystem::path& directory,
                                 consensus::DataLoss::Cause cause, const std::string& detail);

  // Rewrites the damaged owner files of a `directory` that is not open. That is a possible loss if the log
  // is a volume that may be another member's. Another member's store is harmless: it has only committed data.
  // Fails, and changes nothing, if `directory` is another node's.
  static Result<> repair_owner_files(env::FileSystem& file_system, const std::filesystem::path& directory,
                                     const std::string& node_name, bool is_log_a_volume);

  const consensus::DurableState& get_initial_state() const { return initial_state_; }
  Position get_end_position() const override { return end_position_; }
  log::Log& get_log() { return *log_; }
  const std::shared_ptr<log::Log>& share_log() { return log_; }  // For a read that may outlive this object.
  const std::string& get_log_id() const { return log_id_; }      // A rebuilt log inherits it.
  store::Storage& get_store() { return *store_; }                // get_absent_store() unless has_store().
  // What the open found wrong with the store. With ErrorCode::kCorruption, the store must be replaced.
  const std::optional<Error>& get_store_error() const { return store_error_; }
  store::Database& get_database() { return *database_; }
  bool keeps_payloads_in_log() const { return keeps_payloads_in_log_; }  // As in DatabaseOptions.

  // Call it on the core thread after a flush, before Replica::handle_storage_progress.
  void update_flushed_lsn() { database_->set_flushed_lsn(log_->get_flushed_lsn()); }
  // Damage below this LSN needs only a repair. Damage from here on also lowers the verified LSN.
  Lsn get_verification_start_lsn() const { return has_store() ? get_applied_lsn() : commit_lsn_; }
  // `unrepairable_lsn` is the first such damage that no member supplies. `hole_lsn` is as in
  // FaultyRangeRepairer::get_damaged_lsn.
  void set_damage(std::optional<Lsn> unrepairable_lsn, std::optional<Lsn> hole_lsn) {
    unrepairable_lsn_ = unrepairable_lsn.value_or(Lsn::max());
    hole_lsn_ = hole_lsn;
  }
  void set_disk_full(bool is_full) { is_disk_full_ = is_full; }  // Any thread.

  Lsn get_start_lsn() const override { return log_->get_start_lsn(); }
  Lsn get_end_lsn() const override { return log_->get_end_lsn(); }
  Lsn get_flushed_lsn() const override { return log_->get_flushed_lsn(); }
  Lsn get_replayed_lsn() const override { return database_->get_replayed_lsn(); }
  Lsn get_commit_lsn() const override { return commit_lsn_; }
  Lsn get_applied_lsn() const override { return database_->get_applied_position().lsn; }
  std::int64_t get_log_time_us() const override { return database_->get_log_time_us(); }
  bool is_tail_full() const override { return database_->is_tail_full(); }
  bool is_disk_full() const override { return is_disk_full_; }

  bool has_store() const override { return store_ != &get_absent_store(); }
  Lsn get_verified_lsn() const override { return std::min(get_flushed_lsn(), unrepairable_lsn_); }
  Lsn get_max_end_lsn() const override { return log_->get_max_end_lsn(); }
  void raise_max_end_lsn(Lsn lsn) override;
  Result<> limit_max_end_lsn(Lsn lsn) override;
  bool is_repair_pending() const override;
  void append_frame(log::Frame frame) override;
  std::vector<SharedBytes> read_cached_range(Lsn lsn, std::size_t max_bytes) const override {
    return log_->read_cached_range(lsn, max_bytes);
  }
  void report_log_damage(Lsn lsn) override { log_->report_damage(lsn); }
  void set_commit_lsn(Lsn commit_lsn) override;
  void start_executing(Epoch epoch) override;
  void stop_executing() override { database_->stop_executing(); }
  Result<> save_state(const consensus::DurableState& state) override;
  Result<Truncation> truncate_to_history(const consensus::ClusterRecord& record) override;
  void finish_truncation() override;

 private:
  NodeStorage(env::FileSystem& file_system, std::filesystem::path directory);

  // Returns whether the directory had a state file.
  Result<bool> load_state();
  Result<> write_missing_owner_files(const consensus::DataOwner& owner);
  Result<> drop_void_faulty_range(const consensus::ClusterRecord& record);
  Result<> drop_void_log(const consensus::ClusterRecord& record);
  Result<> save_loss(consensus::DataLoss::Cause cause, const std::string& detail);
  Result<> choose_store(const StoreResult& store);
  Result<> open_log(const Options& options);
  Result<> drop_restored_void_log(const Options& options);
  Result<> check_log_id(const Options& options);
  void reject_void_store();
  void reject_store_of_other_history();
  void update_void_check(const consensus::ClusterRecord& record);
  bool has_log_of_other_history(const consensus::ClusterRecord& record) const;
  bool has_store_of_other_history(const consensus::ClusterRecord& record) const;
  Result<> check_payloads();
  bool is_log_directory_missing() const;
  std::string find_reset_reason(Position applied_position) const;

  env::FileSystem& file_system_;
  std::filesystem::path directory_;
  bool has_owner_files_ = false;
  bool keeps_payloads_in_log_ = false;
  std::string log_id_;
  bool is_log_id_saved_ = false;  // In the data directory.
  consensus::DurableState initial_state_;
  store::Storage* store_ = &get_absent_store();
  std::optional<Error> store_error_;
  std::shared_ptr<log::Log> log_;
  std::unique_ptr<store::Database> database_;
  Position end_position_;
  std::optional<Position> truncated_position_;  // From drop_void_log, on any thread, to finish_truncation.
  Epoch history_epoch_{};  // Of the last record that the log conformed to; 0 if that is unknown.
  Lsn unrepairable_lsn_ = Lsn::max();
  std::optional<Lsn> hole_lsn_;
  Lsn commit_lsn_;
  std::atomic<bool> is_disk_full_ = false;
};

}  // namespace sitelog::node
