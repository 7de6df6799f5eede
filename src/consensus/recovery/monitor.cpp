#include "consensus/recovery/monitor.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/mutation.h"
#include "consensus/record/feature_level.h"
#include "consensus/record/record.h"
#include "consensus/recovery/cluster_view.h"
#include "consensus/recovery/level_change.h"
#include "consensus/recovery/operation_check.h"
#include "consensus/recovery/slow_primary.h"

namespace sitelog::consensus {
namespace {

constexpr Duration kEtcdReadInterval = 250ms;
constexpr Duration kOperationTimeout = 20s;
// After an activation, the nodes' heartbeats of the new epoch are still on their way.
constexpr Duration kRecheckTimeout = 500ms;
constexpr const char* kEtcdTimeoutError =
    "etcd did not answer, so the outcome is unknown; check `sitelog history`";
// A monitor that still has the lease after this much silence is renewing it, and may be running a recovery.
constexpr Duration kMaxLeaseLifetime = 6s;

}  // namespace

Monitor::Monitor(const config::Config& config, std::string name, MonitorHost& host, TimePoint now)
    : config_(config),
      name_(std::move(name)),
      host_(host),
      peers_(config_.timeouts, now),
      etcd_(config_, host) {}

RecoveryContext Monitor::make_context() const {
  return {config_,
          *etcd_.get_record(),
          etcd_.get_membership(),
          peers_,
          commit_evidence_.get_known_commit_lsn(*etcd_.get_record()),
          commits_.get_commit_lsn(replication::kMaxCurrentDelay),
          lease_policy_.has_better_monitor()};
}

bool Monitor::is_active() const {
  return is_lease_holder_ && etcd_.get_record() != nullptr && etcd_.get_fault().empty() &&
         etcd_alarm_.empty();
}

void Monitor::advance_time(TimePoint now) {
  const Duration pause = peers_.advance_time(now);
  if (pause == Duration{}) return;
  failure_detector_.skip_pause(pause);
  lease_policy_.handle_pause(config_.timeouts);
}

void Monitor::handle_tick(TimePoint now) {
  advance_time(now);
  if (etcd_.get_record() != nullptr)
    lease_policy_.update(make_context(), is_lease_holder_, etcd_.has_call_fault(now));
  if (const bool is_campaigning = etcd_.get_fault().empty() && lease_policy_.should_campaign();
      is_campaigning != is_campaigning_) {
    is_campaigning_ = is_campaigning;
    host_.set_campaigning(is_campaigning);
  }
  freshness_.update_evidence(etcd_.get_record());
  if (now >= next_heartbeat_time_) {
    next_heartbeat_time_ = now + config_.timeouts.heartbeat_interval;
    broadcast_status();
  }
  start_due_work();
}

void Monitor::handle_message(TimePoint now, const std::string& peer, const PeerMessage& message) {
  if (record_message(now, peer, message)) handle_recorded_messages(now);
}

void Monitor::handle_recorded_messages(TimePoint now) {
  advance_time(now);
  start_due_work();
}

bool Monitor::record_message(TimePoint now, const std::string& peer, const PeerMessage& message) {
  advance_time(now);
  peers_.record_message(peer);
  if (message.has_monitor_status() && config_.find_monitor(peer)) {
    peers_.update_monitor(peer, message.monitor_status());
    if (const ClusterRecord* record = etcd_.get_record())
      commit_evidence_.observe_position(*record, message.monitor_status().commit_position());
  } else if (message.has_record_request() && needs_record(peer)) {
    if (const auto answer =
            record_sender_.answer_request(peer, message.record_request(), *etcd_.get_record()))
      host_.send_message(peer, *answer);
  } else if (message.has_node_status() && peers_.update_node(peer, message.node_status())) {
    handle_node_status(peer, message.node_status());
    return true;
  }
  return false;
}

void Monitor::handle_node_status(const std::string& name, const NodeStatus& status) {
  etcd_.observe_node(name, status);
  if (etcd_.get_record() == nullptr) {
    // Otherwise: the first record arrives between two statuses of a restarted node with every confirmed
    // write, and its site counts as lost at once.
    if (!status.has_lost_all_data() && !is_mutated("weaken_at_first_record"))
      peers_.record_data_contact(name, peers_.get_time());
    return;
  }
  const ClusterRecord& record = *etcd_.get_record();
  commit_evidence_.observe_node(record, status);
  // A restarted node that holds every confirmed write keeps its site, even while it copies the adopted log.
  if (status.is_registered() && !is_mutated("weaken_for_current_standby") &&
      !is_awaiting_data(status, Lsn{status.received_lsn()}, commit_evidence_.get_confirmed_lsn(record)))
    peers_.record_data_contact(name, peers_.get_time());
  send_record(name);
  if (status.primary().barrier_sequence() != 0 && status.cluster_id() == record.cluster_id() &&
      status.epoch() >= record.fence_epoch()) {
    waiting_barrier_.emplace().primary = name;
    waiting_barrier_->grant.set_epoch(status.epoch());
    waiting_barrier_->grant.set_barrier_sequence(status.primary().barrier_sequence());
  }
}

void Monitor::handle_peer_state(TimePoint now, const std::string& peer, PeerState state) {
  advance_time(now);
  peers_.update_connection(peer, state);
  start_due_work();
}

void Monitor::handle_lease(TimePoint now, bool is_holder) {
  advance_time(now);
  if (is_holder != is_lease_holder_) spdlog::info("this monitor is {}", is_holder ? "active" : "inactive");
  if (std::exchange(is_lease_holder_, is_holder) != is_holder) is_lease_new_ = is_holder;
  if (is_lease_new_ && etcd_.get_record() != nullptr)
    failure_detector_.handle_lease_acquired(*etcd_.get_record());
  start_due_work();
}

void Monitor::handle_etcd_read(TimePoint now, std::optional<EtcdSnapshot> snapshot) {
  advance_time(now);
  next_read_time_ = now + kEtcdReadInterval;
  etcd_.complete_read(std::move(snapshot), now);
  if (etcd_.is_reachable() && etcd_.get_fault().empty()) freshness_.handle_read_succeeded(etcd_.get_record());
  const auto barrier = std::exchange(reading_barrier_, std::nullopt);
  if (etcd_.is_current()) {
    if (std::exchange(is_lease_new_, false)) failure_detector_.handle_lease_acquired(*etcd_.get_record());
    for (const auto& [name, position] : etcd_.get_observations().commits())
      commit_evidence_.observe_position(*etcd_.get_record(), position);
    lease_policy_.handle_read(etcd_.get_observations());
    // Otherwise: a new primary confirms a write, and the deposed one then answers a read without it.
    if (barrier && (etcd_.get_record()->fence_epoch() == barrier->grant.epoch() ||
                    is_mutated("unchecked_barrier_grant"))) {
      PeerMessage message;
      *message.mutable_barrier_grant() = barrier->grant;
      host_.send_message(barrier->primary, message);
    }
    answer_nodes();
  }
  start_due_work();
}

void Monitor::handle_etcd_write(TimePoint now, std::optional<std::int64_t> revision) {
  advance_time(now);
  etcd_.complete_write(revision);
  // The activation would have to wait for a read that started now.
  if (revision && recovery_) next_read_time_ = now + kEtcdReadInterval;
  if (etcd_.is_current()) answer_nodes();
  start_due_work();
}

void Monitor::handle_etcd_alarm(TimePoint now, std::string alarm) {
  advance_time(now);
  alarm.empty() ? spdlog::info("etcd accepts writes again") : spdlog::error("{}", alarm);
  etcd_alarm_ = std::move(alarm);
  start_due_work();
}

void Monitor::handle_operation(TimePoint now, std::uint64_t operation_id, const Operation& operation) {
  advance_time(now);
  OperationResult result;
  if (!is_active() || !etcd_.is_reachable()) {
    result.set_is_monitor_inactive(true);
    const std::string problem = find_monitor_problem();
    result.set_error(problem.empty() ? fmt::format("monitor {} is not the active monitor", name_) : problem);
  } else if (operation_) {
    result.set_error(fmt::format("another operation is in progress: {}", operation_->operation.cause()));
  } else if (const Result<> level = check_level_change(make_context(), name_, operation); !level) {
    result.set_error(level.error().message);
  } else if (auto approval = check_operation(make_context(), operation); !approval) {
    result.set_error(approval.error().message);
    result.set_is_view_outdated(is_view_outdated(make_context(), operation));
  } else if (operation.is_dry_run()) {
    result = approval->expected_result;
  } else {
    operation_ = PendingOperation{operation_id, approval->operation, now + kOperationTimeout};
    recovery_.reset();  // The request replaces an automatic recovery, which may be waiting for lost nodes.
    start_due_work();
    return;
  }
  host_.complete_operation(operation_id, result);
}

// An unregistered node takes the record as current, and an empty one joins its cluster.
bool Monitor::needs_record(const std::string& name) const {
  const ClusterRecord* record = etcd_.get_record();
  const NodeStatus* status = peers_.find_node(name);
  if (record == nullptr || status == nullptr) return false;
  const bool is_same_cluster = status->cluster_id() == record->cluster_id();
  return status->is_registered() ? is_same_cluster && status->record_version() < record->version()
                                 : (is_same_cluster || status->cluster_id() == 0) && etcd_.is_current() &&
                                       !etcd_.needs_read() && etcd_.get_membership().find_index(name);
}

void Monitor::send_record(const std::string& name) {
  if (!needs_record(name)) return;
  host_.send_message(
      name, record_sender_.make_update(name, Epoch{peers_.find_node(name)->epoch()}, *etcd_.get_record()));
}

void Monitor::answer_nodes() {
  for (const std::string& name : peers_.get_reachable_nodes()) send_record(name);
}

MonitorStatus Monitor::make_status() const {
  MonitorStatus status;
  status.set_is_active(is_active());
  status.set_reaches_quorum(lease_policy_.reaches_quorum());
  status.set_is_pausing(lease_policy_.is_pausing());
  status.set_has_etcd_fault(lease_policy_.has_etcd_fault());
  status.set_is_etcd_reachable(etcd_.is_reachable() && etcd_.get_fault().empty() && etcd_alarm_.empty());
  if (const auto answer_time = freshness_.get_etcd_answer_time(); answer_time && status.is_etcd_reachable())
    status.set_etcd_answer_age_ms(to_milliseconds(peers_.get_time() - *answer_time));
  *status.mutable_confirmation() = freshness_.make_confirmation();
  if (const ClusterRecord* record = etcd_.get_record(); record != nullptr && etcd_.get_fault().empty())
    *status.mutable_commit_position() = commit_evidence_.make_position(*record);
  *status.mutable_reachable_nodes() = peers_.get_reachable_nodes();
  *status.mutable_file_settings() = file_settings_;
  *status.mutable_release() = encode_release(get_release());
  return status;
}

void Monitor::broadcast_status() {
  PeerMessage message;
  *message.mutable_monitor_status() = make_status();
  peers_.add_silences(*message.mutable_monitor_status());
  message.mutable_monitor_status()->set_clock_us(peers_.get_time().time_since_epoch() /
                                                 std::chrono::microseconds(1));
  for (const config::ProcessConfig& monitor : config_.monitors) {
    if (monitor.name != name_) host_.send_message(monitor.name, message);
  }
  for (const std::string& name : message.monitor_status().reachable_nodes())
    host_.send_message(name, message);
}

void Monitor::start_due_work() {
  if (const ClusterRecord* record = etcd_.get_record();
      record != nullptr && std::exchange(settings_version_, record->version()) != record->version()) {
    apply_cluster_settings(record->configuration(), config_);
    // Otherwise the monitor that ran the failover would reach fewer nodes than the others, and resign.
    if (std::exchange(fast_failover_count_, record->fast_failover_count()) < record->fast_failover_count() &&
        !is_mutated("expire_on_one_monitor"))
      SilenceDetector::expire_silent_nodes(config_.timeouts, peers_);
  }
  if (etcd_.get_record() != nullptr)
    commits_.record_commit(commit_evidence_.get_known_commit_lsn(*etcd_.get_record()), peers_.get_time());
  if (etcd_.get_record() != nullptr) {
    failure_detector_.update_timers(make_context());
    silence_detector_.update_votes(make_context());
    update_recovery();
    update_operation();
    if (is_active() && etcd_.is_current() && etcd_.is_idle() && !recovery_) start_recovery();
  }
  if (etcd_.is_idle()) start_etcd_call();
}

void Monitor::update_recovery() {
  if (!recovery_) return;
  const RecoveryContext context = make_context();
  const Recovery::Phase phase = recovery_->update_phase(context);
  if (phase == Recovery::Phase::kActivated) {
    const EpochEntry& entry = *context.record.history().rbegin();
    spdlog::info("activated epoch={} primary={} start_lsn={} view=({})", entry.epoch(), entry.primary(),
                 entry.start_lsn(), format_view(context.record.view()));
    if (const auto size = check_record_size(context.record, config_.etcd, kRecordWarningPercent); !size)
      spdlog::warn("{}", size.error().message);
    if (operation_) {
      operation_->activation_time = peers_.get_time();
      operation_->deadline = peers_.get_time() + kOperationTimeout;
      operation_->result = recovery_->get_result();
      operation_->result.set_epoch(entry.epoch());
      operation_->result.set_primary(entry.primary());
      operation_->result.set_start_lsn(entry.start_lsn());
    }
  }
  if (phase == Recovery::Phase::kClaimed && !operation_) recovery_->drop_blocked_configuration(context);
  // An automatic claim that has not landed is decided again from fresh evidence.
  const bool is_claim_outdated = phase == Recovery::Phase::kClaiming && !etcd_.is_reachable();
  if (phase == Recovery::Phase::kActivated || phase == Recovery::Phase::kSuperseded || is_claim_outdated ||
      !is_active()) {
    recovery_.reset();
  }
}

// The operator's next request is checked against the heartbeats, so the voters' must show the new epoch too.
bool Monitor::has_epoch_started() const {
  const ClusterRecord& record = *etcd_.get_record();
  const auto is_outdated = [&](const ViewNode& node) {
    const NodeStatus* status = peers_.find_node(node.name());
    return node.is_voter() && status != nullptr && status->epoch() < record.epoch();
  };
  return !get_serving_primary().empty() &&
         (std::ranges::none_of(record.view().nodes(), is_outdated) ||
          peers_.get_time() - operation_.value().activation_time.value() >= kRecheckTimeout);
}

void Monitor::update_operation() {
  if (!operation_) return;
  const TimePoint now = peers_.get_time();
  const bool is_awaiting_etcd = !etcd_.is_current() || !etcd_.is_idle();
  operation_->etcd_wait_timer.update(is_awaiting_etcd, now);
  if (operation_->activation_time) {
    if (has_epoch_started() || now >= operation_->deadline) finish_operation("");
  } else if (!is_active()) {
    finish_operation("the monitor lost its lease, so the outcome is unknown; check `sitelog history`");
  } else if (is_awaiting_etcd) {
    if (operation_->etcd_wait_timer.has_held_for(kOperationTimeout)) finish_operation(kEtcdTimeoutError);
  } else if (const Result<> level = check_level_change(make_context(), name_, operation_->operation);
             !level) {
    // A process can be replaced between the approval and the activation.
    finish_operation(etcd_.has_call_fault(now) ? kEtcdTimeoutError : level.error().message);
  } else if (recovery_ && recovery_->is_operation_stalled(make_context())) {
    // A lost write can still arrive.
    finish_operation(etcd_.has_call_fault(now)
                         ? kEtcdTimeoutError
                         : fmt::format("the recovery made no progress: {}", recovery_->get_blocker()));
  } else if (recovery_ && (recovery_->is_operation_delaying_writes(make_context()) ||
                           (now >= operation_->deadline && !operation_->operation.accept_data_loss()))) {
    finish_operation(fmt::format("the recovery took too long: {}", recovery_->get_blocker()));
  } else if (!recovery_ && now >= operation_->deadline) {
    finish_operation("another monitor kept claiming newer epochs; run the command again");
  }
}

void Monitor::finish_operation(const std::string& error) {
  if (recovery_ && !operation_->activation_time) recovery_->drop_operation();
  operation_->result.set_error(error);
  host_.complete_operation(operation_->id, operation_->result);
  operation_.reset();
}

void Monitor::start_recovery() {
  const RecoveryContext context = make_context();
  std::optional<Operation> operation;
  if (operation_ && !operation_->activation_time) {
    // Only a request's first claim replaces one in progress, or two monitors could outbid each other for
    // ever.
    if (operation_->has_claimed && failure_detector_.is_claim_in_progress(context)) return;
    operation_->has_claimed = true;
    // The record can have changed since the request was accepted.
    const auto result = check_operation(context, operation_->operation);
    operation_->failed_check_timer.update(!result, peers_.get_time());
    if (!result) {
      if (operation_->failed_check_timer.has_held_for(kRecheckTimeout))
        finish_operation(result.error().message);
      return;
    }
    operation = operation_->operation = result->operation;
  } else {
    operation = failure_detector_.find_needed_recovery(context);
    if (!operation) operation = silence_detector_.find_failover(context);
    if (!operation) return;
    if (operation->trigger() == RECOVERY_TRIGGER_FAST_FAILOVER)
      SilenceDetector::expire_silent_nodes(config_.timeouts, peers_);
    if (operation_) finish_operation("");
  }
  spdlog::info("claiming epoch={} cause=\"{}\"", context.record.fence_epoch() + 1, operation->cause());
  recovery_.emplace(host_, std::move(*operation), context);
}

// Writing a view closes all older ones.
std::optional<ClusterRecord> Monitor::find_view_change() const {
  const ClusterRecord& record = *etcd_.get_record();
  const NodeStatus* status = peers_.find_node(record.primary());
  if (status == nullptr || status->incarnation() != record.primary_incarnation() ||
      status->primary().open_views().empty())
    return std::nullopt;
  const View& view = *status->primary().open_views().rbegin();
  if (view.epoch() != record.epoch() || view.sequence() == record.view().sequence()) return std::nullopt;
  // Otherwise: a delayed status restores a closed view, and a recovery uses it.
  if (view.sequence() < record.view().sequence() && !is_mutated("record_older_view")) return std::nullopt;
  // Otherwise: a recovery has a quorum of the old view, and the primary commits under the new one without
  // those reporters.
  if (record.fence_epoch() != record.epoch() && !is_mutated("record_during_claim")) return std::nullopt;
  ClusterRecord next_record = record;
  next_record.set_version(record.version() + 1);
  *next_record.mutable_view() = view;
  return check_record(next_record) ? std::optional(std::move(next_record)) : std::nullopt;
}

// The changes that need no recovery.
std::optional<ClusterRecord> Monitor::find_record_change() const {
  if (auto record = find_view_change()) return record;
  const RecoveryContext context = make_context();
  if (auto record = silence_detector_.find_backoff_reset(context.record)) return record;
  return migrate_cluster_settings(context.record, file_settings_, [&](const std::string& name) {
    const NodeStatus* status = context.find_registered_node(name);
    return status != nullptr && status->has_file_settings() ? &status->file_settings() : nullptr;
  });
}

std::optional<Observations> Monitor::make_due_observations() {
  const TimePoint now = peers_.get_time();
  // A write delays the next step of a recovery, but a recovery that is stalled may need a better monitor.
  if (!lease_policy_.is_entry_due() || (recovery_ && !recovery_->is_waiting(now))) return std::nullopt;
  Observations observations = etcd_.get_observations();
  observations.set_cluster_id(etcd_.get_record()->cluster_id());
  // This position includes the stored ones.
  observations.clear_commits();
  (*observations.mutable_commits())[name_] = commit_evidence_.make_position(*etcd_.get_record());
  lease_policy_.add_entry(observations);
  return observations;
}

void Monitor::start_etcd_call() {
  const TimePoint now = peers_.get_time();
  const bool can_write = etcd_.is_current() && !etcd_.needs_read() && etcd_alarm_.empty();
  if (can_write && is_active()) {
    if (auto record = recovery_ ? recovery_->run_next_step(make_context()) : find_record_change()) {
      etcd_.start_record_write(std::move(*record));
      return;
    }
  }
  if (auto observations = can_write ? make_due_observations() : std::nullopt) {
    etcd_.start_observations_write(std::move(*observations));
    return;
  }
  const bool is_read_awaited = etcd_.is_current() && waiting_barrier_;
  if (now < next_read_time_ && !etcd_.needs_read() && !is_read_awaited) return;
  reading_barrier_ = std::exchange(waiting_barrier_, std::nullopt);
  freshness_.handle_read_started();
  etcd_.start_read(reading_barrier_ ? ReadOrder::kLogged : ReadOrder::kMayBeStale);
}

std::string Monitor::get_serving_primary() const {
  return freshness_.find_serving_primary(etcd_.get_record());
}

bool Monitor::may_take_lease_from(const std::string& name) const {
  if (etcd_.get_record() == nullptr || peers_.get_silence(name) >= kMaxLeaseLifetime) return false;
  return freshness_.is_lost_with_primary(name, *etcd_.get_record()) ||
         silence_detector_.is_monitor_lost(make_context(), *config_.find_monitor(name).value());
}

std::string Monitor::find_monitor_problem() const {
  if (!etcd_.get_fault().empty()) return etcd_.get_fault();
  if (!etcd_alarm_.empty()) return etcd_alarm_;
  if (is_active() && etcd_.is_reachable()) return "";
  for (const config::ProcessConfig& monitor : config_.monitors) {
    const MonitorStatus* status = peers_.find_monitor(monitor.name);
    if (status != nullptr && status->is_active() && status->is_etcd_reachable()) return "";
  }
  if (!etcd_.is_reachable()) return "etcd is unreachable";
  return etcd_.get_record() == nullptr ? "the cluster is not initialized" : "no monitor is active";
}

ClusterView Monitor::get_view() const {
  ClusterView view;
  view.set_serving_primary(get_serving_primary());
  view.set_discovery_refusal(freshness_.find_discovery_refusal(etcd_.get_record()));
  const auto add_node = [&](const std::string& name) {
    NodeView& node = *view.add_nodes();
    node.set_name(name);
    node.set_is_reachable(peers_.find_node(name) != nullptr);
    node.set_is_refusing(peers_.is_refusing(name));
    node.set_silence_ms(to_milliseconds(peers_.get_silence(name)));
    if (const NodeStatus* status = peers_.find_last_status(name)) *node.mutable_status() = *status;
  };
  for (const config::ProcessConfig& monitor : config_.monitors) {
    MonitorView& entry = *view.add_monitors();
    const MonitorStatus* status = peers_.find_monitor(monitor.name);
    entry.set_name(monitor.name);
    entry.set_is_reachable(status != nullptr || monitor.name == name_);
    if (entry.is_reachable()) *entry.mutable_status() = monitor.name == name_ ? make_status() : *status;
  }

  const std::string monitor_problem = find_monitor_problem();
  if (const ClusterRecord* record = etcd_.get_record()) {
    *view.mutable_record() = *record;
    for (const Member& member : record->configuration().members()) add_node(member.name());
    view.set_slow_primary(describe_slow_primary(make_context()));
    explain_cluster(make_context(), monitor_problem, recovery_ ? recovery_->get_blocker() : "", view);
  } else {
    for (const config::NodeConfig& node : config_.nodes) add_node(node.name);
    const NodeStatus* primary = peers_.find_node(view.serving_primary());
    view.set_is_writable(primary != nullptr && primary->primary().write_refusal().empty());
    view.set_failover_blocker(monitor_problem);
    if (!view.is_writable())
      view.set_reason(primary != nullptr ? primary->primary().write_refusal() : monitor_problem);
  }
  if (etcd_.has_foreign_record()) {
    view.set_next_command("correct [etcd] in the monitors' file, and restart them");
    view.clear_last_resort();
  } else if (!etcd_.get_fault().empty() || (!view.has_record() && etcd_.is_reachable())) {
    view.set_next_command("sitelog status");
    view.set_last_resort(LAST_RESORT_CREATE_RECORD);
  }
  return view;
}

}  // namespace sitelog::consensus
