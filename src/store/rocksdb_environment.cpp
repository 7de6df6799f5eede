#include "store/rocksdb_environment.h"

#include <rocksdb/file_system.h>

#include <atomic>

#include "base/check.h"
#include "base/scheduling.h"
#include "store/read_batch.h"

namespace sitelog::store {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::size_t kWriteBackBytes = 256 * kKiB;
// Each piece waits behind a flush of the log, so small ones limit the store on a disk with slow flushes.
constexpr std::size_t kBacklogWriteBackBytes = 4 * kMiB;
constexpr Duration kBacklogDuration = std::chrono::seconds(1);

std::atomic<TimePoint>& get_backlog_end_time() {
  static std::atomic<TimePoint> end_time;
  return end_time;
}

void check_sync(const IOStatus& status) {
  SITELOG_CHECK(status.ok(), "cannot sync a file of the store: {}", status.ToString());
}

class StoreFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::Append;
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  // With strict_bytes_per_sync, RangeSync first waits for the previous piece.
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options, IODebugContext* context) override {
    IOStatus status;
    for (std::string_view bytes = data.ToStringView(); !bytes.empty() && status.ok();) {
      const std::string_view piece = bytes.substr(0, kWriteBackBytes - size_ % kWriteBackBytes);
      bytes.remove_prefix(piece.size());
      size_ += piece.size();
      status = target()->Append(piece, options, context);
      if (!status.ok() || size_ % kWriteBackBytes != 0) continue;
      const std::uint64_t dirty_bytes = size_ - write_back_offset_;
      if (dirty_bytes < get_write_back_bytes(std::chrono::steady_clock::now())) continue;
      // RangeSync consumes a write-back error, after which Sync would succeed.
      check_sync(target()->RangeSync(write_back_offset_, dirty_bytes, options, context));
      write_back_offset_ = size_;
    }
    return status;
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    check_sync(target()->Sync(options, context));
    return IOStatus::OK();
  }

 private:
  std::uint64_t size_ = 0;
  std::uint64_t write_back_offset_ = 0;
};

class StoreFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  StoreFileSystem() : FileSystemWrapper(ReadBatch::wrap_file_system(Default())) {}

  const char* Name() const override { return "StoreFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext* context) override {
    IOStatus status = FileSystemWrapper::NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<StoreFile>(std::move(*file));
    return status;
  }
};

class PriorityListener final : public rocksdb::EventListener {
 public:
  void OnFlushBegin(rocksdb::DB*, const rocksdb::FlushJobInfo&) override { lower_thread_priority(); }
  void OnCompactionBegin(rocksdb::DB*, const rocksdb::CompactionJobInfo&) override {
    lower_thread_priority();
  }
};

}  // namespace

rocksdb::Env* get_rocksdb_environment() {
  static const std::unique_ptr<rocksdb::Env> environment =
      rocksdb::NewCompositeEnv(std::make_shared<StoreFileSystem>());
  return environment.get();
}

void report_apply_backlog(TimePoint now) { get_backlog_end_time() = now + kBacklogDuration; }

std::size_t get_write_back_bytes(TimePoint now) {
  return now < get_backlog_end_time().load() ? kBacklogWriteBackBytes : kWriteBackBytes;
}

std::shared_ptr<rocksdb::EventListener> make_priority_listener() {
  return std::make_shared<PriorityListener>();
}

}  // namespace sitelog::store
