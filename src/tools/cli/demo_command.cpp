// sitelog demo: the peak load and a failover on a temporary local cluster.
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <csignal>
#include <thread>

#include "base/resource_limits.h"
#include "base/system.h"
#include "base/text.h"
#include "tools/bench/bench.h"
#include "tools/cli/commands.h"
#include "tools/local_cluster/cluster.h"
#include "tools/local_cluster/demo_plan.h"

namespace sitelog::cli {
namespace {

using local_cluster::Cluster;
using local_cluster::DemoPlan;

constexpr double kCrashSeconds = 2;
constexpr std::chrono::seconds kRejoinTimeout{30};
constexpr int kSignalExitStatusBase = 128;

struct DemoOptions {
  std::filesystem::path parent_directory;
  std::optional<int> base_port;
  std::optional<std::uint64_t> rate;
};

template <class... Arguments>
void print_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fmt::print("{}\n", fmt::format(format, std::forward<Arguments>(arguments)...));
  std::fflush(stdout);
}

// Turns the signals that end a program into a stop request, so that the cluster is always cleaned up.
// Construct it before any other thread.
class SignalWatcher {
 public:
  SignalWatcher() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    thread_ = std::jthread([this, signals](const std::stop_token& stop_token) {
      constexpr timespec kPollInterval{.tv_nsec = 50'000'000};
      while (!stop_token.stop_requested() && signal_number_ <= 0)
        signal_number_ = sigtimedwait(&signals, nullptr, &kPollInterval);
      interruption_.request_stop();
    });
  }

  std::stop_token get_stop_token() const { return interruption_.get_token(); }

  void throw_if_interrupted() const {
    if (signal_number_ > 0) throw CLI::RuntimeError(kSignalExitStatusBase + signal_number_);
  }

 private:
  std::atomic<int> signal_number_ = 0;
  std::stop_source interruption_;
  std::jthread thread_;
};

// Kills the cluster in a new directory, and deletes that directory, on destruction.
class TemporaryCluster {
 public:
  explicit TemporaryCluster(const std::filesystem::path& parent_directory) {
    std::string path = parent_directory / "sitelog-demo-XXXXXX";
    if (mkdtemp(path.data()) == nullptr)
      throw std::system_error(errno, std::generic_category(), "cannot create " + path);
    path_ = path;
  }
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;
  ~TemporaryCluster() {
    try {
      if (cluster_) cluster_->cut_power_of_targets({"all"});
      remove_all(path_);
    } catch (const std::exception& exception) {
      std::fprintf(stderr, "sitelog: cannot clean up %s: %s\n", path_.c_str(), exception.what());
    }
  }

  const Cluster& start(const local_cluster::UpOptions& options) {
    const local_cluster::Directory directory(path_);
    prepare_cluster_files(directory, options);
    cluster_.emplace(directory).start_cluster();
    return *cluster_;
  }

 private:
  std::filesystem::path path_;
  std::optional<Cluster> cluster_;
};

DemoPlan plan_demo(const DemoOptions& options) {
  const local_cluster::MachineResources machine{.core_count = count_usable_cores(),
                                                .memory_bytes = get_resource_limits().memory_bytes,
                                                .free_disk_bytes = space(options.parent_directory).available};
  DemoPlan plan = get_or_throw(make_demo_plan(machine, options.rate));
  if (!plan.rate_limit.empty()) {
    print_line("This machine has {}, so the load is scaled down from {} to {} transfers/s.", plan.rate_limit,
               local_cluster::kPeakRate, plan.rate);
  }
  print_line("The demo writes up to {} under {} and deletes it afterwards.",
             format_rounded_byte_count(plan.disk_bytes), options.parent_directory.string());
  return plan;
}

// Calls `on_second` with the seconds since the load started. Throws unless every answer was right.
bench::Report run_load(const Cluster& cluster, bench::Options options, const SignalWatcher& signals,
                       const std::function<void(double)>& on_second = {}) {
  const bench::Observer observer{.on_interval = [&](const bench::Interval& interval) {
    print_line("  {}", format_interval(interval));
    if (on_second) on_second(interval.end_seconds);
  }};
  const config::Config config = get_or_throw(config::load_config(cluster.get_directory().get_config_path()));
  options.gateway_addresses = config.gateway->addresses;
  auto result = run_bench(config, options, observer, signals.get_stop_token());
  signals.throw_if_interrupted();
  bench::Report report = get_or_throw(std::move(result));
  if (report.error_count > 0 || report.wrong_count > 0 || !report.is_verified)
    throw std::runtime_error("the load had errors or wrong answers:\n" + format_report(report));
  return report;
}

bench::Report run_failover(const Cluster& cluster, double rate, const SignalWatcher& signals) {
  bool has_crashed = false;
  return run_load(cluster, {.rate = rate, .seconds = local_cluster::kDemoFailoverSeconds}, signals,
                  [&](double seconds) {
                    if (std::round(seconds) < kCrashSeconds || std::exchange(has_crashed, true)) return;
                    cluster.kill_targets({"main1"});
                    print_line("  Killed the primary, main1, with SIGKILL.");
                  });
}

void verify_replicas(const Cluster& cluster, const SignalWatcher& signals) {
  cluster.start_targets({"main1"});
  const auto has_rejoined = [&] {
    signals.throw_if_interrupted();
    const auto status = cluster.run_admin_command({"status", "--json"});
    if (!status) return false;
    const nlohmann::json node = nlohmann::json::parse(*status).at("nodes").front();
    return node.at("reachable").get<bool>() && node.at("voter").get<bool>();
  };
  if (!local_cluster::wait_until(has_rejoined, kRejoinTimeout))
    throw std::runtime_error(
        fmt::format("main1 is not a voter {} s after its restart", kRejoinTimeout.count()));
  print_line("{}", get_or_throw(cluster.run_admin_command({"verify"})));
  signals.throw_if_interrupted();
}

void run_demo(const DemoOptions& options) {
  const DemoPlan plan = plan_demo(options);
  const auto rate = static_cast<double>(plan.rate);
  const SignalWatcher signals;
  TemporaryCluster temporary_cluster(options.parent_directory);

  print_line("\n[1/4] Starting 4 nodes in main and 2 in dr, 4 ms apart, with 3 monitors, etcd and a gateway");
  print_line("  Commit rule: {}", config::kDefaultRule);
  const Cluster& cluster = temporary_cluster.start(
      {.base_port = options.base_port ? *options.base_port : local_cluster::find_free_base_port(),
       .settings = {"storage.memory_bytes=" + format_byte_count(plan.node_memory_bytes)}});
  signals.throw_if_interrupted();

  print_line("\n[2/4] Running {} transfers/s of 2 KB on 1,000 skewed accounts, through the gateway",
             plan.rate);
  const bench::Report steady = run_load(cluster,
                                        {.rate = rate,
                                         .seconds = local_cluster::kDemoSteadySeconds,
                                         .warmup_seconds = local_cluster::kDemoWarmupSeconds},
                                        signals);

  print_line("\n[3/4] Crashing the primary under the same load");
  const bench::Report failover = run_failover(cluster, rate, signals);

  print_line("\n[4/4] Restarting main1 and comparing all replicas");
  verify_replicas(cluster, signals);

  print_line("Confirmed {:.0f} transfers/s ({:.0f} MB/s of log) with p50 {:.1f} ms and p99 {:.1f} ms.",
             steady.confirmed_per_second, steady.log_bytes_per_second / 1e6, steady.latency.p50_ms,
             steady.latency.p99_ms);
  print_line("The crash stopped confirmations for {:.0f} ms.", failover.max_gap_ms);
  print_line("No confirmed transfer was lost or applied twice.");
}

}  // namespace

void add_demo_command(CLI::App& application) {
  const auto options = std::make_shared<DemoOptions>();
  CLI::App& command = *application.add_subcommand(
      "demo", "Run the peak load on a temporary local cluster and crash its primary");
  command
      .add_option("--dir", options->parent_directory,
                  "Parent of the temporary data (default $TMPDIR or /tmp)")
      ->check(CLI::ExistingDirectory);
  command.add_option("--base-port", options->base_port,
                     "First port of the cluster's range (default: a free range)");
  command
      .add_option("--rate", options->rate,
                  "Transfers per second (default: 40000, or what the machine allows)")
      ->check(CLI::Range(1, 1'000'000'000));
  command.callback([options] {
    if (options->parent_directory.empty()) options->parent_directory = std::filesystem::temp_directory_path();
    run_demo(*options);
  });
}

}  // namespace sitelog::cli
