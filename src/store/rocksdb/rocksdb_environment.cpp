#include "store/rocksdb/rocksdb_environment.h"

#include <rocksdb/file_system.h>

#include <filesystem>
#include <optional>
#include <thread>

#include "base/check.h"
#include "base/scheduling.h"
#include "base/system.h"
#include "base/types.h"
#include "store/rocksdb/read_batch.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::size_t kWriteBackBytes = 256 * kKiB;

// The last job that this thread began, if it is paced. Without subcompactions, one thread calls the listeners
// of a job and writes its files.
thread_local std::optional<BackgroundPacer::Job> paced_compaction;

class StoreFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::Append;

  StoreFile(std::unique_ptr<rocksdb::FSWritableFile> file, const std::filesystem::path& path)
      : FSWritableFileOwnerWrapper(std::move(file)),
        is_table_(path.extension() == ".sst"),
        is_checkpoint_(path.parent_path().extension() == ".tmp") {}

  // With strict_bytes_per_sync, RangeSync first waits for the previous piece.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    IOStatus status;
    for (std::string_view bytes = data.ToStringView(); !bytes.empty() && status.ok();) {
      const std::string_view piece = bytes.substr(0, kWriteBackBytes - size_ % kWriteBackBytes);
      bytes.remove_prefix(piece.size());
      size_ += piece.size();
      status = target()->Append(piece, options, context);
      // RangeSync consumes a write-back error, after which Sync would succeed.
      if (status.ok() && size_ % kWriteBackBytes == 0)
        status = check_sync(target()->RangeSync(size_ - kWriteBackBytes, kWriteBackBytes, options, context));
      if (is_table_ && paced_compaction)
        std::this_thread::sleep_for(paced_compaction->add_progress(piece.size(), get_time()));
    }
    return status;
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return check_sync(target()->Sync(options, context));
  }

 private:
  IOStatus check_sync(IOStatus status) const {
    SITELOG_CHECK(status.ok() || is_checkpoint_, "cannot sync a file of the store: {}", status.ToString());
    return status;
  }

  const bool is_table_;  // A compaction also writes the manifest, for which batches wait.
  const bool
      is_checkpoint_;  // RocksDB builds a checkpoint in DIRECTORY.tmp, and removes that after an error.
  std::uint64_t size_ = 0;
};

class StoreFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  StoreFileSystem() : FileSystemWrapper(ReadBatch::wrap_file_system(Default())) {}

  const char* Name() const override { return "StoreFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) override {
    IOStatus status = FileSystemWrapper::NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<StoreFile>(std::move(*file), path);
    return status;
  }
};

class SchedulingListener final : public rocksdb::EventListener {
 public:
  explicit SchedulingListener(std::shared_ptr<const BackgroundPacer> pacer) : pacer_(std::move(pacer)) {}

  void OnFlushBegin(rocksdb::DB*, const rocksdb::FlushJobInfo&) override {
    lower_thread_priority();
    paced_compaction.reset();
  }

  void OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo& info) override {
    lower_thread_priority();
    paced_compaction.reset();
    for (const KeySpaceInfo& space : kKeySpaces) {
      if (space.is_tiered() && info.cf_name == space.family_name)
        paced_compaction.emplace(pacer_, space.space, get_time());
    }
  }

 private:
  const std::shared_ptr<const BackgroundPacer> pacer_;
};

}  // namespace

rocksdb::Env* get_rocksdb_environment() {
  static const std::unique_ptr<rocksdb::Env> environment =
      rocksdb::NewCompositeEnv(std::make_shared<StoreFileSystem>());
  return environment.get();
}

std::shared_ptr<rocksdb::EventListener> make_scheduling_listener(
    std::shared_ptr<const BackgroundPacer> pacer) {
  return std::make_shared<SchedulingListener>(std::move(pacer));
}

}  // namespace sitelog::store
