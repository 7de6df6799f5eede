#include "store/payload_reader.h"

#include "store/record.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kReadBytes = 4 * kMiB;
constexpr std::uint64_t kMaxLogBytesPerPayloadByte = 4;

class PayloadReader {
 public:
  PayloadReader(const log::Log& log, std::uint64_t min_bytes)
      : log_(log), missing_bytes_(min_bytes), max_log_bytes_(kMaxLogBytesPerPayloadByte * min_bytes) {}

  // Returns the address of the first payload in `range` that it left unread, or `range.end`.
  Result<Lsn> read_range(LsnRange range) {
    for (Lsn lsn = range.begin; lsn < range.end;) {
      const auto frames =
          lsn == range.begin
              ? log_.find_frame(lsn).map([](const log::Frame& frame) { return std::vector{frame}; })
              : log_.read_frames(lsn, kReadBytes);
      SITELOG_RETURN_IF_ERROR(frames);
      if (frames->empty()) return make_error("the log lacks the payload that ends at lsn={}", range.end);
      for (const log::Frame& frame : *frames) {
        const Result<Lsn> unread_lsn = read_frame(frame, range);
        if (!unread_lsn || *unread_lsn != range.end) return unread_lsn;
        log_bytes_ += frame.get_end_lsn() - frame.get_lsn();
        lsn = frame.get_end_lsn();
        if (lsn >= range.end) break;
      }
      log_bytes_ += frames->back().get_end_lsn() - lsn;  // They share one buffer.
    }
    return range.end;
  }

  LoggedPayloads take_payloads() { return std::move(result_); }

 private:
  // Returns what read_range does, for the part of `range` in `frame`.
  Result<Lsn> read_frame(const log::Frame& frame, LsnRange range) {
    for (const log::Record record : frame) {
      SITELOG_RETURN_IF_ERROR(decode_record(record.bytes, changes_));
      for (const Change& change : changes_) {
        const PayloadReference payload = make_payload_reference(change, record.bytes.data(), record.lsn);
        if (payload.size == 0 || payload.address < range.begin || payload.address >= range.end) continue;
        if (missing_bytes_ == 0 || (log_bytes_ >= max_log_bytes_ && !result_.payloads.empty()))
          return payload.address;
        missing_bytes_ -= std::min<std::uint64_t>(missing_bytes_, payload.size);
        if (result_.frames.empty() || result_.frames.back().get_lsn() != frame.get_lsn())
          result_.frames.push_back(frame);
        result_.payloads.push_back({payload.address, change.payload.bytes});
      }
    }
    return range.end;
  }

  const log::Log& log_;
  std::uint64_t missing_bytes_;
  const std::uint64_t max_log_bytes_;
  std::uint64_t log_bytes_ = 0;
  std::vector<Change> changes_;
  LoggedPayloads result_;
};

}  // namespace

Result<LoggedPayloads> take_oldest_payloads(const log::Log& log, std::vector<LsnRange>& ranges,
                                            std::uint64_t min_bytes) {
  PayloadReader reader(log, min_bytes);
  for (; !ranges.empty(); ranges.erase(ranges.begin())) {
    const Result<Lsn> unread_lsn = reader.read_range(ranges.front());
    SITELOG_RETURN_IF_ERROR(unread_lsn);
    ranges.front().begin = *unread_lsn;
    if (*unread_lsn < ranges.front().end) break;
  }
  return reader.take_payloads();
}

}  // namespace sitelog::store
