#include "archive/upload/upload_jobs.h"

#include <set>

#include "archive/format/archive_reader.h"
#include "archive/format/object_download.h"
#include "archive/format/object_upload.h"
#include "archive/format/stored_log.h"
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

Result<> check_location_id(ObjectStore& store, const std::string& location_id) {
  const Result<std::string> current_id = load_location_id(store);
  SITELOG_RETURN_IF_ERROR(current_id);
  if (*current_id == location_id) return {};
  return make_error(ErrorCode::kIdentityMismatch, "{} is not the location {}", store.get_url(), location_id);
}

// Reads several locations as one. A location that fails is left out from then on.
class SourceSearch {
 public:
  SourceSearch(Locations locations, const BranchId& branch)
      : locations_(std::move(locations)), branch_(branch) {}

  std::vector<Lsn> list_objects_after(Lsn lsn) {
    std::set<Lsn> end_lsns;
    visit_locations([&](ObjectStore& store) {
      return list_log_objects(store, branch_, lsn, kMaxUploadCount).map([&](const std::vector<Lsn>& listed) {
        end_lsns.insert(listed.begin(), listed.end());
      });
    });
    return {end_lsns.begin(),
            std::next(end_lsns.begin(), std::ssize(end_lsns) > kMaxCount ? kMaxCount : std::ssize(end_lsns))};
  }

  // Returns the header of the first valid copy.
  std::optional<LogObjectHeader> read_header(Lsn end_lsn, bool should_read_content) {
    std::optional<LogObjectHeader> header;
    visit_locations([&](ObjectStore& store) -> Result<> {
      if (header) return {};
      const Result<LogObjectIndex> index = read_log_object_index(store, branch_, end_lsn);
      SITELOG_RETURN_IF_ERROR(index);
      if (should_read_content) {
        SITELOG_RETURN_IF_ERROR(
            store.read_object(format_log_object_name(branch_, end_lsn))
                .and_then([](const SharedBytes& bytes) { return decode_log_object(bytes.get_view()); }));
      }
      header = index->header;
      return {};
    });
    return header;
  }

  Lsn find_last_object() {
    Lsn end_lsn;
    visit_locations([&](ObjectStore& store) {
      return find_last_log_object(store, branch_).map([&](Lsn lsn) { end_lsn = std::max(end_lsn, lsn); });
    });
    return end_lsn;
  }

  const std::string& get_errors() const { return errors_; }

 private:
  static constexpr auto kMaxCount = static_cast<std::ptrdiff_t>(kMaxUploadCount);

  void visit_locations(const std::function<Result<>(ObjectStore&)>& visit) {
    std::erase_if(locations_, [&](const std::shared_ptr<ObjectStore>& store) {
      const Result<> result = visit(*store);
      if (result || is_missing_or_damaged(result.error())) return false;
      errors_ += "; " + result.error().message;
      return true;
    });
  }

  Locations locations_;
  const BranchId branch_;
  std::string errors_;
};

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

Result<ObjectCheck> check_objects(ObjectStore& store, const std::string& location_id,
                                  const ArchiveState& state, LsnRange range, std::size_t thread_count) {
  std::vector<Branch> lineage;
  for (int index = state.branches_size(); index-- > 0;) lineage.push_back(make_branch(state, index));
  const LsnRanges expected_log = list_object_ranges(state);
  StoredLogScanner scanner({std::shared_ptr<ObjectStore>(std::shared_ptr<void>(), &store)},
                           {.thread_count = thread_count,
                            .gaps = subtract_ranges({{Lsn{}, Lsn::max()}}, expected_log),
                            .checks_object_size = true});
  const Result<LsnRanges> stored_log = scanner.list_stored_log(lineage, range);
  SITELOG_RETURN_IF_ERROR(stored_log);
  SITELOG_RETURN_IF_ERROR(check_location_id(store, location_id));
  ObjectCheck check{subtract_ranges(intersect_ranges(expected_log, {range}), *stored_log)};
  if (check.missing_log.empty()) return check;
  return find_earlier_point(store, state, check.missing_log.front().begin + 1)
      .and_then([&](const ArchivePoint& point) { return find_stored_end(store, state, point); })
      .map([&](const ArchivePoint& point) {
        return ObjectCheck{check.missing_log, point};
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
  // Otherwise: the bucket is emptied or rolled back, and the next object extends an end whose predecessors
  // are gone.
  if (is_mutated("extend_emptied_archive")) return {};
  SITELOG_RETURN_IF_ERROR(check_location_id(store, location_id));
  return has_object_before(store, state, counted_lsn).and_then([&](bool has_object) -> Result<> {
    if (has_object) return {};
    return make_error("{} has lost the object that ends at LSN {}", store.get_url(), counted_lsn);
  });
}

SourceObjects find_source_objects(const Locations& locations, const ArchiveState& state,
                                  const SourceQuery& query) {
  const std::optional<ArchivePoint> next_base = find_next_branch_base(state, query.start_lsn);
  const LsnRanges ranges = list_object_ranges(state, next_base ? Lsn{next_base->lsn()} : Lsn::max());
  SourceSearch search(locations, make_branch(state, find_branch_index(state, query.start_lsn)).id);
  SourceObjects source;
  consensus::SurvivingObjects& surviving = source.surviving_objects;
  for (std::vector<Lsn> listed{query.start_lsn}; source.end_lsns.empty() && !surviving.has_next_start();) {
    listed = search.list_objects_after(listed.back());
    if (listed.empty() || ranges.empty() || listed.front() > ranges.back().end) break;
    for (const Lsn end_lsn : listed) {
      if (source.end_lsns.size() == query.max_count) break;
      if (!contains_range(ranges, {Lsn{end_lsn - Lsn{1}}, end_lsn})) continue;
      const Lsn start_lsn = source.end_lsns.empty() ? query.start_lsn : source.end_lsns.back();
      const std::optional<LogObjectHeader> header =
          search.read_header(end_lsn, query.previous_chain.has_value());
      if (!header || header->start_lsn < start_lsn || !contains_range(ranges, {header->start_lsn, end_lsn}))
        continue;
      if (header->start_lsn > start_lsn && !is_mutated("fill_across_missing_object")) {
        surviving.mutable_next_start()->set_lsn(header->start_lsn.get_offset());
        surviving.mutable_next_start()->set_chain(encode_chain(header->previous_chain));
        break;
      }
      if (!source.end_lsns.empty() ||
          query.previous_chain.value_or(header->previous_chain) == header->previous_chain)
        source.end_lsns.push_back(end_lsn);
    }
  }
  if (source.end_lsns.empty() && surviving.has_next_start())
    surviving.set_last_end_lsn(search.find_last_object().get_offset());
  source.errors = search.get_errors();
  surviving.set_is_complete(source.errors.empty());
  return source;
}

}  // namespace sitelog::archive
