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

// The thread that overwrites and syncs one block beside the log while no log is flushed, so that an idle or
// rebuilding node notices a hung disk too.
class DiskProbe {
 public:
  // The references must outlive this object. The destructor waits for a pending call.
  DiskProbe(env::FileSystem& file_system, const std::filesystem::path& log_directory,
            const NodeStorage& storage);

  // Any thread. Returns a unique number of the file call that has not completed, if there is one. A write
  // that fails for another reason than a full disk stays pending until a repetition succeeds.
  std::optional<std::uint64_t> get_pending_call() const;

 private:
  void run(const std::stop_token& stop_token);
  Result<> probe_disk();

  env::FileSystem& file_system_;
  const std::filesystem::path log_directory_;
  const NodeStorage& storage_;
  std::atomic<std::uint64_t> pending_call_ = 0;  // 0 if there is none.
  std::uint64_t call_count_ = 0;                 // This member and the next two belong to the thread.
  std::array<std::shared_ptr<env::File>, 2> files_;
  std::size_t file_index_ = 0;  // Changes after each failure, so that one bad block is no failed disk.
  std::jthread thread_;
};

}  // namespace sitelog::node
