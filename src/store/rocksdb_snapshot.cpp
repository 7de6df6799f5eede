#include "store/rocksdb_snapshot.h"

#include "store/rocksdb_schema.h"
#include "store/stored_format.h"
#include "store/tail_index.h"

namespace sitelog::store {
namespace {

template <class Element>
using BatchVector = absl::InlinedVector<Element, 32>;

}  // namespace

RocksDbSnapshot::RocksDbSnapshot(rocksdb::DB& database,
                                 std::span<rocksdb::ColumnFamilyHandle* const> families,
                                 std::shared_ptr<const KeyFilter> transfer_filter,
                                 const CorruptionHandler& on_corruption)
    : database_(database),
      families_(families),
      transfer_filter_(std::move(transfer_filter)),
      on_corruption_(on_corruption),
      snapshot_(&database) {
  read_options_.snapshot = snapshot_.snapshot();
}

RocksDbSnapshot::KeyIndexes RocksDbSnapshot::filter_keys(std::span<const Key> keys,
                                                         const VersionVisitor& visit) const {
  const auto is_filtered = [&](const Key& key) {
    return transfer_filter_ && key.space == KeySpace::kTransfer;
  };
  BatchVector<std::uint64_t> hashes;
  for (const Key& key : keys) {
    if (is_filtered(key)) hashes.push_back(hash_key(key));
  }
  for (const std::uint64_t hash : hashes) transfer_filter_->hint_hash(hash);
  KeyIndexes remaining_indexes;
  for (std::size_t index = 0, hash_index = 0; index < keys.size(); ++index) {
    if (is_filtered(keys[index]) && !transfer_filter_->may_contain_hash(hashes[hash_index++])) {
      visit(index, Version{});
    } else {
      remaining_indexes.push_back(index);
    }
  }
  return remaining_indexes;
}

Result<> RocksDbSnapshot::get_versions(std::span<const Key> keys, IoMode mode,
                                       const VersionVisitor& visit) const {
  const KeyIndexes key_indexes = filter_keys(keys, visit);
  if (key_indexes.empty()) return {};
  BatchVector<rocksdb::ColumnFamilyHandle*> families;
  BatchVector<rocksdb::Slice> names;
  for (const std::size_t key_index : key_indexes) {
    families.push_back(get_family(keys[key_index].space));
    names.emplace_back(keys[key_index].name);
  }
  BatchVector<rocksdb::PinnableSlice> values(names.size());
  BatchVector<rocksdb::Status> statuses(names.size());
  rocksdb::ReadOptions options = read_options_;
  if (mode == IoMode::kNonBlocking) options.read_tier = rocksdb::kBlockCacheTier;
  database_.MultiGet(options, names.size(), families.data(), names.data(), values.data(), statuses.data());

  for (std::size_t index = 0; index < names.size(); ++index) {
    const rocksdb::Status& status = statuses[index];
    if (status.IsNotFound()) {
      visit(key_indexes[index], Version{});
      continue;
    }
    // RocksDB reports some cache misses as OK with an empty value. A stored row is never empty.
    if (mode == IoMode::kNonBlocking && (status.IsIncomplete() || (status.ok() && values[index].empty())))
      continue;
    if (!status.ok()) return convert_read_status(status, "read", on_corruption_);
    const Result<Version> version = decode_version(values[index].ToStringView());
    if (!version) return tl::unexpected(version.error());
    visit(key_indexes[index], *version);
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
  return convert_read_status(iterator->status(), "scan", on_corruption_);
}

}  // namespace sitelog::store
