#include "store/id_filter/filter_journal.h"

#include <charconv>

#include "base/encoding.h"
#include "store/model/coding.h"

namespace sitelog::store {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// Removing a file of this size does not delay the log's flushes.
constexpr std::uint64_t kFullFileBytes = 2 * kMiB;
// Nor does the sync of this many bytes.
constexpr std::size_t kSyncedPieceBytes = 512 * kKiB;
constexpr std::string_view kNamePrefix = "filter-";

struct RecordHeader {
  std::uint64_t checksum;  // Of the rest of the record.
  std::uint32_t format_version;
  std::uint32_t hash_count;
  FilterPosition begin;
  FilterPosition end;
};

struct Record {
  RecordHeader header;
  std::string_view hash_bytes;
};

std::string format_file_name(Lsn begin_lsn) {
  return fmt::format("{}{:020}.journal", kNamePrefix, begin_lsn.get_offset());
}

std::optional<Lsn> parse_file_name(std::string_view name) {
  if (!name.starts_with(kNamePrefix)) return std::nullopt;
  std::uint64_t offset = 0;
  std::from_chars(name.data() + kNamePrefix.size(), name.data() + name.size(), offset);
  return name == format_file_name(Lsn{offset}) ? std::optional(Lsn{offset}) : std::nullopt;
}

std::uint64_t compute_record_checksum(std::string_view record, std::uint64_t seed) {
  return compute_checksum(record.substr(sizeof(RecordHeader::checksum)), seed);
}

// Returns nullopt at the end of the file and at a torn or damaged record.
std::optional<Record> read_record(ByteReader& reader, std::uint64_t seed) {
  const std::string_view header_bytes = reader.read_bytes(sizeof(RecordHeader));
  if (reader.has_failed()) return std::nullopt;
  const auto header = load_value<RecordHeader>(header_bytes.data());
  const std::string_view hash_bytes = reader.read_bytes(header.hash_count * sizeof(std::uint64_t));
  const std::string_view record(header_bytes.data(), header_bytes.size() + hash_bytes.size());
  if (reader.has_failed() || header.format_version != kFormatVersion ||
      header.checksum != compute_record_checksum(record, seed)) {
    return std::nullopt;
  }
  return Record{header, hash_bytes};
}

}  // namespace

Result<> FilterJournal::append_batch(FilterPosition begin, FilterPosition end,
                                     std::span<const std::uint64_t> hashes) {
  if (!file_ || begin != end_position_ || file_bytes_ >= kFullFileBytes)
    SITELOG_RETURN_IF_ERROR(create_file(begin.lsn));
  std::string record(
      view_bytes(RecordHeader{0, kFormatVersion, static_cast<std::uint32_t>(hashes.size()), begin, end}));
  record.append(reinterpret_cast<const char*>(hashes.data()), hashes.size_bytes());
  write_fixed64(record.data(), compute_record_checksum(record, seed_));
  for (std::size_t offset = 0; offset < record.size(); offset += kSyncedPieceBytes) {
    const std::string_view piece = std::string_view(record).substr(offset, kSyncedPieceBytes);
    SITELOG_RETURN_IF_ERROR(file_->write(file_bytes_, piece)
                                .and_then([&] { return file_->try_sync(); })
                                .or_else([&](const Error&) { close_file(); }));
    file_bytes_ += piece.size();
  }
  end_position_ = end;
  return {};
}

// A file of the same name is removed rather than emptied, because a checkpoint may have a hard link to it.
Result<> FilterJournal::create_file(Lsn begin_lsn) {
  close_file();
  const Result<FilePaths> paths = list_files();
  SITELOG_RETURN_IF_ERROR(paths);
  for (auto entry = paths->lower_bound(begin_lsn); entry != paths->end(); ++entry)
    SITELOG_RETURN_IF_ERROR(file_system_.remove_file(entry->second));
  const auto file = file_system_.open_file(directory_ / format_file_name(begin_lsn), env::OpenMode::kCreate,
                                           env::Caching::kBuffered);
  SITELOG_RETURN_IF_ERROR(file);
  SITELOG_RETURN_IF_ERROR(file_system_.sync_directory(directory_));
  file_ = *file;
  file_bytes_ = 0;
  return {};
}

Result<> FilterJournal::read_hashes(std::span<const FilterPosition> positions,
                                    const HashVisitor& visit) const {
  const Result<FilePaths> paths = list_files();
  SITELOG_RETURN_IF_ERROR(paths);
  FilterPosition position = positions.front();
  const auto skip_reached_positions = [&] {
    while (!positions.empty() && positions.front() == position) positions = positions.subspan(1);
  };
  skip_reached_positions();
  std::vector<std::uint64_t> hashes;
  for (auto entry = paths->begin(); entry != paths->end() && !positions.empty(); ++entry) {
    // The next file replaces the records above its start: the store lost or refused their batches.
    const Lsn end_lsn = std::next(entry) == paths->end() ? Lsn::max() : std::next(entry)->first;
    if (end_lsn <= position.lsn) continue;
    const Result<SharedBytes> bytes =
        env::read_whole_file(file_system_, entry->second, env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(bytes);
    ByteReader reader(bytes->get_view());
    while (!positions.empty()) {
      const std::optional<Record> record = read_record(reader, seed_);
      if (!record || record->header.end.lsn > end_lsn) break;
      if (record->header.begin != position) continue;
      hashes.resize(record->header.hash_count);
      write_bytes(reinterpret_cast<char*>(hashes.data()), record->hash_bytes);
      visit(hashes);
      position = record->header.end;
      skip_reached_positions();
    }
  }
  if (positions.empty()) return {};
  return make_error("the journal does not lead to position {}; its intact records end at {}",
                    format_filter_position(positions.front()), format_filter_position(position));
}

Result<> FilterJournal::remove_before(Lsn lsn) {
  const Result<FilePaths> paths = list_files();
  SITELOG_RETURN_IF_ERROR(paths);
  for (auto entry = paths->begin(); entry != paths->end(); ++entry) {
    if (std::next(entry) == paths->end() || std::next(entry)->first > lsn) break;
    SITELOG_RETURN_IF_ERROR(file_system_.remove_file(entry->second));
  }
  return {};
}

Result<FilterJournal::FilePaths> FilterJournal::list_files() const {
  return file_system_.list_directory(directory_).map([&](const std::vector<std::string>& names) {
    FilePaths paths;
    for (const std::string& name : names) {
      if (const std::optional<Lsn> begin_lsn = parse_file_name(name)) paths[*begin_lsn] = directory_ / name;
    }
    return paths;
  });
}

}  // namespace sitelog::store
