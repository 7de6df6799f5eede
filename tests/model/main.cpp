// Runs schedules of the protocol model on all cores.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "model/protocol_model.h"

namespace sitelog::model {
namespace {

struct Options {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 10'000;
  unsigned job_count = std::thread::hardware_concurrency();
  std::string mutation_name;
};

// Prints the lowest seed with a violation, and returns whether there is one.
bool find_violation(const Options& options, Mutation mutation, EventCounts& event_counts) {
  const std::uint64_t end_seed = options.first_seed + options.seed_count;
  std::atomic<std::uint64_t> next_seed = options.first_seed;
  std::mutex mutex;
  std::map<std::uint64_t, std::string> violations;
  const auto run_seeds = [&] {
    EventCounts own_counts;
    for (std::uint64_t seed = next_seed++; seed < end_seed; seed = next_seed++) {
      const std::string violation = ProtocolModel(seed, mutation, own_counts).run_schedule();
      if (violation.empty()) continue;
      next_seed = end_seed;
      const std::scoped_lock lock(mutex);
      violations[seed] = violation;
    }
    const std::scoped_lock lock(mutex);
    for (const auto& [event, count] : own_counts) event_counts[event] += count;
  };
  std::vector<std::jthread> threads(options.job_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  threads.clear();
  if (violations.empty()) {
    fmt::print("no violation in {} schedules\n", options.seed_count);
  } else {
    fmt::print("seed {}: {}\n", violations.begin()->first, violations.begin()->second);
  }
  std::fflush(stdout);
  return !violations.empty();
}

bool check_design(const Options& options) {
  EventCounts event_counts;
  const bool has_violation = find_violation(options, Mutation::kNone, event_counts);
  for (const auto& [event, count] : event_counts) fmt::print("{} {}\n", count, event);
  return !has_violation;
}

bool check_mutations(const Options& options) {
  int selected_count = 0;
  int caught_count = 0;
  for (const NamedMutation& mutation : kMutations) {
    if (options.mutation_name != "all" && options.mutation_name != mutation.name) continue;
    fmt::print("{}: ", mutation.name);
    EventCounts event_counts;
    ++selected_count;
    caught_count += find_violation(options, mutation.mutation, event_counts);
  }
  if (selected_count == 0) fmt::print("no mutation is named {}\n", options.mutation_name);
  return selected_count != 0 && caught_count == selected_count;
}

}  // namespace
}  // namespace sitelog::model

int main(int argument_count, char** arguments) {
  sitelog::model::Options options;
  CLI::App application{"Checks an abstract model of sitelog's recovery protocol under random schedules."};
  application.add_option("--first-seed", options.first_seed, "The first seed");
  application.add_option("--seeds", options.seed_count, "How many consecutive seeds to run");
  application.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::PositiveNumber);
  application.add_option("--mutation", options.mutation_name,
                         "Remove this rule, or each in turn for 'all', and succeed only on a violation");
  CLI11_PARSE(application, argument_count, arguments);
  const bool has_passed = options.mutation_name.empty() ? check_design(options) : check_mutations(options);
  return has_passed ? 0 : 1;
}
