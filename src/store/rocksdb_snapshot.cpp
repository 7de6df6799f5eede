#include "store/rocksdb_snapshot.h"

#include <absl/container/inlined_vector.h>

#include "store/rocksdb_schema.h"
#include "store/stored_format.h"

namespace sitelog::store {
namespace {

template <class Element>
using BatchVector = absl::InlinedVector<Element, 32>;

}  // namespace

RocksDbSnapshot::RocksDbSnapshot(rocksdb::DB& database,
                                 std::span<rocksdb::ColumnFamilyHandle* const> families)
    : database_(database), families_(families), snapshot_(&database) {
  read_options_.snapshot = snapshot_.snapshot();
}

Result<> RocksDbSnapshot::get_versions(std::span<const Key> keys, IoMode mode,
                                       const VersionVisitor& visit) const {
  if (keys.empty()) return {};
  BatchVector<rocksdb::ColumnFamilyHandle*> families;
  BatchVector<rocksdb::Slice> names;
  for (const Key& key : keys) {
    families.push_back(get_family(key.space));
    names.emplace_back(key.name);
  }
  BatchVector<rocksdb::PinnableSlice> values(keys.size());
  BatchVector<rocksdb::Status> statuses(keys.size());
  rocksdb::ReadOptions options = read_options_;
  if (mode == IoMode::kNonBlocking) options.read_tier = rocksdb::kBlockCacheTier;
  database_.MultiGet(options, keys.size(), families.data(), names.data(), values.data(), statuses.data());

  for (std::size_t index = 0; index < keys.size(); ++index) {
    const rocksdb::Status& status = statuses[index];
    if (status.IsNotFound()) {
      visit(index, Version{});
      continue;
    }
    // RocksDB reports some cache misses as OK with an empty value. A stored row is never empty.
    if (mode == IoMode::kNonBlocking && (status.IsIncomplete() || (status.ok() && values[index].empty())))
      continue;
    if (!status.ok()) return convert_status(status, "read");
    const Result<Version> version = decode_version(values[index].ToStringView());
    if (!version) return tl::unexpected(version.error());
    visit(index, *version);
  }
  return {};
}

Result<> RocksDbSnapshot::scan(Key start, const RowVisitor& visit) const {
  rocksdb::ReadOptions options = read_options_;
  options.fill_cache = false;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options, get_family(start.space)));
  for (iterator->Seek(start.name); iterator->Valid(); iterator->Next()) {
    const Result<Version> version = decode_version(iterator->value().ToStringView());
    if (!version) return tl::unexpected(version.error());
    if (!visit({{start.space, iterator->key().ToStringView()}, *version})) break;
  }
  return convert_status(iterator->status(), "scan");
}

}  // namespace sitelog::store
