#include "store/checkpoint/checkpoint_buffer.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/scheduling.h"
#include "base/system.h"

namespace sitelog::store {
namespace {

constexpr Duration kRetryInterval = std::chrono::seconds(1);
// A checkpoint is spread over a third of the time in which its generation filled, so that it leaves the disk
// to the log and still ends before the next one is due.
constexpr int kPacingDivisor = 3;
constexpr Duration kMaxPacedDuration = std::chrono::seconds(10);
// A rising load ends the pacing when the next generation is this full.
constexpr double kMaxPacedFillFraction = 0.5;
// RocksDB holds two more copies of a generation that it writes to blob files.
constexpr std::uint64_t kBlobMemoryFactor = 2;
// Like Limits, for both generations. Large values can arrive faster than a flush writes them, and writes then
// wait for one whole checkpoint. See journal/decisions/large-values.md.
constexpr std::uint64_t kMaxBlobValueBytes = 96 * kMiB;

// From 0.4 to 0.5. Replicas apply the same log, and would otherwise all write at the same moment.
double draw_limit_fraction() { return 0.5 - static_cast<double>(make_random_id() % 1000) / 10000; }

void append_runs(PendingRuns& runs, const PendingRuns& newer_runs) {
  runs.insert(runs.end(), newer_runs.begin(), newer_runs.end());
}

}  // namespace

CheckpointBuffer::CheckpointBuffer(const StorageState& durable_state, Limits limits, Callbacks callbacks)
    : limits_(limits),
      callbacks_(std::move(callbacks)),
      limit_fraction_(draw_limit_fraction()),
      generations_(std::make_shared<const Generations>(Generations{.open = Generation(durable_state)})),
      thread_([this](const std::stop_token& stop_token) { run_checkpoints(stop_token); }) {}

Result<> CheckpointBuffer::add_batch(const StorageBatch& batch) {
  std::unique_lock lock(mutex_);
  SITELOG_RETURN_IF_ERROR(wait_for_checkpoints(lock, [&] { return get_fill_fraction() < 1; }));
  Generations generations = *generations_;
  generations.open.add_batch(batch);
  ++added_batch_count_;
  set_generations(std::move(generations));
  if (generations_->sealed && get_fill_fraction() >= 1) callbacks_.on_generation_queued(generations_->open);
  return {};
}

Result<> CheckpointBuffer::flush() {
  std::unique_lock lock(mutex_);
  const std::uint64_t batch_count = flush_batch_count_ = added_batch_count_;
  return wait_for_checkpoints(lock, [&] { return durable_batch_count_ >= batch_count; });
}

Result<> CheckpointBuffer::wait_for_checkpoints(std::unique_lock<std::mutex>& lock,
                                                const std::function<bool()>& is_done) {
  if (is_done()) return {};
  // An attempt that started earlier may have failed for a cause that has ended.
  const std::uint64_t earlier_attempt_count = attempt_count_;
  is_retry_requested_ = true;
  condition_.notify_all();
  condition_.wait(lock,
                  [&] { return is_done() || (error_ && failed_attempt_number_ > earlier_attempt_count); });
  return is_done() ? Result<>{} : tl::unexpected(*error_);
}

StorageState CheckpointBuffer::get_applied_state() const {
  const std::lock_guard lock(generations_mutex_);
  return generations_->open.get_end_state();
}

StorageState CheckpointBuffer::get_durable_state() const {
  const std::lock_guard lock(generations_mutex_);
  return (generations_->sealed ? *generations_->sealed : generations_->open).get_begin_state();
}

SpaceRuns CheckpointBuffer::get_row_runs() const {
  const std::shared_ptr<const Generations> generations = get_generations();
  SpaceRuns runs = generations->sealed ? generations->sealed->get_row_runs() : SpaceRuns{};
  for (std::size_t space = 0; space < kKeySpaceCount; ++space)
    append_runs(runs[space], generations->open.get_row_runs()[space]);
  return runs;
}

PendingRuns CheckpointBuffer::get_payload_runs() const {
  const std::lock_guard lock(generations_mutex_);
  PendingRuns runs = generations_->sealed ? generations_->sealed->get_payload_runs() : PendingRuns{};
  append_runs(runs, generations_->open.get_payload_runs());
  return runs;
}

std::shared_ptr<const CheckpointBuffer::Generations> CheckpointBuffer::get_generations() const {
  const std::lock_guard lock(generations_mutex_);
  return generations_;
}

void CheckpointBuffer::set_generations(Generations generations) {
  callbacks_.on_memory_change(generations.open.get_memory_bytes() +
                              (generations.sealed ? generations.sealed->get_memory_bytes() : 0));
  auto pointer = std::make_shared<const Generations>(std::move(generations));
  {
    const std::lock_guard lock(generations_mutex_);
    generations_.swap(pointer);  // The old runs are freed outside the lock.
  }
  condition_.notify_all();
}

double CheckpointBuffer::get_fill_fraction() const {
  const Generation& open = generations_->open;
  if (open.is_empty()) return 0;
  const auto divide = [](std::uint64_t byte_count, std::uint64_t limit) {
    return limit == 0 ? 1.0 : static_cast<double>(byte_count) / static_cast<double>(limit);
  };
  const std::uint64_t memory_bytes =
      open.get_memory_bytes() * (open.needs_blob_files() ? kBlobMemoryFactor : 1);
  return std::max({divide(memory_bytes, limits_.memory_bytes),
                   divide(open.get_log_bytes(), limits_.log_bytes),
                   divide(open.get_added_blob_value_bytes(), kMaxBlobValueBytes)}) /
         limit_fraction_;
}

void CheckpointBuffer::run_checkpoints(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "checkpoint");
  lower_thread_priority();
  std::unique_lock lock(mutex_);
  for (TimePoint seal_time = get_time();;) {
    if (!condition_.wait(lock, stop_token, [&] { return get_fill_fraction() >= 1 || is_flush_waiting(); }) ||
        stop_token.stop_requested())
      return;
    const Generation generation = generations_->open;
    const std::uint64_t batch_count = added_batch_count_;
    const TimePoint previous_seal_time = std::exchange(seal_time, get_time());
    const Duration paced_duration =
        std::min((seal_time - previous_seal_time) / kPacingDivisor, kMaxPacedDuration);
    limit_fraction_ = draw_limit_fraction();
    set_generations({generation, Generation(generation.get_end_state())});

    while (true) {
      ++attempt_count_;
      is_retry_requested_ = false;
      lock.unlock();
      const Result<> result = callbacks_.write_checkpoint(generation, [&](double fraction) {
        pace_checkpoint(stop_token, seal_time + from_seconds(to_seconds(paced_duration) * fraction));
      });
      lock.lock();
      if (result) break;
      if (!error_) spdlog::error("cannot write a checkpoint of the store: {}", result.error().message);
      error_ = result.error();
      failed_attempt_number_ = attempt_count_;
      condition_.notify_all();
      condition_.wait_for(lock, stop_token, kRetryInterval, [&] { return is_retry_requested_; });
      if (stop_token.stop_requested()) return;
    }
    error_.reset();
    durable_batch_count_ = batch_count;
    set_generations({.open = generations_->open});
  }
}

void CheckpointBuffer::pace_checkpoint(const std::stop_token& stop_token, TimePoint resume_time) {
  if (get_time() >= resume_time) return;
  std::unique_lock lock(mutex_);
  condition_.wait_until(lock, stop_token, resume_time,
                        [&] { return is_flush_waiting() || get_fill_fraction() >= kMaxPacedFillFraction; });
}

}  // namespace sitelog::store
