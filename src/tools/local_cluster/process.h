// Background processes that outlive the command that started them. Functions throw on a system error.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace sitelog::local_cluster {

struct ProcessCommand {
  std::vector<std::string> arguments;  // arguments[0] is looked up in PATH.
  std::filesystem::path working_directory;
  std::filesystem::path log_path;  // Standard output and standard error are appended to it.
  bool is_session_shared = false;  // It gets its own process group in the caller's session.
};

// A handle on one process. It holds a pidfd, so a signal never reaches a later process with the same pid.
class Process {
 public:
  // Starts `command` in the background, with the caller's environment, and records it in `pid_path`.
  static Process start(const ProcessCommand& command, const std::filesystem::path& pid_path);

  // Returns the process that `pid_path` records, unless it has exited. The file holds the pid, the start
  // time and the boot id, and all three must match.
  static std::optional<Process> find(const std::filesystem::path& pid_path);

  pid_t get_pid() const { return pid_; }
  bool is_paused() const;
  void send_signal(int signal_number) const;
  // Calls `visit` with a temporary duplicate of each socket. It needs the permission to trace
  // the process.
  void visit_sockets(const std::function<void(int descriptor)>& visit) const;

  // Returns true once every thread has exited, so that the ports and file locks are free.
  bool wait_for_exit(Duration timeout) const;

 private:
  explicit Process(pid_t pid);

  pid_t pid_;
  std::shared_ptr<const int> descriptor_;  // Negative if the process did not exist.
};

// Runs `command` to completion and returns true if its exit status is 0.
bool run_command(const ProcessCommand& command);

// Polls `condition`. Returns false if it is still false after `timeout`.
bool wait_until(const std::function<bool()>& condition, Duration timeout);

}  // namespace sitelog::local_cluster
