#include "store/rocksdb_snapshot.h"

#include "store/rocksdb_schema.h"
#include "store/stored_format.h"
#include "store/tail_index.h"

namespace sitelog::store {
namespace {

template <class Element>
using BatchVector = absl::InlinedVector<Element, 32>;

constexpr std::chrono::microseconds kExpiredDeadline{1};  // Since the Unix epoch; 0 means no deadline.

// RocksDB reports some cache misses as OK with an empty value. A stored row is never empty.
bool is_cache_miss(const rocksdb::Status& status, const rocksdb::Slice& value) {
  return status.IsIncomplete() || status.IsTimedOut() || (status.ok() && value.empty());
}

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
  if (mode == IoMode::kBlocking) {
    database_.MultiGet(read_options_, names.size(), families.data(), names.data(), values.data(),
                       statuses.data());
  } else {
    // Despite kBlockCacheTier, RocksDB 7.8 reads index partitions from the disk, and MultiGet also reads data
    // blocks. Get checks the deadline only before it reads a file.
    rocksdb::ReadOptions options = read_options_;
    options.read_tier = rocksdb::kBlockCacheTier;
    options.deadline = kExpiredDeadline;
    for (std::size_t index = 0; index < names.size(); ++index)
      statuses[index] = database_.Get(options, families[index], names[index], &values[index]);
  }

  for (std::size_t index = 0; index < names.size(); ++index) {
    const rocksdb::Status& status = statuses[index];
    if (status.IsNotFound()) {
      visit(key_indexes[index], Version{});
      continue;
    }
    if (mode == IoMode::kNonBlocking && is_cache_miss(status, values[index])) continue;
    if (!status.ok()) return convert_read_status(status, "read", on_corruption_);
    const Result<Version> version = decode_version(values[index].ToStringView());
    if (!version) return tl::unexpected(version.error());
    visit(key_indexes[index], *version);
  }
  return {};
}

Result<> RocksDbSnapshot::scan(Key start, const RowVisitor& visit) const {
  const rocksdb::ReadOptions options = make_scan_options(read_options_.snapshot);
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options, get_family(start.space)));
  for (iterator->Seek(start.name); iterator->Valid(); iterator->Next()) {
    const Result<Version> version = decode_version(iterator->value().ToStringView());
    if (!version) return tl::unexpected(version.error());
    if (!visit({{start.space, iterator->key().ToStringView()}, *version})) break;
  }
  return convert_read_status(iterator->status(), "scan", on_corruption_);
}

}  // namespace sitelog::store
