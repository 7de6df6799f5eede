// sitelog cluster: a whole cluster on this machine, with faults on demand.
#include <fmt/format.h>

#include <charconv>
#include <memory>

#include "config/settings.h"
#include "tools/cli/commands.h"
#include "tools/local_cluster/cluster.h"
#include "tools/local_cluster/link_process.h"

namespace sitelog::cli {
namespace {

using local_cluster::Cluster;
using local_cluster::Directory;
using local_cluster::UpOptions;
using Values = std::vector<std::string>;

// Adds a subcommand with --dir that calls `run_command`.
CLI::App* add_directory_command(CLI::App& parent, const std::string& name, const std::string& description,
                                std::function<void(const Directory&)> run_command) {
  CLI::App* command = parent.add_subcommand(name, description);
  const auto path = std::make_shared<std::string>();
  command->add_option("--dir", *path, "Directory of the cluster")->required();
  return command->callback([path, run_command = std::move(run_command)] { run_command(Directory(*path)); });
}

// Adds a repeatable option whose values have the form `type_name`, such as NODE=LEVEL.
CLI::Option* add_pair_option(CLI::App& command, const std::string& name, const std::string& type_name,
                             const std::string& description,
                             std::function<bool(const std::string&, const std::string&)> store_pair) {
  const auto store_values = [=, store_pair = std::move(store_pair)](const Values& values) {
    for (const std::string& value : values) {
      const std::size_t separator = value.find('=');
      if (separator == std::string::npos ||
          !store_pair(value.substr(0, separator), value.substr(separator + 1)))
        throw CLI::ValidationError(name, fmt::format("expected {}, got {:?}", type_name, value));
    }
  };
  return command.add_option_function<Values>(name, store_values, description)
      ->type_name(type_name)
      ->delimiter(',');
}

void add_topology_options(CLI::App& command, UpOptions& options) {
  command.add_option("--base-port", options.base_port, "First port of the cluster's range (default 7400)");
  command.add_flag_callback(
      "--no-witness", [&] { options.has_witness = false; },
      "Run the third monitor and etcd member in a data site");
  command.add_flag_callback(
      "--no-gateway", [&] { options.has_gateway = false; }, "Start no gateway");
  command.add_flag_callback(
      "--tls", [&] { options.has_tls = true; },
      "Require TLS and passwords; DIR/tls gets the certificates and the users admin, writer, reader and "
      "gateway");
  command.add_flag("--archive", options.adds_archives,
                   "Archive the log to DIR/archive/SITE, one directory for each data site");
  command.add_flag_callback(
      "--intra-site-links", [&] { options.has_intra_site_links = true; },
      "Route the traffic inside each site through the link emulator too");
  command.add_flag_callback(
      "--slow-disks", [&] { options.has_slow_disks = true; },
      "Start the nodes so that `cluster disk` can slow their disks");
  add_pair_option(command, "--sites", "SITE=COUNT", "Data sites and their node counts (default main=4,dr=2)",
                  [&](const std::string& site, const std::string& text) {
                    int node_count = 0;
                    const auto [end, error] =
                        std::from_chars(text.data(), text.data() + text.size(), node_count);
                    if (!options.sites) options.sites.emplace();
                    options.sites->push_back({site, node_count});
                    return error == std::errc() && end == text.data() + text.size();
                  });
  add_pair_option(command, "--spare", "NODE=SITE", "Configure a node that is neither a member nor started",
                  [&](const std::string& node, const std::string& site) {
                    if (!options.spare_sites) options.spare_sites.emplace();
                    (*options.spare_sites)[node] = site;
                    return true;
                  });
}

// An existing cluster takes its cluster settings from the record, so --set changes them there too.
void update_cluster_settings(const Cluster& cluster, const config::Config& config, const UpOptions& options) {
  for (const std::string& assignment : options.settings) {
    const std::string key = assignment.substr(0, assignment.find('='));
    if (!config::is_cluster_key(key)) continue;
    const std::string value = config::list_settings(config).at(key);
    const std::string report = get_or_throw(cluster.run_admin_command({"settings", "show", "--json"}));
    const auto record_value = nlohmann::json::parse(report).at("settings").at(key);
    if (!record_value.is_null() && record_value != value)
      get_or_throw(cluster.run_admin_command({"settings", "set", fmt::format("{}={}", key, value)}));
  }
}

void start_cluster(const Directory& directory, const UpOptions& options) {
  prepare_cluster_files(directory, options);
  Cluster cluster(directory);
  if (options.is_session_shared) cluster.share_session();
  cluster.start_cluster();
  const local_cluster::Layout& layout = cluster.get_layout();
  fmt::print("The cluster is writable. It uses ports {} to {}.\n", layout.topology.base_port,
             layout.topology.base_port + layout.port_count - 1);
  const config::Config config = get_or_throw(config::load_config(directory.get_config_path()));
  update_cluster_settings(cluster, config, options);
  if (const std::string& address = config.monitors.front().http_address; !address.empty())
    fmt::print("Status page: {}://{}/\n", config.tls ? "https" : "http", address);
  for (const local_cluster::ProcessSpec& gateway : layout.select_kind(local_cluster::ProcessKind::kGateway)) {
    if (cluster.find_process(gateway))
      fmt::print("Gateway for clients: {}\n", local_cluster::format_address(gateway.client_port));
  }
  fmt::print("Next: sitelog status --config {}\n", directory.get_config_path().string());
}

void add_up_command(CLI::App& parent) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App& command = *add_directory_command(
      parent, "up", "Start every process in the background and wait until writes succeed",
      [options](const Directory& directory) { start_cluster(directory, *options); });
  add_topology_options(command, *options);
  command.add_option("--rule", options->rule,
                     fmt::format("Commit rule (default \"{}\")", config::kDefaultRule));
  command.add_option("--site-loss-rule", options->site_loss_rule, "Commit rule while a whole site is lost");
  add_pair_option(command, "--ack", "NODE=received|flushed|replayed", "Ack level of a node (default flushed)",
                  [options](const std::string& node, const std::string& text) {
                    const std::optional<AckLevel> level = parse_ack_level(text);
                    if (level) options->ack_levels[node] = *level;
                    return level.has_value();
                  });
  command.add_option("--rtt-ms", options->round_trip_ms, "Round trip between sites (default 4)");
  command.add_flag(
      "--shared-session", options->is_session_shared,
      "Start the processes in the caller's session, so that thread priorities apply between them");
  command.add_option("--set", options->settings, "Override a key of cluster.toml")
      ->type_name("SECTION.KEY=VALUE");
}

void add_target_option(CLI::App& command, Values& targets) {
  command.add_option("TARGET", targets, "A process, a site, nodes, monitors, etcd or all")->required();
}

void add_target_command(CLI::App& parent, const std::string& name, const std::string& description,
                        void (Cluster::*action)(const Cluster::Targets&) const) {
  const auto targets = std::make_shared<Values>();
  const auto run_action = [=](const Directory& directory) { (Cluster(directory).*action)(*targets); };
  add_target_option(*add_directory_command(parent, name, description, run_action), *targets);
}

CLI::Option* add_milliseconds_option(CLI::App& command, const std::string& name, double& value,
                                     const std::string& description) {
  const auto store_value = [&value](std::uint32_t milliseconds) { value = milliseconds; };
  return command.add_option_function<std::uint32_t>(name, store_value, description);
}

// Returns the option of the stall's duration.
CLI::Option* add_schedule_options(CLI::App& command, const std::string& duration_name,
                                  const std::string& description, local_cluster::StallSchedule& schedule) {
  CLI::Option* duration = add_milliseconds_option(command, duration_name, schedule.duration_ms, description)
                              ->check(CLI::PositiveNumber);
  add_milliseconds_option(command, "--every-ms", schedule.period_ms, "Repeat that with this period")
      ->needs(duration);
  return duration;
}

void add_pause_commands(CLI::App& parent) {
  const auto targets = std::make_shared<Values>();
  const auto schedule = std::make_shared<local_cluster::StallSchedule>();
  const auto pause_targets = [=](const Directory& directory) {
    const Cluster cluster(directory);
    schedule->duration_ms > 0 ? cluster.schedule_pauses(*targets, *schedule)
                              : cluster.pause_targets(*targets);
  };
  const auto run_schedule = [=](const Directory& directory) {
    if (const auto process = local_cluster::Process::find(directory.get_pid_path(targets->front())))
      run_pauses(*process, *schedule);
  };
  // `pause` runs the second, hidden command in the background.
  for (CLI::App* command :
       {add_directory_command(parent, "pause", "Send SIGSTOP", pause_targets),
        add_directory_command(parent, "run-pauses", "Pause one process on a schedule", run_schedule)
            ->group("")}) {
    add_target_option(*command, *targets);
    add_schedule_options(*command, "--for-ms", "Resume after this long", *schedule);
  }
}

void add_disk_command(CLI::App& parent) {
  const auto targets = std::make_shared<Values>();
  const auto fault = std::make_shared<local_cluster::DiskFault>();
  const auto is_healed = std::make_shared<bool>();
  CLI::App& command = *add_directory_command(
      parent, "disk", "Slow the disks of nodes; needs `up --slow-disks`", [=](const Directory& directory) {
        if (fault->is_healthy() != *is_healed)
          throw std::runtime_error("expected either --heal, or --delay-ms, --stall-ms or --hang");
        Cluster(directory).change_disks(*targets, *fault);
      });
  add_target_option(command, *targets);
  add_milliseconds_option(command, "--delay-ms", fault->delay_ms,
                          "Each write and sync takes this much longer");
  CLI::Option* stall =
      add_schedule_options(command, "--stall-ms", "Writes and syncs block for this long", fault->stalls);
  command.add_flag("--hang", fault->is_hung, "Writes and syncs block until --heal")->excludes(stall);
  command.add_flag("--reads", fault->includes_reads, "The fault applies to reads too");
  command.add_flag("--heal", *is_healed, "Remove the fault");
}

// Adds a subcommand that calls `run_command` with its targets and the value of the flag `flag_name`.
void add_flag_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::string& flag_name, const std::string& flag_description,
                      void (*run_command)(const Cluster&, const Values& targets, bool has_flag)) {
  const auto targets = std::make_shared<Values>();
  const auto has_flag = std::make_shared<bool>();
  CLI::App& command = *add_directory_command(parent, name, description, [=](const Directory& directory) {
    run_command(Cluster(directory), *targets, *has_flag);
  });
  add_target_option(command, *targets);
  command.add_flag(flag_name, *has_flag, flag_description);
}

void change_link(const Directory& directory, local_cluster::LinkChange change) {
  if (change.is_empty()) {
    if (!change.is_one_way)
      throw std::runtime_error(
          "expected --rtt-ms, --jitter-ms, --loss-percent, --bandwidth-mbit, --egress-mbit, --queue-ms, "
          "--flow-mbit, --max-packet-bytes, --cut, --one-way or --heal");
    change.is_cut = true;
  }
  Cluster(directory).change_link(change);
}

void add_link_command(CLI::App& parent) {
  const auto change = std::make_shared<local_cluster::LinkChange>();
  CLI::App& command =
      *add_directory_command(parent, "link", "Change the emulated link between A and B",
                             [change](const Directory& directory) { change_link(directory, *change); });
  command.add_option("A", change->source, "A site or a process")->required();
  command.add_option("B", change->target, "A site or a process")->required();
  command.add_option("--rtt-ms", change->round_trip_ms, "Round trip");
  command.add_option("--loss-percent", change->loss_percent, "Packet loss in each direction");
  command.add_option("--bandwidth-mbit", change->bandwidth_mbit, "Mbit/s in each direction; 0 is unlimited");
  command.add_option("--egress-mbit", change->egress_mbit,
                     "Mbit/s that each process of A may send to B in total; 0 is unlimited");
  command.add_option("--queue-ms", change->queue_ms,
                     fmt::format("Length of the queue in front of those two caps (default {})",
                                 local_cluster::kDefaultQueueMs));
  CLI::Option* flow_cap = command.add_option("--flow-mbit", change->flow_mbit,
                                             "Mbit/s of each connection in each direction; 0 is unlimited");
  CLI::Option* flow_period = command
                                 .add_option("--flow-one-in", change->flow_period,
                                             "Cap only every Nth connection of each pair of processes")
                                 ->check(CLI::Range(1, 1000))
                                 ->needs(flow_cap);
  command.add_option("--flow-offset", change->flow_offset, "Which of N connections is capped (default 0)")
      ->needs(flow_period);
  command.add_option("--jitter-ms", change->jitter_ms, "Maximum random extra delay in each direction");
  command
      .add_option("--max-packet-bytes", change->max_packet_bytes,
                  "Lose larger packets, which blocks their connections; 0 is unlimited")
      ->check(CLI::Range(0, 65535));
  CLI::Option* cut = command.add_flag("--cut", change->is_cut, "Stop all traffic, without a reset");
  command.add_flag("--one-way", change->is_one_way, "Change only the direction from A to B; alone, cut it");
  command.add_flag("--heal", change->is_healed, "Remove the cut, the loss, the jitter and the limits")
      ->excludes(cut);
}

nlohmann::ordered_json describe_process(const Cluster& cluster, const local_cluster::ProcessSpec& process) {
  nlohmann::ordered_json description{
      {"name", process.name}, {"kind", format_process_kind(process.kind)},
      {"site", process.site}, {"state", "stopped"},
      {"pid", nullptr},       {"log", cluster.get_directory().get_log_path(process.name).string()}};
  if (const auto handle = cluster.find_process(process)) {
    description["state"] = cluster.is_powered_off(process) ? "off"
                           : handle->is_paused()           ? "paused"
                                                           : "running";
    description["pid"] = handle->get_pid();
  }
  for (const auto& [key, port] : {std::pair{"client_address", process.client_port},
                                  {"peer_address", process.peer_port},
                                  {"http_address", process.http_port}})
    if (port != 0) description[key] = local_cluster::format_address(port);
  return description;
}

void print_processes(const Cluster& cluster, bool is_json) {
  nlohmann::ordered_json processes;
  for (const auto& process : cluster.get_layout().processes)
    processes.push_back(describe_process(cluster, process));
  if (is_json) {
    fmt::print("{}\n", nlohmann::ordered_json{{"processes", processes}}.dump(2));
    return;
  }
  constexpr std::string_view kRowFormat = "{:<10} {:<8} {:<8} {:<8} {:>8}  {}\n";
  fmt::print(kRowFormat, "NAME", "KIND", "SITE", "STATE", "PID", "CLIENT ADDRESS");
  for (const auto& process : processes) {
    fmt::print(kRowFormat, process.value("name", ""), process.value("kind", ""), process.value("site", ""),
               process.value("state", ""), process["pid"].is_null() ? "-" : process["pid"].dump(),
               process.value("client_address", ""));
  }
}

void print_traffic(const Cluster& cluster, bool is_json) {
  const local_cluster::TrafficTable traffic = cluster.fetch_traffic();
  if (is_json) {
    fmt::print("{}\n", nlohmann::json{{"sent_bytes", traffic}}.dump(2));
    return;
  }
  constexpr std::string_view kRowFormat = "{:<10} {:<10} {:>15}\n";
  fmt::print(kRowFormat, "SENDER", "RECEIVER", "BYTES");
  for (const auto& [sender, bytes_by_receiver] : traffic)
    for (const auto& [receiver, byte_count] : bytes_by_receiver)
      fmt::print(kRowFormat, sender, receiver, byte_count);
}

}  // namespace

void add_cluster_commands(CLI::App& application) {
  CLI::App& parent =
      *application.add_subcommand("cluster", "Run a whole cluster on this machine and inject faults");
  parent.require_subcommand(1);
  add_up_command(parent);
  add_directory_command(parent, "down", "Stop every process and keep the data",
                        [](const Directory& directory) { Cluster(directory).stop_cluster(); });
  const auto is_json = std::make_shared<bool>();
  add_directory_command(parent, "ps", "List the processes", [is_json](const Directory& directory) {
    print_processes(Cluster(directory), *is_json);
  })->add_flag("--json", *is_json, "Print JSON");
  add_target_command(parent, "terminate", "Send SIGTERM, on which a primary hands over",
                     &Cluster::terminate_targets);
  add_target_command(parent, "kill", "Send SIGKILL; nothing restarts by itself", &Cluster::kill_targets);
  add_flag_command(parent, "power-loss",
                   "Kill processes and delete the boot pages of nodes, as a reboot does", "--silent",
                   "Close, reset and refuse no connection until the next start",
                   [](const Cluster& cluster, const Values& targets, bool is_silent) {
                     is_silent ? cluster.cut_power_silently(targets) : cluster.cut_power_of_targets(targets);
                   });
  add_flag_command(
      parent, "isolate",
      "Drop all packets of running processes, also those of clients; needs `up --intra-site-links`", "--heal",
      "Remove that and every other link fault of the processes",
      [](const Cluster& cluster, const Values& targets, bool is_healed) {
        cluster.set_isolated(targets, !is_healed);
      });
  add_pause_commands(parent);
  add_target_command(parent, "resume", "Send SIGCONT", &Cluster::resume_targets);
  add_target_command(parent, "start", "Start stopped processes", &Cluster::start_targets);
  add_target_command(parent, "wipe", "Kill processes and delete their data", &Cluster::wipe_targets);
  add_disk_command(parent);
  add_link_command(parent);
  add_directory_command(
      parent, "traffic", "List the bytes that each emulated link has carried",
      [is_json](const Directory& directory) { print_traffic(Cluster(directory), *is_json); })
      ->add_flag("--json", *is_json, "Print JSON");
  // The empty group hides this command, which `up` runs as the link process, from --help.
  add_directory_command(parent, "emulate-links", "Run the link emulator", [](const Directory& directory) {
    run_link_process(directory, load_layout(directory));
  })->group("");
}

}  // namespace sitelog::cli
