#include "tools/local_cluster/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <sstream>
#include <system_error>
#include <thread>

#include "tools/local_cluster/text_file.h"

namespace sitelog::local_cluster {
namespace {

using std::chrono::milliseconds;

// Indexes in /proc/<pid>/stat, counted from the field after the command name. See proc(5).
constexpr std::size_t kStateField = 0;
constexpr std::size_t kStartTimeField = 19;

// Returns an empty string if the process does not exist.
std::string read_stat_field(pid_t pid, std::size_t field_index) {
  const std::string text = read_text_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  return field_index < fields.size() ? fields[field_index] : "";
}

std::string format_identity(pid_t pid) {
  return fmt::format("{}\n{}\n{}", pid, read_stat_field(pid, kStartTimeField),
                     read_text_file("/proc/sys/kernel/random/boot_id").value());
}

pid_t spawn_process(const ProcessCommand& command) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, command.log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, command.working_directory.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  const int detach_flag = command.is_session_shared ? POSIX_SPAWN_SETPGROUP : POSIX_SPAWN_SETSID;
  posix_spawnattr_setflags(&attributes,
                           static_cast<short>(detach_flag | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF));

  std::vector<std::string> arguments = command.arguments;
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(), [](std::string& text) { return text.data(); });
  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, argument_pointers[0], &actions, &attributes, argument_pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error == ENOENT && arguments[0] == "etcd")
    throw std::runtime_error("cannot find etcd in PATH; on Debian, install the package etcd-server");
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start " + arguments[0]);
  return pid;
}

std::shared_ptr<const int> own_descriptor(int descriptor) {
  return {new int(descriptor), [](const int* value) {
            if (*value >= 0) close(*value);
            delete value;
          }};
}

std::shared_ptr<const int> open_process_descriptor(pid_t pid) {
  const auto descriptor = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  // EINVAL and ENOENT: the pid now belongs to a thread of another process.
  if (descriptor < 0 && errno != ESRCH && errno != EINVAL && errno != ENOENT)
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot open pid {}", pid));
  return own_descriptor(descriptor);
}

}  // namespace

Process::Process(pid_t pid) : pid_(pid), descriptor_(open_process_descriptor(pid)) {}

Process Process::start(const ProcessCommand& command, const std::filesystem::path& pid_path) {
  Process process(spawn_process(command));
  try {
    write_text_file(pid_path, format_identity(process.pid_));
  } catch (const std::exception&) {
    process.send_signal(SIGKILL);  // No later command could find it.
    throw;
  }
  return process;
}

std::optional<Process> Process::find(const std::filesystem::path& pid_path) {
  const std::string identity = read_text_file(pid_path).value_or("");
  pid_t pid = 0;
  if (!(std::istringstream(identity) >> pid) || pid <= 0) return std::nullopt;
  // The descriptor is opened first: if the identity matches afterwards, it refers to the recorded process.
  Process process(pid);
  if (identity != format_identity(pid) || process.wait_for_exit(Duration::zero())) return std::nullopt;
  return process;
}

bool Process::is_paused() const { return read_stat_field(pid_, kStateField) == "T"; }

void Process::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, *descriptor_, signal_number, nullptr, 0) != 0 && errno != ESRCH)
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot signal pid {}", pid_));
}

void Process::visit_sockets(const std::function<void(int descriptor)>& visit) const {
  std::error_code error;  // The process can close a descriptor or exit at any time.
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid_), error), end; entry != end;
       entry.increment(error)) {
    if (!entry->is_socket(error)) continue;
    const auto descriptor =
        static_cast<int>(syscall(SYS_pidfd_getfd, *descriptor_, std::stoi(entry->path().filename()), 0));
    if (descriptor < 0 && errno != EBADF && errno != ESRCH) {
      throw std::system_error(errno, std::generic_category(),
                              fmt::format("cannot open the sockets of pid {}", pid_));
    }
    if (const auto owner = own_descriptor(descriptor); descriptor >= 0) visit(descriptor);
  }
}

bool Process::wait_for_exit(Duration timeout) const {
  if (*descriptor_ < 0) return true;
  pollfd request{.fd = *descriptor_, .events = POLLIN};
  const auto timeout_ms = static_cast<int>(std::chrono::ceil<milliseconds>(timeout).count());
  return TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0;
}

bool run_command(const ProcessCommand& command) {
  const pid_t pid = spawn_process(command);
  int status = 0;
  return TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)) == pid && status == 0;
}

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  constexpr milliseconds kMaxInterval{100};
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (milliseconds interval{1}; !condition(); interval = std::min(2 * interval, kMaxInterval)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

}  // namespace sitelog::local_cluster
