#include "archive/upload/location_driver.h"

#include "archive/upload/upload_jobs.h"
#include "base/text.h"
#include "base/timing.h"

namespace sitelog::archive {
namespace {

constexpr Duration kProbeInterval = 5s;
constexpr Duration kErrorProbeInterval = 500ms;

}  // namespace

void LocationDriver::update(const std::string& node_name, const Uploader::Source* source) {
  const ArchiveEntry* entry = source != nullptr ? find_entry(*source->state, location_.site) : nullptr;
  is_assigned_ = entry != nullptr && entry->uploader() == node_name;
  is_id_current_ &= is_assigned_;
  if (is_id_current_ && entry->location_id() == location_id_) {
    uploader_.update(*source, *entry);
  } else if (uploader_.is_running()) {
    uploader_.stop();
  }
  const bool has_error = !access_error_.empty() || uploader_.get_error();
  const Duration interval = has_error                         ? kErrorProbeInterval
                            : is_assigned_ && !is_id_current_ ? kTickInterval
                                                              : kProbeInterval;
  if (!is_probing_ && (probe_time_ == TimePoint{} || host_.get_time() - probe_time_ >= interval))
    start_probe();
}

// Only the uploader creates an id, because a location may ignore the condition of a write.
void LocationDriver::start_probe() {
  is_probing_ = true;
  host_.run_job(
      [store = location_.store, new_id = is_assigned_ ? std::optional(random_()) : std::nullopt] {
        return load_location_id(*store, new_id);
      },
      [this, was_assigned = is_assigned_](const Result<std::string>& id) {
        is_probing_ = false;
        probe_time_ = host_.get_time();
        access_error_ = id ? "" : make_printable(id.error().message);
        if (!id) return;
        if (*id != location_id_) {
          uploader_.stop();
          checkpoint_time_ms_ = 0;
        }
        location_id_ = *id;
        is_id_current_ = was_assigned && is_assigned_ && !id->empty();
      });
}

consensus::LocationReport LocationDriver::make_report() const {
  consensus::LocationReport report;
  report.set_site(location_.site);
  report.set_location_id(location_id_);
  report.set_access_error(access_error_);
  report.set_is_uploader(is_id_current_);
  report.set_checkpoint_time_ms(checkpoint_time_ms_);
  uploader_.add_progress(report);
  return report;
}

}  // namespace sitelog::archive
