#include "store/rocksdb/transfer_partitions.h"

#include <algorithm>
#include <array>

#include "store/checkpoint/run_merger.h"
#include "store/model/stored_format.h"
#include "store/partitions/id_time.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kPrefixBytes = sizeof(std::uint64_t);
// An id may be this much older than its checkpoint's first batch, because of queues, retries or a slow clock.
constexpr std::int64_t kMaxIdAgeMs = 60'000;
// An id from a fast clock extends its partition's range over later ids, whose lookups must then search it.
constexpr std::int64_t kMaxIdLeadMs = 2'000;

}  // namespace

std::string encode_partition_prefix(std::uint64_t number) {
  return std::string(view_bytes(__builtin_bswap64(number)));
}

Result<std::shared_ptr<const PartitionIndex>> load_partition_index(rocksdb::DB& database,
                                                                   rocksdb::ColumnFamilyHandle* family) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(family, &metadata);
  std::vector<Partition> partitions;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      if (std::min(file.smallestkey.size(), file.largestkey.size()) < kPrefixBytes ||
          compute_sort_prefix(file.smallestkey) != compute_sort_prefix(file.largestkey))
        return make_error(ErrorCode::kCorruption, "{} is not one partition", file.relative_filename);
      partitions.push_back({compute_sort_prefix(file.smallestkey), file.smallestkey.substr(kPrefixBytes),
                            file.largestkey.substr(kPrefixBytes)});
    }
  }
  return std::make_shared<const PartitionIndex>(std::move(partitions));
}

TransferSplit split_transfers(const Generation& generation, std::size_t min_row_count) {
  const std::int64_t min_time_ms = generation.get_first_log_time_us() / 1000 - kMaxIdAgeMs;
  const std::int64_t max_time_ms = generation.get_end_state().log_time_us / 1000 + kMaxIdLeadMs;
  TransferSplit split;
  std::array<std::vector<PendingRow>, kIdFormatCount> format_rows;
  RunMerger merger(generation.get_row_runs()[kTransferFamilyIndex]);
  while (const std::optional<PendingRow> row = merger.take_row()) {
    const std::optional<IdTime> time = parse_id_time(row->get_name());
    const bool is_timely = time && time->time_ms >= min_time_ms && time->time_ms <= max_time_ms;
    (is_timely ? format_rows[static_cast<std::size_t>(time->format)] : split.other_rows).push_back(*row);
  }
  for (std::vector<PendingRow>& rows : format_rows) {
    if (rows.empty()) continue;
    if (rows.size() >= min_row_count) {
      split.partitions.push_back(std::move(rows));
      continue;
    }
    const auto middle = split.other_rows.insert(split.other_rows.end(), rows.begin(), rows.end());
    std::ranges::inplace_merge(split.other_rows, middle, {}, &PendingRow::get_name);
  }
  return split;
}

struct PartitionCursor::Reader {
  Reader(const PartitionCursor& cursor, const Partition& partition)
      : end_key(encode_partition_prefix(partition.number + 1)), end_slice(end_key) {
    rocksdb::ReadOptions options = make_scan_options(cursor.snapshot_);
    options.iterate_upper_bound = &end_slice;
    iterator.reset(cursor.database_.NewIterator(options, cursor.family_));
    iterator->Seek(encode_partition_prefix(partition.number).append(cursor.range_.start_name));
  }

  std::string_view get_id() const { return iterator->key().ToStringView().substr(kPrefixBytes); }

  const std::string end_key;
  const rocksdb::Slice end_slice;
  std::unique_ptr<rocksdb::Iterator> iterator;
};

PartitionCursor::PartitionCursor(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                 const rocksdb::Snapshot* snapshot, const PartitionIndex& index,
                                 const KeyRange& range, const CorruptionHandler& on_corruption)
    : database_(database),
      family_(family),
      snapshot_(snapshot),
      range_(range),
      on_corruption_(on_corruption) {
  for (const Partition& partition : index.get_partitions_from(range.start_name)) {
    if (range.ends_after(partition.first_id)) unopened_partitions_.push_back(&partition);
  }
  std::ranges::sort(unopened_partitions_, std::greater(), &Partition::first_id);
}

PartitionCursor::~PartitionCursor() = default;

Result<> PartitionCursor::advance() {
  if (std::exchange(row_, std::nullopt)) {
    std::ranges::pop_heap(readers_, std::greater(), &Reader::get_id);
    std::unique_ptr<Reader> reader = std::move(readers_.back());
    readers_.pop_back();
    reader->iterator->Next();
    SITELOG_RETURN_IF_ERROR(add_reader(std::move(reader)));
  }
  for (; !unopened_partitions_.empty(); unopened_partitions_.pop_back()) {
    const Partition& partition = *unopened_partitions_.back();
    if (!readers_.empty() && readers_.front()->get_id() < partition.first_id) break;
    SITELOG_RETURN_IF_ERROR(add_reader(std::make_unique<Reader>(*this, partition)));
  }
  if (readers_.empty()) return {};
  const Reader& reader = *readers_.front();
  return decode_version(reader.iterator->value().ToStringView()).map([&](const Version& version) {
    row_ = {{KeySpace::kTransfer, reader.get_id()}, version};
  });
}

Result<> PartitionCursor::add_reader(std::unique_ptr<Reader> reader) {
  if (!reader->iterator->Valid() || !range_.ends_after(reader->get_id()))
    return convert_read_status(reader->iterator->status(), "scan of a partition", on_corruption_);
  readers_.push_back(std::move(reader));
  std::ranges::push_heap(readers_, std::greater(), &Reader::get_id);
  return {};
}

}  // namespace sitelog::store
