#pragma once

#include <gmock/gmock.h>

#include <list>

#include "consensus/record.pb.h"
#include "execution/executor.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::execution {

using Words = std::vector<std::string>;

inline std::string format_reply(const Request* request) {
  std::string reply;
  request->write_reply(reply, {});
  return reply;
}

// Drives the real Executor one run at a time, and confirms each frame after its run.
class ExecutorFixture : public testing::Test, private ExecutorHost, private PrimaryPort {
 protected:
  explicit ExecutorFixture(store::DatabaseOptions options = {}) : database_(options, storage_, *log_) {
    database_.start_executing(Epoch{1});
    set_primary(true);
    submit_write(0, {"ACCOUNT.CREATE", "a", "BALANCE", "100"});
    submit_write(0, {"ACCOUNT.CREATE", "b"});
    run_until_idle();
    answered_requests_.clear();
  }

  void TearDown() override { EXPECT_TRUE(prefetches_.empty()) << "unexpected prefetch"; }

  void set_primary(bool is_primary) {
    consensus::ClusterRecord record;
    record.add_history()->set_epoch(1);
    auto state = std::make_shared<consensus::ServingState>();
    state->history = consensus::History(record);
    state->is_primary = is_primary;
    executor_.set_serving_state(std::move(state));
  }

  Request* prepare_write(std::size_t connection_index, const Words& words, bool should_prefetch = true) {
    Request* const request = &requests_.emplace_back();
    request->kind = Request::Kind::kWrite;
    request->queue_time = now_;
    request->client = ClientHandle{connection_index + 1};
    Step& step = request->steps.emplace_back();
    const auto arguments = step.copy_arguments(std::vector<std::string_view>(words.begin(), words.end()));
    step.command = get_or_throw(ledger::parse_command(*ledger::find_command_spec(arguments[0]), arguments));
    const auto keys = std::make_shared<store::ReadSet>();
    request->add_keys(*keys);
    if (should_prefetch) get_or_throw(database_.prefetch(*keys, store::IoMode::kBlocking));
    request->keys = keys;
    return request;
  }

  Request* submit_write(std::size_t connection_index, const Words& words, bool should_prefetch = true) {
    Request* const request = prepare_write(connection_index, words, should_prefetch);
    executor_.add_requests({&request, 1});
    return request;
  }

  void run_executor() {
    is_run_scheduled_ = false;
    executor_.run(now_);
    executor_.set_confirmed_lsn(log_->get_end_lsn());
  }

  void run_until_idle() {
    for (is_run_scheduled_ = true; is_run_scheduled_;) run_executor();
  }

  // The worker reads the keys of the oldest prefetch. The result delivers them, and runs the executor.
  [[nodiscard]] std::function<void()> load_prefetch() {
    const auto [job, on_done] = prefetches_.at(0);
    prefetches_.pop_front();
    job();
    return [this, handler = on_done] {
      handler();
      run_until_idle();
    };
  }

  void finish_prefetch() { load_prefetch()(); }

  test_support::SimulatedFileSystem file_system_;
  std::unique_ptr<log::Log> log_ =
      get_or_throw(log::Log::open(file_system_, "/log", {.segment_bytes = kMiB}, Lsn{}));
  test_support::MemoryStorage storage_;
  store::Database database_;
  PublishedState published_state_;
  config::Config config_;
  Executor executor_{{*this, database_, *this, published_state_, config_}};
  TimePoint now_{std::chrono::hours(1)};
  std::int64_t log_time_us_ = 0;
  std::uint64_t write_budget_ = kGiB;
  std::vector<Request*> answered_requests_;
  // Those that wait for a worker.
  std::deque<std::pair<std::function<void()>, std::function<void()>>> prefetches_;

 private:
  void schedule_run() override { is_run_scheduled_ = true; }
  void await_tail_space() override {}
  void start_job(std::function<void()> job, std::function<void()> on_done, bool /*is_large*/) override {
    prefetches_.emplace_back(job, on_done);
  }
  void return_requests(std::size_t, std::vector<Request*>& requests) override {
    for (Request* request : requests) request->adopt_result();
    answered_requests_.insert(answered_requests_.end(), requests.begin(), requests.end());
    requests.clear();
  }
  void notify_barrier_completed() override {}

  log::FrameHeader make_frame_header() override {
    return {.epoch = Epoch{1}, .lsn = log_->get_end_lsn(), .unix_time_us = log_time_us_, .claim_id = 1};
  }
  void append_frame(log::Frame frame) override { log_->append(std::move(frame)); }
  Duration get_frame_interval() override { return {}; }
  std::uint64_t get_write_budget() override { return write_budget_; }
  std::uint64_t start_barrier() override { return ++barrier_count_; }

  std::list<Request> requests_;
  bool is_run_scheduled_ = false;
  std::uint64_t barrier_count_ = 0;
};

}  // namespace sitelog::execution
