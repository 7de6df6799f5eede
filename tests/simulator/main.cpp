// Runs each seed in a child process, so that a failed check in the product names its seed.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstdio>
#include <map>
#include <thread>

#include "base/check.h"
#include "base/mutation.h"
#include "simulator/simulation.h"
#include "simulator/trace.h"
#include "simulator/violation.h"
#include "support/mutation_selector.h"

namespace sitelog::simulator {
namespace {

struct Options {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  unsigned max_failure_count = 1;
  bool is_verbose = false;
  bool should_repeat = false;
  std::string mutation_name;
};

struct Counter {
  std::string_view name;
  std::uint64_t Statistics::*field;
};
constexpr std::array kCounters{
    Counter{"steps", &Statistics::step_count},
    Counter{"faults", &Statistics::fault_count},
    Counter{"answered writes", &Statistics::answer_count},
    Counter{"reads", &Statistics::read_count},
    Counter{"transfers through a gateway", &Statistics::gateway_transfer_count},
    Counter{"requests that a gateway resent", &Statistics::gateway_resend_count},
    Counter{"writes that a gateway answered with UNKNOWN", &Statistics::gateway_unknown_count},
    Counter{"gateway crashes", &Statistics::gateway_crash_count},
    Counter{"activations", &Statistics::activation_count},
    Counter{"activations by attestation", &Statistics::attested_count},
    Counter{"activations by the reports of all eligible nodes", &Statistics::all_reported_count},
    Counter{"views written to etcd", &Statistics::recorded_view_count},
    Counter{"epochs under site_loss_rule", &Statistics::weak_epoch_count},
    Counter{"slow primaries replaced", &Statistics::slow_primary_count},
    Counter{"operator changes", &Statistics::operation_count},
    Counter{"chunks from a standby", &Statistics::standby_chunk_count},
    Counter{"chunks on a detour", &Statistics::detour_chunk_count},
    Counter{"chunks on an added flow", &Statistics::extra_flow_chunk_count},
    Counter{"log trims", &Statistics::trim_count},
    Counter{"payload expiries", &Statistics::expiry_count},
    Counter{"settlements", &Statistics::settlement_count},
    Counter{"late settlements", &Statistics::late_settlement_count},
    Counter{"rebuilds", &Statistics::rebuild_count},
    Counter{"starts with missing payloads", &Statistics::backfill_start_count},
    Counter{"runs that lost the last copy of payloads", &Statistics::lost_payload_count},
    Counter{"rollbacks", &Statistics::rollback_count},
    Counter{"damaged log ranges", &Statistics::damage_count},
    Counter{"starts with a faulty range", &Statistics::faulty_start_count},
    Counter{"replaced stores", &Statistics::replaced_store_count},
    Counter{"forwarded chunks", &Statistics::forwarded_chunk_count},
    Counter{"takeovers by a takeover set alone", &Statistics::takeover_count},
    Counter{"waits that an attestation ended", &Statistics::attested_wait_count},
    Counter{"waits that a forced promotion ended, after a loss", &Statistics::forced_wait_count},
    Counter{"waits that a forced promotion ended, after damage alone", &Statistics::damage_wait_count},
    Counter{"waits that a forced promotion ended, after torn writes", &Statistics::torn_write_wait_count},
    Counter{"runs in which every copy of a write was lost", &Statistics::total_loss_count}};

[[noreturn]] void run_child(const Options& options, std::uint64_t seed, Statistics& totals) {
  SITELOG_CHECK(!is_mutated("crash_control"), "this mutation only crashes");
  const auto run_seed = [&] {
    return run_simulation(seed, /*checks_progress=*/options.mutation_name.empty());
  };
  const Statistics statistics = run_seed();
  SITELOG_CHECK(!options.should_repeat || run_seed() == statistics, "seed {} did not replay exactly", seed);
  for (const Counter& counter : kCounters)
    std::atomic_ref(totals.*counter.field) += statistics.*counter.field;
  std::fflush(stdout);
  _exit(0);
}

// A violation counts for a mutation only if the seed has none without it.
bool passes_without_mutation(const Options& options, std::uint64_t seed, Statistics& totals) {
  std::fflush(stdout);
  const pid_t child = fork();
  SITELOG_CHECK(child >= 0, "fork failed with errno={}", errno);
  if (child == 0) {
    test_support::select_mutation("");
    run_child(options, seed, totals);
  }
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0;
}

int run_seeds(const Options& options) {
  auto& totals = *static_cast<Statistics*>(
      mmap(nullptr, sizeof(Statistics), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const bool expects_violation = !options.mutation_name.empty();
  std::map<pid_t, std::uint64_t> running_seeds;
  std::uint64_t started_count = 0;
  unsigned failure_count = 0;
  while (true) {
    while (running_seeds.size() < options.job_count && started_count < options.seed_count &&
           failure_count < options.max_failure_count) {
      const std::uint64_t seed = options.first_seed + started_count++;
      std::fflush(stdout);
      const pid_t child = fork();
      SITELOG_CHECK(child >= 0, "fork failed with errno={}", errno);
      if (child == 0) run_child(options, seed, totals);
      running_seeds[child] = seed;
    }
    if (running_seeds.empty()) break;
    int status = 0;
    const std::uint64_t seed = running_seeds.extract(wait(&status)).mapped();
    if (status == 0) continue;
    if (expects_violation && (!WIFEXITED(status) || WEXITSTATUS(status) != kViolationExitStatus)) {
      fmt::print("seed {} crashed, which is no violation\n", seed);
      continue;
    }
    if (expects_violation && failure_count == 0 && !passes_without_mutation(options, seed, totals)) {
      fmt::print("seed {} also fails without the mutation\n", seed);
      continue;
    }
    ++failure_count;
    fmt::print("seed {0} failed; replay it with --first-seed {0} --verbose\n", seed);
  }
  if (expects_violation) {
    fmt::print("the mutation was {} within {} seeds\n", failure_count == 0 ? "NOT caught" : "caught",
               started_count);
    return failure_count == 0 ? 1 : 0;
  }
  for (const Counter& counter : kCounters) fmt::print("{} {}\n", totals.*counter.field, counter.name);
  fmt::print("{} passed, {} failed\n", started_count - failure_count, failure_count);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace sitelog::simulator

int main(int argument_count, char** arguments) try {
  sitelog::simulator::Options options;
  CLI::App application{"Runs sitelog's protocol, log, store and ledger under seeded faults."};
  application.add_option("--first-seed", options.first_seed, "The first seed");
  application.add_option("--seeds", options.seed_count, "How many consecutive seeds to run");
  application.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::PositiveNumber);
  application.add_option("--max-failures", options.max_failure_count,
                         "Start no seed after this many have failed");
  application.add_flag("--verbose", options.is_verbose, "Print every fault and log line");
  application.add_flag("--repeat", options.should_repeat, "Run each seed twice and compare the runs");
  application.add_option("--mutation", options.mutation_name,
                         "Enable this mutation point, and succeed only if an oracle reports a violation");
  CLI11_PARSE(application, argument_count, arguments);

  const rlimit no_core_dumps{};
  setrlimit(RLIMIT_CORE, &no_core_dumps);
  if (!options.mutation_name.empty()) sitelog::test_support::select_mutation(options.mutation_name);
  sitelog::simulator::start_tracing(options.is_verbose);
  return sitelog::simulator::run_seeds(options);
} catch (const std::exception& exception) {
  std::printf("exception: %s\n", exception.what());
  return 1;
}
