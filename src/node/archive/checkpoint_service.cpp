#include "node/archive/checkpoint_service.h"

namespace sitelog::node {

void CheckpointService::handle_tick(const CheckpointConditions& conditions) {
  for (const CheckpointTarget& target : archive_.list_checkpoint_targets()) {
    CheckpointUploader& uploader =
        uploaders_.try_emplace(target.location.site, disk_, origin_, interval_).first->second;
    uploader.update(target, conditions);
    archive_.set_checkpoint_progress(target.location.site, uploader.get_progress());
  }
}

}  // namespace sitelog::node
