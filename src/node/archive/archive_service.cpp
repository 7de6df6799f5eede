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

bool lacks_old_payloads(NodeStorage& storage) {
  return !intersect_ranges(storage.get_log().get_missing_ranges(),
                           storage.get_store().get_applied_state().log_payload_ranges)
              .empty();
}

}  // namespace

ArchiveService::ArchiveService(std::string node_name, const std::vector<archive::SiteLocation>& locations,
                               replication::CopyHost& host, NodeStorage& storage, consensus::Replica& replica,
                               Callbacks callbacks, std::uint64_t seed)
    : node_name_(std::move(node_name)),
      host_(host),
      storage_(storage),
      replica_(replica),
      callbacks_(std::move(callbacks)) {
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
    // The last primary's final record is committed only with this epoch's start. An archive that starts
    // during a backfill would never get the older log.
    if (!state_lsn_ || *state_lsn_ < primacy_->lsn) return;
    if (!source_.state && (drivers_.empty() || lacks_old_payloads(storage_))) return;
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
  if (drivers_.empty() || primary.empty() || !replica_.is_registered()) return;
  consensus::PeerMessage message;
  consensus::ArchiveReport& report = *message.mutable_archive_report();
  report.set_branch_epoch(get_number(branch_epoch_));
  report.set_visible_lsn(state_lsn_.value_or(Lsn{}).get_offset());
  report.set_free_bytes(free_bytes);
  for (const archive::LocationDriver& driver : drivers_) *report.add_locations() = driver.make_report();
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

std::vector<ArchiveService::ActiveUpload> ArchiveService::list_active_uploads() const {
  std::vector<ActiveUpload> uploads;
  for (const archive::LocationDriver& driver : drivers_) {
    if (!driver.get_uploader().is_running()) continue;
    uploads.push_back({driver.get_location(), archive::get_last_branch_id(*source_.state),
                       Lsn{driver.get_uploader().get_end().lsn()}});
  }
  return uploads;
}

void ArchiveService::set_checkpoint_time(const std::string& site, std::int64_t unix_time_ms) {
  for (archive::LocationDriver& driver : drivers_) {
    if (driver.get_location().site == site) driver.set_checkpoint_time_ms(unix_time_ms);
  }
}

bool ArchiveService::cancel_requests() const {
  return std::ranges::all_of(drivers_, [](const archive::LocationDriver& driver) {
    return driver.get_location().store->cancel_requests();
  });
}

}  // namespace sitelog::node
