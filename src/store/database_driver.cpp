#include "store/database_driver.h"

#include <pthread.h>

#include <chrono>

#include "base/scheduling.h"
#include "base/system.h"

namespace sitelog::store {
namespace {

using std::chrono::milliseconds;

// The apply thread polls, so that the commit path never pays for waking it.
constexpr Duration kApplyPollInterval = milliseconds(20);
constexpr Duration kRetryInterval = milliseconds(1000);

// A batch that does not fill up is applied after about a second. The delay is random so that the replicas do
// not load their disks at the same moment, which would delay every flush that a commit could use.
Duration draw_apply_delay() { return milliseconds(750 + make_random_id() % 500); }

}  // namespace

DatabaseDriver::DatabaseDriver(Database& database, Callbacks callbacks, bool is_replay_paused)
    : database_(database),
      callbacks_(std::move(callbacks)),
      is_replay_paused_(is_replay_paused),
      replay_thread_([this] { run_replay(); }),
      apply_thread_([this] { run_apply(); }) {}

DatabaseDriver::~DatabaseDriver() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  replay_condition_.notify_one();
  stop_condition_.notify_all();
  replay_thread_.join();
  apply_thread_.join();
}

void DatabaseDriver::replay_appended_frames() {
  if (is_replay_paused_) return;
  if (database_.try_replay_new_frames()) {
    callbacks_.on_replayed();
  } else {
    notify_log_appended();
  }
}

void DatabaseDriver::notify_log_appended() {
  {
    const std::lock_guard lock(mutex_);
    has_replay_work_ = true;
  }
  replay_condition_.notify_one();
}

void DatabaseDriver::set_replay_paused(bool is_paused) {
  if (is_replay_paused_.exchange(is_paused) != is_paused) notify_log_appended();
}

void DatabaseDriver::run_replay() {
  pthread_setname_np(pthread_self(), "replay");
  while (!is_stopping_) {
    const Result<bool> has_replayed = is_replay_paused_ ? false : database_.replay_step();
    if (!has_replayed) {
      callbacks_.on_error(has_replayed.error());
      wait_for_stop(kRetryInterval);
    } else if (*has_replayed) {
      callbacks_.on_replayed();
    } else {
      std::unique_lock lock(mutex_);
      replay_condition_.wait(lock, [&] { return has_replay_work_ || is_stopping_; });
      has_replay_work_ = false;
    }
  }
}

void DatabaseDriver::run_apply() {
  pthread_setname_np(pthread_self(), "apply");
  lower_thread_priority();
  TimePoint deadline = std::chrono::steady_clock::now() + draw_apply_delay();
  while (!is_stopping_) {
    const TimePoint now = std::chrono::steady_clock::now();
    const Result<bool> has_applied = database_.apply_step(/*force=*/now >= deadline);
    if (!has_applied) {
      callbacks_.on_error(has_applied.error());
      wait_for_stop(kRetryInterval);
    } else if (*has_applied) {
      deadline = now + draw_apply_delay();
      notify_log_appended();  // Replay may have stopped at a full tail.
      callbacks_.on_applied();
    } else {
      wait_for_stop(kApplyPollInterval);
    }
  }
}

void DatabaseDriver::wait_for_stop(Duration timeout) {
  std::unique_lock lock(mutex_);
  stop_condition_.wait_for(lock, timeout, [&] { return is_stopping_.load(); });
}

}  // namespace sitelog::store
