#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <thread>

#include "env/file_system.h"
#include "node/storage/node_storage.h"

namespace sitelog::node {

// The thread that overwrites and syncs one block in a directory, so that a node notices a hung disk to which
// it writes nothing else.
class DiskProbe {
 public:
  enum class Target : std::uint8_t {
    kLog,    // Probed only while no log is flushed.
    kState,  // Probed less often, but also under load: a flush says nothing about this volume.
  };

  // The references must outlive this object. The destructor waits for a pending call.
  DiskProbe(env::FileSystem& file_system, const std::filesystem::path& directory, const NodeStorage& storage,
            Target target = Target::kLog);

  // Any thread. Returns a unique number of the file call that has not completed, if there is one. A write
  // that fails stays pending until a repetition succeeds, unless it found the disk of the log full.
  std::optional<std::uint64_t> get_pending_call() const;

 private:
  void run(const std::stop_token& stop_token);
  bool is_disk_fault(const Error& error) const;
  Result<> probe_disk(bool is_retry);
  Result<> probe_allocation();

  env::FileSystem& file_system_;
  const std::filesystem::path directory_;
  const NodeStorage& storage_;
  const Target target_;
  std::atomic<std::uint64_t> pending_call_ = 0;  // 0 if there is none.
  std::uint64_t call_count_ = 0;                 // This member and the next two belong to the thread.
  std::array<std::shared_ptr<env::File>, 2> files_;
  std::size_t file_index_ = 0;  // Changes after each failure, so that one bad block is no failed disk.
  std::jthread thread_;
};

}  // namespace sitelog::node
