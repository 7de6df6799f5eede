// Starts, stops and faults the processes of a local cluster. Functions throw on an error.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/local_cluster/cluster_files.h"
#include "tools/local_cluster/etcd_members.h"
#include "tools/local_cluster/link_table.h"
#include "tools/local_cluster/process.h"
#include "tools/local_cluster/slow_disk.h"

namespace sitelog::local_cluster {

// Holds no state apart from the directory, so several commands may act on one cluster at once.
// Layout::select_targets defines `targets`. Acting on a process that is already in the requested state is
// not an error.
class Cluster {
 public:
  using Targets = std::vector<std::string>;

  // Opens the cluster that prepare_cluster_files wrote. Its processes run the sitelog binary `executable`.
  explicit Cluster(Directory directory,
                   std::filesystem::path executable = std::filesystem::read_symlink("/proc/self/exe"));

  const Directory& get_directory() const { return directory_; }
  const Layout& get_layout() const { return layout_; }
  std::optional<Process> find_process(const ProcessSpec& process) const;

  // Keeps the processes that this object starts in the caller's session. Linux's autogroups give each session
  // one share of the CPU, so only then do nice values apply between nodes. Use it to benchmark a busy
  // machine. It is off because its gain is within the noise, and a cluster then competes thread by thread
  // with the caller's other work. See journal/decisions/scheduling-groups.md.
  void share_session() { is_session_shared_ = true; }

  // Starts every process that is not running and returns when the cluster is writable. If a process cannot
  // start, a cluster that was down is stopped again.
  void start_cluster() const;
  // Like a shutdown of the hosts, it ends the nodes' boot pages.
  void stop_cluster() const;

  // Returns when the processes listen.
  void start_targets(const Targets& targets) const;
  // Both return when the processes have exited.
  void terminate_targets(const Targets& targets) const;
  void kill_targets(const Targets& targets) const;
  // Kills the processes and deletes the nodes' boot pages. Their unsynced writes are not undone.
  void cut_power_of_targets(const Targets& targets) const;
  // The same, but no connection is closed, reset or refused until the process is started or killed.
  void cut_power_silently(const Targets& targets) const;
  bool is_powered_off(const ProcessSpec& process) const;
  void pause_targets(const Targets& targets) const;
  // Starts a background process for each target. Any later signal from this class ends its schedule.
  void schedule_pauses(const Targets& targets, const StallSchedule& schedule) const;
  void resume_targets(const Targets& targets) const;
  // Kills the processes and deletes their data.
  void wipe_targets(const Targets& targets) const;

  // Returns when the emulator has applied `change`.
  void change_link(const LinkChange& change) const;

  // Drops every packet between each running target and any other process or client. Ending that also removes
  // the targets' other link faults.
  void set_isolated(const Targets& targets, bool is_isolated) const;

  // Applies to the nodes among `targets`.
  void change_disks(const Targets& targets, const DiskFault& fault) const;

  TrafficTable fetch_traffic() const;

  // Runs `sitelog <arguments> --config <this cluster>` and returns its output, or an error that holds it.
  Result<std::string> run_admin_command(std::vector<std::string> arguments) const {
    return run_admin_command(std::move(arguments), directory_.get_config_path());
  }

 private:
  using Processes = std::vector<ProcessSpec>;

  Processes select_targets(const Targets& targets) const;
  Processes select_running(Processes processes) const;
  // Excludes the spare nodes that have never run, and a gateway that the configuration has no credentials
  // for.
  Processes omit_unused_processes(Processes processes, const Targets& explicit_targets) const;
  ProcessCommand make_command(const ProcessSpec& process) const;
  void start_processes(Processes processes) const;
  void spawn_processes(const Processes& processes) const;
  void restart_etcd_generation(Processes& processes) const;
  void replace_etcd_member(const ProcessSpec& member) const;
  bool is_listening(const ProcessSpec& process) const;
  void check_running(const Processes& processes) const;
  std::vector<Process> signal_processes(const Processes& processes, int signal_number) const;
  std::filesystem::path get_pauser_pid_path(const ProcessSpec& process) const;
  void kill_processes(const Processes& processes) const;
  void cut_power(const Processes& processes) const;
  void remove_boot_pages(const Processes& processes) const;
  void drop_packets(const ProcessSpec& process, bool are_dropped) const;
  void terminate_processes(const Processes& processes) const;
  void reload_links() const;
  void initialize_record(const Processes& processes) const;
  Result<std::string> run_admin_command(std::vector<std::string> arguments,
                                        const std::filesystem::path& config_path) const;

  Directory directory_;
  std::filesystem::path executable_;
  Layout layout_;
  EtcdMembers etcd_;
  bool is_session_shared_ = false;
};

}  // namespace sitelog::local_cluster
