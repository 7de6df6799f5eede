// The input is a list of edits to the files of a valid log. Opening it must change no byte, must yield a
// prefix of that log and a maximum end that covers all of it, and a repair must restore it.
#include "fuzz_target.h"
#include "log/log.h"
#include "support/simulated_file_system.h"

namespace sitelog::fuzz {
namespace {

using test_support::SimulatedFileSystem;

constexpr log::LogOptions kOptions{.segment_bytes = 16 * kKiB, .max_write_bytes = 8 * kKiB, .salt = 1};
constexpr const char* kDirectory = "/log";
constexpr std::size_t kFrameCount = 24;

enum class Edit : std::uint8_t { kOverwrite, kZeroSector, kCopySector, kTruncate, kRemove, kCount };

std::unique_ptr<log::Log> open_log(SimulatedFileSystem& disk) {
  return get_or_throw(log::Log::open(disk, kDirectory, kOptions, Lsn{}));
}

std::string append_frame(log::Log& log, std::size_t record_bytes) {
  log::FrameBuilder builder(16 * kKiB);
  builder.start_frame(log.get_end_lsn(), 0);
  builder.append_record(std::string(record_bytes, 'r'));
  const log::Frame frame = builder.seal({.epoch = Epoch{1}, .lsn = log.get_end_lsn()});
  log.append(frame);
  get_or_throw(log.flush());
  return std::string(frame.get_bytes().get_view());
}

struct OriginalLog {
  SimulatedFileSystem disk;
  std::string bytes;
  std::vector<log::SegmentInfo> segments;

  OriginalLog() {
    const auto log = open_log(disk);
    for (std::size_t index = 0; index < kFrameCount; ++index)
      bytes += append_frame(*log, 1 + index * index * 6);
    segments = log->list_segments();
  }
};

// Returns whether the edit has extended the file.
bool apply_edit(SimulatedFileSystem& disk, const std::filesystem::path& path, ByteReader& reader) {
  const auto edit = static_cast<Edit>(reader.read_byte() % static_cast<int>(Edit::kCount));
  const std::uint64_t offset = reader.read_varint() % (kOptions.segment_bytes + env::kBlockBytes);
  const std::uint64_t sector_offset = offset / env::kSectorBytes * env::kSectorBytes;
  const auto file =
      disk.open_file(path, env::OpenMode::kReadWrite, env::Caching::kBuffered).value_or(nullptr);
  if (!file) return false;
  if (edit == Edit::kOverwrite) {
    get_or_throw(file->write(offset, read_short_string(reader)));
  } else if (edit == Edit::kZeroSector) {
    get_or_throw(file->write(sector_offset, std::string(env::kSectorBytes, '\0')));
  } else if (edit == Edit::kCopySector) {
    const SharedBytes sector =
        get_or_throw(file->read(reader.read_byte() * env::kSectorBytes, env::kSectorBytes));
    get_or_throw(file->write(sector_offset, sector.get_view()));
  } else if (edit == Edit::kTruncate) {
    const std::uint64_t old_size = get_or_throw(file->get_size());
    get_or_throw(file->truncate(offset));
    return offset > old_size;
  } else {
    get_or_throw(disk.remove_file(path));
  }
  return false;
}

std::string read_log(const log::Log& log) {
  std::string bytes;
  for (Lsn lsn = log.get_start_lsn(); lsn < log.get_end_lsn(); lsn = log.get_start_lsn() + bytes.size()) {
    for (const log::Frame& frame : get_or_throw(log.read_frames(lsn, kMiB)))
      bytes += frame.get_bytes().get_view();
  }
  return bytes;
}

}  // namespace

void run_input(std::string_view input) {
  static const OriginalLog original;
  SimulatedFileSystem disk = original.disk;
  // A last segment that is deleted, or ends in a hole, equals an older state of the disk, and shows no bound.
  // docs/log-format.md has that limit.
  bool may_be_older_state = false;
  for (ByteReader reader(input); !reader.get_remainder().empty();) {
    const std::size_t index = reader.read_byte() % original.segments.size();
    const bool is_extended = apply_edit(disk, original.segments[index].path, reader);
    may_be_older_state |= is_extended && index == original.segments.size() - 1;
  }
  may_be_older_state |= disk.has_file(original.segments.back().path) == false;

  const std::uint64_t written_bytes = disk.get_written_byte_count();
  const bool has_segments = std::ranges::any_of(original.segments, [&](const log::SegmentInfo& segment) {
    return disk.has_file(segment.path) == true;
  });
  auto log = open_log(disk);
  SITELOG_CHECK(disk.get_written_byte_count() == written_bytes || !has_segments,
                "the open wrote to the disk");
  std::string bytes = original.bytes.substr(log->get_start_lsn().get_offset());
  SITELOG_CHECK(bytes.starts_with(read_log(*log)), "end_lsn={}", log->get_end_lsn());
  SITELOG_CHECK(log->get_max_end_lsn() >= Lsn{original.bytes.size()} || may_be_older_state, "max_end_lsn={}",
                log->get_max_end_lsn());

  while (log->get_end_lsn() < Lsn{original.bytes.size()}) {
    const SharedBytes rest(original.bytes.substr(log->get_end_lsn().get_offset()));
    log->append(get_or_throw(log::parse_first_frame(rest)));
    get_or_throw(log->flush());
  }
  log->lower_max_end_lsn(log->get_end_lsn());
  bytes += append_frame(*log, 100);
  log.reset();
  log = open_log(disk);
  SITELOG_CHECK(read_log(*log) == bytes && !log->has_faulty_range(), "after the repair: {}",
                log->get_open_report().detail);
}

std::vector<std::string> make_seed_inputs() {
  using namespace std::string_literals;
  return {"\0\0\x90\x20\3abc"s, "\1\1\x80\x10\2\2\x80\x08\1"s, "\2\3\xff\x30"s, "\1\4\0"s};
}

}  // namespace sitelog::fuzz
