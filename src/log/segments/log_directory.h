// The files of a log directory that are not segments or spares. docs/log-format.md lists them.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "env/file_system.h"
#include "log/format/padding.h"

namespace sitelog::log {

// A file outside the sequence of segments that may hold the only intact copy of a frame. The byte with LSN x
// is at offset x - start_lsn.
struct SideFile {
  std::filesystem::path path;
  Lsn start_lsn;
};

// The content of the file `max-end-lsn`.
struct SavedBound {
  Lsn max_end_lsn;
  // If this is lower, a read error may have hidden the marker that ended the log. That marker would be in a
  // file that starts at `last_segment_lsn`, and no frame beyond both it and `min_lsn` was reported as
  // flushed.
  Lsn min_lsn = max_end_lsn;
  Lsn last_segment_lsn{};

  bool operator==(const SavedBound&) const = default;
};

// Holds no state, so it is thread-safe. The functions block.
class LogDirectory {
 public:
  static constexpr std::string_view kUnidentifiedPrefix = "unidentified-";

  LogDirectory(env::FileSystem& file_system, std::filesystem::path path)
      : file_system_(file_system), path_(std::move(path)) {}

  env::FileSystem& get_file_system() const { return file_system_; }
  const std::filesystem::path& get_path() const { return path_; }

  // Returns Salt::kNone if there is no such file, and Salt::kLost if it is damaged or unreadable.
  Salt load_salt() const;
  Result<> save_salt(Salt salt) const;

  bool is_marked_as_copy() const;
  Result<> mark_as_copy() const;

  // Both return nullopt if there is no such file, and Lsn::max() if it is damaged or unreadable.
  Result<std::optional<SavedBound>> load_bound() const;
  Result<std::optional<Lsn>> load_max_end_lsn() const;
  Result<> save_bound(const SavedBound& bound) const;

  // Whether a release before 0.4.0 has cut the log at damage, and has not reported that.
  bool has_legacy_loss_record() const;
  // Includes the quarantined segments and the fetched tail of a release before 0.4.0.
  Result<std::vector<SideFile>> list_side_files() const;
  // Durably gives the segment at `segment_path` a second name, as a side file.
  Result<SideFile> add_side_file(const std::filesystem::path& segment_path, Lsn start_lsn) const;
  // Returns `prefix` with the lowest number for which the directory has no file.
  Result<std::filesystem::path> find_unused_path(std::string_view prefix) const;

  // Durably removes the files that only a faulty range or a new copy needs. Side files of earlier releases
  // stay.
  Result<> remove_repair_files() const;

 private:
  env::FileSystem& file_system_;
  const std::filesystem::path path_;
};

}  // namespace sitelog::log
