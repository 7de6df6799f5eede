#include "execution/log_page.h"

#include <algorithm>

#include "ledger/change_feed.h"

namespace sitelog::execution {
namespace {

// A page ends with the first transaction that reaches this size.
constexpr std::size_t kFullPageBytes = 4 * kMiB;
constexpr std::size_t kReadChunkBytes = 256 * kKiB;

tl::unexpected<Error> make_trimmed_error(const CommittedLog& log, Position start, Lsn gap_lsn) {
  const Lsn next_lsn = log.find_retained_lsn(gap_lsn);
  const Result<log::Frame> frame = log.find_frame(next_lsn);
  return make_error(ErrorCode::kNotFound,
                    "TRIMMED the log after position {} is gone; this node's log continues at {}",
                    format_position(start),
                    frame ? "position " + format_position({frame->get_epoch(), next_lsn})
                          : fmt::format("LSN {}", next_lsn));
}

// The segment may have been trimmed during the read.
tl::unexpected<Error> make_read_error(const CommittedLog& log, Position start, Lsn lsn, const Error& cause) {
  if (log.is_trimmed(lsn)) return make_trimmed_error(log, start, lsn);
  return make_error(ErrorCode::kIo, "cannot read the log: {}", cause.message);
}

bool is_transaction_boundary(const log::Frame& frame, Lsn lsn) {
  return lsn == frame.get_lsn() || std::any_of(frame.begin(), frame.end(), [&](const log::Record& record) {
           return record.end_lsn == lsn;
         });
}

}  // namespace

Result<LogPage> read_log_page(const CommittedLog& log, const ReadState::LogRead& request, Lsn commit_lsn,
                              Lsn payload_expiry_lsn, resp::Version version,
                              const ledger::DictionaryFinder& find_dictionary) {
  const Position start = request.position;
  const Lsn max_lsn = request.until ? request.until->lsn : Lsn::max();
  LogPage page{.last_position = start};
  if (log.is_trimmed(start.lsn)) return make_trimmed_error(log, start, start.lsn);
  if (start.lsn >= commit_lsn) return page;

  Result<std::vector<log::Frame>> frames = log.read_frames(start.lsn, kReadChunkBytes);
  if (!frames) return make_read_error(log, start, start.lsn, frames.error());
  if (!is_transaction_boundary(frames->front(), start.lsn))
    return make_error("BADPOSITION no transaction ends at position {}", format_position(start));

  resp::Writer writer(page.records, version);
  while (true) {
    for (const log::Frame& frame : *frames) {
      const log::FrameHeader header = frame.get_header();
      for (const log::Record record : frame) {
        if (record.end_lsn <= start.lsn) continue;
        page.is_full = record.end_lsn > max_lsn;
        if (page.is_full) return page;
        page.last_position = {header.epoch, record.end_lsn};
        const Result<bool> has_expired_payload =
            ledger::write_log_transaction(writer, record.bytes, page.last_position, header.unix_time_us,
                                          payload_expiry_lsn, request.omits_payloads, find_dictionary);
        if (!has_expired_payload) {
          return make_error(ErrorCode::kIo, "cannot decode the transaction at {}: {}",
                            format_position(page.last_position), has_expired_payload.error().message);
        }
        page.has_expired_payload |= *has_expired_payload;
        page.is_full = ++page.record_count == request.record_count || page.records.size() >= kFullPageBytes;
        if (page.is_full) return page;
      }
      page.is_full = frame.get_end_lsn() >= max_lsn;
      if (page.is_full || frame.get_end_lsn() >= commit_lsn) return page;
    }
    const Lsn next_lsn = frames->back().get_end_lsn();
    frames =
        log.read_frames_at_boundary(next_lsn, std::min<std::size_t>(kReadChunkBytes, commit_lsn - next_lsn));
    // The page ends at a gap, and the next request reports it.
    page.is_full = !frames && page.record_count > 0 && log.is_trimmed(next_lsn);
    if (page.is_full) return page;
    if (!frames) return make_read_error(log, start, next_lsn, frames.error());
  }
}

// A binary search, in which a trimmed LSN has the time of the next frame that is kept.
Result<std::optional<Position>> find_position_at_time(const CommittedLog& log, std::int64_t time_us,
                                                      Lsn commit_lsn) {
  Position position;      // No frame below it is later than `time_us`.
  Lsn high = commit_lsn;  // Every frame from here on is later.
  while (position.lsn < high) {
    // The last frame is first, because it is cached and decides whether there is an answer.
    const Lsn middle =
        position.lsn + (high == commit_lsn ? high - position.lsn - 1 : (high - position.lsn) / 2);
    const Lsn lsn = log.find_retained_lsn(middle);
    const Result<log::Frame> frame = log.find_frame(lsn);
    if (!frame) return make_read_error(log, position, lsn, frame.error());
    if (frame->get_header().unix_time_us <= time_us) {
      position = {frame->get_epoch(), frame->get_end_lsn()};
    } else {
      high = std::min(middle, frame->get_lsn());
    }
  }
  if (position.lsn >= commit_lsn) return std::nullopt;
  if (log.is_trimmed(position.lsn)) return make_trimmed_error(log, position, position.lsn);
  return position;
}

}  // namespace sitelog::execution
