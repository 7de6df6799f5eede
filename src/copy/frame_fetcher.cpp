#include "copy/frame_fetcher.h"

#include "base/encoding.h"
#include "base/mutation.h"
#include "copy/frame_combination.h"

namespace sitelog::replication {
namespace {

void remove_prefix(std::deque<SharedBytes>& parts, std::size_t byte_count) {
  for (; byte_count != 0 && parts.front().size() <= byte_count; parts.pop_front())
    byte_count -= parts.front().size();
  if (byte_count != 0) parts.front() = parts.front().make_slice(byte_count);
}

}  // namespace

FrameFetcher::FrameFetcher(CopyHost& host, Engine& engine, const log::Log& log, const RepairContext& context,
                           Lsn lsn, Priority priority, std::function<void()> on_bytes)
    : host_(host),
      log_(log),
      context_(context),
      receiver_(engine, make_log_object(ObjectKind::kRawLog, context.history_id), lsn.get_offset(),
                std::move(on_bytes)),
      assembler_(lsn) {
  receiver_.set_sources(context.sources);
  receiver_.set_priority(priority);
}

void FrameFetcher::restart_at(Lsn lsn) {
  assembler_ = FrameAssembler(lsn);
  received_parts_.clear();
  receiver_.report_damage(lsn.get_offset());
}

// Otherwise: every byte of a confirmed frame exists, but no copy is whole, and the frame counts as lost.
void FrameFetcher::start_combination() {
  if (combination_ || is_mutated("never_combine_frames")) return;
  std::string bytes;
  for (const SharedBytes& part : received_parts_) bytes += part.get_view();
  const Result<log::FrameExtent> extent = log::parse_frame_extent(bytes);
  if (!extent) return;
  // Otherwise: a source refuses the bytes beyond its log, is not asked again for a second, and meanwhile a
  // late part of this frame makes it count as working. The node then often fails to report that its repair is
  // blocked.
  const std::uint64_t end_offset = (get_lsn() + extent->byte_count).get_offset();
  receiver_.set_limits(end_offset, end_offset);
  bytes.resize(std::min(bytes.size(), extent->byte_count));
  if (!combined_checksums_.insert(compute_checksum(bytes)).second) return;
  combination_ = std::make_shared<Combination>();
  host_.run_job([&log = log_, lsn = get_lsn(),
                 bytes = std::move(bytes)] { return combine_frame_copies(log, lsn, bytes); },
                [combination = combination_](std::optional<log::Frame> frame) {
                  *combination = {.is_done = true, .frame = std::move(frame)};
                });
}

std::optional<log::Frame> FrameFetcher::take_combined_frame() {
  if (!combination_ || !combination_->is_done) return std::nullopt;
  std::optional<log::Frame> frame = std::exchange(combination_, nullptr)->frame;
  if (!frame || frame->get_lsn() != get_lsn() || !context_.is_on_history(*frame)) return std::nullopt;
  restart_at(frame->get_end_lsn());
  return frame;
}

std::vector<log::Frame> FrameFetcher::take_frames(Lsn target_lsn) {
  for (SharedBytes bytes = receiver_.take_bytes(); !bytes.empty(); bytes = receiver_.take_bytes()) {
    assembler_.append_bytes(bytes);
    received_parts_.push_back(bytes);
  }
  std::vector<log::Frame> frames;
  if (std::optional<log::Frame> frame = take_combined_frame()) frames.push_back(std::move(*frame));
  while (get_lsn() < target_lsn) {
    const Lsn lsn = get_lsn();
    const Result<std::optional<log::Frame>> frame = assembler_.take_frame();
    if (frame && !*frame) {
      // The rest of the frame is unreadable on every source.
      if (receiver_.have_all_holders_failed()) start_combination();
      break;
    }
    // A source that has not truncated its log yet holds intact frames that a later epoch has voided.
    if (frame && (context_.is_on_history(**frame) || is_mutated("repair_with_void_frames"))) {
      frames.push_back(**frame);
      remove_prefix(received_parts_, get_lsn() - lsn);
    } else {
      if (!frame) start_combination();
      restart_at(lsn);
    }
  }
  if (!frames.empty()) combined_checksums_.clear();
  // After a damaged copy, only that frame is requested. Another source can have a longer one there.
  const Lsn required_lsn = assembler_.get_required_lsn();
  const bool is_retrying = !combined_checksums_.empty();
  if (get_lsn() < target_lsn && (!is_retrying || required_lsn - get_lsn() > log::kFramePrefixBytes)) {
    const std::uint64_t end_offset =
        (is_retrying ? required_lsn : std::max(target_lsn, required_lsn)).get_offset();
    receiver_.set_limits(end_offset, end_offset);
  }
  return frames;
}

}  // namespace sitelog::replication
