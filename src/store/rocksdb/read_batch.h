// Overlaps the disk reads of several RocksDB lookups on one thread. journal/decisions/cold-reads.md has the
// measurements.
#pragma once

#include <rocksdb/file_system.h>

#include <memory>
#include <optional>
#include <vector>

namespace sitelog::store {

// RocksDB 7.8 reads one block at a time and waits for it. Inside try_lookup, a read that would wait fails
// instead, and is queued. complete_reads gives the queue to io_uring, and the repeated lookup gets the bytes.
// Without io_uring, nothing is queued and each lookup waits as usual. Use an object on one thread only.
class ReadBatch {
 public:
  static constexpr std::size_t kMaxLookupCount = 64;  // Between two calls of complete_reads.

  // Returns `base` with the interception that this class needs.
  static std::shared_ptr<rocksdb::FileSystem> wrap_file_system(
      const std::shared_ptr<rocksdb::FileSystem>& base);

  // Returns whether this thread can use io_uring.
  static bool is_supported();

  // Calls `lookup`. If that queued a read, returns false, and the lookup's result must be discarded.
  template <class Lookup>
  bool try_lookup(const Lookup& lookup) {
    const LookupScope scope(*this);
    lookup();
    return lookup_state_ != LookupState::kQueuedRead;
  }

  // Blocks until the queued reads have ended. The lookup repeats a failed one, and so gets its error.
  void complete_reads();

 private:
  class Descriptor;
  class File;
  class FileSystem;

  enum class LookupState : std::uint8_t { kMayQueueRead, kQueuedRead, kMustWait };

  struct LookupScope {
    explicit LookupScope(ReadBatch& batch);
    LookupScope(const LookupScope&) = delete;
    LookupScope& operator=(const LookupScope&) = delete;
    ~LookupScope();
  };

  struct Read {
    std::shared_ptr<const Descriptor> descriptor;  // RocksDB may close the file between two attempts.
    std::uint64_t offset = 0;
    std::size_t byte_count = 0;
    std::shared_ptr<char> buffer;
    bool has_succeeded = false;
  };

  // Returns nullopt if the caller must read the file itself.
  std::optional<rocksdb::IOStatus> intercept_read(const File& file, std::uint64_t offset,
                                                  std::size_t byte_count, char* output);

  std::vector<Read> reads_;
  std::size_t completed_count_ = 0;  // The other reads are queued.
  LookupState lookup_state_ = LookupState::kMustWait;
};

}  // namespace sitelog::store
