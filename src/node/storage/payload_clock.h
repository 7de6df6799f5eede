#pragma once

#include <filesystem>
#include <mutex>
#include <vector>

#include "base/types.h"
#include "env/file_system.h"

namespace sitelog::node {

// Maps ages to LSNs for payload expiry, in a small file: the log's own times may have been trimmed.
// Expiry cannot be undone, so an age is the node's running time, which a wrong wall clock cannot shorten.
// A missing or damaged file only delays expiry, by at most one retention period.
//
// The samples thin out with their age, so they answer for any retention, whichever is in force.
class PayloadClock {
 public:
  // Forgets the age of the log beyond `commit_lsn`, which another history may replace.
  PayloadClock(env::FileSystem& file_system, std::filesystem::path path, TimePoint now, Lsn commit_lsn);
  PayloadClock(const PayloadClock&) = delete;
  PayloadClock& operator=(const PayloadClock&) = delete;
  ~PayloadClock() { save_samples(); }

  // Records that the log below `applied_lsn` was written before `now`. On one thread, which may block.
  void advance_time(TimePoint now, Lsn applied_lsn);
  // Returns an LSN below which all log is older than `retention`. On any thread; never waits for the disk.
  Lsn find_expiry_lsn(Duration retention) const;

 private:
  struct Sample {
    TimePoint time;
    Lsn lsn;
  };

  void add_sample(Sample sample);
  void save_samples();

  env::FileSystem& file_system_;
  std::filesystem::path path_;
  TimePoint save_time_;
  mutable std::mutex mutex_;  // Guards changes of the members below.
  TimePoint now_;
  std::vector<Sample> samples_;  // Ascending.
};

}  // namespace sitelog::node
