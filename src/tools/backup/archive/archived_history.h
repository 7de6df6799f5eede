#pragma once

#include <functional>
#include <optional>

#include "archive/format/archive_reader.h"
#include "archive/format/read_ahead.h"
#include "archive/format/stored_log.h"
#include "consensus/record/history.h"

namespace sitelog::admin {

// Returns the branch that `text` names or, if it is empty, the only one. Otherwise throws with a list of
// them.
archive::BranchId choose_branch(const archive::Locations& locations, const std::string& text);

// One branch and its ancestors, for commands that work without a cluster. Every function throws on failure.
class ArchivedHistory {
 public:
  ArchivedHistory(const archive::Locations& locations, const archive::BranchId& branch);

  archive::ArchiveReader& get_reader() { return reader_; }
  const std::vector<archive::Branch>& get_lineage() const { return lineage_; }
  const consensus::ClusterRecord& get_record() const { return record_; }
  const consensus::History& get_history() const { return history_; }
  Lsn get_start_lsn() const { return lineage_.back().base_lsn; }
  Lsn get_end_lsn() const { return end_lsn_; }  // Of the last object.

  // Returns the end LSNs of the next objects after `lsn` that any location has. None means the end.
  std::vector<Lsn> list_objects_after(Lsn lsn, std::size_t max_count);

  // Returns the parts of `ranges` that the objects hold now. It reads each object's header, once.
  Result<LsnRanges> list_stored_log(const LsnRanges& ranges);

  // The readable objects on each side of a time.
  struct Neighbors {
    std::optional<archive::LogObjectHeader> previous;  // The last one without a later frame.
    std::optional<archive::LogObjectHeader> next;
  };
  Neighbors find_neighbors(std::int64_t time_us);

 private:
  std::optional<archive::LogObjectHeader> find_readable_header(Lsn lsn);

  archive::ArchiveReader reader_;
  std::vector<archive::Branch> lineage_;
  consensus::ClusterRecord record_;
  consensus::History history_;
  Lsn end_lsn_;
  archive::StoredLogScanner stored_log_;
};

// Returns the advice for a restore whose log ends at the restorable `lsn`, before its cut.
std::string describe_missing_log(const ArchivedHistory& history, Lsn lsn);

// Reads consecutive objects ahead of their use, and checks their chain and their frames' epochs.
class ObjectStream {
 public:
  // Reads the objects that overlap the range. `history` must outlive the stream.
  ObjectStream(ArchivedHistory& history, Lsn start_lsn, Lsn end_lsn);

  // Returns the next object's frames that overlap the range, or nothing at its end. It skips log that no
  // location has, so compare their LSNs. Throws if no copy of an object is readable.
  std::vector<log::Frame> read_frames();
  // The same, but throws unless they have `lsn`, which is the previous call's end and is below the stream's
  // end.
  std::vector<log::Frame> read_contiguous_frames(Lsn lsn);

 private:
  archive::ReadAhead<archive::LogObject>::Job make_next_job();
  void check_chain(const archive::LogObjectHeader& next) const;

  ArchivedHistory& history_;
  const Lsn start_lsn_;
  const Lsn end_lsn_;
  Lsn requested_lsn_;
  std::deque<Lsn> listed_lsns_;
  std::optional<archive::LogObjectHeader> previous_;
  archive::ReadAhead<archive::LogObject> objects_;
};

}  // namespace sitelog::admin
