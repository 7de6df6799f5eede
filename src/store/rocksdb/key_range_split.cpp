#include "store/rocksdb/key_range_split.h"

#include <numeric>
#include <set>

#include "base/encoding.h"
#include "store/model/coding.h"

namespace sitelog::store {
namespace {

// Requires first < last. The result is not above `last`.
std::string compute_middle_key(std::string_view first, std::string_view last) {
  std::string key(first.begin(), std::ranges::mismatch(first, last).in1);
  const std::uint64_t suffix = __builtin_bswap64(std::midpoint(compute_sort_prefix(first.substr(key.size())),
                                                               compute_sort_prefix(last.substr(key.size()))));
  return key.append(view_bytes(suffix));
}

}  // namespace

// The files' own boundaries are not enough, because a run in level 0 is one file of any size.
std::vector<std::string> split_key_range(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                         std::uint64_t range_bytes) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(family, &metadata);
  std::set<std::string> keys{""};
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) keys.insert({file.smallestkey, file.largestkey});
  }
  std::vector<std::string> boundary_keys;
  std::uint64_t pending_bytes = 0;
  for (auto first = keys.begin(); std::next(first) != keys.end();) {
    const std::string& last = *std::next(first);
    const rocksdb::Range range(*first, last);
    std::uint64_t byte_count = 0;
    if (!database.GetApproximateSizes(family, &range, 1, &byte_count).ok()) break;
    if (std::string middle = compute_middle_key(*first, last);
        byte_count > range_bytes && *first < middle && middle < last) {
      keys.insert(std::move(middle));
      continue;
    }
    ++first;
    pending_bytes += byte_count;
    if (pending_bytes < range_bytes / 2) continue;
    boundary_keys.push_back(last);
    pending_bytes = 0;
  }
  return boundary_keys;
}

}  // namespace sitelog::store
