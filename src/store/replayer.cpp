#include "store/replayer.h"

#include "base/check.h"
#include "store/record.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kMaxStepBytes = 1 * kMiB;
// Above one full frame of the executor. It takes 0.1 ms with payloads of 2 KB, and 1 ms without any.
constexpr std::size_t kMaxInlineBytes = 512 * kKiB;

}  // namespace

Result<bool> Replayer::replay_step() {
  const std::lock_guard lock(mutex_);
  const Lsn replayed_lsn = tail_.get_frames().get_replayed_lsn();
  if (tail_.get_executing_epoch() || tail_.is_full() || replayed_lsn >= log_.get_end_lsn()) return false;

  const auto frames = log_.read_frames(replayed_lsn, kMaxStepBytes);
  if (!frames) {
    if (replayed_lsn >= log_.get_end_lsn()) return false;  // The log was truncated meanwhile.
    return wrap_error(frames.error(), "cannot replay the log from lsn={}", replayed_lsn);
  }
  for (const log::Frame& frame : *frames) {
    if (auto result = replay_frame(frame); !result) return tl::unexpected(result.error());
    if (tail_.is_full()) break;
  }
  return !frames->empty();
}

bool Replayer::try_replay_new_frames() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || tail_.get_executing_epoch() || tail_.is_full()) return false;
  const Lsn replayed_lsn = tail_.get_frames().get_replayed_lsn();
  if (log_.get_end_lsn() - replayed_lsn > kMaxInlineBytes) return false;
  for (const log::Frame& frame : log_.read_cached_frames(replayed_lsn, kMaxInlineBytes)) {
    if (!replay_frame(frame)) return false;
  }
  return tail_.get_frames().get_replayed_lsn() == log_.get_end_lsn();
}

// Decodes the whole frame first, so that a malformed record leaves the tail unchanged.
Result<> Replayer::replay_frame(const log::Frame& frame) {
  const Epoch epoch = frame.get_epoch();
  frame_changes_.clear();
  for (const log::Record record : frame) {
    if (auto result = decode_record(record.bytes, record_changes_); !result) {
      return wrap_error(result.error(), "cannot replay the record at lsn={}", record.lsn);
    }
    for (const Change& change : record_changes_) {
      const Version version{change.value,
                            {epoch, record.end_lsn},
                            make_payload_reference(change, record.bytes.data(), record.lsn)};
      frame_changes_.push_back({{change.key, version}, hash_key(change.key)});
    }
  }
  for (std::span<const DecodedChange> remainder = frame_changes_; !remainder.empty();) {
    const std::span<const DecodedChange> batch = remainder.first(std::min(remainder.size(), kHintBatchSize));
    for (const DecodedChange& change : batch) tail_.hint(change.hash);
    for (const DecodedChange& change : batch) tail_.insert(change.row.key, change.hash, change.row.version);
    remainder = remainder.subspan(batch.size());
  }
  tail_.finish_frame({epoch, frame.get_end_lsn()}, get_trusted_time_us(frame), frame.get_claim_id());
  return {};
}

Result<> Replayer::truncate(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  SITELOG_CHECK(!tail_.get_executing_epoch(), "truncate(lsn={}) while executing", lsn);
  if (const Lsn visible_lsn = tail_.get_frames().get_visible_position().lsn; lsn < visible_lsn) {
    return make_error("cannot truncate the database to lsn={}: it is committed up to lsn={}", lsn,
                      visible_lsn);
  }
  tail_.get_frames().limit_commit_lsn(lsn);
  tail_.truncate(lsn);
  return {};
}

void Replayer::start_executing(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  const Lsn replayed_lsn = tail_.get_frames().get_replayed_lsn();
  SITELOG_CHECK(replayed_lsn == log_.get_end_lsn(), "replayed_lsn={} end_lsn={}", replayed_lsn,
                log_.get_end_lsn());
  tail_.truncate(replayed_lsn);
  tail_.set_executing_epoch(epoch);
}

void Replayer::stop_executing() {
  const std::lock_guard lock(mutex_);
  tail_.truncate(tail_.get_frames().get_replayed_lsn());
  tail_.set_executing_epoch(std::nullopt);
}

}  // namespace sitelog::store
