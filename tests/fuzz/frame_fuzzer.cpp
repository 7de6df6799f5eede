// Frames that parse, with their own or with repaired checksums, are rebuilt to the same bytes.
#include "frame_repair.h"
#include "fuzz_target.h"

namespace sitelog::fuzz {
namespace {

void check_frames(const std::string& bytes) {
  static log::FrameBuilder builder;
  const auto frames = log::parse_frames(SharedBytes(bytes));
  if (!frames) return;
  std::string rebuilt_bytes;
  for (const log::Frame& frame : *frames) {
    const log::FrameHeader header = frame.get_header();
    builder.start_frame(header.lsn, header.acked_lsns.size());
    for (const log::Record record : frame) {
      SITELOG_CHECK(builder.append_record(record.bytes) == record.end_lsn, "end_lsn={}", record.end_lsn);
    }
    rebuilt_bytes += builder.seal(header).get_bytes().get_view();
  }
  SITELOG_CHECK(rebuilt_bytes == bytes, "{} bytes were rebuilt as {}", bytes.size(), rebuilt_bytes.size());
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
  const log::Frame first = builder.seal({.epoch = Epoch{1}, .lsn = Lsn{7}, .acked_lsns = {Lsn{1}, Lsn{2}}});
  builder.start_frame(first.get_end_lsn(), 0);
  const log::Frame second = builder.seal({.epoch = Epoch{2}, .lsn = first.get_end_lsn()});
  const std::string bytes = std::string(first.get_bytes().get_view()).append(second.get_bytes().get_view());

  std::string repaired_bytes = bytes;
  repair_frame_checksums(repaired_bytes);
  SITELOG_CHECK(repaired_bytes == bytes, "frame_repair.h does not match the frame format");
  return {bytes};
}

}  // namespace sitelog::fuzz
