#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "store/snapshot.h"

namespace sitelog::execution {

// Maps the cursors of ACCOUNT.SCAN and SCAN to their snapshots, for all connections of a node. Thread-safe.
class ScanCursors {
 public:
  static constexpr std::size_t kMaxScanCount = 64;
  static constexpr std::size_t kMaxSnapshotBytes = 256 * kMiB;
  static constexpr Duration kIdleTimeout = std::chrono::seconds(60);
  // A scan that has been idle for this long expires early if a new one needs its space.
  static constexpr Duration kEvictionTimeout = std::chrono::seconds(5);

  struct Continuation {
    store::KeySpace space = store::KeySpace::kKeyValue;
    std::shared_ptr<const store::Snapshot> snapshot;
    std::string start_name;
  };

  std::optional<Continuation> find_cursor(std::uint64_t cursor, TimePoint now);

  // Returns the cursor for `next`, the page after the one that `used_cursor` named (0 for a first page).
  // `used_cursor` stays valid, so that a client may repeat a request whose reply it lost, and the repetition
  // gets the same cursor. Returns nullopt if there is no space for another scan.
  std::optional<std::uint64_t> add_cursor(std::uint64_t used_cursor, Continuation next, TimePoint now);

  // Reports that the page at `start` reached the end. The scan's cursors stay valid, because that reply may
  // be lost, but a new scan may take its space at once, unless a repetition has returned a cursor beyond
  // `start`.
  void finish_scan(const Continuation& start);
  void expire_scans(TimePoint now);

 private:
  static constexpr std::size_t kMaxPageCount = 4;

  struct Page {
    std::uint64_t cursor = 0;
    std::string start_name;
  };
  struct Scan {
    store::KeySpace space = store::KeySpace::kKeyValue;
    std::shared_ptr<const store::Snapshot> snapshot;
    std::vector<Page> pages;  // The newest kMaxPageCount, oldest first.
    TimePoint use_time;
    bool is_finished = false;
  };

  bool make_space(TimePoint now);

  std::mutex mutex_;
  std::list<Scan> scans_;
  std::mt19937_64 random_{std::random_device{}()};  // A cursor of another node or process is not mistaken.
};

}  // namespace sitelog::execution
