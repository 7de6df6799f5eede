#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "consensus/replica/replica.h"
#include "execution/executor.h"
#include "execution/reader.h"
#include "node/archive/archived_log_reader.h"
#include "node/storage/node_storage.h"
#include "simulator/simulated_links.h"
#include "simulator/world.h"

namespace sitelog::simulator {

// One node's clients. Stands in for the threads and sockets around the real Executor and Reader, and reports
// every reply to the oracles.
class SimulatedClients final : private execution::ExecutorHost, private execution::PrimaryPort {
 public:
  SimulatedClients(World& world, Process& process, node::NodeStorage& storage,
                   std::optional<consensus::Replica>& replica);

  void set_serving_state(std::shared_ptr<const consensus::ServingState> state);
  void set_commit_progress(consensus::CommitProgress progress) {
    executor_.set_confirmed_lsn(progress.confirmed_lsn);
  }
  void complete_barrier(std::uint64_t sequence) { executor_.complete_barrier(sequence); }
  void schedule_run() override;
  const consensus::ServingState& get_serving_state() const { return *state_.serving; }

  void submit_writes(std::span<const Write> writes);
  // Sends one of the kinds of request that log nothing.
  void submit_read();
  void handle_tick();
  void log_meta_key(const store::Key& key, std::string value) {
    executor_.log_meta_key(key, std::move(value));
  }
  // Gives clients the answers that have become due.
  void release_replies();

  // Checks that the committed state has `answer` for `write`, with its payload unless that has expired.
  // `may_be_unreadable` takes the address of a payload.
  void check_write_is_stored(const Write& write, LedgerOracle::Answer answer,
                             const std::function<bool(Lsn)>& may_be_unreadable);

  // On a primary: whether the expiry job has work left.
  bool has_due_reservation() const;

  // For the requests that a gateway forwards.
  SimulatedLinks& get_links() { return links_; }
  const execution::StateSnapshot& get_state() const { return state_; }
  Position get_visible_position() const { return database_.get_visible_position(); }
  std::uint64_t get_next_ticket() const { return published_state_.get_next_ticket(); }
  void submit_to_executor(std::vector<execution::Request*> requests);
  void advance_read(execution::Request& request, TimePoint deadline);

 private:
  struct Call {
    std::vector<std::string> arguments;
    execution::Request request;
    std::optional<Write> write;
    bool is_for_reservation_oracle = false;
    std::size_t account_index = 0;
    Position required_position;  // A successful reply must be at least this fresh.
    Lsn replayed_lsn;  // Confirmed, and acknowledged by this node at `replayed`, before the read arrived.
    Lsn flushed_lsn;   // The same for flushed log, if the node was at `replayed`.
    TimePoint deadline;
    bool is_execution_reported = false;
  };

  // ExecutorHost.
  void await_tail_space() override {}  // Every tick runs the executor while requests wait.
  void start_job(std::function<void()> job, std::function<void()> on_done, bool is_large) override;
  void return_requests(std::size_t thread_index, std::vector<execution::Request*>& requests) override;
  void notify_barrier_completed() override {}  // Every step ends with release_replies.

  // PrimaryPort.
  log::FrameHeader make_frame_header() override { return replica_.value().make_frame_header(); }
  void append_frame(log::Frame frame) override;
  Duration get_frame_interval() override { return replica_.value().get_frame_interval(); }
  std::uint64_t get_write_budget() override { return replica_.value().get_write_budget(get_time()); }
  std::uint64_t start_barrier() override { return replica_.value().start_barrier(get_time()); }

  TimePoint get_time() const { return world_.scheduler.get_time(); }
  Call& add_call(execution::Request::Kind kind, std::vector<std::string> arguments);
  Call& add_read(execution::Request::Kind kind, std::vector<std::string> arguments);
  Lsn get_promised_lsn(const Call& call) const;
  void submit_scan_and_log_read();
  void expire_payloads();
  void check_reply(const Call& call);
  void check_reservation_reply(const Call& call, Epoch epoch);
  void check_account_read(const Call& call, bool is_excused);

  World& world_;
  Process& process_;
  const node::NodeStorage& storage_;
  store::Database& database_;
  const log::Log& log_;
  std::optional<consensus::Replica>& replica_;
  execution::PublishedState published_state_;
  execution::StateSnapshot state_;
  execution::ScanCursors scan_cursors_;
  node::ArchivedLogReader archived_log_;
  execution::Reader reader_;
  execution::Executor executor_;
  std::list<Call> calls_;
  SimulatedLinks links_{world_, *this};
  bool is_run_scheduled_ = false;
};

}  // namespace sitelog::simulator
