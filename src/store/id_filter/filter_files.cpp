#include "store/id_filter/filter_files.h"

#include <algorithm>
#include <future>

#include "base/encoding.h"
#include "base/threads.h"

namespace sitelog::store {
namespace {

// Covers the layout of a part, KeyFilter's choice of bits, and the hash of an id.
constexpr std::uint32_t kFormatVersion = 1;
// Each id pays for rewriting this much of the filter. So the journal, at 8 bytes for each id, stays near a
// quarter of the filter's size.
constexpr std::uint64_t kPartBytesPerId = 32;
// The threads of a load overlap the reads and the page faults.
constexpr std::size_t kReaderCount = 4;

struct PartHeader {
  std::uint64_t seed;
  std::uint64_t filter_bytes;
  std::uint64_t offset;  // Of this part in the filter.
  FilterPosition position;
};

std::optional<Lsn> get_part_lsn(const std::optional<FilterPosition>& position) {
  return position ? std::optional(position->lsn) : std::nullopt;
}

}  // namespace

struct FilterFiles::Part {
  PartHeader header;
  SharedBytes content;

  std::string_view get_bits() const { return content.get_view().substr(sizeof(PartHeader)); }
};

FilterFiles::FilterFiles(env::FileSystem& file_system, const std::filesystem::path& directory,
                         std::uint64_t seed, std::uint64_t part_bytes)
    : file_system_(file_system),
      directory_(directory),
      seed_(seed),
      part_bytes_(part_bytes),
      journal_(file_system, directory, seed) {}

Result<> FilterFiles::append_batch(FilterPosition begin, FilterPosition end,
                                   std::span<const std::uint64_t> hashes) {
  const std::lock_guard file_lock(file_mutex_);
  Result<> result = journal_.append_batch(begin, end, hashes);
  const std::lock_guard lock(mutex_);
  if (!result) gap_end_lsn_ = end.lsn;
  // A batch's header is charged like a few ids, so that batches without transfers also release the journal.
  budget_bytes_ = std::min(budget_bytes_ + (hashes.size() + 8) * kPartBytesPerId,
                           part_bytes_ * std::max<std::size_t>(part_positions_.size(), 1));
  return result;
}

Result<> FilterFiles::link_files(const std::filesystem::path& target_directory) {
  const std::lock_guard file_lock(file_mutex_);
  journal_.close_file();
  const Result<FilterJournal::FilePaths> journal_paths = journal_.list_files();
  SITELOG_RETURN_IF_ERROR(journal_paths);
  std::vector<std::filesystem::path> paths;
  for (const auto& [begin_lsn, path] : *journal_paths) paths.push_back(path);
  for (std::size_t index = 0;; ++index) {
    const Result<bool> exists = file_system_.has_file(get_part_path(index));
    SITELOG_RETURN_IF_ERROR(exists);
    if (!*exists) break;
    paths.push_back(get_part_path(index));
  }
  for (const std::filesystem::path& path : paths) {
    std::error_code error;
    std::filesystem::create_hard_link(path, target_directory / path.filename(), error);
    if (error) return make_error("cannot link {}: {}", path.native(), error.message());
  }
  return file_system_.sync_directory(target_directory);
}

Result<std::uint64_t> FilterFiles::read_filter_byte_count() const {
  return read_part(0).map([](const Part& part) { return part.header.filter_bytes; });
}

Result<> FilterFiles::read_parts(KeyFilter& filter, const std::stop_token& stop_token) {
  std::vector<std::optional<FilterPosition>> positions(count_parts(filter));
  std::atomic<std::size_t> next_index = 0;
  const auto copy_next_parts = [&]() -> Result<> {
    for (std::size_t index = next_index++; index < positions.size(); index = next_index++) {
      const Result<FilterPosition> position = copy_part(index, filter);
      SITELOG_RETURN_IF_ERROR(position);
      positions[index] = *position;
      if (stop_token.stop_requested()) return make_error("the store is closing");
    }
    return {};
  };
  std::vector<std::future<Result<>>> readers(std::min(kReaderCount, positions.size()));
  for (auto& reader : readers) reader = std::async(kAsyncIfPossible, copy_next_parts);
  for (auto& reader : readers) SITELOG_RETURN_IF_ERROR(reader.get());
  const std::lock_guard lock(mutex_);
  part_positions_ = std::move(positions);
  return {};
}

Result<FilterPosition> FilterFiles::copy_part(std::size_t index, KeyFilter& filter) const {
  const Result<Part> part = read_part(index);
  SITELOG_RETURN_IF_ERROR(part);
  const std::uint64_t filter_bytes = filter.get_byte_count();
  const std::uint64_t offset = index * part_bytes_;
  if (part->header.filter_bytes != filter_bytes || part->header.offset != offset ||
      part->get_bits().size() != std::min(part_bytes_, filter_bytes - offset)) {
    return make_error("{} has {} bytes at offset={} of filter_bytes={}; expected offset={} of {}",
                      get_part_path(index).native(), part->get_bits().size(), part->header.offset,
                      part->header.filter_bytes, offset, filter_bytes);
  }
  filter.write_bytes(offset, part->get_bits());
  return part->header.position;
}

std::size_t FilterFiles::count_parts(const KeyFilter& filter) const {
  return align_up(filter.get_byte_count(), part_bytes_) / part_bytes_;
}

Result<> FilterFiles::replay_journal(KeyFilter& filter, FilterPosition store_position) const {
  std::vector<FilterPosition> positions;
  {
    const std::lock_guard lock(mutex_);
    for (const std::optional<FilterPosition>& position : part_positions_)
      positions.push_back(position.value());
  }
  std::ranges::sort(positions, {}, &FilterPosition::lsn);
  if (positions.back().lsn > store_position.lsn) {
    return make_error("a part has position {}, which is ahead of the store's {}",
                      format_filter_position(positions.back()), format_filter_position(store_position));
  }
  positions.push_back(store_position);
  return journal_.read_hashes(positions,
                              [&](std::span<const std::uint64_t> hashes) { filter.insert_hashes(hashes); });
}

void FilterFiles::reset_parts(const KeyFilter& filter) {
  const std::lock_guard lock(mutex_);
  part_positions_.assign(count_parts(filter), std::nullopt);
}

bool FilterFiles::is_save_due(FilterPosition durable_position) const {
  const std::lock_guard lock(mutex_);
  if (part_positions_.empty() || durable_position.lsn < gap_end_lsn_) return false;
  const std::optional<Lsn> oldest_lsn = get_part_lsn(std::ranges::min(part_positions_, {}, get_part_lsn));
  return oldest_lsn < gap_end_lsn_ || (oldest_lsn < durable_position.lsn && budget_bytes_ >= part_bytes_);
}

Result<> FilterFiles::save_part(const KeyFilter& filter, FilterPosition durable_position) {
  std::unique_lock lock(mutex_);
  const std::size_t index =
      std::ranges::min_element(part_positions_, {}, get_part_lsn) - part_positions_.begin();
  lock.unlock();
  const PartHeader header{seed_, filter.get_byte_count(), index * part_bytes_, durable_position};
  std::string content(view_bytes(header));
  filter.read_bytes(header.offset, std::min(part_bytes_, header.filter_bytes - header.offset), content);

  const std::lock_guard file_lock(file_mutex_);
  SITELOG_RETURN_IF_ERROR(
      env::write_checksummed_file(file_system_, get_part_path(index), kFormatVersion, content));
  lock.lock();
  part_positions_[index] = durable_position;
  budget_bytes_ -= std::min(budget_bytes_, part_bytes_);
  const std::size_t part_count = part_positions_.size();
  const std::optional<Lsn> oldest_lsn = get_part_lsn(std::ranges::min(part_positions_, {}, get_part_lsn));
  lock.unlock();
  return remove_unused_files(part_count, oldest_lsn);
}

// Parts beyond `part_count` are left from a larger filter.
Result<> FilterFiles::remove_unused_files(std::size_t part_count, std::optional<Lsn> oldest_lsn) {
  for (std::size_t index = part_count;; ++index) {
    const Result<> removed = file_system_.remove_file(get_part_path(index));
    if (!removed && removed.error().code == ErrorCode::kNotFound) break;
    SITELOG_RETURN_IF_ERROR(removed);
  }
  return oldest_lsn ? journal_.remove_before(*oldest_lsn) : Result<>{};
}

Result<FilterFiles::Part> FilterFiles::read_part(std::size_t index) const {
  const std::filesystem::path path = get_part_path(index);
  const Result<SharedBytes> content =
      env::read_whole_file(file_system_, path, env::Caching::kDirect).and_then([&](const SharedBytes& bytes) {
        return env::parse_checksummed_file(bytes, path, kFormatVersion);
      });
  SITELOG_RETURN_IF_ERROR(content);
  if (content->size() < sizeof(PartHeader)) return make_error("{} has no header", path.native());
  const auto header = load_value<PartHeader>(content->data());
  if (header.seed != seed_) return make_error("{} belongs to another store", path.native());
  return Part{header, *content};
}

std::filesystem::path FilterFiles::get_part_path(std::size_t index) const {
  return directory_ / fmt::format("filter-{:06}.part", index);
}

}  // namespace sitelog::store
