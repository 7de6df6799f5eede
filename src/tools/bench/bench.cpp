#include "tools/bench/bench.h"

#include <unistd.h>

#include <algorithm>
#include <future>
#include <list>
#include <random>

#include "base/scheduling.h"
#include "base/system.h"
#include "net/authenticator.h"
#include "net/thread_pool.h"
#include "tools/bench/dictionary_setup.h"
#include "tools/bench/disturber.h"
#include "tools/bench/ledger_guard.h"
#include "tools/bench/worker.h"

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds kDiscoveryTimeout = 10s;
constexpr Duration kThreadStartDelay = 20ms;
constexpr unsigned kMaxHandshakeThreadCount = 10;
constexpr std::size_t kMaxProblemCount = 10;
constexpr std::int64_t kReservedDescriptorCount = 64;

Result<Credentials> load_credentials(const config::Config& config, const std::string& user_name) {
  auto tls = net::TlsContext::create(config.tls, net::TlsMode::kClient);
  if (!tls) return tl::unexpected(tls.error());
  Credentials credentials{*tls};
  if (credentials.tls) {
    const unsigned thread_count =
        std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMaxHandshakeThreadCount);
    credentials.handshake_pool = net::start_thread_pool("handshake", thread_count, /*is_background=*/true);
  }
  if (config.users.empty() && user_name.empty()) return credentials;
  const auto user = std::ranges::find_if(config.users, [&](const config::UserConfig& candidate) {
    return candidate.role >= config::Role::kWrite && (user_name.empty() || candidate.name == user_name);
  });
  if (user == config.users.end()) {
    return make_error("the configuration has no user {}with the role write or admin",
                      user_name.empty() ? "" : fmt::format("\"{}\" ", user_name));
  }
  return net::read_password(*user).map([&](const std::string& password) {
    return Credentials{*tls, user->name, password, credentials.handshake_pool};
  });
}

Result<> check_descriptor_limit(const Options& options) {
  std::int64_t needed_count =
      kReservedDescriptorCount + options.connection_count + options.read_connection_count;
  for (const Disturbance& disturbance : options.disturbances) needed_count += disturbance.connection_count;
  const std::int64_t limit = sysconf(_SC_OPEN_MAX);
  if (needed_count <= limit) return {};
  return make_error(
      "the connections need {} descriptors, and the limit is {}; raise `ulimit -n` or divide them among "
      "several runs",
      needed_count, limit);
}

// Runs the stages of one benchmark on all workers.
class Run {
 public:
  Run(const RunContext& context, const Observer& observer) : context_(context), observer_(observer) {
    report_.options = context.options;
    for (unsigned index = 0; index < options_.thread_count; ++index) {
      workers_.push_back(std::make_unique<Worker>(context, index));
    }
  }

  Result<Report> run_stages() {
    if (auto prepared = prepare_load(); !prepared) return tl::unexpected(prepared.error());
    run_load();
    const Result<> verified = verify_results();
    if (context_.stop_token.stop_requested()) return make_error("the benchmark was interrupted");
    report_.is_verified = verified.has_value();
    if (!verified) report_.problems.push_back("the final checks are incomplete: " + verified.error().message);
    for (const auto& worker : workers_) {
      report_.wrong_count += worker->get_checker().get_wrong_count();
      for (const std::string& problem : worker->get_checker().get_problems()) {
        if (report_.problems.size() < kMaxProblemCount) report_.problems.push_back(problem);
      }
    }
    return std::move(report_);
  }

 private:
  using Stage = std::function<Result<>(Worker&)>;

  // Runs `stage` on a thread for each worker. Calls `report_progress` each `interval` after `start_time`.
  Result<> run_stage(const Stage& stage, TimePoint start_time, const std::function<void()>& report_progress,
                     Duration interval = 1s) {
    std::vector<std::future<Result<>>> futures;
    for (const auto& worker : workers_)
      futures.push_back(std::async(std::launch::async, stage, std::ref(*worker)));
    Result<> result;
    TimePoint report_time = start_time + interval;
    for (auto& future : futures) {
      for (; future.wait_until(report_time) == std::future_status::timeout; report_time += interval)
        report_progress();
      if (Result<> finished = future.get(); result) result = std::move(finished);
    }
    if (context_.stop_token.stop_requested()) return make_error("the benchmark was interrupted");
    return result;
  }

  // Like run_stage, for Worker::run_requests. Fails if a request gets an error reply.
  Result<> run_bulk_stage(const std::string& description, const Stage& stage,
                          std::uint64_t items_per_request = 1) {
    const std::uint64_t error_count = sum_over_checkers(&Checker::get_error_count);
    report_status(description);
    Result<> result = run_stage(stage, get_time(), [&] {
      std::uint64_t reply_count = 0;
      for (const auto& worker : workers_) reply_count += worker->get_reply_count();
      report_status(fmt::format("{}: {} done", description, reply_count * items_per_request));
    });
    if (result && sum_over_checkers(&Checker::get_error_count) > error_count) result = make_problem_error();
    if (!result) return make_error("{}: {}", description, result.error().message);
    return {};
  }

  Result<> run_account_stage(std::string_view action, RequestKind kind, std::uint64_t count) {
    const std::string_view noun = options_.has_transfers() ? "accounts" : "counters";
    const std::uint64_t stride = kind == RequestKind::kCreateAccounts ? kAccountsPerRequest : 1;
    const auto stage = [=](Worker& worker) {
      const auto make_request = [&](std::uint64_t ordinal) {
        return Request{kind, worker.get_own_number(ordinal) * stride};
      };
      return worker.run_requests(worker.count_own_numbers((count + stride - 1) / stride), make_request,
                                 stride);
    };
    return run_bulk_stage(fmt::format("{} {} {}", action, count, noun), stage, stride);
  }

  Result<> wait_for_primary() const {
    const TimePoint deadline = get_time() + kDiscoveryTimeout;
    while (context_.discovery.get_generation() == 0 && !context_.stop_token.stop_requested()) {
      if (get_time() > deadline) {
        return make_error("no monitor named a primary within {} s ({}); run `sitelog status`",
                          kDiscoveryTimeout.count(), context_.discovery.get_last_error());
      }
      std::this_thread::sleep_for(2ms);
    }
    return {};
  }

  Result<> prepare_load() {
    Result<> result = wait_for_primary();
    if (result && !options_.allows_real_accounts) {
      result = check_only_bench_accounts(context_.discovery, context_.credentials, context_.stop_token);
    }
    if (result && options_.installs_dictionary)
      result = install_dictionary(context_.discovery, context_.credentials, options_.payload_bytes);
    if (result && options_.has_transfers() && !options_.skip_account_creation) {
      result = run_account_stage("creating", RequestKind::kCreateAccounts, options_.account_count);
    }
    if (result && count_checked_balances() > 0) {
      result = run_account_stage("reading", RequestKind::kReadInitialBalance, count_checked_balances());
    }
    if (result && sum_over_checkers(&Checker::get_wrong_count) > 0) return make_problem_error();
    SITELOG_RETURN_IF_ERROR(result);
    for (const Disturbance& disturbance : options_.disturbances)
      SITELOG_RETURN_IF_ERROR(
          disturbers_.emplace_back(context_, disturbance, disturbers_.size()).prepare_data());
    return run_stage(&Worker::open_connections, get_time(), [&] {
      report_status(fmt::format("opening {} connections", options_.connection_count));
    });
  }

  void run_load() {
    LoadTimes times{.start = get_time() + kThreadStartDelay};
    times.measurement_start = times.start + from_seconds(options_.warmup_seconds);
    times.end = times.measurement_start + from_seconds(options_.seconds);
    times.deadline = times.end + from_seconds(options_.drain_seconds);
    context_.gap_tracker.reset_start_time(times.measurement_start);
    const std::uint64_t initial_failover_count = context_.discovery.get_failover_count();
    const auto stage = [&](Worker& worker) {
      worker.run_load(times);
      return Result<>{};
    };
    for (Disturber& disturber : disturbers_)
      disturber.start_clients(times.measurement_start + from_seconds(options_.disturbance_delay_seconds),
                              times.end);
    const auto report_progress = [&] { report_interval(times, true); };
    if (!run_stage(stage, times.start, report_progress, from_seconds(options_.interval_ms / 1e3))) return;
    report_interval(times, false);
    for (Disturber& disturber : disturbers_) report_.disturbances.push_back(disturber.stop_clients());
    report_.failover_count = context_.discovery.get_failover_count() - initial_failover_count;
    summarize_load(times);
  }

  // The last, partial interval goes only into the timeline.
  void report_interval(const LoadTimes& times, bool is_whole_interval) {
    IntervalStatistics sum;
    for (const auto& worker : workers_) sum.add_statistics(worker->take_interval_statistics());
    report_.timeline.push_back({to_seconds(get_time() - times.start), sum.latency.get_count(),
                                sum.read_latency.get_count(), sum.retry_count, sum.latency.compute_summary(),
                                context_.discovery.get_topology().primary_address,
                                sum.read_latency.compute_summary(), sum.backlog_count, sum.connection_count,
                                to_fractional_milliseconds(context_.gap_tracker.take_recent_max_gap())});
    if (is_whole_interval && observer_.on_interval) observer_.on_interval(report_.timeline.back());
  }

  void summarize_load(const LoadTimes& times) {
    LoadStatistics sum;
    for (const auto& worker : workers_) sum.add_statistics(worker->get_load_statistics());
    report_.error_count = sum.unsent_count + sum_over_checkers(&Checker::get_error_count);
    report_.expired_count = sum_over_checkers(&Checker::get_expired_count);
    const TimePoint end_time = std::max(times.end, sum.last_confirmation_time);
    const double seconds = report_.elapsed_seconds = to_seconds(end_time - times.measurement_start);
    report_.confirmed_count = sum.latency.get_count();
    report_.confirmed_per_second = static_cast<double>(report_.confirmed_count) / seconds;
    report_.log_bytes_per_second = static_cast<double>(sum.last_lsn - sum.first_lsn) / seconds;
    report_.latency = sum.latency.compute_summary();
    report_.max_gap_ms = to_fractional_milliseconds(context_.gap_tracker.get_max_gap());
    report_.max_gap_end_seconds =
        to_seconds(std::max(context_.gap_tracker.get_max_gap_end_time(), times.start) - times.start);
    report_.recovery_seconds =
        compute_recovery_seconds(report_.timeline, report_.max_gap_end_seconds, options_.target_p99_ms);
    report_.read_count = sum.read_latency.get_count();
    report_.reads_per_second = static_cast<double>(report_.read_count) / seconds;
    report_.read_latency = sum.read_latency.compute_summary();
    report_.send_lag = sum.send_lag.compute_summary();
    report_.retry_counts = std::move(sum.retry_counts);
  }

  Result<> verify_results() {
    const TimePoint check_time = get_time() + from_seconds(options_.check_delay_seconds);
    while (get_time() < check_time && !context_.stop_token.stop_requested()) std::this_thread::sleep_for(2ms);
    SITELOG_RETURN_IF_ERROR(read_back_writes("reading confirmed writes back", RequestKind::kReadBack));
    for (const auto& worker : workers_) report_.read_back_count += worker->get_reply_count();
    if (options_.workload == WorkloadKind::kHistory) {
      SITELOG_RETURN_IF_ERROR(read_back_writes("reading debit entries", RequestKind::kDebitEntryRead));
      SITELOG_RETURN_IF_ERROR(read_back_writes("reading credit entries", RequestKind::kCreditEntryRead));
    }
    if (count_checked_balances() == 0) return {};
    if (auto resolved = resolve_writes(); !resolved) return resolved;
    sum_expected_balances();
    return run_account_stage("checking", RequestKind::kCheckBalance, count_checked_balances()).map([&] {
      report_.checked_balance_count = count_checked_balances();
    });
  }

  Result<> read_back_writes(const std::string& description, RequestKind kind) {
    return run_bulk_stage(description, [kind](Worker& worker) {
      const std::vector<ConfirmedWrite> writes = worker.get_checker().get_sample().get_distinct_writes();
      return worker.run_requests(writes.size(), [&](std::uint64_t index) {
        return Request{kind, writes[index].number, writes[index].position};
      });
    });
  }

  Result<> resolve_writes() {
    if (report_.error_count == 0) return {};
    return run_bulk_stage("resolving unconfirmed writes", [](Worker& worker) {
      const std::vector<std::uint64_t> numbers = worker.get_checker().take_unresolved_numbers();
      return worker.run_requests(numbers.size(), [&](std::uint64_t index) {
        return Request{RequestKind::kResolve, numbers[index]};
      });
    });
  }

  void sum_expected_balances() {
    std::vector<ExpectedBalance> sums(count_checked_balances());
    for (const auto& worker : workers_) {
      const std::vector<ExpectedBalance>& balances = worker->get_checker().get_expected_balances();
      for (std::size_t index = 0; index < sums.size(); ++index) {
        sums[index].amount += balances[index].amount;
        sums[index].uncertain_amount += balances[index].uncertain_amount;
      }
    }
    for (const auto& worker : workers_) worker->get_checker().get_expected_balances() = sums;
  }

  std::uint64_t count_checked_balances() const {
    return options_.workload == WorkloadKind::kSet
               ? 0
               : std::min(options_.account_count, kMaxCheckedAccountCount);
  }

  std::uint64_t sum_over_checkers(std::uint64_t (Checker::*get_count)() const) const {
    std::uint64_t sum = 0;
    for (const auto& worker : workers_) sum += (worker->get_checker().*get_count)();
    return sum;
  }

  Result<> make_problem_error() const {
    for (const auto& worker : workers_) {
      const std::vector<std::string>& problems = worker->get_checker().get_problems();
      if (!problems.empty()) return make_error("{}", problems.back());
    }
    return make_error("a request failed");
  }

  void report_status(std::string_view status) const {
    if (observer_.on_status) observer_.on_status(status);
  }

  const RunContext context_;
  const Options& options_ = context_.options;
  const Observer& observer_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::list<Disturber> disturbers_;
  Report report_;
};

}  // namespace

Result<Report> run_bench(const config::Config& config, const Options& options, const Observer& observer,
                         const std::stop_token& stop_token) {
  std::random_device device;
  const std::uint64_t run_id = std::uniform_int_distribution<std::uint64_t>()(device);
  const auto completed_options = complete_options(options, run_id, std::thread::hardware_concurrency());
  if (!completed_options) return tl::unexpected(completed_options.error());
  const auto credentials = load_credentials(config, options.user_name);
  if (!credentials) return tl::unexpected(credentials.error());
  raise_descriptor_limit();
  SITELOG_RETURN_IF_ERROR(check_descriptor_limit(*completed_options));
  request_short_time_slice();  // The generator's own wait for a core would count as latency.

  std::vector<std::string> monitor_addresses;
  for (const config::ProcessConfig& monitor : config.monitors)
    monitor_addresses.push_back(monitor.client_address);
  Discovery discovery(monitor_addresses, options.gateway_addresses, *credentials);
  GapTracker gap_tracker;
  return Run({*completed_options, run_id, *credentials, discovery, gap_tracker, stop_token}, observer)
      .run_stages();
}

}  // namespace sitelog::bench
