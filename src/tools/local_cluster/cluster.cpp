#include "tools/local_cluster/cluster.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>

#include "config/runtime_directory.h"
#include "net/tls/tls.h"
#include "tools/local_cluster/link_emulator.h"
#include "tools/local_cluster/link_process.h"
#include "tools/local_cluster/packet_filter.h"
#include "tools/local_cluster/text_file.h"

namespace sitelog::local_cluster {
namespace {

constexpr std::chrono::seconds kStartTimeout{60};
constexpr int kMaxEtcdReplacementCount = 3;
constexpr std::chrono::seconds kExitTimeout{30};

// Serializes the commands that read and then replace a state file.
class StateLock {
 public:
  explicit StateLock(const Directory& directory)
      : descriptor_(open(directory.get_run_directory().c_str(), O_RDONLY | O_CLOEXEC)) {
    if (TEMP_FAILURE_RETRY(flock(descriptor_, LOCK_EX)) != 0)
      throw std::system_error(errno, std::generic_category(),
                              "cannot lock " + directory.get_run_directory().string());
  }
  StateLock(const StateLock&) = delete;
  StateLock& operator=(const StateLock&) = delete;
  ~StateLock() { close(descriptor_); }

 private:
  int descriptor_;
};

std::runtime_error make_log_error(const std::string& problem, const std::filesystem::path& log_path) {
  return std::runtime_error(
      fmt::format("{}. {} ends with:\n{}", problem, log_path.string(), read_log_tail(log_path)));
}

bool is_port_open(int port) { return asio::ip::tcp::iostream(make_loopback_endpoint(port)).good(); }

// Users or TLS may have been added to the file by hand. The nodes report any other error in it.
bool check_gateway_credentials(const Directory& directory) {
  const Result<config::Config> config = config::load_config(directory.get_config_path());
  if (!config) return true;
  const bool has_user = config->users.empty() || std::ranges::count(config->users, config::Role::kDiscover,
                                                                    &config::UserConfig::role) > 0;
  if (has_user && (!config->tls || exists(net::get_certificate_path(*config->tls, config::kGatewayName))))
    return true;
  spdlog::warn("not starting the gateway: it needs {}",
               has_user ? "the certificate \"gateway\"" : "a [[user]] with the role discover");
  return false;
}

bool is_etcd_member(const ProcessSpec& process) { return process.kind == ProcessKind::kEtcd; }

// A configured directory may hold other files, and then stays.
void remove_runtime_directory(const config::NodeConfig& node) {
  const std::filesystem::path directory = config::get_runtime_directory(node);
  remove(directory / config::kBootPageFileName);
  remove(directory / "lock");
  std::error_code error;
  remove(directory, error);
}

}  // namespace

Cluster::Cluster(Directory directory, std::filesystem::path executable)
    : directory_(std::move(directory)),
      executable_(std::move(executable)),
      layout_(load_layout(directory_)),
      etcd_(directory_, layout_) {}

std::optional<Process> Cluster::find_process(const ProcessSpec& process) const {
  return Process::find(directory_.get_pid_path(process.name));
}

Cluster::Processes Cluster::select_targets(const Targets& targets) const {
  return get_or_throw(layout_.select_targets(targets));
}

Cluster::Processes Cluster::select_running(Processes processes) const {
  std::erase_if(processes, [&](const ProcessSpec& process) { return !find_process(process); });
  return processes;
}

Cluster::Processes Cluster::omit_unused_processes(Processes processes,
                                                  const Targets& explicit_targets) const {
  std::erase_if(processes, [&](const ProcessSpec& process) {
    if (std::ranges::count(explicit_targets, process.name) > 0) return false;
    if (process.kind == ProcessKind::kGateway) return !check_gateway_credentials(directory_);
    return process.is_spare && !exists(directory_.get_pid_path(process.name));
  });
  return processes;
}

void Cluster::start_cluster() const {
  const Processes processes = omit_unused_processes(layout_.processes, {});
  const bool was_down = select_running(processes).empty();
  Result<std::string> status;
  const auto is_writable = [&] {
    check_running(processes);
    status = run_admin_command({"status"});
    return status.has_value();
  };
  try {
    for (const ProcessSpec& process : processes) drop_packets(process, false);
    signal_processes(processes, SIGCONT);
    reload_links();
    if (layout_.topology.has_slow_disks) change_disks({"nodes"}, {});
    start_processes(processes);
    initialize_record(processes);
    if (wait_until(is_writable, kStartTimeout)) return;
  } catch (const std::exception&) {
    if (was_down) kill_processes(processes);
    throw;
  }
  throw std::runtime_error(fmt::format("the cluster is running, but not writable after {} s; {}",
                                       kStartTimeout.count(), status.error().message));
}

// Only the first start creates the record: after a loss of etcd, a new one would discard the history.
void Cluster::initialize_record(const Processes& processes) const {
  const std::filesystem::path marker_path = directory_.get_run_directory() / "initialized";
  if (exists(marker_path)) return;
  // `init` believes that there is no record only if most members say so, and gives each a short timeout.
  for (const ProcessSpec& member : layout_.select_kind(ProcessKind::kEtcd)) {
    const auto is_serving = [&] {
      check_running(processes);
      return etcd_.read_linearizably(member).has_value();
    };
    if (!wait_until(is_serving, kStartTimeout))
      throw make_log_error(member.name + " knows no leader", directory_.get_log_path(member.name));
  }

  config::Config config = get_or_throw(config::load_config(directory_.get_config_path()));
  std::erase_if(config.nodes,
                [&](const auto& node) { return layout_.topology.spare_sites.contains(node.name); });
  const std::filesystem::path config_path = directory_.get_run_directory() / "init.toml";
  write_text_file(config_path, config::format_config(config));
  const std::vector<std::string> sites = rule::get_site_names(config.get_rule_members());
  get_or_throw(run_admin_command({"init", fmt::format("--sites={}", fmt::join(sites, ","))}, config_path));
  write_text_file(marker_path, "");
}

Result<std::string> Cluster::run_admin_command(std::vector<std::string> arguments,
                                               const std::filesystem::path& config_path) const {
  const std::string name = arguments.front();
  const std::filesystem::path output_path =
      directory_.get_run_directory() / fmt::format("{}.{}.output", name, getpid());
  arguments.insert(arguments.begin(), executable_);
  arguments.insert(arguments.end(), {"--config", config_path});
  const bool has_succeeded = run_command({std::move(arguments), directory_.get_root(), output_path});
  std::string output = read_text_file(output_path).value_or("");
  remove(output_path);
  if (!has_succeeded) return make_error("sitelog {} failed:\n{}", name, output);
  return output;
}

// Monitors stop first, so that the shutdown starts no failover. etcd is durable at every moment, and on
// SIGTERM it spends seconds on transferring its leadership.
void Cluster::stop_cluster() const {
  terminate_processes(layout_.select_kind(ProcessKind::kMonitor));
  terminate_processes(layout_.select_kind(ProcessKind::kNode));
  cut_power(layout_.processes);
}

void Cluster::start_targets(const Targets& targets) const {
  start_processes(omit_unused_processes(select_targets(targets), targets));
}

void Cluster::start_processes(Processes processes) const {
  for (const ProcessSpec& process : processes)
    if (is_powered_off(process)) kill_processes({process});
  if (std::ranges::any_of(processes, is_etcd_member) && etcd_.is_majority_wiped())
    restart_etcd_generation(processes);
  Processes link, intact_processes, wiped_members;
  for (const ProcessSpec& process : processes) {
    if (process.kind == ProcessKind::kLink) {
      link.push_back(process);
    } else if (is_etcd_member(process) && etcd_.is_wiped(process) && !find_process(process)) {
      wiped_members.push_back(process);
    } else {
      intact_processes.push_back(process);
    }
  }
  spawn_processes(link);
  spawn_processes(intact_processes);
  for (const ProcessSpec& member : wiped_members) replace_etcd_member(member);
}

// etcd 3.4 panics on a heartbeat that was addressed to the replaced member and is still in flight. That
// heartbeat is then consumed, so another replacement succeeds.
void Cluster::replace_etcd_member(const ProcessSpec& member) const {
  for (int attempt_count = 1;; ++attempt_count) {
    get_or_throw(etcd_.replace_member(member));
    try {
      spawn_processes({member});
      const auto has_joined = [&] {
        check_running({member});
        return etcd_.read_linearizably(member).has_value();
      };
      if (wait_until(has_joined, kStartTimeout)) return;
      throw make_log_error(fmt::format("{} has not joined after {} s", member.name, kStartTimeout.count()),
                           directory_.get_log_path(member.name));
    } catch (const std::runtime_error&) {
      if (attempt_count == kMaxEtcdReplacementCount || find_process(member)) throw;
      std::filesystem::remove_all(directory_.get_data_directory(member.name) / "member");
    }
  }
}

// Adds the members that this stops to `processes`.
void Cluster::restart_etcd_generation(Processes& processes) const {
  const Processes running_members = select_running(layout_.select_kind(ProcessKind::kEtcd));
  kill_processes(running_members);
  etcd_.start_new_generation();
  processes.insert(processes.end(), running_members.begin(), running_members.end());
  spdlog::warn(
      "a majority of the etcd members lost their data, so etcd starts empty; run `sitelog store rebuild "
      "--config {}`",
      directory_.get_config_path().string());
}

void Cluster::spawn_processes(const Processes& processes) const {
  Processes started_processes;
  {
    const StateLock lock(directory_);
    for (const ProcessSpec& process : processes) {
      if (find_process(process)) continue;
      check_ports(layout_, process);
      remove(directory_.get_power_off_path(process.name));
      remove(directory_.get_isolation_path(process.name));
      ProcessCommand command = make_command(process);
      command.is_session_shared = is_session_shared_;
      Process::start(command, directory_.get_pid_path(process.name));
      started_processes.push_back(process);
    }
  }
  for (const ProcessSpec& process : started_processes) {
    const auto has_started = [&] {
      check_running({process});
      return is_listening(process);
    };
    if (!wait_until(has_started, kStartTimeout)) {
      throw make_log_error(fmt::format("{} does not listen after {} s", process.name, kStartTimeout.count()),
                           directory_.get_log_path(process.name));
    }
    if (is_etcd_member(process)) etcd_.record_start(process);
  }
}

ProcessCommand Cluster::make_command(const ProcessSpec& process) const {
  if (is_etcd_member(process)) return etcd_.make_command(process);
  ProcessCommand command{.working_directory = directory_.get_root(),
                         .log_path = directory_.get_log_path(process.name)};
  if (process.kind == ProcessKind::kLink) {
    command.arguments = {executable_, "cluster", "emulate-links", "--dir", directory_.get_root()};
  } else if (process.kind == ProcessKind::kGateway) {
    command.arguments = {executable_, "gateway",
                         "--config",  directory_.get_config_path(),
                         "--listen",  format_address(process.client_port),
                         "--http",    format_address(process.http_port)};
  } else {
    command.arguments = {executable_, std::string(format_process_kind(process.kind)),
                         "--config",  directory_.get_config_path(),
                         "--name",    process.name};
  }
  if (process.kind == ProcessKind::kNode && layout_.topology.has_slow_disks) {
    const std::vector<std::string> prefix = prepare_slow_disk(directory_, process.name);
    command.arguments.insert(command.arguments.begin(), prefix.begin(), prefix.end());
  }
  return command;
}

bool Cluster::is_listening(const ProcessSpec& process) const {
  return (!is_etcd_member(process) || etcd_.has_data(process)) && is_port_open(process.client_port);
}

void Cluster::check_running(const Processes& processes) const {
  for (const ProcessSpec& process : processes)
    if (!find_process(process))
      throw make_log_error(process.name + " exited", directory_.get_log_path(process.name));
}

// Looks up all processes first, so that the signals follow each other within microseconds. A process that has
// lost its power never runs again.
std::vector<Process> Cluster::signal_processes(const Processes& processes, int signal_number) const {
  std::vector<Process> handles;
  for (const ProcessSpec& process : processes) {
    if (const auto pauser = Process::find(get_pauser_pid_path(process))) {
      pauser->send_signal(SIGKILL);
      pauser->wait_for_exit(kExitTimeout);
    }
    if (signal_number != SIGKILL && is_powered_off(process)) continue;
    if (auto handle = find_process(process)) handles.push_back(std::move(*handle));
  }
  for (const Process& handle : handles) handle.send_signal(signal_number);
  return handles;
}

void Cluster::kill_processes(const Processes& processes) const {
  // Otherwise the closed sockets would linger, and hide from their peers that the process has ended.
  for (const ProcessSpec& process : processes) drop_packets(process, false);
  for (const Process& handle : signal_processes(processes, SIGKILL)) {
    if (!handle.wait_for_exit(kExitTimeout))
      throw std::runtime_error(
          fmt::format("pid {} still runs {} s after SIGKILL", handle.get_pid(), kExitTimeout.count()));
  }
}

void Cluster::terminate_processes(const Processes& processes) const {
  for (const ProcessSpec& process : processes)
    if (is_powered_off(process)) kill_processes({process});
  signal_processes(processes, SIGTERM);
  signal_processes(processes, SIGCONT);
  if (wait_until([&] { return select_running(processes).empty(); }, kExitTimeout)) return;
  for (const ProcessSpec& process : select_running(processes))
    spdlog::warn("{} still runs {} s after SIGTERM; sending SIGKILL", process.name, kExitTimeout.count());
  kill_processes(processes);
}

void Cluster::terminate_targets(const Targets& targets) const {
  terminate_processes(select_targets(targets));
}

void Cluster::kill_targets(const Targets& targets) const { kill_processes(select_targets(targets)); }

void Cluster::cut_power_of_targets(const Targets& targets) const { cut_power(select_targets(targets)); }

void Cluster::cut_power(const Processes& processes) const {
  kill_processes(processes);
  remove_boot_pages(processes);
}

// The kernel would refuse connections to the ports of a killed process, so this one stays stopped.
void Cluster::cut_power_silently(const Targets& targets) const {
  pause_targets(targets);
  const Processes processes = select_targets(targets);
  for (const ProcessSpec& process : select_running(processes)) {
    write_text_file(directory_.get_power_off_path(process.name), "");
    drop_packets(process, true);
  }
  remove_boot_pages(processes);
}

bool Cluster::is_powered_off(const ProcessSpec& process) const {
  return exists(directory_.get_power_off_path(process.name)) && find_process(process);
}

void Cluster::drop_packets(const ProcessSpec& process, bool are_dropped) const {
  const std::filesystem::path path = directory_.get_isolation_path(process.name);
  if (!are_dropped && !exists(path)) return;
  if (const auto handle = find_process(process)) set_packets_dropped(*handle, are_dropped);
  are_dropped ? write_text_file(path, "") : static_cast<void>(remove(path));
}

// The emulator holds the connections that a target dials later.
void Cluster::set_isolated(const Targets& targets, bool is_isolated) const {
  if (!layout_.topology.has_intra_site_links) {
    throw std::runtime_error(
        "the traffic inside a site bypasses the emulator; create the cluster with `cluster up "
        "--intra-site-links`");
  }
  Processes processes = select_targets(targets);
  std::erase_if(processes, [](const ProcessSpec& process) { return process.site.empty(); });
  if (processes.empty())
    throw std::runtime_error(
        fmt::format("{} selects no node, monitor or etcd member", fmt::join(targets, " ")));
  for (const ProcessSpec& process : processes) {
    change_link({.source = process.name, .target = "all", .is_cut = is_isolated, .is_healed = !is_isolated});
    if (!is_powered_off(process)) drop_packets(process, is_isolated);
  }
}

void Cluster::remove_boot_pages(const Processes& processes) const {
  // A cluster whose configuration file has become invalid can still be stopped.
  const config::Config config = config::load_config(directory_.get_config_path()).value_or(config::Config{});
  for (const ProcessSpec& process : processes) {
    if (process.kind != ProcessKind::kNode) continue;
    const config::NodeConfig default_node{{.name = process.name},
                                          directory_.get_data_directory(process.name)};
    remove_runtime_directory(*config.find_node(process.name).value_or(&default_node));
  }
}

void Cluster::pause_targets(const Targets& targets) const {
  for (const Process& handle : signal_processes(select_targets(targets), SIGSTOP))
    wait_until([&] { return handle.is_paused() || handle.wait_for_exit(Duration::zero()); }, kExitTimeout);
}

std::filesystem::path Cluster::get_pauser_pid_path(const ProcessSpec& process) const {
  return directory_.get_pid_path(process.name + ".pauser");
}

void Cluster::schedule_pauses(const Targets& targets, const StallSchedule& schedule) const {
  check_stall_schedule(schedule);
  const StateLock lock(directory_);
  pause_targets(targets);
  for (const ProcessSpec& process : select_running(select_targets(targets))) {
    Process::start(
        {{executable_, "cluster", "run-pauses", "--dir", directory_.get_root(), process.name, "--for-ms",
          fmt::to_string(schedule.duration_ms), "--every-ms", fmt::to_string(schedule.period_ms)},
         directory_.get_root(),
         directory_.get_log_path("pauser")},
        get_pauser_pid_path(process));
  }
}

void Cluster::resume_targets(const Targets& targets) const {
  signal_processes(select_targets(targets), SIGCONT);
}

void Cluster::wipe_targets(const Targets& targets) const {
  const Processes processes = select_targets(targets);
  cut_power(processes);
  for (const ProcessSpec& process : processes) remove_all(directory_.get_data_directory(process.name));
}

void Cluster::change_link(const LinkChange& change) const {
  const StateLock lock(directory_);
  LinkTable table = nlohmann::json::parse(read_text_file(directory_.get_links_path()).value());
  get_or_throw(apply_link_change(layout_, change, table));
  write_text_file(directory_.get_links_path(), nlohmann::json(table).dump());
  reload_links();
}

void Cluster::change_disks(const Targets& targets, const DiskFault& fault) const {
  if (!layout_.topology.has_slow_disks)
    throw std::runtime_error(
        "these nodes use their disks directly; create the cluster with `cluster up --slow-disks`");
  check_stall_schedule(fault.stalls);
  Processes nodes = select_targets(targets);
  std::erase_if(nodes, [](const ProcessSpec& process) { return process.kind != ProcessKind::kNode; });
  if (nodes.empty()) throw std::runtime_error(fmt::format("{} selects no node", fmt::join(targets, " ")));
  const StateLock lock(directory_);
  for (const ProcessSpec& node : nodes) set_disk_fault(directory_, node.name, find_process(node), fault);
}

void Cluster::reload_links() const {
  if (find_process(layout_.get_link_process())) fetch_traffic();
}

TrafficTable Cluster::fetch_traffic() const {
  if (auto traffic = request_link_reload(layout_)) return std::move(*traffic);
  throw make_log_error("the link emulator does not answer",
                       directory_.get_log_path(layout_.get_link_process().name));
}

}  // namespace sitelog::local_cluster
