#include "monitor/lease_election.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/system.h"

namespace sitelog::monitor {
namespace {

// The shortest that etcd grants with its default election timeout.
constexpr std::chrono::seconds kLeaseTimeToLive{2};
constexpr std::chrono::milliseconds kRoundInterval{250};
constexpr std::chrono::milliseconds kRenewalInterval{300};
constexpr std::chrono::milliseconds kAlarmCheckInterval{500};
// A new etcd leader extends every lease, so errors during an election do not mean that the lease is lost.
constexpr std::chrono::seconds kMaxUnconfirmedDuration{6};

}  // namespace

LeaseElection::LeaseElection(const config::Config& config, const config::ProcessConfig& self,
                             Callbacks callbacks, std::int64_t retained_revision_count)
    : name_(self.name),
      key_(config.etcd.key_prefix + "/active-monitor"),
      callbacks_(std::move(callbacks)),
      retained_revision_count_(retained_revision_count),
      client_(config, self),
      renewal_client_(config, self),
      renewal_thread_([this](const std::stop_token& stop_token) { run_renewals(stop_token); }),
      thread_([this](const std::stop_token& stop_token) { run_rounds(stop_token); }) {}

LeaseElection::~LeaseElection() = default;

void LeaseElection::set_campaigning(bool is_campaigning) {
  const std::lock_guard lock(mutex_);
  is_campaigning_ = is_campaigning;
  has_new_input_ = true;
  condition_.notify_one();
}

void LeaseElection::set_takeover_permit(const std::string& monitor, bool is_permitted) {
  const std::lock_guard lock(mutex_);
  if (!is_permitted) {
    takeover_permits_.erase(monitor);
    return;
  }
  takeover_permits_.insert(monitor);
  has_new_input_ = true;
  condition_.notify_one();
}

void LeaseElection::run_rounds(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "election");
  TimePoint last_success_time;
  bool is_campaigning = false;
  while (!stop_token.stop_requested()) {
    if (!is_campaigning || get_time() > watchdog_deadline_.load()) {
      release_lease();
    } else if (const auto result = run_round()) {
      last_success_time = get_time();
    } else {
      spdlog::debug("lease election: {}", result.error().message);
      if (get_time() - last_success_time > kMaxUnconfirmedDuration) set_holder(false);
    }
    if (!stop_token.stop_requested()) check_alarm();
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop_token, kRoundInterval, [this] { return has_new_input_; });
    has_new_input_ = false;
    is_campaigning = is_campaigning_;
  }
  release_lease();
}

Result<> LeaseElection::run_round() {
  // A takeover is a compare-and-swap, so it need not wait for another read.
  if (const auto entry = std::exchange(last_entry_, std::nullopt);
      entry && has_takeover_permit(entry->value)) {
    if (acquire_key(*entry) && is_holder_) return {};
  }
  const auto read = client_.read_keys({key_});
  SITELOG_RETURN_IF_ERROR(read);
  const EtcdEntry& entry = read->entries.front();
  // A rebuilt etcd can give another monitor the same lease id, so the name is compared too.
  set_holder(entry.lease_id != 0 && entry.lease_id == lease_id_ && entry.value == name_);
  if (is_holder_) {
    compact_history(read->store_revision);
    return {};
  }
  if (!alarm_.empty()) return {};
  if (lease_id_ == 0) {
    const auto lease_id = client_.grant_lease(kLeaseTimeToLive);
    SITELOG_RETURN_IF_ERROR(lease_id);
    lease_id_ = *lease_id;
  }
  // The key has this monitor's name after a restart.
  if (entry.revision == 0 || entry.value == name_ || has_takeover_permit(entry.value))
    return acquire_key(entry);
  last_entry_ = entry;
  return {};
}

void LeaseElection::run_renewals(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "lease");
  std::ignore = renewal_client_.read_keys({});  // Otherwise the first renewal would wait for this read.
  while (sleep_unless_stopped(kRenewalInterval, stop_token)) {
    std::int64_t lease_id = lease_id_;
    if (lease_id == 0) continue;
    // After an error the lease can still exist.
    if (const Result<bool> is_renewed = renewal_client_.renew_lease(lease_id); is_renewed && !*is_renewed)
      lease_id_.compare_exchange_strong(lease_id, 0);
  }
}

void LeaseElection::check_alarm() {
  if (get_time() < next_alarm_check_time_) return;
  const Result<std::string> alarm = client_.read_alarm();
  next_alarm_check_time_ = get_time() + kAlarmCheckInterval;
  if (alarm && std::exchange(alarm_, *alarm) != *alarm) callbacks_.on_alarm_change(alarm_);
}

// After an unknown outcome, the next round finds `lease_id_` on the key, or uses the permit again.
Result<> LeaseElection::acquire_key(const EtcdEntry& entry) {
  const std::int64_t lease_id = lease_id_;
  if (lease_id == 0) return make_error("the lease has expired");  // A key without a lease would never expire.
  const auto revision = client_.compare_and_put({key_, entry}, {{key_, name_, lease_id}});
  SITELOG_RETURN_IF_ERROR(revision);
  set_takeover_permit(entry.value, false);
  set_holder(revision->has_value());
  return {};
}

bool LeaseElection::has_takeover_permit(const std::string& holder) {
  const std::lock_guard lock(mutex_);
  return takeover_permits_.contains(holder);
}

// etcd keeps every revision unless told otherwise, and refuses writes once they fill its quota.
void LeaseElection::compact_history(std::int64_t store_revision) {
  const std::int64_t interval_index = store_revision / retained_revision_count_;
  if (std::exchange(compaction_interval_index_, interval_index) == interval_index ||
      store_revision <= retained_revision_count_) {
    return;
  }
  if (const auto result = client_.compact_history(store_revision - retained_revision_count_); !result) {
    spdlog::debug("compaction: {}", result.error().message);  // The next interval tries again.
  }
}

void LeaseElection::release_lease() {
  set_holder(false);
  if (lease_id_ == 0) return;
  if (const auto result = client_.revoke_lease(lease_id_.exchange(0)); !result) {
    spdlog::info("leaving the lease to expire: {}", result.error().message);
  }
}

void LeaseElection::set_holder(bool is_holder) {
  if (std::exchange(is_holder_, is_holder) != is_holder) callbacks_.on_holder_change(is_holder);
}

}  // namespace sitelog::monitor
