#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "store/database.h"

namespace sitelog::store {

// Runs Database::replay_step and Database::apply_step, each on its own thread so that a slow Storage does not
// delay replay. Thread-safe. The destructor stops both threads; it does not flush the Storage.
class DatabaseDriver {
 public:
  // All are required, and are called on the driver's threads or from replay_appended_frames.
  struct Callbacks {
    // The replayed LSN advanced, and maybe the visible LSN. (Database::set_commit_lsn and finish_frame
    // advance the visible LSN synchronously, without a callback.)
    std::function<void()> on_replayed;
    // The applied position advanced, which frees space in the tail.
    std::function<void()> on_applied;
    // A step failed. The driver repeats it every second.
    std::function<void(const Error&)> on_error;
  };

  DatabaseDriver(Database& database, Callbacks callbacks, bool is_replay_paused = false);
  ~DatabaseDriver();

  // Call it after a standby appends to the log. It replays a few new frames itself, while they are in this
  // core's cache, and leaves anything more to the replay thread. Never waits.
  void replay_appended_frames();
  // Wakes the replay thread.
  void notify_log_appended();

  // A running step completes.
  void set_replay_paused(bool is_paused);

 private:
  void run_replay();
  void run_apply();
  void wait_for_stop(Duration timeout);

  Database& database_;
  const Callbacks callbacks_;
  std::mutex mutex_;
  std::condition_variable replay_condition_;
  std::condition_variable stop_condition_;
  bool has_replay_work_ = true;            // Guarded by mutex_.
  std::atomic<bool> is_stopping_ = false;  // Written under mutex_.
  std::atomic<bool> is_replay_paused_;
  std::thread replay_thread_;
  std::thread apply_thread_;
};

}  // namespace sitelog::store
