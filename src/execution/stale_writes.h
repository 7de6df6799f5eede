#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "execution/prepared_write.h"
#include "execution/request.h"
#include "store/database.h"
#include "store/write_tracker.h"

namespace sitelog::execution {

// Holds the writes whose stale prefetch a worker must repeat, outside the executor's queue, so that other
// connections do not wait for that. A store::WriteTracker makes one repetition suffice, and no timeout
// applies. No I/O, no clock. Not thread-safe. See journal/decisions/stale-prefetches.md.
//
// Invariant: no request overtakes an earlier one of its own connection.
class StaleWrites {
 public:
  using PrefetchHandler = std::function<void(const Result<store::LoadStatus>&)>;
  using PrefetchStarter = std::function<void(std::shared_ptr<store::ReadSet>, PrefetchHandler)>;

  // These bound the memory, and the work that tracking adds to each commit. A write with more keys than
  // kMaxSmallRequestKeyCount or more value bytes than this is large, and one of those loads at a time.
  static constexpr std::size_t kMaxSmallLoadCount = 16;
  static constexpr std::size_t kMaxSmallLoadBytes = 4 * kMiB;

  // `start_prefetch` is Executor::start_prefetch.
  StaleWrites(store::Database& database, PrefetchStarter start_prefetch)
      : database_(database), start_prefetch_(std::move(start_prefetch)) {}

  // Requires that take_request has returned false for `request`.
  void add_write(Request& request);
  // Returns true if `request` must wait for an earlier write of its connection; this object then holds it.
  bool take_request(Request& request) { return !writes_.empty() && hold_request(request); }

  // Call it while no frame is open, because a worker sees only finished frames.
  void start_loads();
  bool has_loaded_write(bool requires_ledger_write) const {
    return !loads_.empty() && find_loaded_write(requires_ledger_write) != loads_.end();
  }
  // Requires has_loaded_write. Moves that write and the requests that wait for it to the front of `queue`.
  // The caller must execute it before any other write, or refuse it with the returned error line.
  [[nodiscard]] std::optional<std::string> resume_write(bool requires_ledger_write, WriteQueue& queue,
                                                        TimePoint now);
  // Moves every request to the front of `queue`, with its old prefetch.
  void restore_requests(WriteQueue& queue);

 private:
  struct Load {
    ClientHandle client{};
    bool is_large = false;
    std::shared_ptr<store::ReadSet> keys;  // The worker's, until `status` is set.
    std::unique_ptr<store::WriteTracker> tracker;
    std::optional<Result<store::LoadStatus>> status;
  };

  bool hold_request(Request& request);
  void start_loads(std::deque<ClientHandle>& clients, bool is_large, std::size_t max_count);
  std::list<Load>::const_iterator find_loaded_write(bool requires_ledger_write) const;

  store::Database& database_;
  const PrefetchStarter start_prefetch_;
  // Each stale write, then the requests that wait for it. Its connection is in one of the next three.
  absl::flat_hash_map<ClientHandle, std::vector<Request*>> writes_;
  std::deque<ClientHandle> small_clients_;
  std::deque<ClientHandle> large_clients_;
  std::list<Load> loads_;
};

}  // namespace sitelog::execution
