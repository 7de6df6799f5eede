#pragma once

#include <algorithm>

#include "consensus/record/history.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// A node whose log is flushed and replayed up to `end`.
struct FakeNode : ReplicaHost, ReplicaStorage {
  Lsn get_start_lsn() const override { return {}; }
  Lsn get_end_lsn() const override { return end.lsn; }
  Position get_end_position() const override { return end; }
  Lsn get_flushed_lsn() const override { return end.lsn; }
  Lsn get_replayed_lsn() const override { return end.lsn; }
  Lsn get_commit_lsn() const override { return commit_lsn; }
  Lsn get_applied_lsn() const override { return applied_lsn; }
  std::int64_t get_log_time_us() const override { return 0; }
  bool is_tail_full() const override { return true; }
  bool is_disk_full() const override { return false; }
  bool has_store() const override { return true; }
  Lsn get_verified_lsn() const override { return get_flushed_lsn(); }
  Lsn get_max_end_lsn() const override { return end.lsn; }
  void raise_max_end_lsn(Lsn) override {}
  Result<> limit_max_end_lsn(Lsn) override { return {}; }
  bool is_repair_pending() const override { return false; }
  void append_frame(log::Frame frame) override { end = {frame.get_epoch(), frame.get_end_lsn()}; }
  std::vector<SharedBytes> read_cached_range(Lsn, std::size_t) const override { return {}; }
  void report_log_damage(Lsn) override {}
  void set_commit_lsn(Lsn lsn) override { commit_lsn = lsn; }
  void start_executing(Epoch) override {}
  void stop_executing() override {}
  Result<> save_state(const DurableState&) override { return {}; }
  Result<Truncation> truncate_to_history(const ClusterRecord& record) override {
    end.lsn = std::min(end.lsn, History(record).get_cut_lsn(end.epoch));
    return Truncation::kDone;
  }
  void finish_truncation() override {}

  void send_message(const std::string&, const PeerMessage&) override {}
  TimePoint read_clock() const override { return time; }
  void set_engine_timer(TimePoint) override {}
  void send_chunk(const std::string&, std::size_t, const replication::ChunkHeader& header,
                  std::span<const SharedBytes>) override {
    ++sent_chunk_count;
    if (header.kind == replication::ChunkKind::kSubscribe) subscription = header;
  }
  void start_log_read(Lsn, std::size_t, std::function<void(Result<SharedBytes>)>) override {}
  void start_state_job(std::function<void()>, std::function<void()>) override {}
  void stop_state_jobs() override {}
  void notify_log_received() override {}
  void publish_members(const Configuration&) override {}
  void publish_serving_state(std::shared_ptr<const ServingState>) override {}
  void publish_commit_progress(CommitProgress new_progress) override { progress = new_progress; }
  void complete_barrier(std::uint64_t) override {}
  void resume_writes() override {}
  void request_rebuild(const std::string&, std::uint64_t) override { is_rebuild_requested = true; }
  void request_restart() override { is_restart_requested = true; }
  std::int64_t get_unix_time_us() override { return 0; }

  Position end;
  Lsn commit_lsn;
  Lsn applied_lsn;
  TimePoint time{std::chrono::seconds(1000)};
  replication::ChunkHeader subscription;
  int sent_chunk_count = 0;
  CommitProgress progress;
  bool is_rebuild_requested = false;
  bool is_restart_requested = false;
};

}  // namespace sitelog::consensus
