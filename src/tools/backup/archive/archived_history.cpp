#include "tools/backup/archive/archived_history.h"

#include <algorithm>
#include <set>

#include "admin/report.h"
#include "tools/backup/archive/log_time.h"
#include "tools/backup/file_inspection.h"

namespace sitelog::admin {
namespace {

constexpr std::size_t kListedObjectCount = 1000;
constexpr std::size_t kHeaderThreadCount = 64;

std::string describe_branches(const archive::Locations& locations,
                              const std::vector<archive::BranchId>& ids) {
  std::vector<TableRow> rows{{"BRANCH", "LAST LOG TIME", "ORIGIN"}};
  for (const archive::BranchId& id : ids) {
    TableRow& row = rows.emplace_back(TableRow{archive::format_branch_id(id), "unknown", "unknown"});
    const Result<archive::Branch> branch = archive::read_branch(locations, id);
    if (!branch) continue;
    const Lsn last_lsn{get_or_throw(archive::find_log_end(locations, {*branch})) - Lsn{1}};
    if (const auto header = archive::ArchiveReader(locations, id).read_header(last_lsn))
      row[1] = format_log_time(header->last_time_us);
    row[2] = branch->parent ? fmt::format("replaced {} at LSN {}", archive::format_branch_id(*branch->parent),
                                          branch->fork_lsn)
                            : fmt::format("starts at LSN {}", branch->base_lsn);
  }
  return format_table(rows);
}

}  // namespace

archive::BranchId choose_branch(const archive::Locations& locations, const std::string& text) {
  const std::vector<archive::BranchId> branches = get_or_throw(archive::list_branches(locations));
  if (branches.empty()) throw std::runtime_error(locations.front()->get_url() + " holds no archived log");
  if (text.empty() && branches.size() == 1) return branches.front();
  const std::optional<archive::BranchId> branch = archive::parse_branch_id(text);
  if (branch && std::ranges::count(branches, *branch) != 0) return *branch;
  throw std::runtime_error(fmt::format("{}. Pass one of these as --branch:\n{}",
                                       text.empty() ? "the archive holds several histories"
                                                    : fmt::format("the archive has no branch {:?}", text),
                                       describe_branches(locations, branches)));
}

ArchivedHistory::ArchivedHistory(const archive::Locations& locations, const archive::BranchId& branch)
    : reader_(locations, branch),
      lineage_(get_or_throw(reader_.load_lineage())),
      record_(get_or_throw(archive::read_newest_record(locations, branch))),
      history_(record_),
      end_lsn_(get_or_throw(archive::find_log_end(locations, lineage_))),
      stored_log_(locations, {.thread_count = kHeaderThreadCount}) {}

Result<LsnRanges> ArchivedHistory::list_stored_log(const LsnRanges& ranges) {
  LsnRanges stored;
  for (const LsnRange range : ranges) {
    const Result<LsnRanges> parts = stored_log_.list_stored_log(lineage_, range);
    SITELOG_RETURN_IF_ERROR(parts);
    stored = unite_ranges(stored, *parts);
  }
  return stored;
}

std::vector<Lsn> ArchivedHistory::list_objects_after(Lsn lsn, std::size_t max_count) {
  for (const archive::BranchRange& range : archive::list_branch_ranges(lineage_, end_lsn_)) {
    if (range.end_lsn <= lsn) continue;
    std::set<Lsn> merged;
    for (const auto& store : reader_.get_locations()) {
      for (const Lsn end_lsn :
           get_or_throw(archive::list_log_objects(*store, range.branch.id, lsn, max_count))) {
        if (end_lsn <= range.end_lsn) merged.insert(end_lsn);
      }
    }
    // Beyond the first `max_count`, one location's listing can have ended early.
    if (!merged.empty())
      return {merged.begin(),
              std::next(merged.begin(), static_cast<std::ptrdiff_t>(std::min(max_count, merged.size())))};
  }
  return {};
}

// Damage far from the searched time must not fail a search.
std::optional<archive::LogObjectHeader> ArchivedHistory::find_readable_header(Lsn lsn) {
  for (std::vector<Lsn> next; !(next = list_objects_after(lsn, 1)).empty(); lsn = next.front()) {
    const Result<archive::LogObjectHeader> header = reader_.read_header(Lsn{next.front() - Lsn{1}});
    if (header || header.error().code != ErrorCode::kCorruption) return get_or_throw(header);
  }
  return std::nullopt;
}

ArchivedHistory::Neighbors ArchivedHistory::find_neighbors(std::int64_t time_us) {
  Neighbors neighbors;
  for (Lsn low = get_start_lsn(), high = end_lsn_; low < high;) {
    const Lsn middle = low + (high - low) / 2;
    const std::optional<archive::LogObjectHeader> header = find_readable_header(middle);
    if (header && header->last_time_us <= time_us) {
      neighbors.previous = header;
      low = header->end_lsn;
    } else {
      if (header) neighbors.next = header;
      high = header ? std::min(middle, header->start_lsn) : middle;
    }
  }
  return neighbors;
}

ObjectStream::ObjectStream(ArchivedHistory& history, Lsn start_lsn, Lsn end_lsn)
    : history_(history),
      start_lsn_(start_lsn),
      end_lsn_(end_lsn),
      requested_lsn_(start_lsn),
      objects_([this] { return make_next_job(); }) {}

archive::ReadAhead<archive::LogObject>::Job ObjectStream::make_next_job() {
  if (requested_lsn_ >= end_lsn_) return nullptr;
  if (listed_lsns_.empty())
    std::ranges::copy(history_.list_objects_after(requested_lsn_, kListedObjectCount),
                      std::back_inserter(listed_lsns_));
  if (listed_lsns_.empty()) {
    requested_lsn_ = end_lsn_;
    return nullptr;
  }
  requested_lsn_ = listed_lsns_.front();
  listed_lsns_.pop_front();
  return [this, last_lsn = Lsn{requested_lsn_ - Lsn{1}}] {
    return get_or_throw(history_.get_reader().read_object(last_lsn));
  };
}

// A missing object breaks the chain too, but the caller reports that.
void ObjectStream::check_chain(const archive::LogObjectHeader& next) const {
  if (!previous_ || next.start_lsn > previous_->end_lsn) return;
  if (next.start_lsn == previous_->end_lsn && next.previous_chain == previous_->compute_chain()) return;
  throw std::runtime_error(
      fmt::format("the archive's hash chain breaks at lsn={}, so an object was altered. `sitelog archive "
                  "verify` repairs it",
                  previous_->end_lsn));
}

std::vector<log::Frame> ObjectStream::read_frames() {
  std::optional<archive::LogObject> object = objects_.take_next();
  if (!object) return {};
  check_chain(object->header);
  previous_ = object->header;
  // Only the next object's header vouches for the last one.
  if (previous_->end_lsn >= end_lsn_) {
    if (const auto next = history_.get_reader().read_header(previous_->end_lsn)) check_chain(*next);
  }
  std::erase_if(object->frames, [&](const log::Frame& frame) {
    return frame.get_end_lsn() <= start_lsn_ || frame.get_lsn() >= end_lsn_;
  });
  for (const log::Frame& frame : object->frames)
    get_or_throw(check_frame_epoch(frame, history_.get_history()));
  return std::move(object->frames);
}

std::vector<log::Frame> ObjectStream::read_contiguous_frames(Lsn lsn) {
  std::vector<log::Frame> frames = read_frames();
  if (!frames.empty() && frames.front().get_lsn() <= lsn) return frames;
  throw std::runtime_error(describe_missing_log(history_, lsn));
}

std::string describe_missing_log(const ArchivedHistory& history, Lsn lsn) {
  return fmt::format(
      "no location has the log after position {0}. Add the other site's location with --archive, or pass "
      "--position {0} and lose the later writes",
      format_position(history.get_history().get_position(lsn)));
}

}  // namespace sitelog::admin
