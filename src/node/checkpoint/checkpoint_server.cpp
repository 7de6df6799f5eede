#include "node/checkpoint/checkpoint_server.h"

#include <xxhash.h>

#include <algorithm>
#include <asio/post.hpp>
#include <atomic>
#include <fstream>
#include <vector>

#include "base/system.h"
#include "log/propagate_error.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kThreadCount = 4;
// Long enough for the caller to restart on the checkpoint and subscribe to the log that follows it.
constexpr Duration kIdleTimeout = std::chrono::seconds(60);
constexpr Duration kExpiryInterval = std::chrono::seconds(1);

}  // namespace

struct CheckpointServer::Checkpoint {
  ~Checkpoint() {
    std::error_code ignored;
    std::filesystem::remove_all(store_path, ignored);
  }

  void add_file(std::string_view directory, const std::filesystem::path& path, std::uint64_t byte_count,
                bool is_immutable) {
    CheckpointFile& file = *manifest.add_files();
    file.set_path(directory / path.filename());
    file.set_byte_count(byte_count);
    file.set_is_immutable(is_immutable);
    source_paths.push_back(path);
  }

  log::Log::Pin log_pin;
  std::filesystem::path store_path;
  CheckpointManifest manifest;
  std::vector<std::filesystem::path> source_paths;  // By file index.
  std::atomic<TimePoint> access_time = std::chrono::steady_clock::now();
};

CheckpointServer::CheckpointServer(DataDirectory& directory)
    : directory_(directory),
      root_path_(directory.get_path() / "checkpoints"),
      pool_(kThreadCount),
      expiry_timer_(pool_) {
  std::filesystem::remove_all(root_path_);
  schedule_expiry();
}

CheckpointServer::~CheckpointServer() {
  pool_.stop();
  pool_.join();
}

void CheckpointServer::schedule_expiry() {
  expiry_timer_.expires_after(kExpiryInterval);
  expiry_timer_.async_wait([this](const asio::error_code& /*error*/) {
    const TimePoint now = std::chrono::steady_clock::now();
    // A checkpoint holds on to files, so it gives way before the disk stops this node.
    const bool is_disk_full = directory_.get_storage().is_disk_full();
    const std::lock_guard lock(mutex_);
    std::erase_if(checkpoints_, [&](const auto& entry) {
      return is_disk_full || now - entry.second->access_time.load() > kIdleTimeout;
    });
    schedule_expiry();
  });
}

Result<std::shared_ptr<CheckpointServer::Checkpoint>> CheckpointServer::create_checkpoint() try {
  log::Log& log = directory_.get_storage().get_log();
  auto checkpoint = std::make_shared<Checkpoint>();
  CheckpointManifest& manifest = checkpoint->manifest;
  manifest.set_checkpoint_id(make_random_id());
  checkpoint->log_pin = log.pin_segments();
  checkpoint->store_path = root_path_ / std::to_string(manifest.checkpoint_id());
  std::filesystem::create_directories(root_path_);
  const auto state = directory_.get_store().create_checkpoint(checkpoint->store_path);
  SITELOG_RETURN_IF_ERROR(state);
  manifest.set_epoch(get_number(state->position.epoch));
  manifest.set_lsn(state->position.lsn.get_offset());
  // RocksDB never reuses the number of a live file within one identity.
  if (!(std::ifstream(directory_.get_path() / "store" / "IDENTITY") >> *manifest.mutable_store_id())) {
    return make_error("cannot read the store's IDENTITY file");
  }

  for (const auto& entry : std::filesystem::directory_iterator(checkpoint->store_path)) {
    const std::filesystem::path extension = entry.path().extension();
    checkpoint->add_file("store", entry.path(), entry.file_size(),
                         extension == ".sst" || extension == ".blob");
  }
  for (const log::SegmentInfo& segment : log.list_segments()) {
    const std::uint64_t byte_count = std::min(segment.end_lsn, state->position.lsn) - segment.start_lsn;
    if (byte_count != 0) checkpoint->add_file("log", segment.path, byte_count, /*is_immutable=*/true);
  }
  return checkpoint;
} catch (const std::filesystem::filesystem_error& error) {
  return make_error("cannot create a checkpoint: {}", error.what());
}

void CheckpointServer::open_checkpoint(const std::string& caller, const Responder& respond) {
  asio::post(pool_, [this, caller, respond] {
    respond(create_checkpoint().map([&](std::shared_ptr<Checkpoint> checkpoint) {
      NodeResponse response;
      *response.mutable_checkpoint_manifest() = checkpoint->manifest;
      const std::lock_guard lock(mutex_);
      checkpoints_[caller].swap(checkpoint);
      return response;
    }));
  });
}

void CheckpointServer::read_checkpoint(const ReadCheckpointRequest& request, const Responder& respond) {
  asio::post(pool_, [this, request, respond] { respond(read_chunk(request)); });
}

Result<NodeResponse> CheckpointServer::read_chunk(const ReadCheckpointRequest& request) {
  std::shared_ptr<Checkpoint> checkpoint;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [caller, candidate] : checkpoints_) {
      if (candidate->manifest.checkpoint_id() == request.checkpoint_id()) checkpoint = candidate;
    }
  }
  if (!checkpoint || request.file_index() >= checkpoint->source_paths.size()) {
    return make_error("checkpoint {} has expired or has no file {}", request.checkpoint_id(),
                      request.file_index());
  }
  checkpoint->access_time = std::chrono::steady_clock::now();
  const std::uint64_t file_bytes =
      checkpoint->manifest.files(static_cast<int>(request.file_index())).byte_count();
  const std::uint64_t byte_count =
      std::min(kCheckpointChunkBytes, file_bytes - std::min(file_bytes, request.offset()));
  return log::get_posix_file_system()
      .open_file(checkpoint->source_paths[request.file_index()], log::OpenMode::kRead, log::Caching::kDirect)
      .and_then(
          [&](const std::shared_ptr<log::File>& file) { return file->read(request.offset(), byte_count); })
      .map([](const SharedBytes& bytes) {
        NodeResponse response;
        response.mutable_checkpoint_chunk()->set_data(bytes.data(), bytes.size());
        response.mutable_checkpoint_chunk()->set_checksum(XXH3_64bits(bytes.data(), bytes.size()));
        return response;
      });
}

}  // namespace sitelog::node
