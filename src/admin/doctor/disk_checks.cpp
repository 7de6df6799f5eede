#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "admin/doctor/doctor.h"
#include "base/text.h"
#include "config/address.h"
#include "config/free_space.h"

namespace sitelog::admin {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kSlowFlushDuration{5};

// Returns the median time to append 4 KiB to an unnamed file and flush it.
Result<Duration> measure_flush(const fs::path& directory) {
  const auto make_system_error = [&] {
    return make_error("cannot write in {}: {}", directory.string(), std::generic_category().message(errno));
  };
  const int descriptor = open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_system_error();
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  const std::string block(4 * kKiB, 'x');
  std::array<Duration, 9> durations{};
  for (Duration& duration : durations) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (write(descriptor, block.data(), block.size()) < 0 || fdatasync(descriptor) != 0)
      return make_system_error();
    duration = std::chrono::steady_clock::now() - start_time;
  }
  std::ranges::sort(durations);
  return durations[durations.size() / 2];
}

// The node creates its directories, so before the first start the nearest existing ancestor stands in.
fs::path find_existing_directory(fs::path directory) {
  struct stat status {};
  while (lstat(directory.c_str(), &status) != 0 && errno == ENOENT) directory = directory.parent_path();
  return directory;
}

bool is_same_file_system(const fs::path& left, const fs::path& right) {
  struct stat left_status {};
  struct stat right_status {};
  return left == right || (stat(left.c_str(), &left_status) == 0 && stat(right.c_str(), &right_status) == 0 &&
                           left_status.st_dev == right_status.st_dev);
}

// The mount points of a file in the format of fstab.
std::vector<fs::path> read_mount_points(const fs::path& table_path) {
  std::vector<fs::path> mount_points;
  FILE* const table = setmntent(table_path.c_str(), "re");
  if (table == nullptr) return mount_points;
  std::string buffer(16 * kKiB, '\0');
  for (mntent entry{};
       getmntent_r(table, &entry, buffer.data(), static_cast<int>(buffer.size())) != nullptr;) {
    if (*entry.mnt_dir == '/') mount_points.push_back((fs::path(entry.mnt_dir) / "").lexically_normal());
  }
  endmntent(table);
  return mount_points;
}

fs::path resolve_directory(const fs::path& directory) {
  std::error_code error;
  return (fs::weakly_canonical(directory, error) / "").lexically_normal();
}

// Without its disk, a node would copy the whole database into the empty mount point.
Findings check_mounts(const config::NodeConfig& node, const fs::path& fstab_path) {
  const std::vector<fs::path> mounted_points = read_mount_points("/proc/self/mounts");
  Findings findings;
  for (const fs::path& listed_point : read_mount_points(fstab_path)) {
    const fs::path mount_point = resolve_directory(listed_point);
    const auto contains_directory = [&](const char* name) {
      return resolve_directory(node.data_directory / name).native().starts_with(mount_point.native());
    };
    if ((contains_directory("log") || contains_directory("store") || contains_directory(".")) &&
        std::ranges::count(mounted_points, mount_point) == 0) {
      findings.push_back({Severity::kFailure, node.name,
                          fmt::format("{} lists {}, but it is not mounted", fstab_path.string(),
                                      listed_point.parent_path().string())});
    }
  }
  return findings;
}

Finding check_disk(const config::NodeConfig& node, const config::StorageConfig& storage,
                   const fs::path& directory, std::uint64_t min_free_bytes, bool holds_log) {
  struct statfs file_system {};
  if (statfs(directory.c_str(), &file_system) != 0) {
    return {Severity::kFailure, node.name,
            fmt::format("cannot read {}: {}", directory.string(), std::generic_category().message(errno))};
  }
  const Result<Duration> flush_duration = measure_flush(directory);
  if (!flush_duration) return {Severity::kFailure, node.name, flush_duration.error().message};

  const std::uint64_t free_bytes = file_system.f_bavail * file_system.f_frsize;
  const auto make_finding = [&](Severity severity, const std::string& problem) {
    return Finding{
        severity, node.name,
        fmt::format("{}: {} free, flush {:.2f} ms{}{}", directory.string(),
                    format_rounded_byte_count(free_bytes), to_fractional_milliseconds(*flush_duration),
                    problem.empty() ? "" : "; ", problem)};
  };
  if (free_bytes < min_free_bytes) return make_finding(Severity::kFailure, "below min_free_bytes");
  if (file_system.f_type == TMPFS_MAGIC)
    return make_finding(Severity::kWarning, "tmpfs loses its data at a reboot");
  if (is_same_file_system(directory, "/") && !config::parse_address(node.peer_address).value().is_loopback())
    return make_finding(Severity::kWarning, "this is the root file system; is the data disk mounted?");
  if (holds_log && *flush_duration > kSlowFlushDuration)
    return make_finding(Severity::kWarning, "commits wait for this flush");
  if (holds_log && free_bytes < storage.max_log_bytes)
    return make_finding(Severity::kWarning, "an absent member's log (max_log_bytes) can fill it");
  return make_finding(Severity::kOk, "");
}

}  // namespace

Findings check_disks(const config::Config& config, const fs::path& fstab_path) {
  Findings findings;
  for (const config::NodeConfig& node : config.nodes) {
    if (!is_on_this_host(node)) continue;
    std::ranges::move(check_mounts(node, fstab_path), std::back_inserter(findings));
    // Each of the two directories can be a volume.
    const fs::path log_directory = find_existing_directory(node.data_directory / "log");
    const fs::path store_directory = find_existing_directory(node.data_directory / "store");
    const fs::path state_directory = find_existing_directory(node.data_directory);
    const auto add_finding = [&](const fs::path& directory, std::uint64_t min_free_bytes, bool holds_log) {
      findings.push_back(check_disk(node, config.storage, directory, min_free_bytes, holds_log));
    };
    add_finding(log_directory, config.storage.min_free_bytes, /*holds_log=*/true);
    if (!is_same_file_system(log_directory, store_directory))
      add_finding(store_directory, config.storage.min_free_bytes, /*holds_log=*/false);
    if (!is_same_file_system(state_directory, log_directory) &&
        !is_same_file_system(state_directory, store_directory))
      add_finding(state_directory, config::get_min_state_free_bytes(config.storage), /*holds_log=*/false);
  }
  return findings;
}

}  // namespace sitelog::admin
