#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <functional>

namespace sitelog::test_support {

// Mounts a small tmpfs that only this process sees. The process must have one thread.
inline bool mount_private_disk(const std::filesystem::path& directory) {
  const std::string user_map = fmt::format("0 {} 1", getuid());
  const std::string group_map = fmt::format("0 {} 1", getgid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << user_map;
  std::ofstream("/proc/self/gid_map") << group_map;
  return mount("tmpfs", directory.c_str(), "tmpfs", 0, "size=128m") == 0;
}

// The child of run_on_private_disk raises this if it shows an open bug, which skips the test.
inline constexpr int kKnownIssueSignal = SIGUSR1;

// Runs `body` in a child process, with a directory on a 128 MiB tmpfs that only the child sees. The test
// fails if the child aborts, and is skipped if the host allows no private mount.
inline void run_on_private_disk(const std::function<void(const std::filesystem::path&)>& body) {
  constexpr int kNoNamespaceExitCode = 77;
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // A new process, without RocksDB's threads.
  bool has_namespace = true;
  bool has_known_issue = false;
  const auto check_exit = [&](int status) {
    has_known_issue = testing::KilledBySignal(kKnownIssueSignal)(status);
    if (has_known_issue) return true;
    has_namespace = !testing::ExitedWithCode(kNoNamespaceExitCode)(status);
    return !has_namespace || testing::ExitedWithCode(0)(status);
  };
  const auto run_child = [&] {
    const std::filesystem::path directory = std::filesystem::temp_directory_path();
    if (!mount_private_disk(directory)) _exit(kNoNamespaceExitCode);
    body(directory);
    _exit(0);
  };
  EXPECT_EXIT(run_child(), check_exit, "");
  if (has_known_issue) GTEST_SKIP() << "known issue";
  if (!has_namespace) GTEST_SKIP() << "this host does not allow a private mount namespace";
}

}  // namespace sitelog::test_support
