#include "node/archive/archive_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "consensus/record/record.h"

namespace sitelog::node {
namespace {

constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kUnusedUpdateInterval = 1s;  // While neither the file nor the log has an archive.
constexpr std::size_t kMaxPendingCommandCount = 16;

// Also true if the frames are not cached.
bool has_client_write(const log::Log& log, Lsn lsn, Lsn end_lsn) {
  while (lsn < end_lsn) {
    const std::vector<log::Frame> frames = log.read_cached_frames(lsn, 1);
    if (frames.empty()) return true;
    const Result<archive::FrameContent> content = archive::inspect_frame(frames.front());
    if (!content || content->client_write_count != 0) return true;
    lsn = frames.front().get_end_lsn();
  }
  return false;
}

}  // namespace

ArchiveService::ArchiveService(std::string node_name, const std::vector<archive::SiteLocation>& locations,
                               replication::CopyHost& host, NodeStorage& storage, consensus::Replica& replica,
                               Callbacks callbacks, std::uint64_t seed, std::size_t scan_thread_count)
    : node_name_(std::move(node_name)),
      host_(host),
      storage_(storage),
      replica_(replica),
      callbacks_(std::move(callbacks)),
      trim_verifier_(host, locations, scan_thread_count) {
  for (const archive::SiteLocation& location : locations) {
    // The location itself comes last: it may have lost only its id.
    archive::Locations fill_locations;
    for (const archive::SiteLocation& other : locations) {
      if (&other != &location) fill_locations.push_back(other.store);
    }
    fill_locations.push_back(location.store);
    drivers_.emplace_back(host, storage.get_log(), location, std::move(fill_locations), seed++);
  }
  update_pin();
}

void ArchiveService::handle_tick(bool is_primary, std::uint64_t free_bytes) {
  const TimePoint now = host_.get_time();
  if (now < next_update_time_) return;
  const bool is_used = is_needed();
  next_update_time_ = now + (is_used ? kUpdateInterval : kUnusedUpdateInterval);
  if (!is_used) return;
  update_record();
  load_state();
  update_uploaders();
  update_coordinator(is_primary);
  update_pin();
  trim_verifier_.update(source_.state);
  send_report(free_bytes);
}

bool ArchiveService::is_needed() const {
  return storage_.has_store() &&
         (!drivers_.empty() || source_.state ||
          storage_.get_store().get_applied_state().archive != store::ArchiveCoverage{});
}

void ArchiveService::load_state() {
  if (is_loading_ || state_lsn_ == storage_.get_database().get_visible_lsn()) return;
  is_loading_ = true;
  host_.run_job([&database = storage_.get_database()] { return archive::read_archive_state(database); },
                [this](Result<archive::VisibleState> loaded) {
                  is_loading_ = false;
                  if (!loaded) return;  // The node reports a store that fails.
                  state_lsn_ = loaded->visible_lsn;
                  if (!loaded->state) return;
                  update_record();
                  if (!source_.state || source_.state->sequence() != loaded->state->sequence()) {
                    source_.state = std::make_shared<const archive::ArchiveState>(std::move(*loaded->state));
                    is_on_branch_ = archive::is_on_branch(*source_.state, *source_.record);
                  }
                  update_uploaders();
                });
}

void ArchiveService::update_record() {
  const consensus::ClusterRecord& record = replica_.get_record();
  if (source_.record && source_.record->epoch() == record.epoch()) return;
  source_.record = std::make_shared<const consensus::ClusterRecord>(record);
  source_.history = std::make_shared<const consensus::History>(record);
  branch_epoch_ = consensus::find_last_branch_epoch(record);
  is_on_branch_ = source_.state && archive::is_on_branch(*source_.state, record);
}

void ArchiveService::update_uploaders() {
  // Otherwise: a frame that a failover voids stays in the archive, and takes the name of its successor.
  source_.commit_lsn =
      is_mutated("archive_uncommitted_log") ? storage_.get_end_lsn() : state_lsn_.value_or(Lsn{});
  const bool may_upload = is_on_branch_ && !source_.state->is_stopped() && replica_.is_registered();
  for (archive::LocationDriver& driver : drivers_) driver.update(node_name_, may_upload ? &source_ : nullptr);
}

void ArchiveService::update_coordinator(bool is_primary) {
  const Epoch epoch{source_.record->epoch()};
  if (primacy_ && (!is_primary || primacy_->epoch != epoch)) {
    primacy_.reset();
    coordinator_.reset();
    replica_.set_archive_status(std::nullopt);
    for (const auto& [sequence, respond] : std::exchange(command_handlers_, {}))
      respond(make_error("this node stopped being the primary, so the change may or may not be committed"));
  }
  if (!is_primary) return;
  if (!primacy_) primacy_ = {epoch, storage_.get_end_lsn()};
  const Lsn commit_lsn = storage_.get_database().get_visible_lsn();
  if (!coordinator_) {
    // The last primary's final record is committed only with this epoch's start.
    if (!state_lsn_ || *state_lsn_ < primacy_->lsn) return;
    if (!source_.state && drivers_.empty()) return;
    std::vector<std::string> sites;
    for (const archive::LocationDriver& driver : drivers_) sites.push_back(driver.get_location().site);
    coordinator_.emplace(source_.state ? std::optional(*source_.state) : std::nullopt, *source_.record, sites,
                         storage_.get_log(), commit_lsn, callbacks_.log_meta_key, host_.get_time());
  }
  coordinator_->handle_tick(commit_lsn, storage_.get_log_time_us(), host_.get_time());
  replica_.set_archive_status(coordinator_->make_status());
  while (!command_handlers_.empty() && source_.state &&
         command_handlers_.begin()->first <= source_.state->sequence())
    command_handlers_.extract(command_handlers_.begin()).mapped()({});
}

// The store learns of a record only seconds after it is logged, and of the first only after the log that it
// describes could have been trimmed.
void ArchiveService::update_pin() {
  const archive::ArchiveState* state = coordinator_ ? &coordinator_->get_state() : source_.state.get();
  if (state == nullptr) {
    pinned_lsn_ = drivers_.empty() ? Lsn::max() : Lsn{};
  } else {
    pinned_lsn_ = state->is_stopped() || is_mutated("trim_unarchived_log")
                      ? Lsn::max()
                      : Lsn{archive::find_hold_point(*state).lsn()};
  }
}

void ArchiveService::send_report(std::uint64_t free_bytes) {
  const std::string& primary = source_.record->primary();
  if (primary.empty() || !replica_.is_registered()) return;
  consensus::PeerMessage message;
  consensus::ArchiveReport& report = *message.mutable_archive_report();
  report.set_branch_epoch(get_number(branch_epoch_));
  report.set_visible_lsn(state_lsn_.value_or(Lsn{}).get_offset());
  report.set_free_bytes(free_bytes);
  for (const archive::LocationDriver& driver : drivers_) {
    consensus::LocationReport& location = *report.add_locations() = driver.make_report();
    const CheckpointProgress& progress = checkpoint_progress_[location.site()];
    if (progress.location_id != location.location_id()) continue;
    location.set_is_uploading_checkpoint(progress.is_uploading);
    if (!progress.report) continue;
    *location.mutable_checkpoints() = *progress.report;
    location.set_checkpoint_time_ms(progress.report->time_ms());
  }
  trim_verifier_.add_findings(report);
  if (stop_lsn_) report.set_stop_lsn(stop_lsn_->get_offset());
  Lsn start_lsn = source_.state ? Lsn{source_.state->head().lsn()} : Lsn{};
  for (int index = 0; source_.state && index < source_.state->archives_size(); ++index)
    start_lsn = std::min(start_lsn, Lsn{source_.state->archives(index).end().lsn()});
  *report.mutable_inventory() = archive::make_log_inventory(storage_.get_log(), start_lsn);
  primary == node_name_ ? handle_report(node_name_, report) : callbacks_.send_message(primary, message);
}

void ArchiveService::handle_report(const std::string& peer, const consensus::ArchiveReport& report) {
  if (!coordinator_) return;
  const auto& members = source_.record->configuration().members();
  const auto member = std::ranges::find(members, peer, &consensus::Member::name);
  if (member != members.end())
    coordinator_->handle_report(peer, {report, host_.get_time(), member->site(), peer == node_name_});
}

void ArchiveService::apply_command(const consensus::ArchiveCommand& command, CommandHandler respond) {
  if (!coordinator_) {
    return respond(is_needed() ? make_error("this node is not a primary that can commit")
                               : make_error("the cluster has no archive"));
  }
  if (command_handlers_.size() >= kMaxPendingCommandCount)
    return respond(make_error("{} changes are already waiting for a commit", kMaxPendingCommandCount));
  if (const Result<> result = coordinator_->apply_command(command); !result) return respond(result);
  command_handlers_.emplace(coordinator_->get_state().sequence(), std::move(respond));
  update_pin();
}

std::vector<CheckpointTarget> ArchiveService::list_checkpoint_targets() const {
  std::vector<CheckpointTarget> targets;
  for (const archive::LocationDriver& driver : drivers_) {
    CheckpointTarget& target = targets.emplace_back(CheckpointTarget{driver.get_location()});
    const archive::ArchiveEntry* entry = find_current_entry(driver);
    if (entry == nullptr) continue;
    target.location_id = entry->location_id();
    target.state = source_.state;
    if (driver.get_uploader().is_running()) target.end_lsn = Lsn{driver.get_uploader().get_end().lsn()};
    target.may_start_upload = entry->checkpoint_uploader().empty();
    for (const archive::LocationDriver& other : drivers_) {
      if (&other != &driver && find_current_entry(other) != nullptr)
        target.sources.push_back(other.get_location().store);
    }
  }
  return targets;
}

const archive::ArchiveEntry* ArchiveService::find_current_entry(const archive::LocationDriver& driver) const {
  if (!is_on_branch_ || source_.state->is_stopped() || driver.get_location_id().empty()) return nullptr;
  const archive::ArchiveEntry* entry = archive::find_entry(*source_.state, driver.get_location().site);
  return entry != nullptr && entry->location_id() == driver.get_location_id() ? entry : nullptr;
}

void ArchiveService::request_final_upload() {
  const Lsn end_lsn = storage_.get_end_lsn();
  if (!is_needed() || (stop_lsn_ && !has_client_write(storage_.get_log(), *stop_lsn_, end_lsn))) return;
  stop_lsn_ = end_lsn;
  next_update_time_ = {};
}

bool ArchiveService::is_awaiting_final_upload() const {
  if (!stop_lsn_ || !source_.state || source_.state->is_stopped()) return false;
  return std::ranges::any_of(drivers_, [&](const archive::LocationDriver& driver) {
    const archive::ArchiveEntry* entry = archive::find_entry(*source_.state, driver.get_location().site);
    return entry != nullptr && driver.is_reachable() && entry->end().lsn() >= source_.state->archived_lsn() &&
           has_client_write(storage_.get_log(), Lsn{entry->end().lsn()}, *stop_lsn_);
  });
}

bool ArchiveService::cancel_requests() const {
  return std::ranges::all_of(drivers_, [](const archive::LocationDriver& driver) {
    return driver.get_location().store->cancel_requests();
  });
}

}  // namespace sitelog::node
