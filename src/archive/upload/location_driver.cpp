#include "archive/upload/location_driver.h"

#include "base/text.h"
#include "base/timing.h"

namespace sitelog::archive {
namespace {

constexpr Duration kProbeInterval = 5s;
constexpr Duration kErrorProbeInterval = 500ms;
constexpr std::uint64_t kMaxProbeBytes = 2 * kGiB;

}  // namespace

void LocationDriver::update(const std::string& node_name, const Uploader::Source* source) {
  const ArchiveEntry* entry = source != nullptr ? find_entry(*source->state, location_.site) : nullptr;
  is_assigned_ = entry != nullptr && entry->uploader() == node_name;
  is_id_current_ &= is_assigned_;
  if (!is_assigned_) checked_lsn_.reset();
  if (rewind_ && (!is_assigned_ || source->state->generation() != rewind_->generation)) rewind_.reset();
  if (is_id_current_ && entry->location_id() == location_id_ && !rewind_) {
    uploader_.update(*source, *entry);
  } else if (uploader_.is_running()) {
    uploader_.stop();
  }
  const bool has_error = !access_error_.empty() || uploader_.get_error();
  const Duration interval = has_error                         ? kErrorProbeInterval
                            : is_assigned_ && !is_id_current_ ? kTickInterval
                                                              : kProbeInterval;
  if (!is_probing_ && (probe_time_ == TimePoint{} || host_.get_time() - probe_time_ >= interval))
    start_probe(is_assigned_ ? source->state : nullptr);
}

Result<LocationDriver::ProbeResult> LocationDriver::probe_objects(ObjectStore& store,
                                                                  const ArchiveState& state,
                                                                  const ArchiveEntry& entry,
                                                                  Lsn checked_lsn) {
  const Result<ArchivePoint> end = find_stored_end(store, state, entry.end());
  SITELOG_RETURN_IF_ERROR(end);
  if (end->lsn() != entry.end().lsn())
    return ProbeResult{entry.location_id(), Rewind{state.generation(), *end}};
  const Lsn end_lsn = std::min(Lsn{end->lsn()}, checked_lsn + kMaxProbeBytes);
  if (end_lsn <= checked_lsn) return ProbeResult{entry.location_id(), std::nullopt, end_lsn};
  // A rollback can remove an object that has counted, and a concurrent upload can then add a later one.
  return check_objects(store, entry.location_id(), state, {Lsn{checked_lsn - Lsn{1}}, end_lsn},
                       /*thread_count=*/1)
      .map([&](const ObjectCheck& check) {
        if (check.rewound_end)
          return ProbeResult{entry.location_id(), Rewind{state.generation(), *check.rewound_end}};
        return ProbeResult{entry.location_id(), std::nullopt, end_lsn};
      });
}

// Only the uploader creates an id, because a location may ignore the condition of a write.
void LocationDriver::start_probe(std::shared_ptr<const ArchiveState> state) {
  is_probing_ = true;
  ArchiveEntry entry = state ? *find_entry(*state, location_.site) : ArchiveEntry();
  if (uploader_.is_running()) *entry.mutable_end() = uploader_.get_end();
  host_.run_job(
      [store = location_.store, new_id = state ? std::optional(random_()) : std::nullopt, state, entry,
       checked_lsn = checked_lsn_.value_or(Lsn{entry.end().lsn()})]() -> Result<ProbeResult> {
        const Result<std::string> id = load_location_id(*store, new_id);
        SITELOG_RETURN_IF_ERROR(id);
        if (!state || *id != entry.location_id()) return ProbeResult{*id};
        return probe_objects(*store, *state, entry, checked_lsn);
      },
      [this, was_assigned = is_assigned_](const Result<ProbeResult>& probe) {
        is_probing_ = false;
        probe_time_ = host_.get_time();
        access_error_ = probe ? "" : make_printable(probe.error().message);
        if (!probe) return;
        if (probe->location_id != location_id_ || probe->rewind) {
          uploader_.stop();
          rewind_ = probe->rewind;
        }
        location_id_ = probe->location_id;
        checked_lsn_ = probe->checked_lsn;
        is_id_current_ = was_assigned && is_assigned_ && !location_id_.empty();
      });
}

consensus::LocationReport LocationDriver::make_report() const {
  consensus::LocationReport report;
  report.set_site(location_.site);
  report.set_location_id(location_id_);
  report.set_access_error(access_error_);
  report.set_is_uploader(is_id_current_);
  uploader_.add_progress(report);
  if (rewind_) {
    report.set_generation(rewind_->generation);
    *report.mutable_rewound_end() = rewind_->end;
  }
  return report;
}

}  // namespace sitelog::archive
