// Frames that a standby accepts, with their own or with repaired checksums, are rebuilt to the same bytes.
#include "base/encoding.h"
#include "frame_repair.h"
#include "fuzz_target.h"
#include "replication/frame_assembler.h"
#include "store/record.h"

namespace sitelog::fuzz {
namespace {

// Returns the valid frames at the start of `bytes`, which arrive in parts of `part_bytes`.
std::vector<log::Frame> assemble_frames(const std::string& bytes, std::size_t part_bytes) {
  replication::FrameAssembler assembler(log::parse_frame_extent(bytes).value_or(log::FrameExtent{}).lsn);
  std::vector<log::Frame> frames;
  for (std::size_t offset = 0; offset < bytes.size(); offset += part_bytes) {
    assembler.append_bytes(SharedBytes(bytes.substr(offset, part_bytes)));
    auto frame = assembler.take_frame();
    for (; frame && *frame; frame = assembler.take_frame()) frames.push_back(frame->value());
    if (!frame) break;
  }
  return frames;
}

// Returns the number of valid frames.
std::size_t check_frames(const std::string& bytes) {
  const std::size_t part_bytes = 1 + compute_checksum(bytes) % 100;
  const std::vector<log::Frame> frames = assemble_frames(bytes, part_bytes);
  SITELOG_CHECK(frames.size() == assemble_frames(bytes, bytes.size()).size(), "part_bytes={}", part_bytes);
  std::string rebuilt_bytes;
  for (const log::Frame& frame : frames) {
    const log::FrameHeader header = frame.get_header();
    SITELOG_CHECK(header.lsn == frames.front().get_lsn() + rebuilt_bytes.size(), "lsn={}", header.lsn);
    for (const log::Record record : frame) {
      const auto cut = log::parse_first_frame(log::cut_frame(frame, record.end_lsn).get_bytes());
      SITELOG_CHECK(cut && cut->get_end_lsn() == record.end_lsn && cut->get_header() == header, "end_lsn={}",
                    record.end_lsn);
    }
    rebuilt_bytes += log::cut_frame(frame, frame.get_end_lsn()).get_bytes().get_view();
  }
  SITELOG_CHECK(bytes.starts_with(rebuilt_bytes), "the first {} bytes differ", rebuilt_bytes.size());
  return frames.size();
}

}  // namespace

void run_input(std::string_view input) {
  std::string bytes(input);
  check_frames(bytes);
  repair_frame_checksums(bytes);
  check_frames(bytes);
}

std::vector<std::string> make_seed_inputs() {
  log::FrameBuilder builder;
  builder.start_frame(Lsn{7}, 2);
  builder.append_record("first");
  builder.append_record("");
  std::array changes{
      store::Change{{store::KeySpace::kTransfer, "id"}, "value", store::make_payload("payload")}};
  store::append_record(changes, builder);
  const log::Frame first = builder.seal({.epoch = Epoch{1}, .lsn = Lsn{7}, .acked_lsns = {Lsn{1}, Lsn{2}}});
  builder.start_frame(first.get_end_lsn(), 0);
  const log::Frame second = builder.seal({.epoch = Epoch{2}, .lsn = first.get_end_lsn()});
  const std::string bytes = std::string(first.get_bytes().get_view()).append(second.get_bytes().get_view());

  std::string repaired_bytes = bytes;
  repair_frame_checksums(repaired_bytes);
  SITELOG_CHECK(repaired_bytes == bytes, "frame_repair.h does not match the frame format");
  SITELOG_CHECK(check_frames(bytes) == 2, "the seed input must have 2 valid frames");
  return {bytes};
}

}  // namespace sitelog::fuzz
