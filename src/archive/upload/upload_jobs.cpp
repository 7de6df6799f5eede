#include "archive/upload/upload_jobs.h"

#include "archive/format/archive_reader.h"
#include "archive/format/object_upload.h"
#include "base/mutation.h"

namespace sitelog::archive {
namespace {

constexpr std::size_t kLocationIdLength = 16;
// Uploads are concurrent, so a copy of a location can lack objects up to this far before its last one.
constexpr std::uint64_t kMaxUploadWindowBytes = kMaxUploadCount * kMaxObjectLogBytes;

Branch find_branch_before(const ArchiveState& state, Lsn end_lsn) {
  return make_branch(state, find_branch_index(state, Lsn{end_lsn - Lsn{1}}));
}

// `end_lsn` is the end of an object, or the start of the archive.
Result<bool> has_object_before(ObjectStore& store, const ArchiveState& state, Lsn end_lsn) {
  if (end_lsn == Lsn{get_start_point(state).lsn()}) return true;
  const Result<SharedBytes> bytes =
      store.read_range(format_log_object_name(find_branch_before(state, end_lsn).id, end_lsn), 0, 1);
  if (bytes || bytes.error().code == ErrorCode::kNotFound) return bytes.has_value();
  return tl::unexpected(bytes.error());
}

// Returns the end of an object that is at least kMaxUploadWindowBytes before another of the same branch, or
// the branch's base. A listing only goes forward, so the search doubles its distance from `end_lsn`.
Result<ArchivePoint> find_earlier_point(ObjectStore& store, const ArchiveState& state, Lsn end_lsn) {
  const Branch branch = find_branch_before(state, end_lsn);
  const LsnRanges ranges = list_object_ranges(state, end_lsn);
  bool has_later_object = false;
  for (std::uint64_t distance = kMaxUploadWindowBytes; distance < end_lsn - branch.base_lsn; distance *= 2) {
    const auto end_lsns = list_log_objects(store, branch.id, Lsn{end_lsn - Lsn{distance}}, /*max_count=*/1);
    SITELOG_RETURN_IF_ERROR(end_lsns);
    if (end_lsns->empty()) continue;
    const Lsn lsn = end_lsns->front();
    if (lsn >= end_lsn || !contains_range(ranges, {Lsn{lsn - Lsn{1}}, lsn}) ||
        !std::exchange(has_later_object, true))
      continue;
    const Result<SharedBytes> bytes =
        store.read_range(format_log_object_name(branch.id, lsn), 0, kMaxLogIndexBytes);
    SITELOG_RETURN_IF_ERROR(bytes);
    const Result<LogObjectIndex> index = parse_log_object_index(bytes->get_view());
    if (index && index->header.branch == branch.id && index->header.end_lsn == lsn)
      return make_end_point(index->header);
  }
  ArchivePoint point;
  point.set_lsn(branch.base_lsn.get_offset());
  point.set_chain(encode_chain(branch.base_chain));
  return point;
}

}  // namespace

ArchivePoint make_end_point(const LogObjectHeader& header) {
  ArchivePoint point;
  point.set_lsn(header.end_lsn.get_offset());
  point.set_chain(encode_chain(header.compute_chain()));
  point.set_time_us(header.last_time_us);
  return point;
}

// The id is a hash of the object, so any content is valid, and an altered one is another location.
Result<std::string> load_location_id(ObjectStore& store, std::optional<std::uint64_t> new_id) {
  const std::string name = std::string(kLocationIdName);
  const Result<SharedBytes> bytes = store.read_range(name, 0, kKiB);
  if (bytes) return format_sha256(compute_sha256(bytes->get_view())).substr(0, kLocationIdLength);
  if (bytes.error().code != ErrorCode::kNotFound) return tl::unexpected(bytes.error());
  if (!new_id) return std::string();
  SITELOG_RETURN_IF_ERROR(store.put_if_absent(name, fmt::format("{:016x}\n", *new_id)));
  return load_location_id(store);
}

Result<> upload_history(ObjectStore& store, const ArchiveState& state,
                        const consensus::ClusterRecord& record) {
  for (int index = 0; index < state.branches_size(); ++index)
    SITELOG_RETURN_IF_ERROR(upload_branch(store, make_branch(state, index)));
  return upload_record(store, get_last_branch_id(state), record);
}

Result<ArchivePoint> find_stored_end(ObjectStore& store, const ArchiveState& state, const ArchivePoint& end) {
  const Result<bool> has_object = has_object_before(store, state, Lsn{end.lsn()});
  // Otherwise: a location is rolled back while the cluster is idle, and the nodes trim what it lacks.
  if (!has_object || *has_object || is_mutated("trust_stale_archive"))
    return has_object.map([&](bool) { return end; });
  return find_earlier_point(store, state, Lsn{end.lsn()}).and_then([&](const ArchivePoint& point) {
    return find_stored_end(store, state, point);
  });
}

Result<> upload_counted_object(ObjectStore& store, const std::string& location_id, const ArchiveState& state,
                               Lsn counted_lsn, const EncodedLogObject& object) {
  // Otherwise: a write that the location has acknowledged, but lost or truncated, counts as a copy.
  Result<> result = is_mutated("count_object_without_read_back")
                        ? store.put_if_absent(object.get_name(), object.get_bytes()).map([](bool) {})
                        : upload_log_object(store, object);
  if (!result) {
    result = replace_if_damaged(store, object.get_name(), object.get_bytes(), result.error(),
                                [](const SharedBytes& bytes) {
                                  return decode_log_object(bytes.get_view()).map([](const LogObject&) {});
                                });
  }
  SITELOG_RETURN_IF_ERROR(result);
  const Result<std::string> current_id = load_location_id(store);
  SITELOG_RETURN_IF_ERROR(current_id);
  // Otherwise: the bucket is emptied or rolled back, and the next object extends an end whose predecessors
  // are gone.
  if (is_mutated("extend_emptied_archive")) return {};
  if (*current_id != location_id) {
    return make_error(ErrorCode::kIdentityMismatch, "{} is no longer the location {}", store.get_url(),
                      location_id);
  }
  return has_object_before(store, state, counted_lsn).and_then([&](bool has_object) -> Result<> {
    if (has_object) return {};
    return make_error("{} has lost the object that ends at LSN {}", store.get_url(), counted_lsn);
  });
}

Result<std::vector<Lsn>> list_source_objects(const Locations& locations, const ArchiveState& state,
                                             Lsn start_lsn, std::size_t max_count) {
  const int index = find_branch_index(state, start_lsn);
  const bool is_last = index + 1 == state.branches_size();
  const LsnRanges ranges =
      list_object_ranges(state, Lsn{is_last ? state.head().lsn() : state.branches(index + 1).base_lsn()});
  std::string errors;
  for (const std::shared_ptr<ObjectStore>& store : locations) {
    Result<std::vector<Lsn>> end_lsns =
        list_log_objects(*store, make_branch(state, index).id, start_lsn, max_count);
    if (!end_lsns) {
      errors += "; " + end_lsns.error().message;
      continue;
    }
    std::erase_if(*end_lsns, [&](Lsn end_lsn) {
      return !contains_range(ranges, {Lsn{end_lsn - Lsn{1}}, end_lsn});
    });
    if (!end_lsns->empty()) return end_lsns;
  }
  return make_error("no archive supplies it{}", errors);
}

}  // namespace sitelog::archive
