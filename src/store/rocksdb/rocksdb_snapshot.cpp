#include "store/rocksdb/rocksdb_snapshot.h"

#include "store/model/row_overlay.h"
#include "store/model/stored_format.h"
#include "store/rocksdb/read_batch.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "store/rocksdb/transfer_partitions.h"

namespace sitelog::store {
namespace {

template <class Element>
using BatchVector = absl::InlinedVector<Element, 32>;

// A lookup that still needs a read after this many waits for it alone.
constexpr int kMaxRoundCount = 8;
constexpr std::chrono::microseconds kExpiredDeadline{1};  // Since the Unix epoch; 0 means no deadline.

// RocksDB reports some cache misses as OK with an empty value. A stored row is never empty.
bool is_cache_miss(const rocksdb::Status& status, const rocksdb::Slice& value) {
  return status.IsIncomplete() || status.IsTimedOut() || (status.ok() && value.empty());
}

}  // namespace

RocksDbSnapshot::RocksDbSnapshot(rocksdb::DB& database,
                                 std::span<rocksdb::ColumnFamilyHandle* const> families,
                                 const TransferFilter* transfer_filter, CacheMissTracker& cache_misses,
                                 const CorruptionHandler& on_corruption,
                                 std::shared_ptr<const PartitionIndex> partitions)
    : database_(database),
      families_(families),
      transfer_filter_(transfer_filter),
      initial_filter_(transfer_filter != nullptr ? transfer_filter->get_complete_filter() : nullptr),
      cache_misses_(cache_misses),
      on_corruption_(on_corruption),
      partitions_(std::move(partitions)),
      snapshot_(&database) {
  read_options_.snapshot = snapshot_.snapshot();
}

RocksDbSnapshot::KeyIndexes RocksDbSnapshot::filter_keys(std::span<const Key> keys,
                                                         const VersionVisitor& visit) const {
  const std::shared_ptr<const KeyFilter> later_filter =
      initial_filter_ || transfer_filter_ == nullptr ? nullptr : transfer_filter_->get_loaded_filter();
  const KeyFilter* filter = initial_filter_ ? initial_filter_.get() : later_filter.get();
  const auto is_filtered = [&](const Key& key) {
    return filter != nullptr && key.space == KeySpace::kTransfer;
  };
  BatchVector<std::uint64_t> hashes;
  for (const Key& key : keys) {
    if (is_filtered(key)) hashes.push_back(transfer_filter_->hash_id(key.name));
  }
  for (const std::uint64_t hash : hashes) filter->hint_hash(hash);
  KeyIndexes remaining_indexes;
  for (std::size_t index = 0, hash_index = 0; index < keys.size(); ++index) {
    if (is_filtered(keys[index]) && !filter->may_contain_hash(hashes[hash_index++]) &&
        !partitions_->any_candidate(keys[index].name, [](const Partition&) { return true; })) {
      visit(index, Version{});
    } else {
      remaining_indexes.push_back(index);
    }
  }
  return remaining_indexes;
}

rocksdb::Status RocksDbSnapshot::get_row(const rocksdb::ReadOptions& options, Key key,
                                         rocksdb::PinnableSlice& value) const {
  if (key.space == KeySpace::kTransfer) {
    rocksdb::Status status = rocksdb::Status::NotFound();
    const auto ends_search = [&](const Partition& partition) {
      status = database_.Get(options, families_[kPartitionFamilyIndex],
                             encode_partition_prefix(partition.number).append(key.name), &value);
      return !status.IsNotFound();
    };
    if (partitions_->any_candidate(key.name, ends_search) ||
        (initial_filter_ && !initial_filter_->may_contain_hash(transfer_filter_->hash_id(key.name))))
      return status;
  }
  return database_.Get(options, get_family(key.space), key.name, &value);
}

Result<> RocksDbSnapshot::get_versions(std::span<const Key> keys, IoMode mode,
                                       const VersionVisitor& visit) const {
  const KeyIndexes indexes = filter_keys(keys, visit);
  if (indexes.empty()) return {};
  if (mode == IoMode::kBlocking) return read_versions(keys, indexes, visit);
  if (mode == IoMode::kOpportunistic && !cache_misses_.should_search_cache()) return {};
  return get_cached_versions(keys, indexes, visit);
}

// Despite kBlockCacheTier, RocksDB 7.8 reads index partitions from the disk, and MultiGet also reads data
// blocks. Get checks the deadline only before it reads a file.
Result<> RocksDbSnapshot::get_cached_versions(std::span<const Key> keys, const KeyIndexes& indexes,
                                              const VersionVisitor& visit) const {
  rocksdb::ReadOptions options = read_options_;
  options.read_tier = rocksdb::kBlockCacheTier;
  options.deadline = kExpiredDeadline;
  std::size_t miss_count = 0;
  for (const std::size_t index : indexes) {
    rocksdb::PinnableSlice value;
    const rocksdb::Status status = get_row(options, keys[index], value);
    if (is_cache_miss(status, value)) {
      ++miss_count;
      continue;
    }
    const Result<Version> version = decode_lookup(status, value);
    SITELOG_RETURN_IF_ERROR(version);
    visit(index, *version);
  }
  cache_misses_.record_search(indexes.size(), miss_count);
  return {};
}

Result<> RocksDbSnapshot::read_versions(std::span<const Key> keys, const KeyIndexes& indexes,
                                        const VersionVisitor& visit) const {
  for (std::size_t begin = 0; begin < indexes.size(); begin += ReadBatch::kMaxLookupCount) {
    const std::size_t end = std::min(begin + ReadBatch::kMaxLookupCount, indexes.size());
    SITELOG_RETURN_IF_ERROR(read_together(keys, {indexes.begin() + begin, indexes.begin() + end}, visit));
  }
  return {};
}

// Each round takes every unfinished lookup one block further.
Result<> RocksDbSnapshot::read_together(std::span<const Key> keys, KeyIndexes indexes,
                                        const VersionVisitor& visit) const {
  ReadBatch batch;
  const bool is_single_key = indexes.size() == 1;
  for (int round = 0; !indexes.empty(); ++round, batch.complete_reads()) {
    KeyIndexes unfinished_indexes;
    for (const std::size_t index : indexes) {
      rocksdb::PinnableSlice value;
      rocksdb::Status status;
      const auto look_up = [&] { status = get_row(read_options_, keys[index], value); };
      if (is_single_key || round == kMaxRoundCount) {
        look_up();
      } else if (!batch.try_lookup(look_up)) {
        unfinished_indexes.push_back(index);
        continue;
      }
      const Result<Version> version = decode_lookup(status, value);
      SITELOG_RETURN_IF_ERROR(version);
      visit(index, *version);
    }
    indexes = std::move(unfinished_indexes);
  }
  return {};
}

Result<Version> RocksDbSnapshot::decode_lookup(const rocksdb::Status& status,
                                               const rocksdb::Slice& value) const {
  if (status.IsNotFound()) return Version{};
  SITELOG_RETURN_IF_ERROR(convert_read_status(status, "read", on_corruption_));
  return decode_version(value.ToStringView());
}

Result<> RocksDbSnapshot::scan_range(KeySpace space, const KeyRange& range, const RowVisitor& visit) const {
  if (space != KeySpace::kTransfer) return scan_family(space, range, visit);
  PartitionCursor cursor(database_, families_[kPartitionFamilyIndex], read_options_.snapshot, *partitions_,
                         range, on_corruption_);
  SITELOG_RETURN_IF_ERROR(cursor.advance());
  return scan_overlay(
      cursor, [&](const RowVisitor& visit_other) { return scan_family(space, range, visit_other); }, visit);
}

Result<> RocksDbSnapshot::scan_family(KeySpace space, const KeyRange& range, const RowVisitor& visit) const {
  rocksdb::ReadOptions options = make_scan_options(read_options_.snapshot);
  const rocksdb::Slice end_name(range.end_name.value_or(""));
  if (range.end_name) options.iterate_upper_bound = &end_name;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options, get_family(space)));
  for (iterator->Seek(range.start_name); iterator->Valid(); iterator->Next()) {
    const Result<Version> version = decode_version(iterator->value().ToStringView());
    if (!version) return tl::unexpected(version.error());
    if (!visit({{space, iterator->key().ToStringView()}, *version})) break;
  }
  return convert_read_status(iterator->status(), "scan", on_corruption_);
}

}  // namespace sitelog::store
