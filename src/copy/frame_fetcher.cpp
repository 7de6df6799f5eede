#include "copy/frame_fetcher.h"

#include "base/mutation.h"

namespace sitelog::replication {

FrameFetcher::FrameFetcher(Engine& engine, const RepairContext& context, Lsn lsn, Priority priority,
                           std::function<void()> on_bytes)
    : context_(context),
      receiver_(engine, make_log_object(ObjectKind::kRawLog, context.history_id), lsn.get_offset(),
                std::move(on_bytes)),
      assembler_(lsn) {
  receiver_.set_sources(context.sources);
  receiver_.set_priority(priority);
}

std::vector<log::Frame> FrameFetcher::take_frames(Lsn target_lsn) {
  for (SharedBytes bytes = receiver_.take_bytes(); !bytes.empty(); bytes = receiver_.take_bytes())
    assembler_.append_bytes(bytes);
  std::vector<log::Frame> frames;
  while (get_lsn() < target_lsn) {
    const Lsn lsn = get_lsn();
    const Result<std::optional<log::Frame>> frame = assembler_.take_frame();
    if (frame && !*frame) break;
    // A source that has not truncated its log yet holds intact frames that a later epoch has voided.
    if (frame && (context_.is_on_history(**frame) || is_mutated("repair_with_void_frames"))) {
      frames.push_back(**frame);
    } else {
      assembler_ = FrameAssembler(lsn);
      receiver_.report_damage(lsn.get_offset());
    }
  }
  if (get_lsn() < target_lsn) {
    const std::uint64_t end_offset = std::max(target_lsn, assembler_.get_required_lsn()).get_offset();
    receiver_.set_limits(end_offset, end_offset);
  }
  return frames;
}

}  // namespace sitelog::replication
