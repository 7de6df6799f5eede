#pragma once

#include <cstdint>
#include <functional>
#include <mutex>

#include "consensus/replica/boot_page.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// Writes the state file, on the caller's thread or in the background, and then the boot page.
//
// Invariant: neither ever goes back to a state that was passed earlier than the one that it holds.
class StateWriter {
 public:
  // The references must outlive this object, and the host must end its state jobs before it.
  StateWriter(ReplicaHost& host, ReplicaStorage& storage, BootPage& page)
      : host_(host), storage_(storage), page_(page) {}

  // Blocks, also for a background write that has started.
  Result<> write_state(const DurableState& state);
  // Requires !is_writing(). `handler` runs on the caller's thread.
  void start_write(DurableState state, std::function<void(const Result<>&)> handler);
  bool is_writing() const { return is_writing_; }

  // Updates the page from `state`, which the file already holds.
  void record_saved_state(const DurableState& state);
  // The view that the file and the page hold. Its sequence is 0 if they hold none.
  const View& get_saved_view() const { return saved_view_; }

 private:
  Result<> write_file(const DurableState& state, std::uint64_t write_number);  // Any thread.
  void complete_write(const DurableState& state, std::uint64_t write_number);

  ReplicaHost& host_;
  ReplicaStorage& storage_;
  BootPage& page_;
  View saved_view_;
  bool is_writing_ = false;
  std::uint64_t started_write_number_ = 0;
  std::uint64_t completed_write_number_ = 0;

  std::mutex file_mutex_;
  std::uint64_t file_write_number_ = 0;  // Of the last attempt. Guarded by `file_mutex_`.
};

}  // namespace sitelog::consensus
