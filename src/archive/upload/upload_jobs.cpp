#include "archive/upload/upload_jobs.h"

#include "archive/format/archive_reader.h"
#include "archive/format/object_upload.h"
#include "base/mutation.h"

namespace sitelog::archive {
namespace {

constexpr std::size_t kLocationIdLength = 16;

}  // namespace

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

Result<> upload_counted_object(ObjectStore& store, const std::string& location_id,
                               const EncodedLogObject& object) {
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
  // Otherwise: the bucket is emptied, and the next object extends an end whose predecessors are gone.
  if (*current_id == location_id || is_mutated("extend_emptied_archive")) return {};
  return make_error(ErrorCode::kIdentityMismatch, "{} is no longer the location {}", store.get_url(),
                    location_id);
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
