#pragma once

#include <rocksdb/db.h>

#include <future>
#include <list>
#include <span>

#include "store/checkpoint/checkpoint_buffer.h"
#include "store/partitions/partition_index.h"
#include "store/rocksdb/rocksdb_storage.h"
#include "store/rocksdb/transfer_filter.h"

namespace sitelog::store {

// What each checkpoint writes together with its rows.
struct CheckpointHeader {
  StorageState state;
  std::uint64_t checkpoint_id = 0;

  FilterPosition get_filter_position() const { return {checkpoint_id, state.position.lsn}; }
  bool operator==(const CheckpointHeader&) const = default;
};

// Returns the header that the table files hold.
Result<CheckpointHeader> read_durable_header(rocksdb::DB& database, const CorruptionHandler& on_corruption);

// The only writer of rows to RocksDB. A large generation becomes one sorted file for each column family, and
// these are ingested together. A small one, and one that needs blob files, is one write and one atomic flush.
// So the memtables are empty between checkpoints. journal/decisions/rocksdb-tuning.md compares the two paths.
//
// One thread at a time may write. The other functions are thread-safe.
class CheckpointWriter {
 public:
  // The references and the families must outlive the object.
  struct Dependencies {
    rocksdb::DB& database;
    std::span<rocksdb::ColumnFamilyHandle* const> families;  // Those of Schema::families.
    const RocksDbOptions& options;
    std::shared_ptr<const BackgroundPacer> pacer;
  };

  // The last three come from read_durable_header, load_filter_seed and load_partition_index.
  CheckpointWriter(Dependencies dependencies, const CheckpointHeader& header, std::uint64_t filter_seed,
                   std::shared_ptr<const PartitionIndex> partitions);

  // See CheckpointBuffer::Callbacks. `generation` starts at the stored state.
  Result<> write_checkpoint(const Generation& generation, const CheckpointBuffer::PacingFunction& pace);

  // If the checkpoint of `generation` will be a flush, copies its rows for that on another thread. The copy
  // then overlaps the previous flush. Does not block.
  void prepare_checkpoint(const Generation& generation);

  // Call it before the first checkpoint. See has_unreferenced_blob_files.
  Result<> drop_unreferenced_blob_files();

  // Calls `link_files`, which creates `directory`, between two checkpoints, and adds the transfer id filter.
  // Returns the state of that copy.
  Result<StorageState> create_copy(const std::filesystem::path& directory,
                                   const std::function<Result<>()>& link_files);

  const TransferFilter& get_transfer_filter() const { return transfer_filter_; }
  // Lists the partitions of every checkpoint whose write_checkpoint has returned.
  std::shared_ptr<const PartitionIndex> get_partition_index() const;

 private:
  // The sorted rows of one file.
  struct FileRows {
    std::size_t family_index = 0;
    std::vector<PendingRow> rows;
    std::string key_prefix;
  };
  // The rows and payloads of one flush.
  struct FlushRows {
    rocksdb::WriteBatch batch;
    std::vector<std::uint64_t> id_hashes;
  };
  struct PreparedFlush {
    Generation generation;
    std::future<FlushRows> rows;
  };
  // Makes the prepared rows durable, atomically.
  using CommitFunction = std::function<Result<>()>;

  std::vector<FileRows> merge_rows(const Generation& generation, std::size_t min_partition_row_count) const;
  bool should_ingest(const Generation& generation) const;
  std::vector<std::uint64_t> hash_ids(std::span<const FileRows> files) const;
  Result<> ingest_rows(const Generation& generation, const CheckpointHeader& header,
                       const CheckpointBuffer::PacingFunction& pace);
  FlushRows copy_flush_rows(const Generation& generation) const;
  FlushRows take_flush_rows(const Generation& generation);
  Result<> flush_rows(const Generation& generation, const CheckpointHeader& header);
  Result<> flush_batch(rocksdb::WriteBatch batch, const CheckpointHeader& header);
  Result<> commit_checkpoint(const CheckpointHeader& header, std::span<const std::uint64_t> id_hashes,
                             const CommitFunction& commit);
  bool needs_blob_placeholder(const Generation& generation) const;
  Result<> flush_blob_placeholder();
  void add_blob_placeholder(rocksdb::WriteBatch& batch, const StorageState& state) const;
  CheckpointHeader get_stored_header() const;

  rocksdb::DB& database_;
  const std::span<rocksdb::ColumnFamilyHandle* const> families_;
  const RocksDbOptions& options_;

  std::mutex commit_mutex_;         // Held while the stored rows change.
  mutable std::mutex state_mutex_;  // Guards the next two.
  CheckpointHeader stored_header_;
  std::shared_ptr<const PartitionIndex> partitions_;
  FilterFiles filter_files_;
  TransferFilter transfer_filter_;

  std::mutex prepared_mutex_;
  // At most those of the sealed and the open generation. Its destructor waits for their threads.
  std::list<PreparedFlush> prepared_flushes_;
};

}  // namespace sitelog::store
