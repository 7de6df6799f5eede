#pragma once

#include <map>

#include "node/archive/archive_service.h"
#include "node/archive/checkpoint_uploader.h"

namespace sitelog::node {

// Runs a CheckpointUploader for each location. Use it on the core thread.
class CheckpointService {
 public:
  // The references must outlive the service. Call ArchiveService::cancel_requests before destroying it.
  CheckpointService(ArchiveService& archive, const replication::CopyDisk& disk,
                    replication::CopyOrigin origin, Duration interval)
      : archive_(archive), disk_(disk), origin_(std::move(origin)), interval_(interval) {}

  // Low disk space cancels the uploads, because a checkpoint keeps files that compactions have replaced.
  void handle_tick(const CheckpointConditions& conditions);

 private:
  ArchiveService& archive_;
  const replication::CopyDisk& disk_;
  const replication::CopyOrigin origin_;
  const Duration interval_;
  std::map<std::string, CheckpointUploader> uploaders_;  // By site.
};

}  // namespace sitelog::node
