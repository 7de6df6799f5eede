#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "base/lsn_ranges.h"
#include "log/segment_file.h"
#include "log/segments/log_directory.h"

namespace sitelog::log {

struct SegmentRange {
  SegmentName name;
  Lsn end_lsn;
};

// The segment files of one log: their ranges, a bounded set of open descriptors, and their removal.
// Thread-safe, except that the caller serializes add_segment, insert_segment and make_last_segment.
class SegmentSet {
 public:
  SegmentSet(env::FileSystem& file_system, std::filesystem::path directory,
             const std::vector<SegmentName>& names, std::size_t max_open_count);

  // The start of the contiguous run of segments that ends with the last one.
  Lsn get_start_lsn() const { return start_lsn_; }
  Lsn get_last_start_lsn() const;
  // The last segment ends at `flushed_lsn`. It is omitted if it is empty, unless the log before it was
  // trimmed, so that only its name says where the log ends.
  std::vector<SegmentRange> list_ranges(Lsn flushed_lsn) const;
  // Returns the first of those ranges that ends above `lsn`.
  std::optional<SegmentRange> find_range_from(Lsn lsn, Lsn flushed_lsn) const;
  std::filesystem::path get_path(const SegmentName& name) const {
    return directory_ / format_segment_name(name);
  }
  std::filesystem::path find_path(Lsn lsn);  // A segment must hold `lsn`.
  // Opens the segment that holds `lsn`.
  Result<SegmentFile> open_segment(Lsn lsn);
  // Drops the cached descriptor of the segment that starts at `start_lsn`, if there is one.
  void close_segment(Lsn start_lsn);
  // Opens the segment that holds `lsn` for writing. Recreates its file if something else removed it.
  Result<SegmentFile> open_for_repair(Lsn lsn);

  void set_side_files(std::vector<SideFile> files);
  void add_side_file(SideFile file);
  // Opens the segment that holds `lsn`, and the side files that may. Skips a file that does not open.
  std::vector<SegmentFile> open_copies(Lsn lsn);

  // Renames the file at `path` to be the last segment. That is durable after sync_names.
  Result<> add_segment(const std::filesystem::path& path, Lsn start_lsn);
  Result<> sync_names() { return file_system_.sync_directory_or_abort(directory_); }
  // Durably renames the file at `path` to be the segment that starts at `start_lsn`. It replaces the rest of
  // the segment that held that LSN.
  Result<> insert_segment(const std::filesystem::path& path, Lsn start_lsn);
  // See Log::add_missing_segment.
  bool fill_gap(Lsn start_lsn, Lsn end_lsn);
  // As in Log.
  void set_missing_ranges(const LsnRanges& ranges);
  LsnRanges get_missing_ranges() const;
  void insert_missing_segment(LsnRange segment);
  // Durably removes the segments that start after `lsn`, and opens the last one for writing.
  Result<SegmentFile> make_last_segment(Lsn lsn);
  // Durably removes a segment that is not the last. Returns false, and does nothing, while pinned.
  Result<bool> remove_segment(Lsn start_lsn);
  Result<> shorten_segment(Lsn end_lsn);  // See Log::trim_segment_end.
  std::shared_ptr<const void> pin_segments();

 private:
  struct Entry {
    std::optional<Lsn> named_end_lsn;
    std::shared_ptr<env::File> file;  // Null unless open for reading.
  };
  using EntryMap = std::map<Lsn, Entry>;  // By start LSN.

  // These require mutex_.
  void update_start_lsn(EntryMap::const_iterator first);  // The log is contiguous from `first` on.
  Lsn get_end_lsn(EntryMap::const_iterator entry) const;
  static SegmentName get_name(EntryMap::const_iterator entry) {
    return {entry->first, entry->second.named_end_lsn};
  }
  Result<EntryMap::iterator> find_entry(Lsn lsn);

  // These require removal_mutex_.
  Result<> remove_end_from_last_name();
  Result<> recreate_lost_file(Lsn start_lsn);  // As an empty file.
  Result<> rename_segment(const SegmentName& new_name);
  Result<> remove_file(Lsn start_lsn);

  env::FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::size_t max_open_count_;

  // Locked in this order. Only mutex_ is taken by a flush, and it is never held during I/O.
  std::mutex removal_mutex_;  // Serializes renames, removals and pinning.
  std::mutex name_mutex_;     // Keeps a file's name stable while it is opened.
  mutable std::mutex mutex_;  // Guards entries_, open_order_, side_files_ and missing_ranges_.

  EntryMap entries_;
  std::deque<Lsn> open_order_;
  std::vector<SideFile> side_files_;
  LsnRanges missing_ranges_;
  std::weak_ptr<const void> pin_;
  std::atomic<Lsn> start_lsn_;
};

}  // namespace sitelog::log
