#include "node/archive/checkpoint_service.h"

namespace sitelog::node {

void CheckpointService::handle_tick(bool is_space_low, const LsnRanges& unrepairable_log) {
  std::map<std::string, std::optional<archive::BranchId>> branches;
  for (const ArchiveService::ActiveUpload& upload : archive_.list_active_uploads()) {
    uploaders_.try_emplace(upload.location.site, upload.location.store, disk_, origin_, database_, interval_);
    if (!is_space_low) branches[upload.location.site] = upload.branch;
  }
  for (auto& [site, uploader] : uploaders_) {
    uploader.set_unrepairable_log(unrepairable_log);
    uploader.set_branch(branches[site]);
    archive_.set_checkpoint_time(site, uploader.get_checkpoint_time_ms());
  }
}

}  // namespace sitelog::node
