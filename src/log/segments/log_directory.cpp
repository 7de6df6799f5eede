#include "log/segments/log_directory.h"

#include "base/encoding.h"
#include "base/mutation.h"
#include "log/segment_file.h"

namespace sitelog::log {
namespace {

using std::filesystem::path;

constexpr std::uint32_t kValueFileVersion = 1;
constexpr std::string_view kSaltName = "salt";
constexpr std::string_view kCopyMarkName = "whole-copy";
constexpr std::string_view kMaxEndName = "max-end-lsn";
constexpr std::string_view kUnreadableInfix = ".unreadable-";
// The names that releases before 0.4.0 used.
constexpr std::string_view kLossRecordName = "data-loss";
constexpr std::string_view kQuarantineInfix = ".damaged-at-";
constexpr std::string_view kFetchedTailName = "fetched-tail";

template <class Value>
Result<Value> read_value_file(env::FileSystem& file_system, const path& file_path) {
  const auto content =
      env::read_whole_file(file_system, file_path, env::Caching::kDirect).and_then([&](const auto& bytes) {
        return env::parse_checksummed_file(bytes, file_path, kValueFileVersion);
      });
  SITELOG_RETURN_IF_ERROR(content);
  if (content->size() != sizeof(Value))
    return make_error(ErrorCode::kCorruption, "{} has {} bytes of content", file_path.native(),
                      content->size());
  return load_value<Value>(content->data());
}

Result<> write_value_file(env::FileSystem& file_system, const path& file_path, const auto& value) {
  return env::write_checksummed_file(file_system, file_path, kValueFileVersion, view_bytes(value));
}

std::optional<Lsn> find_side_file_start(env::FileSystem& file_system, const path& file_path) {
  const std::string name = file_path.filename();
  const std::size_t infix_index = std::min(name.find(kUnreadableInfix), name.find(kQuarantineInfix));
  const std::string stem = name.substr(0, infix_index);
  if (stem == kFetchedTailName) {
    const auto extent = read_first_frame_extent(file_system, file_path);
    return extent ? std::optional(extent->lsn) : std::nullopt;
  }
  const auto segment_name = infix_index == std::string::npos ? std::nullopt : parse_segment_name(stem);
  return segment_name ? std::optional(segment_name->start_lsn) : std::nullopt;
}

}  // namespace

Salt LogDirectory::load_salt() const {
  const Result<Salt> salt = read_value_file<Salt>(file_system_, path_ / kSaltName);
  if (salt) return *salt;
  // Otherwise: the last segment is also cut at a frame boundary, and passes for a whole copy.
  const bool is_lost = salt.error().code != ErrorCode::kNotFound && !is_mutated("take_damaged_salt_for_none");
  return is_lost ? Salt::kLost : Salt::kNone;
}

Result<> LogDirectory::save_salt(Salt salt) const {
  return write_value_file(file_system_, path_ / kSaltName, salt);
}

Result<std::optional<SavedBound>> LogDirectory::load_bound() const {
  const Result<SavedBound> bound = read_value_file<SavedBound>(file_system_, path_ / kMaxEndName);
  if (bound) return *bound;
  if (bound.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (bound.error().code == ErrorCode::kUnsupportedVersion) return tl::unexpected(bound.error());
  return SavedBound{Lsn::max()};
}

Result<std::optional<Lsn>> LogDirectory::load_max_end_lsn() const {
  return load_bound().map(
      [](const auto& bound) { return bound ? std::optional(bound->max_end_lsn) : std::nullopt; });
}

Result<> LogDirectory::save_bound(const SavedBound& bound) const {
  return write_value_file(file_system_, path_ / kMaxEndName, bound);
}

// The mark vouches for the end of the log, so an error must not count as one.
bool LogDirectory::is_marked_as_copy() const {
  const Result<bool> exists = file_system_.has_file(path_ / kCopyMarkName);
  return exists && *exists;
}

Result<> LogDirectory::mark_as_copy() const {
  SITELOG_RETURN_IF_ERROR(
      file_system_.open_file(path_ / kCopyMarkName, env::OpenMode::kCreate, env::Caching::kBuffered));
  return file_system_.sync_directory_or_abort(path_);
}

bool LogDirectory::has_legacy_loss_record() const {
  const Result<bool> exists = file_system_.has_file(path_ / kLossRecordName);
  return !exists || *exists;
}

Result<std::vector<SideFile>> LogDirectory::list_side_files() const {
  auto names = file_system_.list_directory(path_);
  SITELOG_RETURN_IF_ERROR(names);
  std::vector<SideFile> files;
  for (const std::string& name : *names) {
    if (const auto start_lsn = find_side_file_start(file_system_, path_ / name))
      files.push_back({path_ / name, *start_lsn});
  }
  return files;
}

Result<SideFile> LogDirectory::add_side_file(const path& segment_path, Lsn start_lsn) const {
  const auto side_path = find_unused_path(format_segment_name({start_lsn}).append(kUnreadableInfix));
  SITELOG_RETURN_IF_ERROR(side_path);
  SITELOG_RETURN_IF_ERROR(file_system_.link_file(segment_path, *side_path));
  return file_system_.sync_directory_or_abort(path_).map([&] { return SideFile{*side_path, start_lsn}; });
}

Result<path> LogDirectory::find_unused_path(std::string_view prefix) const {
  for (std::uint64_t number = 0;; ++number) {
    const path file_path = path_ / fmt::format("{}{}", prefix, number);
    const Result<bool> exists = file_system_.has_file(file_path);
    SITELOG_RETURN_IF_ERROR(exists);
    if (!*exists) return file_path;
  }
}

// An unidentified spare that outlived the saved bound would remove the bound at the next open.
Result<> LogDirectory::remove_repair_files() const {
  const auto names = file_system_.list_directory(path_);
  SITELOG_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (name.find(kUnreadableInfix) != std::string::npos || name.starts_with(kUnidentifiedPrefix) ||
        name == kLossRecordName || name == kCopyMarkName) {
      SITELOG_RETURN_IF_ERROR(file_system_.remove_file(path_ / name));
    }
  }
  SITELOG_RETURN_IF_ERROR(file_system_.sync_directory_or_abort(path_));
  if (std::ranges::find(*names, kMaxEndName) == names->end()) return {};
  SITELOG_RETURN_IF_ERROR(file_system_.remove_file(path_ / kMaxEndName));
  return file_system_.sync_directory_or_abort(path_);
}

}  // namespace sitelog::log
