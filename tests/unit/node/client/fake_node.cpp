#include "fake_node.h"

#include <spdlog/spdlog.h>

#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <future>

namespace sitelog::node {

using namespace std::chrono_literals;

void wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  while (!condition()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline) << "the condition was not met";
    std::this_thread::sleep_for(1ms);
  }
}

config::Config FakeNode::make_config() {
  return {.timeouts = {.commit_timeout = 600s, .read_timeout = 600s, .max_queue_delay = 600s}};
}

FakeNode::FakeNode(config::Config config, store::DatabaseOptions options)
    : config_(std::move(config)),
      node_config_{{.name = "main1", .site = "main", .client_address = address_.get_text()}},
      log_(get_or_throw(
          log::Log::open(file_system_, "/log", {.segment_bytes = 1 * kMiB, .cache_bytes = 0}, Lsn{}))),
      database_(options, storage_, *log_),
      service_(std::make_unique<ClientService>(config_, node_config_, core_context_, database_, *log_,
                                               static_cast<PrimaryPort&>(*this))),
      core_thread_([this] { core_context_.run(); }) {
  // As in main(). ThreadSanitizer cannot see the guard of this lazy initialization inside the shared library.
  spdlog::default_logger();
  start_epoch(Lsn{}, /*is_primary=*/true);
  commit_log();
}

// The handlers that the service leaves behind run after its destructor.
FakeNode::~FakeNode() {
  run_on_core([this] { service_.reset(); });
  work_guard_.reset();
  core_thread_.join();
}

void FakeNode::hold_commits() {
  run_on_core([this] { should_commit_ = false; });
}

void FakeNode::hold_barriers() {
  run_on_core([this] { should_complete_barriers_ = false; });
}

void FakeNode::commit_log() {
  run_on_core([this] { publish_commit(log_->get_end_lsn()); });
}

void FakeNode::commit_log(Lsn lsn) {
  run_on_core([&] { publish_commit(lsn); });
}

void FakeNode::complete_barriers() {
  run_on_core([this] { service_->complete_barrier(barrier_count_); });
}

void FakeNode::set_write_budget(std::uint64_t byte_count) {
  run_on_core([&] {
    write_budget_ = byte_count;
    service_->resume_writes();
  });
}

void FakeNode::update_state(const std::function<void(consensus::ServingState&)>& update) {
  run_on_core([&] {
    update(state_);
    publish_state();
  });
}

void FakeNode::become_standby() {
  run_on_core([this] {
    state_.is_primary = false;
    state_.primary_client_address = kOtherPrimary;
    publish_state();
    database_.stop_executing();
  });
}

void FakeNode::start_epoch(Lsn start_lsn, bool is_primary) {
  if (state_.is_primary) become_standby();
  run_on_core([&] {
    get_or_throw(log_->truncate(start_lsn));
    get_or_throw(database_.truncate(start_lsn));
    consensus::EpochEntry& entry = *record_.add_history();
    entry.set_epoch(static_cast<std::uint64_t>(record_.history_size()));
    entry.set_start_lsn(start_lsn.get_offset());
    state_.history = consensus::History(record_);
    state_.is_primary = is_primary;
    state_.primary_client_address = is_primary ? "" : kOtherPrimary;
    if (is_primary) database_.start_executing(state_.history.get_last_epoch());
    publish_state();
    database_.set_commit_lsn(start_lsn);
    service_->set_commit_progress({start_lsn, std::nullopt});
  });
}

void FakeNode::apply_log() {
  run_on_core([this] {
    database_.set_flushed_lsn(get_or_throw(log_->flush()).flushed_lsn);
    while (get_or_throw(database_.apply_step(/*force=*/true))) service_->notify_visible_lsn();
  });
}

void FakeNode::expire_payloads() {
  run_on_core([this] { service_->expire_payloads(log_->get_end_lsn()); });
}

void FakeNode::wait_for_records(std::size_t record_count) {
  wait_until([&] { return record_count_ >= record_count; });
}

void FakeNode::wait_for_barriers(std::uint64_t barrier_count) {
  wait_until([&] { return barrier_count_ >= barrier_count; });
}

// An I/O thread publishes its counters after it has submitted the pass's writes.
void FakeNode::wait_for_commands(std::uint64_t command_count) {
  wait_until([&] { return get_metrics().command_count >= command_count; });
  run_on_core([] {});
}

log::FrameHeader FakeNode::make_frame_header() {
  EXPECT_TRUE(state_.is_primary);
  return {.epoch = state_.history.get_last_epoch(), .lsn = log_->get_end_lsn(), .unix_time_us = 1234};
}

void FakeNode::append_frame(log::Frame frame) {
  EXPECT_TRUE(state_.is_primary);
  log_->append(frame);
  record_count_ += frame.get_record_count();
  if (should_commit_) publish_commit(frame.get_end_lsn());
}

std::uint64_t FakeNode::start_barrier() {
  EXPECT_TRUE(state_.is_primary);
  const std::uint64_t sequence = ++barrier_count_;
  if (should_complete_barriers_) service_->complete_barrier(sequence);
  return sequence;
}

void FakeNode::run_on_core(const std::function<void()>& task) {
  asio::post(core_context_, std::packaged_task<void()>(task)).get();
}

void FakeNode::publish_state() {
  service_->set_serving_state(std::make_shared<consensus::ServingState>(state_));
}

void FakeNode::publish_commit(Lsn lsn) {
  database_.set_commit_lsn(lsn);
  service_->set_commit_progress({lsn, state_.is_primary ? std::optional(lsn) : std::nullopt});
}

}  // namespace sitelog::node
