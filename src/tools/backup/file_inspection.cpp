#include "tools/backup/file_inspection.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include "copy/damaged_frames.h"
#include "copy/file_verifier.h"
#include "log/segment_file.h"
#include "store/rocksdb/file_verification.h"

namespace sitelog::admin {
namespace {

constexpr std::size_t kChunkBytes = 4 * kMiB;  // A manifest's checksums depend on it.

void add_frame(std::vector<EpochRange>& ranges, const log::Frame& frame) {
  if (ranges.empty() || ranges.back().epoch != frame.get_epoch() ||
      ranges.back().claim_id != frame.get_claim_id())
    ranges.push_back(
        {.epoch = frame.get_epoch(), .start_lsn = frame.get_lsn(), .claim_id = frame.get_claim_id()});
  ranges.back().end_lsn = frame.get_end_lsn();
}

Result<> check_segment_end(const replication::FileVerifier& verifier, const std::filesystem::path& path) {
  SITELOG_RETURN_IF_ERROR(verifier.verify_file(replication::get_posix_copy_disk(), path));
  const std::optional<Lsn> end_lsn = log::parse_segment_name(path.filename().native()).value().end_lsn;
  if (!end_lsn || end_lsn == verifier.get_verified_lsn()) return {};
  return make_error(ErrorCode::kCorruption, "the segment ends at lsn={}, expected lsn={}",
                    verifier.get_verified_lsn(), *end_lsn);
}

// Whether `path` is a segment whose frames were already damaged when they were copied.
Result<bool> is_listed_as_damaged(const std::filesystem::path& path) {
  const auto name = log::parse_segment_name(path.filename().native());
  if (!name || !name->end_lsn) return false;
  const Result<LsnRanges> ranges = replication::list_damaged_frames(
      env::get_posix_file_system(), path.parent_path().parent_path() / "store");
  if (ranges) return contains_range(*ranges, {name->start_lsn, *name->end_lsn});
  if (ranges.error().code == ErrorCode::kNotFound) return false;
  return tl::unexpected(ranges.error());
}

Result<> evict_cached_pages(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return wrap_error(convert_errno(), "cannot open {}", path.native());
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  close(descriptor);
  return {};
}

}  // namespace

Result<> check_frame_epoch(const log::Frame& frame, const consensus::History& history) {
  return check_epoch_range({frame.get_epoch(), frame.get_lsn(), frame.get_end_lsn(), frame.get_claim_id()},
                           history);
}

Result<> FileInspection::check_content(const consensus::History& history) const {
  SITELOG_RETURN_IF_ERROR(status);
  for (const EpochRange& range : epoch_ranges) SITELOG_RETURN_IF_ERROR(check_epoch_range(range, history));
  return {};
}

Result<> FileInspection::check_content(const consensus::History& history,
                                       std::uint64_t expected_checksum) const {
  if (checksum && checksum != expected_checksum)
    return make_error(ErrorCode::kCorruption, "checksum mismatch");
  return check_content(history);
}

FileInspection scan_file(const std::filesystem::path& path,
                         const std::optional<std::filesystem::path>& target_path) {
  env::FileSystem& file_system = env::get_posix_file_system();
  const auto file = file_system.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  if (!file) return {.status = tl::unexpected(file.error())};
  const auto target =
      target_path
          ? get_or_throw(file_system.open_file(*target_path, env::OpenMode::kCreate, env::Caching::kBuffered))
          : nullptr;
  replication::FileVerifier verifier(path);
  FileInspection inspection;
  std::uint64_t checksum = 0;
  for (std::uint64_t offset = 0;; offset += kChunkBytes) {
    const Result<SharedBytes> bytes = (*file)->read(offset, kChunkBytes);
    if (!bytes) return {.status = tl::unexpected(bytes.error())};
    checksum = XXH3_64bits_withSeed(bytes->data(), bytes->size(), checksum);
    if (target) get_or_throw(target->write(offset, bytes->get_view()));
    if (inspection.status && !bytes->empty()) {
      inspection.status = verifier.add_chunk(
          *bytes, [&](const log::Frame& frame) { add_frame(inspection.epoch_ranges, frame); });
    }
    if (bytes->size() < kChunkBytes) break;
  }
  if (target) get_or_throw(target->try_sync());
  inspection.checksum = checksum;
  if (inspection.status && verifier.is_segment()) inspection.status = check_segment_end(verifier, path);
  if (inspection.status) return inspection;
  const Result<bool> is_listed = is_listed_as_damaged(path);
  if (!is_listed) return {.status = tl::unexpected(is_listed.error())};
  return *is_listed ? FileInspection{.checksum = checksum} : inspection;
}

Result<> verify_stored_content(const std::filesystem::path& path) {
  SITELOG_RETURN_IF_ERROR(evict_cached_pages(path));
  const store::ScrubHooks hooks{[](std::uint64_t) { return true; }, [](const auto&) {}};
  return store::verify_store_file(path, path.extension(), &hooks);
}

FileInspection inspect_file(const std::filesystem::path& path) {
  FileInspection inspection = scan_file(path);
  if (inspection.status) inspection.status = verify_stored_content(path);
  return inspection;
}

}  // namespace sitelog::admin
