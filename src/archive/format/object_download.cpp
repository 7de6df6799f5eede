#include "archive/format/object_download.h"

#include <set>

namespace sitelog::archive {

void LocationErrors::add_error(const ObjectStore& store, const Error& error) {
  messages_.push_back(fmt::format("{}: {}", store.get_url(), error.message));
  // Otherwise: an object that is damaged in one location and unreadable in the other counts as lost.
  if (code_ == ErrorCode::kNotFound || error.code == ErrorCode::kUnsupportedVersion ||
      (code_ == ErrorCode::kCorruption && !is_missing_or_damaged(error)))
    code_ = error.code;
}

tl::unexpected<Error> LocationErrors::make_merged_error(std::string_view subject) const {
  return make_error(code_, "cannot read {} from the archive: {}", subject, fmt::join(messages_, "; "));
}

Result<std::vector<std::string>> merge_listings(const Locations& locations, const Lister& list) {
  std::set<std::string> merged;
  for (const auto& store : locations) {
    const Result<std::vector<std::string>> names = list(*store);
    if (!names) return wrap_error(names.error(), "{}", store->get_url());
    merged.insert(names->begin(), names->end());
  }
  return std::vector(merged.begin(), merged.end());
}

Result<std::vector<std::string>> list_objects(const Locations& locations, const std::string& prefix) {
  return merge_listings(locations,
                        [&](ObjectStore& store) { return store.list_after(prefix, "", SIZE_MAX); });
}

}  // namespace sitelog::archive
