#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "tools/bench/bench.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {
namespace {

constexpr int kWrongAnswerStatus = 2;
constexpr int kUnverifiedStatus = 3;

struct BenchArguments {
  std::filesystem::path config_path;
  bench::Options options;
  bool is_json = false;
  bool is_quiet = false;
};

template <class Value>
void add_choice(CLI::App& command, const std::string& name, Value& value,
                const std::map<std::string, Value>& names, const std::string& description) {
  std::vector<std::string> choices;
  std::string default_choice;
  for (const auto& [choice, choice_value] : names) {
    choices.push_back(choice);
    if (choice_value == value) default_choice = choice;
  }
  const auto set_value = [&value, names](const std::string& choice) { value = names.at(choice); };
  command.add_option_function<std::string>(name, set_value, description)
      ->check(CLI::IsMember(choices))
      ->default_str(default_choice);
}

void add_load_options(CLI::App& command, bench::Options& options) {
  command.option_defaults()->group("Load");
  command.add_option("--rate", options.rate, "Writes per second; 0 runs a closed loop");
  command.add_option("--seconds", options.seconds, "Length of the measurement");
  command.add_option("--warmup-seconds", options.warmup_seconds, "Unmeasured load before the measurement");
  command.add_option("--drain-seconds", options.drain_seconds,
                     "Timeout for the replies after the schedule ends");
  command.add_flag("--poisson", options.is_poisson, "Random arrival times instead of even spacing");
  command.add_flag("--busy-poll", options.is_busy_polling,
                   "Poll between sends instead of sleeping; uses a core for each thread");
  command
      .add_option("--gateway", options.gateway_addresses, "Send the load through this gateway; repeatable")
      ->type_name("HOST:PORT");
  command.add_option("--connections", options.connection_count, "Connections for writes");
  command.add_option("--read-connections", options.read_connection_count,
                     "Connections for reads; 0 is automatic");
  command.add_option("--timeout-ms", options.timeout_ms,
                     "Reconnect and resend after this long without a reply; 0 is never");
  command.add_option("--max-in-flight", options.max_in_flight, "Requests per connection; 0 is automatic");
  command.add_option("--pipeline", options.pipeline_depth,
                     "Consecutive writes sent together; 0 is automatic");
  command.add_option("--threads", options.thread_count, "Generator threads; 0 is automatic");
}

void add_timeline_options(CLI::App& command, bench::Options& options) {
  command.option_defaults()->group("Timeline");
  command.add_option("--interval-ms", options.interval_ms, "Length of each interval");
  command.add_option("--target-p99-ms", options.target_p99_ms,
                     "The p99 that ends the recovery after the longest gap");
}

void add_disturbance_options(CLI::App& command, bench::Options& options) {
  command.option_defaults()->group("Disturbing clients");
  const auto add_disturbances = [&options](const std::vector<std::string>& texts) {
    for (const std::string& text : texts)
      options.disturbances.push_back(get_or_throw(bench::parse_disturbance(text)));
  };
  const auto names = bench::get_disturbance_names();
  command
      .add_option_function<std::vector<std::string>>(
          "--disturb", add_disturbances,
          fmt::format("Repeatable: {}", fmt::join(std::views::keys(names), ", ")))
      ->type_name("KIND[=CONNECTIONS]");
  command.add_option("--disturb-delay-seconds", options.disturbance_delay_seconds,
                     "Time from the end of the warm-up to their start");
}

void add_workload_options(CLI::App& command, bench::Options& options) {
  command.option_defaults()->group("Workload");
  add_choice(command, "--workload", options.workload, bench::get_workload_names(), "The kind of write");
  command.add_option("--legs", options.leg_count, "Legs of each batch");
  command.add_option("--deadline-ms", options.deadline_ms, "Time until a reservation expires");
  command.add_option("--accounts", options.account_count, "Number of accounts")->check(check_not_negative);
  add_choice(command, "--skew", options.skew, bench::get_skew_names(),
             "Choice of accounts; hot credits only one");
  command.add_option("--zipf-exponent", options.zipf_exponent, "Exponent of --skew zipf");
  add_choice(command, "--ids", options.id_kind, bench::get_id_names(), "Random or time-ordered transfer ids");
  command.add_option("--payload-bytes", options.payload_bytes,
                     "The default makes 2,000 bytes of log per transfer");
  add_choice(command, "--payload", options.payload_kind, bench::get_payload_names(),
             "Incompressible, signed ISO 20022 XML, or the repeated transfer id");
  command.add_flag("--dictionary", options.installs_dictionary,
                   "First make the cluster compress payloads like those of --payload xml");
  command.add_option("--duplicate-percent", options.duplicate_percent, "Writes that repeat a confirmed one");
  command.add_option("--read-rate", options.read_rate, "Reads per second, in addition to the writes");
  add_choice(command, "--read-kind", options.read_kind, bench::get_read_kind_names(),
             "after reads on standbys; the others on the primary");
  command.add_option("--check-delay-seconds", options.check_delay_seconds,
                     "Idle time before the final checks");
  command.add_option("--sample-size", options.sample_size,
                     "Confirmed writes of each thread that transfer-get and the final check read");
  command.add_option("--seed", options.seed, "Fixes the choice of accounts, amounts and payloads");
  command.add_option("--account-prefix", options.account_prefix,
                     "Names the accounts; by default they are new");
  command.add_flag("--skip-account-creation", options.skip_account_creation,
                   "Reuse an earlier run's accounts");
}

void run_bench_command(const BenchArguments& arguments) {
  bench::Observer observer;
  if (!arguments.is_quiet) {
    observer.on_status = [](std::string_view status) { fmt::print(stderr, "{}\n", status); };
    observer.on_interval = [](const bench::Interval& interval) {
      fmt::print(stderr, "{}\n", bench::format_interval(interval));
    };
  }
  const config::Config config = get_or_throw(config::load_config(arguments.config_path));
  const bench::Report report = get_or_throw(bench::run_bench(config, arguments.options, observer));
  fmt::print(
      "{}", arguments.is_json ? bench::convert_to_json(report).dump(2) + "\n" : bench::format_report(report));
  if (report.wrong_count > 0) throw CLI::RuntimeError(kWrongAnswerStatus);
  if (!report.is_verified) throw CLI::RuntimeError(kUnverifiedStatus);
}

}  // namespace

void add_bench_command(CLI::App& application) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = *application.add_subcommand("bench", "Run an open-loop load and check every answer");
  command.footer(
      "Exit status: 1 if the load could not start, 2 after a wrong answer, 3 if the final checks failed to "
      "run.");
  add_config_option(command, arguments->config_path);
  command.add_option("--user", arguments->options.user_name,
                     "A configured user; by default the first that may write");
  command.add_flag(
      "--allow-real-accounts", arguments->options.allows_real_accounts,
      "Run even if the ledger has other accounts, which can then be credited with the benchmark's money");
  command.add_flag("--json", arguments->is_json, "Print the report as JSON");
  command.add_flag("--quiet", arguments->is_quiet, "Print no progress on standard error");
  command.option_defaults()->always_capture_default();
  add_load_options(command, arguments->options);
  add_workload_options(command, arguments->options);
  add_timeline_options(command, arguments->options);
  add_disturbance_options(command, arguments->options);
  command.callback([arguments] { run_bench_command(*arguments); });
}

}  // namespace sitelog::cli
