#pragma once

#include <gmock/gmock.h>

#include <asio/executor_work_guard.hpp>
#include <functional>
#include <thread>

#include "consensus/record.pb.h"
#include "execution/primary_port.h"
#include "node/client/client_service.h"
#include "store/database.h"
#include "support/memory_storage.h"
#include "support/reserved_address.h"
#include "support/simulated_file_system.h"
#include "test_client.h"

namespace sitelog::node {

// The real client service, store and log under a scripted replication protocol. It starts as the primary of
// epoch 1 that confirms every frame and barrier from inside the PrimaryPort call.
class FakeNode final : private execution::PrimaryPort {
 public:
  static constexpr const char* kOtherPrimary = "10.0.0.9:7000";

  // Timeouts are long unless `config` is given, so that a slow machine changes no reply.
  static config::Config make_config();
  explicit FakeNode(config::Config config = make_config(), store::DatabaseOptions options = {});
  ~FakeNode() override;

  TestClient connect(net::TlsContext* tls = nullptr) { return TestClient(address_.get_port(), tls); }

  // Each method below runs on the core thread and returns when it is done.
  void run_on_core(const std::function<void()>& task);
  void hold_commits();
  void hold_barriers();
  void commit_log();  // Up to its end, or to `lsn`.
  void commit_log(Lsn lsn);
  void complete_barriers();
  void set_write_budget(std::uint64_t byte_count);
  void update_state(const std::function<void(consensus::ServingState&)>& update);
  // Keeps the epoch and the log.
  void become_standby();
  // Activates the next epoch at `start_lsn` and discards the log above it. Nothing is confirmed in it yet.
  void start_epoch(Lsn start_lsn, bool is_primary);
  // Moves the committed log from the tail to the storage.
  void apply_log();
  void expire_payloads();

  // Waits until the log holds this many records, or the barrier count reaches the argument.
  void wait_for_records(std::size_t record_count);
  void wait_for_barriers(std::uint64_t barrier_count);
  // Waits until this many commands have been parsed and their writes have reached the executor's queue.
  void wait_for_commands(std::uint64_t command_count);
  std::size_t get_record_count() const { return record_count_; }
  std::uint64_t get_barrier_count() const { return barrier_count_; }

  ClientMetrics get_metrics() const { return service_->get_metrics(); }
  test_support::SimulatedFileSystem& get_file_system() { return file_system_; }
  log::Log& get_log() { return *log_; }
  test_support::MemoryStorage& get_storage() { return storage_; }

 private:
  log::FrameHeader make_frame_header() override;
  void append_frame(log::Frame frame) override;
  Duration get_frame_interval() override { return {}; }
  std::uint64_t get_write_budget() override { return write_budget_; }
  std::uint64_t start_barrier() override;

  void publish_state();
  void publish_commit(Lsn lsn);

  config::Config config_;
  test_support::ReservedAddress address_;
  config::NodeConfig node_config_;
  test_support::SimulatedFileSystem file_system_;
  std::unique_ptr<log::Log> log_;
  test_support::MemoryStorage storage_;
  store::Database database_;
  asio::io_context core_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{core_context_.get_executor()};
  std::unique_ptr<ClientService> service_;
  std::thread core_thread_;

  consensus::ClusterRecord record_;
  consensus::ServingState state_{.is_readable = true};
  bool should_commit_ = true;
  bool should_complete_barriers_ = true;
  std::uint64_t write_budget_ = kGiB;
  std::atomic<std::size_t> record_count_ = 0;
  std::atomic<std::uint64_t> barrier_count_ = 0;
};

// Fails the test if `condition` stays false for a minute.
void wait_until(const std::function<bool()>& condition);

// Matches a reply that is a position.
inline auto match_position() { return testing::MatchesRegex("[0-9]+-[0-9]+"); }

}  // namespace sitelog::node
