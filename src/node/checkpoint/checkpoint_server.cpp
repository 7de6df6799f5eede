#include "node/checkpoint/checkpoint_server.h"

#include <xxhash.h>

#include <algorithm>
#include <asio/post.hpp>
#include <atomic>
#include <fstream>
#include <thread>
#include <vector>

#include "base/system.h"
#include "log/segment_file.h"
#include "store/file_verification.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kThreadCount = 4;
// Long enough for the caller to restart on the checkpoint and subscribe to the log that follows it.
constexpr Duration kIdleTimeout = std::chrono::seconds(60);
constexpr Duration kExpiryInterval = std::chrono::seconds(1);
constexpr Duration kApplyTimeout = std::chrono::seconds(15);
constexpr Duration kApplyPollInterval = std::chrono::milliseconds(20);

}  // namespace

struct CheckpointServer::Checkpoint {
  ~Checkpoint() {
    std::error_code ignored;
    std::filesystem::remove_all(store_path, ignored);
  }

  CheckpointFile& add_file(std::string_view directory, const std::filesystem::path& path,
                           std::uint64_t byte_count, bool is_immutable) {
    CheckpointFile& file = *manifest.add_files();
    file.set_path(directory / path.filename());
    file.set_byte_count(byte_count);
    file.set_is_immutable(is_immutable);
    source_paths.push_back(path);
    return file;
  }

  log::Log::Pin log_pin;
  std::filesystem::path store_path;
  CheckpointManifest manifest;
  std::vector<std::filesystem::path> source_paths;  // By file index.
  std::atomic<TimePoint> access_time = std::chrono::steady_clock::now();
};

CheckpointServer::CheckpointServer(const config::StorageConfig& config, DataDirectory& directory)
    : config_(config),
      directory_(directory),
      root_path_(directory.get_path() / "checkpoints"),
      pool_(kThreadCount),
      expiry_timer_(pool_) {
  std::filesystem::remove_all(root_path_);
  schedule_expiry();
}

CheckpointServer::~CheckpointServer() {
  is_stopping_ = true;
  pool_.stop();
  pool_.join();
}

void CheckpointServer::schedule_expiry() {
  expiry_timer_.expires_after(kExpiryInterval);
  expiry_timer_.async_wait([this](const asio::error_code& /*error*/) {
    const TimePoint now = std::chrono::steady_clock::now();
    const bool must_release = is_space_low();
    std::vector<std::shared_ptr<Checkpoint>> expired;  // Their files are removed after the lock is released.
    const std::lock_guard lock(mutex_);
    std::erase_if(checkpoints_, [&](const auto& entry) {
      const bool has_expired = must_release || now - entry.second->access_time.load() > kIdleTimeout;
      if (has_expired) expired.push_back(entry.second);
      return has_expired;
    });
    schedule_expiry();
  });
}

// A checkpoint keeps files from being removed, so it is released before `min_free_bytes` stops this node.
bool CheckpointServer::is_space_low() const {
  std::error_code ignored;
  return std::filesystem::space(directory_.get_path(), ignored).available < 2 * config_.min_free_bytes;
}

Result<> CheckpointServer::wait_until_applied(Lsn lsn) const {
  const TimePoint deadline = std::chrono::steady_clock::now() + kApplyTimeout;
  while (directory_.get_storage().get_database().get_applied_position().lsn < lsn) {
    if (is_stopping_ || std::chrono::steady_clock::now() >= deadline)
      return make_error("this node has not applied the log up to lsn={}", lsn);
    std::this_thread::sleep_for(kApplyPollInterval);
  }
  return {};
}

Result<std::shared_ptr<CheckpointServer::Checkpoint>> CheckpointServer::create_checkpoint() try {
  if (is_space_low()) return make_error("this node has less than twice min_free_bytes of free disk space");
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
    const auto time = std::chrono::file_clock::to_sys(entry.last_write_time());
    checkpoint
        ->add_file("store", entry.path(), entry.file_size(), extension == ".sst" || extension == ".blob")
        .set_modification_time_ns(std::chrono::nanoseconds(time.time_since_epoch()).count());
  }
  for (const log::SegmentInfo& segment : log.list_segments()) {
    // An empty last segment tells the receiver where the log ends if the one before it was trimmed.
    if (segment.start_lsn > state->position.lsn) break;
    const std::uint64_t byte_count = std::min(segment.end_lsn, state->position.lsn) - segment.start_lsn;
    checkpoint->add_file("log", segment.path, byte_count, /*is_immutable=*/true);
  }
  return checkpoint;
} catch (const std::filesystem::filesystem_error& error) {
  return make_error("cannot create a checkpoint: {}", error.what());
}

void CheckpointServer::open_checkpoint(const std::string& caller, const OpenCheckpointRequest& request,
                                       const Responder& respond) {
  asio::post(pool_, [this, caller, request, respond] {
    auto created = wait_until_applied(Lsn{request.min_lsn()}).and_then([&] { return create_checkpoint(); });
    respond(std::move(created).map([&](std::shared_ptr<Checkpoint> checkpoint) {
      NodeResponse response;
      *response.mutable_checkpoint_manifest() = checkpoint->manifest;
      const std::lock_guard lock(mutex_);
      checkpoints_[caller].swap(checkpoint);
      return response;
    }));
  });
}

void CheckpointServer::close_checkpoint(const CloseCheckpointRequest& request, const Responder& respond) {
  asio::post(pool_, [this, request, respond] {
    if (const auto checkpoint = find_checkpoint(request.checkpoint_id(), request.damaged_file_index())) {
      if (request.has_damaged_file_index()) verify_file(*checkpoint, request.damaged_file_index());
      const std::lock_guard lock(mutex_);
      std::erase_if(checkpoints_, [&](const auto& entry) { return entry.second == checkpoint; });
    }
    respond(NodeResponse());
  });
}

void CheckpointServer::verify_file(const Checkpoint& checkpoint, std::uint32_t file_index) {
  const std::filesystem::path& path = checkpoint.source_paths[file_index];
  if (const auto name = log::parse_segment_name(path.filename().native())) {
    directory_.get_storage().get_log().report_damage(name->start_lsn);
  } else {
    std::ignore = store::verify_store_file(path, path.extension(), [&](const std::string& description) {
      directory_.report_store_corruption(description);
    });
  }
}

std::shared_ptr<CheckpointServer::Checkpoint> CheckpointServer::find_checkpoint(std::uint64_t checkpoint_id,
                                                                                std::uint32_t file_index) {
  const std::lock_guard lock(mutex_);
  for (const auto& [caller, checkpoint] : checkpoints_) {
    if (checkpoint->manifest.checkpoint_id() == checkpoint_id && file_index < checkpoint->source_paths.size())
      return checkpoint;
  }
  return nullptr;
}

void CheckpointServer::read_checkpoint(const ReadCheckpointRequest& request, const Responder& respond) {
  asio::post(pool_, [this, request, respond] { respond(read_chunk(request)); });
}

Result<NodeResponse> CheckpointServer::read_chunk(const ReadCheckpointRequest& request) {
  const std::shared_ptr<Checkpoint> checkpoint =
      find_checkpoint(request.checkpoint_id(), request.file_index());
  if (!checkpoint) {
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
      .and_then([&](SharedBytes bytes) -> Result<SharedBytes> {
        if (bytes.size() == byte_count) return bytes;
        return make_error("{} ends before offset {}", checkpoint->source_paths[request.file_index()].string(),
                          request.offset() + byte_count);
      })
      .or_else([&](const Error&) { verify_file(*checkpoint, request.file_index()); })
      .map([](const SharedBytes& bytes) {
        NodeResponse response;
        response.mutable_checkpoint_chunk()->set_data(bytes.data(), bytes.size());
        response.mutable_checkpoint_chunk()->set_checksum(XXH3_64bits(bytes.data(), bytes.size()));
        return response;
      });
}

}  // namespace sitelog::node
