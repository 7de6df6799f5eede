#pragma once

#include <functional>

#include "archive/store/object_store.h"

namespace sitelog::archive {

// Whether `error` is evidence about an object. After any other error, the object may be intact.
inline bool is_missing_or_damaged(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruption;
}

// Merges the failures of several locations.
class LocationErrors {
 public:
  void add_error(const ObjectStore& store, const Error& error);
  // Its code is ErrorCode::kNotFound only if each added one is, and is_missing_or_damaged holds likewise.
  tl::unexpected<Error> make_merged_error(std::string_view subject) const;

 private:
  std::vector<std::string> messages_;
  ErrorCode code_ = ErrorCode::kNotFound;
};

// Returns the result of `parse` for the first copy of the object `name` that it accepts.
template <class Parser>
std::invoke_result_t<Parser, const SharedBytes&> download_object(const Locations& locations,
                                                                 const std::string& name,
                                                                 const Parser& parse) {
  LocationErrors errors;
  for (const auto& store : locations) {
    auto result = store->read_object(name).and_then(parse);
    if (result) return result;
    errors.add_error(*store, result.error());
  }
  return errors.make_merged_error(name);
}

using Lister = std::function<Result<std::vector<std::string>>(ObjectStore&)>;

// Returns the distinct names that `list` finds in any location, in order. Fails if one of them does.
Result<std::vector<std::string>> merge_listings(const Locations& locations, const Lister& list);
// The same for all objects under `prefix`.
Result<std::vector<std::string>> list_objects(const Locations& locations, const std::string& prefix);

}  // namespace sitelog::archive
