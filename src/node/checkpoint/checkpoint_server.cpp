#include "node/checkpoint/checkpoint_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <asio/post.hpp>
#include <thread>
#include <utility>

#include "node/checkpoint/committed_log.h"
#include "node/checkpoint/rebuild_directory.h"
#include "node/log_retention.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kThreadCount = 4;
constexpr Duration kExpiryInterval = std::chrono::seconds(1);
constexpr Duration kPauseThreshold = std::chrono::seconds(10);
constexpr Duration kApplyTimeout = std::chrono::seconds(15);
constexpr Duration kApplyPollInterval = std::chrono::milliseconds(20);
// A rebuild's checkpoint survives low disk space if removing it would free less than this part of
// `min_free_bytes`.
constexpr std::uint64_t kNegligibleSpaceDivisor = 4;

}  // namespace

CheckpointServer::CheckpointServer(const config::StorageConfig& config, DataDirectory& directory)
    : config_(config), directory_(directory), pool_(kThreadCount), expiry_timer_(pool_) {
  std::error_code ignored;
  for (const auto& entry :
       std::filesystem::directory_iterator(Checkpoint::get_root_path(directory), ignored)) {
    if (const auto checkpoint = Checkpoint::load(directory, entry.path()))
      checkpoints_[checkpoint->get_caller()] = checkpoint;
  }
  schedule_expiry();
}

CheckpointServer::~CheckpointServer() {
  is_stopping_ = true;
  pool_.stop();
  pool_.join();
  for (const auto& [caller, checkpoint] : checkpoints_) {
    if (checkpoint->is_for_rebuild()) checkpoint->keep_files();
  }
}

void CheckpointServer::schedule_expiry() {
  expiry_timer_.expires_after(kExpiryInterval);
  expiry_timer_.async_wait([this](const asio::error_code& /*error*/) {
    // After a pause of this process, the receivers get one interval to resume.
    if (std::chrono::steady_clock::now() - expiry_timer_.expiry() < kPauseThreshold)
      remove_expired_checkpoints();
    schedule_expiry();
  });
}

void CheckpointServer::remove_expired_checkpoints() {
  std::unique_lock lock(mutex_);
  const CheckpointMap checkpoints = checkpoints_;
  lock.unlock();
  for (const auto& [caller, checkpoint] : checkpoints) {
    const bool needs_space = is_space_low() && (!checkpoint->is_for_rebuild() ||
                                                checkpoint->measure_exclusive_bytes() >
                                                    config_.min_free_bytes / kNegligibleSpaceDivisor);
    if (needs_space) spdlog::warn("removing the checkpoint of {} to free disk space", caller);
    if (needs_space || checkpoint->has_expired(std::chrono::steady_clock::now()))
      remove_checkpoint(checkpoint);
  }
}

bool CheckpointServer::is_space_low() const { return is_space_low_for_copy(config_, directory_.get_path()); }

Lsn CheckpointServer::get_pinned_lsn(Lsn retain_lsn) const {
  Lsn pinned_lsn = Lsn::max();
  std::unique_lock lock(mutex_);
  for (const auto& [caller, checkpoint] : checkpoints_)
    pinned_lsn = std::min(pinned_lsn, checkpoint->get_pinned_lsn(retain_lsn));
  lock.unlock();
  return pinned_lsn == Lsn::max() || is_space_low() ? Lsn::max() : pinned_lsn;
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

Result<NodeResponse> CheckpointServer::create_checkpoint(const std::string& caller,
                                                         const OpenCheckpointRequest& request) {
  SITELOG_RETURN_IF_ERROR(wait_until_applied(Lsn{request.min_lsn()}));
  if (is_space_low()) return make_error("this node has less than twice min_free_bytes of free disk space");
  const auto checkpoint =
      Checkpoint::create(directory_, caller, request.has_rebuild_history_id(), config_.min_log_bytes);
  SITELOG_RETURN_IF_ERROR(checkpoint);
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Checkpoint> previous = std::exchange(checkpoints_[caller], *checkpoint);
  lock.unlock();
  if ((*checkpoint)->is_for_rebuild()) (*checkpoint)->unpin_whole_log();
  NodeResponse response;
  *response.mutable_checkpoint_manifest() = (*checkpoint)->get_manifest();
  return response;
}

void CheckpointServer::open_checkpoint(const std::string& caller, const OpenCheckpointRequest& request,
                                       const Responder& respond) {
  asio::post(pool_, [this, caller, request, respond] { respond(create_checkpoint(caller, request)); });
}

void CheckpointServer::renew_checkpoint(const RenewCheckpointRequest& request, const Responder& respond) {
  asio::post(pool_, [this, request, respond] {
    const std::shared_ptr<Checkpoint> checkpoint = find_checkpoint(request.checkpoint_id(), 0);
    if (checkpoint) checkpoint->renew(request);
    NodeResponse response;
    response.set_is_checkpoint_open(checkpoint != nullptr);
    respond(response);
  });
}

void CheckpointServer::close_checkpoint(const CloseCheckpointRequest& request, const Responder& respond) {
  asio::post(pool_, [this, request, respond] {
    if (const auto checkpoint = find_checkpoint(request.checkpoint_id(), request.damaged_file_index())) {
      if (request.has_damaged_file_index())
        checkpoint->verify_file(static_cast<int>(request.damaged_file_index()));
      remove_checkpoint(checkpoint);
    }
    respond(NodeResponse());
  });
}

std::shared_ptr<Checkpoint> CheckpointServer::find_checkpoint(std::uint64_t checkpoint_id,
                                                              std::uint32_t file_index) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [caller, checkpoint] : checkpoints_) {
    const CheckpointManifest& manifest = checkpoint->get_manifest();
    if (manifest.checkpoint_id() == checkpoint_id && std::cmp_less(file_index, manifest.files_size()))
      return checkpoint;
  }
  return nullptr;
}

void CheckpointServer::remove_checkpoint(const std::shared_ptr<Checkpoint>& checkpoint) {
  const std::lock_guard lock(mutex_);
  std::erase_if(checkpoints_, [&](const auto& entry) { return entry.second == checkpoint; });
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
  const auto file_index = static_cast<int>(request.file_index());
  return checkpoint->read_chunk(file_index, request.offset()).or_else([&](const Error&) {
    checkpoint->verify_file(file_index);
    remove_checkpoint(checkpoint);
  });
}

void CheckpointServer::send_store_id(const Responder& respond) {
  asio::post(pool_, [this, respond] {
    respond(read_store_id(directory_).map([](const std::string& store_id) {
      NodeResponse response;
      response.set_store_id(store_id);
      return response;
    }));
  });
}

void CheckpointServer::list_log(const ListLogRequest& request, Lsn committed_lsn, const Responder& respond) {
  asio::post(pool_, [this, request, committed_lsn, respond] {
    log::Log::KeepPredicate should_list;
    if (request.omits_trimmable())
      should_list = make_keep_predicate(directory_.get_store().get_applied_state(), /*min_bytes=*/0);
    respond(list_committed_log(directory_.get_storage().get_log(), committed_lsn, request, should_list));
  });
}

void CheckpointServer::read_log_chunk(const ReadLogChunkRequest& request, Lsn committed_lsn,
                                      const Responder& respond) {
  asio::post(pool_, [this, request, committed_lsn, respond] {
    respond(read_committed_log(directory_.get_storage().get_log(), committed_lsn, request));
  });
}

}  // namespace sitelog::node
