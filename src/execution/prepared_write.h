// What the core thread needs of a common write, so that it does not touch the Request.
// See journal/decisions/batched-executor.md.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "execution/write_order.h"
#include "ledger/prepared_booking.h"

namespace sitelog::execution {

struct Request;

// One row of a contiguous batch, which its requests share. Most members are copies of the Request's.
struct PreparedWrite {
  const store::ReadSet* keys = nullptr;
  store::ReadSet::Index first_key_index = 0;
  store::ReadSet::Index key_count = 0;
  std::uint32_t thread_index = 0;
  std::uint32_t byte_count = 0;
  const std::atomic<bool>* is_session_killed = nullptr;
  WriteOrder order;
  const char* values = nullptr;  // Of the batch.
  ledger::PreparedBooking booking;
  std::shared_ptr<char[]> arguments;  // Step::bytes. The frame takes this reference.
  std::size_t argument_bytes = 0;
  Position position;  // The result: that of its record, or 0-0 if the Request has the result.
};

// An entry of the executor's queue. A request that leaves the queue and returns to it is no longer prepared,
// because its keys may have changed.
struct QueuedWrite {
  QueuedWrite(Request* queued_request) : request(queued_request) {}  // NOLINT(google-explicit-constructor)

  Request* request;
  PreparedWrite* prepared = nullptr;
};

using WriteQueue = std::deque<QueuedWrite>;

// Appends an entry for each of the prefetched `requests` to `writes`. Call it on the thread that owns them.
void prepare_writes(std::span<Request* const> requests, std::vector<QueuedWrite>& writes);

}  // namespace sitelog::execution
