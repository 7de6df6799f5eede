#include "tools/local_cluster/process.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

#include "support/temporary_directory.h"
#include "tools/local_cluster/text_file.h"

namespace sitelog::local_cluster {
namespace {

constexpr std::chrono::seconds kTimeout{30};

class ProcessTest : public testing::Test {
 protected:
  ProcessCommand make_command(std::vector<std::string> arguments) const {
    return {std::move(arguments), directory_, directory_ / "log"};
  }

  test_support::TemporaryDirectory temporary_directory_;
  std::filesystem::path directory_ = temporary_directory_.get_path();
  std::filesystem::path pid_path_ = directory_ / "pid";
};

TEST_F(ProcessTest, FindsProcessUntilItExits) {
  const Process process = Process::start(make_command({"sleep", "60"}), pid_path_);
  EXPECT_EQ(Process::find(pid_path_).value().get_pid(), process.get_pid());
  process.send_signal(SIGSTOP);
  EXPECT_TRUE(wait_until([&] { return process.is_paused(); }, kTimeout));
  process.send_signal(SIGKILL);
  EXPECT_TRUE(process.wait_for_exit(kTimeout));
  EXPECT_FALSE(Process::find(pid_path_));
}

TEST_F(ProcessTest, StartsOwnProcessGroupAndSharesSessionOnlyIfRequested) {
  for (const bool is_session_shared : {false, true}) {
    ProcessCommand command = make_command({"sleep", "60"});
    command.is_session_shared = is_session_shared;
    const Process process = Process::start(command, pid_path_);
    EXPECT_EQ(getpgid(process.get_pid()), process.get_pid());
    EXPECT_EQ(getsid(process.get_pid()), is_session_shared ? getsid(0) : process.get_pid());
    process.send_signal(SIGKILL);
    EXPECT_TRUE(process.wait_for_exit(kTimeout));
  }
}

TEST_F(ProcessTest, IgnoresReusedPid) {
  const Process process = Process::start(make_command({"sleep", "60"}), pid_path_);
  const std::string identity = read_text_file(pid_path_).value();
  const std::string boot_id = identity.substr(identity.find('\n', identity.find('\n') + 1));
  write_text_file(pid_path_, fmt::format("{}\n1{}", process.get_pid(), boot_id));
  EXPECT_FALSE(Process::find(pid_path_));
  process.send_signal(SIGKILL);
}

TEST_F(ProcessTest, IgnoresMalformedPidFile) {
  for (const char* text : {"", "0", "-1", "text"}) {
    write_text_file(pid_path_, text);
    EXPECT_FALSE(Process::find(pid_path_)) << text;
  }
}

TEST_F(ProcessTest, ReportsExitStatusAndLogTail) {
  EXPECT_FALSE(run_command(make_command({"sh", "-c", "seq 1000; echo failure >&2; exit 3"})));
  EXPECT_THAT(read_log_tail(directory_ / "log"), testing::EndsWith("  1000\n  failure"));
  EXPECT_TRUE(run_command(make_command({"true"})));
  EXPECT_THROW(run_command(make_command({"/nonexistent"})), std::system_error);
}

}  // namespace
}  // namespace sitelog::local_cluster
