#include "store/rocksdb/checkpoint_writer.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "base/check.h"
#include "base/system.h"
#include "base/threads.h"
#include "store/checkpoint/run_merger.h"
#include "store/model/stored_format.h"
#include "store/rocksdb/ingestion.h"
#include "store/rocksdb/live_files.h"
#include "store/rocksdb/memory_plan.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "store/rocksdb/transfer_partitions.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kHintDistance = 8;
constexpr std::uint64_t kPacingStepBytes = 256 * kKiB;
constexpr std::uint64_t kMaxUnreclaimedBlobBytes = 64 * kKiB;

// Reports the bytes of each row to `on_row`.
template <class RowCallback>
rocksdb::Status add_rows(rocksdb::SstFileWriter& writer, std::string_view key_prefix,
                         std::span<const PendingRow> rows, const RowCallback& on_row) {
  std::string key(key_prefix);
  rocksdb::Status status;
  for (std::size_t index = 0; index < rows.size() && status.ok(); ++index) {
    if (index + kHintDistance < rows.size()) rows[index + kHintDistance].hint_bytes();
    const PendingRow row = rows[index];
    const std::string_view value = row.get_stored_value();
    key.resize(key_prefix.size());
    key.append(row.get_name());
    status = value.empty() ? writer.Delete(key) : writer.Put(key, value);
    on_row(row.get_bytes().size());
  }
  return status;
}

// The allocator maps a large buffer anew each time, and a fault for each 4 KiB costs more than filling it.
void request_huge_pages(const std::string& buffer) {
  constexpr std::size_t kHugePageBytes = 2 * kMiB;
  void* begin = const_cast<char*>(buffer.data());
  std::size_t byte_count = buffer.capacity();
  if (std::align(kHugePageBytes, kHugePageBytes, begin, byte_count) != nullptr)
    madvise(begin, align_down(byte_count, kHugePageBytes), MADV_HUGEPAGE);
}

// Returns an empty string if `key` is absent.
Result<std::string> read_durable_value(rocksdb::DB& database, std::string_view key,
                                       const CorruptionHandler& on_corruption) {
  rocksdb::ReadOptions options;
  options.read_tier = rocksdb::kPersistedTier;
  std::string bytes;
  if (const rocksdb::Status status = database.Get(options, key, &bytes); !status.IsNotFound())
    SITELOG_RETURN_IF_ERROR(convert_read_status(status, "read of the state", on_corruption));
  return bytes;
}

}  // namespace

Result<CheckpointHeader> read_durable_header(rocksdb::DB& database, const CorruptionHandler& on_corruption) {
  const Result<std::string> state_bytes = read_durable_value(database, kStateKey, on_corruption);
  SITELOG_RETURN_IF_ERROR(state_bytes);
  const Result<StorageState> state = state_bytes->empty() ? StorageState{} : decode_state(*state_bytes);
  SITELOG_RETURN_IF_ERROR(state);
  return read_durable_value(database, kCheckpointIdKey, on_corruption).map([&](const std::string& id_bytes) {
    // Releases before 0.4.0 had no partitions, and their filter files have the epoch as the checkpoint id.
    return CheckpointHeader{*state, id_bytes.size() == sizeof(std::uint64_t)
                                        ? load_value<std::uint64_t>(id_bytes.data())
                                        : get_number(state->position.epoch)};
  });
}

CheckpointWriter::CheckpointWriter(Dependencies dependencies, const CheckpointHeader& header,
                                   std::uint64_t filter_seed,
                                   std::shared_ptr<const PartitionIndex> partitions)
    : database_(dependencies.database),
      families_(dependencies.families),
      options_(dependencies.options),
      stored_header_(header),
      partitions_(std::move(partitions)),
      filter_files_(env::get_posix_file_system(), options_.directory, filter_seed),
      transfer_filter_({database_, families_[kTransferFamilyIndex],
                        [this] { return get_stored_header().get_filter_position(); }, commit_mutex_,
                        filter_files_, options_.on_corruption, std::move(dependencies.pacer)},
                       plan_memory(options_.memory_bytes).transfer_filter_bytes) {}

Result<> CheckpointWriter::write_checkpoint(const Generation& generation,
                                            const CheckpointBuffer::PacingFunction& pace) {
  // A checkpoint that only copies payloads changes no id, and so has no record in the filter's journal.
  const CheckpointHeader header{generation.get_end_state(), generation.get_log_bytes() == 0
                                                                ? get_stored_header().checkpoint_id
                                                                : make_random_id()};
  if (!should_ingest(generation)) return flush_rows(generation, header);
  // An ingestion writes no blob file. The placeholder comes first, because a failure repeats this call.
  if (needs_blob_placeholder(generation)) {
    const std::lock_guard lock(commit_mutex_);
    SITELOG_RETURN_IF_ERROR(flush_blob_placeholder());
  }
  return ingest_rows(generation, header, pace);
}

void CheckpointWriter::prepare_checkpoint(const Generation& generation) {
  if (should_ingest(generation)) return;
  const std::lock_guard lock(prepared_mutex_);
  prepared_flushes_.push_back(
      {generation, std::async(kAsyncIfPossible, [this, generation] { return copy_flush_rows(generation); })});
}

bool CheckpointWriter::should_ingest(const Generation& generation) const {
  return generation.get_added_row_count() >= options_.min_ingested_row_count &&
         !generation.needs_blob_files();
}

// Of the transfers outside partitions.
std::vector<std::uint64_t> CheckpointWriter::hash_ids(std::span<const FileRows> files) const {
  std::vector<std::uint64_t> hashes;
  for (const PendingRow row : files[kTransferFamilyIndex].rows)
    hashes.push_back(transfer_filter_.hash_id(row.get_name()));
  return hashes;
}

// Returns the rows of each key space, in their order, and then those of each new partition.
std::vector<CheckpointWriter::FileRows> CheckpointWriter::merge_rows(
    const Generation& generation, std::size_t min_partition_row_count) const {
  TransferSplit transfers = split_transfers(generation, min_partition_row_count);
  std::vector<FileRows> files;
  for (std::size_t space = 0; space < kKeySpaceCount; ++space) {
    files.push_back({space, space == kTransferFamilyIndex ? std::exchange(transfers.other_rows, {})
                                                          : merge_runs(generation.get_row_runs()[space])});
  }
  std::uint64_t number = get_partition_index()->get_next_number();
  for (std::vector<PendingRow>& rows : transfers.partitions)
    files.push_back({kPartitionFamilyIndex, std::move(rows), encode_partition_prefix(number++)});
  return files;
}

Result<> CheckpointWriter::ingest_rows(const Generation& generation, const CheckpointHeader& header,
                                       const CheckpointBuffer::PacingFunction& pace) {
  const std::vector<FileRows> files = merge_rows(generation, options_.min_ingested_row_count);
  Ingestion ingestion(database_, options_.directory);
  rocksdb::Status status =
      ingestion.write_file(families_[kStateFamilyIndex], [&](rocksdb::SstFileWriter& writer) {
        const rocksdb::Status id_status = writer.Put(kCheckpointIdKey, view_bytes(header.checkpoint_id));
        return id_status.ok() ? writer.Put(kStateKey, encode_state(header.state)) : id_status;
      });
  const auto total_bytes = static_cast<double>(generation.get_memory_bytes());
  std::uint64_t written_bytes = 0;
  std::uint64_t paced_bytes = 0;
  const auto on_row = [&](std::size_t byte_count) {
    written_bytes += byte_count;
    if (written_bytes < paced_bytes + kPacingStepBytes) return;
    paced_bytes = written_bytes;
    pace(static_cast<double>(written_bytes) / total_bytes);
  };
  for (const FileRows& file : files) {
    if (file.rows.empty() || !status.ok()) continue;
    status = ingestion.write_file(families_[file.family_index], [&](rocksdb::SstFileWriter& writer) {
      return add_rows(writer, file.key_prefix, file.rows, on_row);
    });
  }
  SITELOG_RETURN_IF_ERROR(convert_status(status, "write of a table file"));
  return commit_checkpoint(header, hash_ids(files), [&]() -> Result<> {
    SITELOG_RETURN_IF_ERROR(convert_read_status(ingestion.commit(), "ingestion", options_.on_corruption));
    if (files.back().family_index != kPartitionFamilyIndex) return {};
    auto partitions = load_partition_index(database_, families_[kPartitionFamilyIndex]);
    // The open has checked the old files, and this function wrote the new ones.
    SITELOG_CHECK(partitions.has_value(), "{}", partitions.error().message);
    const std::lock_guard lock(state_mutex_);
    partitions_.swap(*partitions);
    return {};
  });
}

CheckpointWriter::FlushRows CheckpointWriter::copy_flush_rows(const Generation& generation) const {
  // A flush would put a partition in level 0, where every lookup examines every file.
  const std::vector<FileRows> files = merge_rows(generation, std::numeric_limits<std::size_t>::max());
  rocksdb::WriteBatch batch(/*reserved_bytes=*/generation.get_memory_bytes());
  request_huge_pages(batch.Data());
  for (const FileRows& file : files) {
    rocksdb::ColumnFamilyHandle* const family = families_[file.family_index];
    for (const PendingRow row : file.rows) {
      const std::string_view value = row.get_stored_value();
      std::ignore =
          value.empty() ? batch.Delete(family, row.get_name()) : batch.Put(family, row.get_name(), value);
    }
  }
  for (const PendingRow row : merge_runs(generation.get_payload_runs()))
    batch.Put(families_[kPayloadFamilyIndex], row.get_name(), *row.decode_version().value);
  return {std::move(batch), hash_ids(files)};
}

// A repeated attempt finds no prepared rows, or those of the next generation.
CheckpointWriter::FlushRows CheckpointWriter::take_flush_rows(const Generation& generation) {
  std::list<PreparedFlush> taken;
  {
    const std::lock_guard lock(prepared_mutex_);
    if (!prepared_flushes_.empty() && prepared_flushes_.front().generation.has_same_runs(generation))
      taken.splice(taken.end(), prepared_flushes_, prepared_flushes_.begin());
  }
  return taken.empty() ? copy_flush_rows(generation) : taken.front().rows.get();
}

Result<> CheckpointWriter::flush_rows(const Generation& generation, const CheckpointHeader& header) {
  FlushRows rows = take_flush_rows(generation);
  if (needs_blob_placeholder(generation)) add_blob_placeholder(rows.batch, header.state);
  return commit_checkpoint(header, rows.id_hashes,
                           [&] { return flush_batch(std::move(rows.batch), header); });
}

// The stored state decides, so that a flush which RocksDB did not wait for counts as failed.
Result<> CheckpointWriter::flush_batch(rocksdb::WriteBatch batch, const CheckpointHeader& header) {
  batch.Put(families_[kStateFamilyIndex], kCheckpointIdKey, view_bytes(header.checkpoint_id));
  batch.Put(families_[kStateFamilyIndex], kStateKey, encode_state(header.state));
  rocksdb::WriteOptions write_options;
  write_options.disableWAL = true;
  SITELOG_RETURN_IF_ERROR(convert_status(database_.Write(write_options, &batch), "write"));
  batch = rocksdb::WriteBatch();  // Leaves its memory to the next one.
  rocksdb::FlushOptions flush_options;
  flush_options.allow_write_stall = true;
  SITELOG_RETURN_IF_ERROR(
      convert_status(database_.Flush(flush_options, {families_.begin(), families_.end()}), "flush"));
  const Result<CheckpointHeader> durable_header = read_durable_header(database_, options_.on_corruption);
  SITELOG_RETURN_IF_ERROR(durable_header);
  if (*durable_header == header) return {};
  return make_error("RocksDB did not flush: durable_lsn={} applied_lsn={}",
                    durable_header->state.position.lsn, header.state.position.lsn);
}

Result<> CheckpointWriter::commit_checkpoint(const CheckpointHeader& header,
                                             std::span<const std::uint64_t> id_hashes,
                                             const CommitFunction& commit) {
  const std::lock_guard lock(commit_mutex_);
  if (header.get_filter_position() != get_stored_header().get_filter_position())
    transfer_filter_.add_ids(id_hashes, header.get_filter_position());
  SITELOG_RETURN_IF_ERROR(commit());
  const std::lock_guard state_lock(state_mutex_);
  stored_header_ = header;
  return {};
}

bool CheckpointWriter::needs_blob_placeholder(const Generation& generation) const {
  std::uint64_t blob_bytes = 0;
  database_.GetIntProperty(families_[kPayloadFamilyIndex], rocksdb::DB::Properties::kLiveBlobFileSize,
                           &blob_bytes);
  return generation.get_end_state().payload_expiry_lsn > generation.get_begin_state().payload_expiry_lsn &&
         blob_bytes > kMaxUnreclaimedBlobBytes;
}

// RocksDB 7.8 deletes a blob file only once a newer one is in use, so the last payloads would never be
// deleted. The key is longer than any payload's, and expires like one. It precedes the payloads that are not
// copied yet, so that files do not overlap.
void CheckpointWriter::add_blob_placeholder(rocksdb::WriteBatch& batch, const StorageState& state) const {
  const std::vector<LsnRange>& ranges = state.log_payload_ranges;
  const Lsn lsn = ranges.empty() ? state.position.lsn : Lsn{ranges.front().begin - Lsn{1}};
  batch.Put(families_[kPayloadFamilyIndex], encode_payload_key(lsn) + '\0', "-");
}

// A copy would fail to link those that are deleted.
Result<> CheckpointWriter::drop_unreferenced_blob_files() {
  rocksdb::ColumnFamilyMetaData family;
  database_.GetColumnFamilyMetaData(families_[kPayloadFamilyIndex], &family);
  return has_unreferenced_blob_files(family) ? flush_blob_placeholder() : Result<>{};
}

Result<> CheckpointWriter::flush_blob_placeholder() {
  rocksdb::WriteBatch batch;
  add_blob_placeholder(batch, get_stored_header().state);
  return flush_batch(std::move(batch), get_stored_header());
}

Result<StorageState> CheckpointWriter::create_copy(const std::filesystem::path& directory,
                                                   const std::function<Result<>()>& link_files) {
  const std::lock_guard lock(commit_mutex_);
  SITELOG_RETURN_IF_ERROR(link_files());
  if (const Result<> linked = filter_files_.link_files(directory); !linked)
    spdlog::warn("the checkpoint lacks the transfer id filter: {}", linked.error().message);
  return get_stored_header().state;
}

std::shared_ptr<const PartitionIndex> CheckpointWriter::get_partition_index() const {
  const std::lock_guard lock(state_mutex_);
  return partitions_;
}

CheckpointHeader CheckpointWriter::get_stored_header() const {
  const std::lock_guard lock(state_mutex_);
  return stored_header_;
}

}  // namespace sitelog::store
