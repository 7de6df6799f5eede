#include "node/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "base/system.h"
#include "node/checkpoint/rebuild.h"
#include "node/identity_file.h"
#include "store/rocksdb_storage.h"

namespace sitelog::node {

DataDirectory::Lock::Lock(const std::filesystem::path& directory) {
  get_or_throw(log::get_posix_file_system().create_directory(directory));
  const std::filesystem::path path = directory / "lock";
  descriptor_ = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor_ < 0)
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  if (flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
    close(descriptor_);
    throw std::runtime_error(
        fmt::format("another process is using the data directory {}", directory.string()));
  }
}

DataDirectory::Lock::~Lock() { close(descriptor_); }

DataDirectory::DataDirectory(const config::StorageConfig& config, std::filesystem::path path)
    : path_(std::move(path)), lock_(path_) {
  install_rebuilt_data(path_);
  const std::filesystem::path identity_path = path_ / "identity";
  const bool is_original = has_valid_identity(identity_path);
  const bool is_copy = !is_original && std::filesystem::exists(path_ / "state");
  open(config, is_copy ? "its data directory is a copy" : "");
  if (!is_original) write_identity(identity_path);
}

void DataDirectory::open(const config::StorageConfig& config, const std::string& suspect_reason) {
  const NodeStorage::Options options{
      .directory = path_,
      .log = {.segment_bytes = config.segment_bytes},
      .database = {.tail_bytes = config.memory_bytes / 8,
                   .keep_payloads_in_log = config.payload_storage == config::PayloadStorage::kLog},
      .suspect_reason = suspect_reason};
  while (!storage_) {
    store_ = get_or_throw(store::open_rocksdb_storage(
        {.directory = path_ / "store", .memory_bytes = config.memory_bytes / 4 * 3}));
    auto result = get_or_throw(NodeStorage::open(log::get_posix_file_system(), *store_, options));
    if (const auto* reset = std::get_if<NodeStorage::NeedsReset>(&result)) {
      store_.reset();
      move_data_aside(reset->reason);
    } else {
      storage_ = std::move(std::get<std::unique_ptr<NodeStorage>>(result));
    }
  }
}

// After a crash between the renames, the next open finds the remaining half unusable too.
void DataDirectory::move_data_aside(const std::string& reason) {
  log::FileSystem& file_system = log::get_posix_file_system();
  const std::filesystem::path aside_path = path_ / fmt::format("aside-{}", get_unix_time_ms());
  spdlog::error("moving the log and the store to {}, which an operator may delete: {}", aside_path.string(),
                reason);
  get_or_throw(file_system.create_directory(aside_path));
  for (const char* name : {"store", "log"}) {
    std::filesystem::rename(path_ / name, aside_path / name);
    get_or_throw(file_system.sync_directory(aside_path));
    get_or_throw(file_system.sync_directory(path_));
  }
}

}  // namespace sitelog::node
