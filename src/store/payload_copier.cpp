#include "store/payload_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

namespace sitelog::store {
namespace {

constexpr int kPollsPerRetry = 50;            // About a second of an idle DatabaseDriver.
constexpr std::uint64_t kRowCostBytes = 256;  // Bounds the number of small rows or payloads in a step.

}  // namespace

PayloadCopier::PayloadCopier(const Storage& storage, const log::Log& log, std::uint64_t batch_bytes)
    : storage_(storage), log_(log), batch_bytes_(batch_bytes) {}

bool PayloadCopier::poll_for_work() {
  if (polls_until_retry_ > 0) --polls_until_retry_;
  // Each damaged range is one of the state's ranges.
  return storage_.get_applied_state().log_payload_ranges.size() > damaged_ranges_.size() ||
         (!damaged_ranges_.empty() && polls_until_retry_ == 0) ||
         !std::ranges::all_of(damaged_ranges_, &DamagedRange::is_awaiting_retry);
}

LoggedPayloads PayloadCopier::take_payloads(StorageState& state) {
  std::erase_if(damaged_ranges_,
                [&](const DamagedRange& damaged) { return damaged.range.end <= state.payload_expiry_lsn; });
  for (DamagedRange& damaged : damaged_ranges_)
    damaged.range.begin = std::max(damaged.range.begin, state.payload_expiry_lsn);
  if (!damaged_ranges_.empty() && polls_until_retry_ == 0) retry_damaged_range();

  // Before new damage is found: a scan must not start until the rows of its range are in the Storage.
  LoggedPayloads recovered = recover_payloads(state);
  LoggedPayloads result = take_readable_payloads(state.log_payload_ranges);
  if (!recovered.payloads.empty()) {
    result.buffers = std::move(recovered.buffers);
    std::ranges::copy(recovered.payloads, std::back_inserter(result.payloads));
    std::ranges::sort(result.payloads, {}, &StoredPayload::address);
  }
  return result;
}

bool PayloadCopier::is_damaged(LsnRange range) const {
  return std::ranges::any_of(damaged_ranges_,
                             [&](const DamagedRange& damaged) { return damaged.range.end == range.end; });
}

LoggedPayloads PayloadCopier::take_readable_payloads(std::vector<LsnRange>& ranges) {
  std::vector<LsnRange> damaged_ranges;
  for (const DamagedRange& damaged : damaged_ranges_) damaged_ranges.push_back(damaged.range);
  std::ranges::sort(damaged_ranges, {}, &LsnRange::end);
  std::vector<LsnRange> readable_ranges;
  std::ranges::set_difference(ranges, damaged_ranges, std::back_inserter(readable_ranges), {}, &LsnRange::end,
                              &LsnRange::end);

  std::vector<LsnRange> unread_ranges = readable_ranges;
  Result<LoggedPayloads> result = take_oldest_payloads(log_, unread_ranges, batch_bytes_);
  if (!result) {
    unread_ranges = std::move(readable_ranges);
    result = take_first_segment_payloads(unread_ranges);
  }
  if (!result) {
    const LsnRange range = unread_ranges.front();
    spdlog::warn("deferring the copy of the payloads from lsn={} to lsn={}: {}", range.begin, range.end,
                 result.error().message);
    if (damaged_ranges_.empty()) polls_until_retry_ = kPollsPerRetry;
    damaged_ranges_.push_back({.range = range});
  }
  ranges.clear();
  std::ranges::merge(damaged_ranges, unread_ranges, std::back_inserter(ranges), {}, &LsnRange::end,
                     &LsnRange::end);
  return std::move(result).value_or(LoggedPayloads{});
}

// Splits the first range at the end of its first segment, and reads only that part. After an error, that part
// is the first of `ranges`.
Result<LoggedPayloads> PayloadCopier::take_first_segment_payloads(std::vector<LsnRange>& ranges) const {
  const LsnRange range = ranges.front();
  if (const auto segment = log_.find_segment_from(range.begin); segment && segment->end_lsn < range.end) {
    ranges.front().begin = segment->end_lsn;
    ranges.insert(ranges.begin(), {range.begin, segment->end_lsn});
  }
  std::vector<LsnRange> unread_ranges{ranges.front()};
  Result<LoggedPayloads> result = take_oldest_payloads(log_, unread_ranges, batch_bytes_);
  if (result) ranges.insert(ranges.erase(ranges.begin()), unread_ranges.begin(), unread_ranges.end());
  return result;
}

// A repair makes the rest of a scan unnecessary.
void PayloadCopier::retry_damaged_range() {
  DamagedRange damaged = std::move(damaged_ranges_.front());
  damaged_ranges_.pop_front();
  std::vector<LsnRange> ranges{damaged.range};
  if (!damaged.is_scan_complete() && take_oldest_payloads(log_, ranges, batch_bytes_)) return;
  damaged.is_awaiting_retry = false;
  damaged_ranges_.push_back(std::move(damaged));
  polls_until_retry_ = kPollsPerRetry;
}

// Advances the lowest damaged range that can advance, so that one scan runs at a time.
LoggedPayloads PayloadCopier::recover_payloads(StorageState& state) {
  const auto damaged = std::ranges::min_element(damaged_ranges_, {}, [](const DamagedRange& candidate) {
    return std::pair(candidate.is_awaiting_retry, candidate.range.end);
  });
  LoggedPayloads result;
  if (damaged == damaged_ranges_.end() || damaged->is_awaiting_retry) return result;
  const LsnRange range = damaged->range;
  if (const Result<> step =
          damaged->is_scan_complete() ? read_payloads(*damaged, result) : scan_rows(*damaged);
      !step) {
    spdlog::error("cannot copy the payloads from lsn={} to lsn={}: {}", range.begin, range.end,
                  step.error().message);
    damaged->is_awaiting_retry = true;
  } else if (damaged->is_scan_complete() && damaged->payloads.empty()) {
    spdlog::info("every payload from lsn={} to lsn={} was intact, and is copied", range.begin, range.end);
    std::erase(state.log_payload_ranges, range);
    damaged_ranges_.erase(damaged);
  }
  return result;
}

// Visits about `batch_bytes_` of rows. Each call may use a newer snapshot, because a row that is written
// later refers only to a payload in its own record.
Result<> PayloadCopier::scan_rows(DamagedRange& damaged) const {
  std::vector<PayloadReference> payloads;
  std::optional<std::string> next_name;
  std::uint64_t scanned_bytes = 0;
  const Key start{static_cast<KeySpace>(damaged.space_index), damaged.next_name};
  SITELOG_RETURN_IF_ERROR(storage_.create_snapshot()->scan(start, [&](const Row& row) {
    if (scanned_bytes > batch_bytes_) {
      next_name = row.key.name;
      return false;
    }
    scanned_bytes += kRowCostBytes + row.version.value.value_or("").size();
    const PayloadReference& payload = row.version.payload;
    if (payload.size != 0 && payload.address >= damaged.range.begin && payload.address < damaged.range.end)
      payloads.push_back(payload);
    return true;
  }));
  std::ranges::copy(payloads, std::back_inserter(damaged.payloads));
  damaged.next_name = next_name.value_or("");
  if (!next_name) ++damaged.space_index;
  if (damaged.is_scan_complete()) std::ranges::sort(damaged.payloads, {}, &PayloadReference::address);
  return {};
}

// Moves about `batch_bytes_` of payloads from `damaged` to `result`, which is also valid after an error.
Result<> PayloadCopier::read_payloads(DamagedRange& damaged, LoggedPayloads& result) const {
  for (std::uint64_t byte_count = 0; !damaged.payloads.empty() && byte_count < batch_bytes_;
       damaged.payloads.pop_front()) {
    const PayloadReference& payload = damaged.payloads.front();
    if (payload.address < damaged.range.begin) continue;  // It has expired.
    const Result<SharedBytes> bytes = log_.read_bytes(payload.address, payload.size);
    SITELOG_RETURN_IF_ERROR(bytes);
    if (!payload.matches(make_payload(bytes->get_view()))) {
      log_.report_damage(payload.address);
      return make_error("the payload at lsn={} has a checksum mismatch", payload.address);
    }
    // A copy, because `bytes` may keep a whole block or frame in memory.
    result.payloads.push_back({payload.address, result.buffers.emplace_back(bytes->get_view())});
    byte_count += std::max<std::uint64_t>(payload.size, kRowCostBytes);
  }
  return {};
}

}  // namespace sitelog::store
