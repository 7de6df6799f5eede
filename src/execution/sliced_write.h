#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "execution/prepared_write.h"
#include "execution/transaction_runner.h"

namespace sitelog::execution {

// Executes one DEL or MSET of many keys in slices, so that payments can run between the slices. The write
// takes effect when the executor commits its transaction. No I/O, no clock. Not thread-safe.
//
// Invariant: from the first slice until that commit, no other request reads or writes KeySpace::kKeyValue,
// and no request overtakes an earlier one of its own connection.
class SlicedWrite {
 public:
  static constexpr std::uint32_t kSliceKeyCount = 512;  // About 60 us.

  explicit SlicedWrite(store::Database& database) : transaction_(database) {}

  // Call it for the head of the queue. Returns true if `request` became the running write or must wait for
  // that; the caller then removes it from the queue.
  bool take_request(Request& request) {
    return is_running() ? hold_request(request) : request.key_count > kSliceKeyCount && start_write(request);
  }
  bool is_running() const { return !requests_.empty(); }
  // Requires is_running(). The last slice sets Request::slicing and calls restore_requests.
  void run_slice(WriteQueue& queue, TimePoint now);
  // Moves the running write, if any, and the requests that wait for it to the front of `queue`.
  void restore_requests(WriteQueue& queue);

  // These two belong to the request with Slicing::kPrepared, which is the head of the queue.
  store::Transaction& get_transaction() { return transaction_; }
  RunSummary get_summary() const { return {.has_mutable_reply = !transaction_.has_writes()}; }

 private:
  bool start_write(Request& request);
  bool hold_request(Request& request);

  store::Transaction transaction_;
  std::vector<Request*> requests_;             // The running write, then the requests that wait for it.
  absl::flat_hash_set<ClientHandle> clients_;  // Of requests_.
  std::uint32_t executed_key_count_ = 0;
  std::int64_t deleted_count_ = 0;
};

}  // namespace sitelog::execution
