#pragma once

#include <deque>
#include <string>
#include <vector>

#include "store/payload_reader.h"

namespace sitelog::store {

// Chooses the payloads that a batch copies from the log to the Storage. A range whose frames are unreadable
// stays in StorageState::log_payload_ranges, and so keeps its segment, while later ranges are copied. It
// leaves them once it is repaired, or a scan of all rows has found its payloads and each was copied with a
// matching checksum. Not thread-safe.
class PayloadCopier {
 public:
  PayloadCopier(const Storage& storage, const log::Log& log, std::uint64_t batch_bytes);

  // Returns whether take_payloads has work in the applied state. The calls also pace the retries.
  bool poll_for_work();

  // Blocks. Returns about `batch_bytes` of payloads, and removes the finished ranges from `state`. Write both
  // in one batch before the next call, or else call discard_progress.
  LoggedPayloads take_payloads(StorageState& state);
  void discard_progress() { damaged_ranges_.clear(); }

  // Takes an element of StorageState::log_payload_ranges. A damaged one must not be extended.
  bool is_damaged(LsnRange range) const;

 private:
  struct DamagedRange {
    LsnRange range;
    std::size_t space_index = 0;  // With next_name, the first row that the scan has not visited.
    std::string next_name{};
    std::deque<PayloadReference> payloads{};  // Not copied yet. Ascending once the scan is complete.
    bool is_awaiting_retry = false;

    bool is_scan_complete() const { return space_index == kKeySpaceCount; }
  };

  LoggedPayloads take_readable_payloads(std::vector<LsnRange>& ranges);
  Result<LoggedPayloads> take_first_segment_payloads(std::vector<LsnRange>& ranges) const;
  void retry_damaged_range();
  LoggedPayloads recover_payloads(StorageState& state);
  Result<> scan_rows(DamagedRange& damaged) const;
  Result<> read_payloads(DamagedRange& damaged, LoggedPayloads& result) const;

  const Storage& storage_;
  const log::Log& log_;
  const std::uint64_t batch_bytes_;
  std::deque<DamagedRange> damaged_ranges_;  // The first is the next to be retried.
  int polls_until_retry_ = 0;
};

}  // namespace sitelog::store
