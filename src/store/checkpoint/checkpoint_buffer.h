// Keeps applied batches in memory, so that a key is written once for each checkpoint instead of once for each
// batch. journal/decisions/store-partitions.md has the design and the measurements.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "store/checkpoint/generation.h"

namespace sitelog::store {

// One generation fills while a thread writes the previous one. Thread-safe.
//
// Invariant: the stored rows are at the durable state or at the end of the sealed generation. That generation
// starts at the durable state, and the open one starts at its end.
class CheckpointBuffer {
 public:
  // Each generation is full at half of a limit, and can exceed that by one batch.
  struct Limits {
    std::uint64_t memory_bytes = 0;
    std::uint64_t log_bytes = 0;
  };

  // Sleeps as long as the checkpoint, of which `fraction` is done, is ahead of its schedule.
  using PacingFunction = std::function<void(double fraction)>;

  struct Callbacks {
    // Makes the generation durable, atomically. After an error it is called again with the same generation.
    std::function<Result<>(const Generation& generation, const PacingFunction& pace)> write_checkpoint;
    // Gets the size of both generations. The calls do not overlap.
    std::function<void(std::uint64_t byte_count)> on_memory_change = [](std::uint64_t) {};
    // Gets the next generation if it fills while a checkpoint runs. Must not block.
    std::function<void(const Generation& generation)> on_generation_queued = [](const Generation&) {};
  };

  // The destructor discards the batches that are not durable.
  CheckpointBuffer(const StorageState& durable_state, Limits limits, Callbacks callbacks);

  // Blocks while the open generation is full. Fails, changing nothing, if it is full and checkpoints fail.
  Result<> add_batch(const StorageBatch& batch);

  // Blocks until the batches that were added before this call are durable, or a checkpoint has failed.
  // Does not delay add_batch.
  Result<> flush();

  StorageState get_applied_state() const;
  StorageState get_durable_state() const;

  // Call these before reading the stored rows or payloads: a checkpoint may move them there meanwhile.
  SpaceRuns get_row_runs() const;
  PendingRuns get_payload_runs() const;

 private:
  // Immutable, so that readers never wait for a batch or a checkpoint.
  struct Generations {
    std::optional<Generation> sealed;
    Generation open;
  };

  std::shared_ptr<const Generations> get_generations() const;
  void run_checkpoints(const std::stop_token& stop_token);
  void pace_checkpoint(const std::stop_token& stop_token, TimePoint resume_time);

  // These require mutex_.
  Result<> wait_for_checkpoints(std::unique_lock<std::mutex>& lock, const std::function<bool()>& is_done);
  void set_generations(Generations generations);
  double get_fill_fraction() const;
  bool is_flush_waiting() const { return durable_batch_count_ < flush_batch_count_; }

  const Limits limits_;
  const Callbacks callbacks_;

  std::mutex mutex_;  // Guards the following members, and changes of generations_.
  std::condition_variable_any condition_;
  std::uint64_t added_batch_count_ = 0;
  std::uint64_t durable_batch_count_ = 0;
  std::uint64_t flush_batch_count_ = 0;  // The newest flush waits for this many durable batches.
  std::uint64_t attempt_count_ = 0;      // Checkpoints that have started.
  std::uint64_t failed_attempt_number_ = 0;
  std::optional<Error> error_;  // Of the last checkpoint.
  bool is_retry_requested_ = false;
  double limit_fraction_;  // The share of `limits_` at which the open generation is full.

  mutable std::mutex generations_mutex_;  // Locked after mutex_, and only briefly.
  std::shared_ptr<const Generations> generations_;
  std::jthread thread_;
};

}  // namespace sitelog::store
