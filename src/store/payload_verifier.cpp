#include "store/payload_verifier.h"

#include <xxhash.h>

#include <array>

#include "store/payload_reader.h"

namespace sitelog::store {
namespace {

constexpr std::uint64_t kIntervalBytes = 16 * kMiB;

std::uint64_t hash_reference(const PayloadReference& payload) {
  const std::array<std::uint64_t, 3> fields{payload.address.get_offset(), payload.size, payload.checksum};
  return XXH3_64bits(fields.data(), sizeof(fields));
}

std::uint64_t hash_payload(const StoredPayload& payload) {
  return hash_reference({payload.address, static_cast<std::uint32_t>(payload.bytes.size()),
                         make_payload(payload.bytes).checksum});
}

bool contains_address(const std::vector<LsnRange>& ranges, Lsn address) {
  const auto range = std::ranges::upper_bound(ranges, address, {}, &LsnRange::end);
  return range != ranges.end() && range->begin <= address;
}

}  // namespace

PayloadVerifier::PayloadVerifier(const Database& database, Lsn end_lsn, LsnRanges damaged_log)
    : storage_(database.storage_),
      log_(database.log_),
      state_(storage_.get_applied_state()),
      end_lsn_(end_lsn),
      damaged_log_(std::move(damaged_log)) {
  const Lsn start_lsn = database.log_.get_start_lsn();
  for (const log::SegmentInfo& segment : database.log_.list_segments()) {
    if (segment.end_lsn <= start_lsn) log_ranges_.push_back({segment.start_lsn, segment.end_lsn});
  }
  log_ranges_.push_back({start_lsn, Lsn::max()});
}

void PayloadVerifier::add_reference(const PayloadReference& payload) {
  if (payload.size == 0 || payload.address < state_.payload_expiry_lsn) return;
  ++payload_count_;
  if (contains_address(state_.archive.ranges, payload.address)) {
    first_archived_address_ = std::min(first_archived_address_, payload.address);
    return;
  }
  if (!is_kept_in_log(payload.address)) {
    hash_sums_[payload.address.get_offset() / kIntervalBytes] += hash_reference(payload);
    return;
  }
  if (!contains_address(damaged_log_, payload.address))
    logged_hash_sums_[payload.address.get_offset() / kIntervalBytes] += hash_reference(payload);
  if (!contains_address(log_ranges_, payload.address))
    last_missing_address_ = std::max(last_missing_address_.value_or(Lsn{}), payload.address);
}

Result<std::uint64_t> PayloadVerifier::verify_payloads(const std::stop_token& stop_token) {
  SITELOG_RETURN_IF_ERROR(storage_.scan_payloads(state_.payload_expiry_lsn, [&](const StoredPayload& stored) {
    if (stored.address >= end_lsn_) return false;
    if (!is_kept_in_log(stored.address) && !contains_address(state_.archive.ranges, stored.address))
      hash_sums_[stored.address.get_offset() / kIntervalBytes] -= hash_payload(stored);
    return !stop_token.stop_requested();
  }));
  if (stop_token.stop_requested()) return make_error("the verification of the payloads was cancelled");

  // Payloads that expired meanwhile may have been deleted.
  const Lsn expiry_lsn = storage_.get_applied_state().payload_expiry_lsn;
  if (last_missing_address_ && *last_missing_address_ >= expiry_lsn) {
    return make_error(ErrorCode::kCorruption, "the log segment with the payload at LSN {} is missing",
                      *last_missing_address_);
  }
  for (const auto& [index, hash_sum] : hash_sums_) {
    const Lsn start_lsn{index * kIntervalBytes};
    if (hash_sum == 0 || (expiry_lsn != state_.payload_expiry_lsn && start_lsn < expiry_lsn)) continue;
    return make_error(ErrorCode::kCorruption,
                      "the stored payloads from LSN {} to LSN {} do not match their transfers", start_lsn,
                      start_lsn + kIntervalBytes);
  }
  return payload_count_;
}

Result<> PayloadVerifier::verify_logged_payloads() {
  for (LsnRanges ranges = subtract_ranges(state_.log_payload_ranges, damaged_log_); !ranges.empty();) {
    const Result<LoggedPayloads> logged = take_oldest_payloads(log_, ranges, kIntervalBytes);
    SITELOG_RETURN_IF_ERROR(logged);
    for (const StoredPayload& payload : logged->payloads)
      logged_hash_sums_[payload.address.get_offset() / kIntervalBytes] -= hash_payload(payload);
  }
  for (const auto& [index, hash_sum] : logged_hash_sums_) {
    if (hash_sum == 0) continue;
    return make_error(ErrorCode::kCorruption,
                      "the payloads in the log from LSN {} to LSN {} do not match their transfers",
                      index * kIntervalBytes, (index + 1) * kIntervalBytes);
  }
  return {};
}

bool PayloadVerifier::is_kept_in_log(Lsn address) const {
  return address >= state_.position.lsn || contains_address(state_.log_payload_ranges, address);
}

}  // namespace sitelog::store
