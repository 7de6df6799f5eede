// The executor's CPU time for one command with a payload of 1,850 bytes, from its queue to the release of its
// reply. Another thread parses, prefetches and prepares the commands, as on a node. Nothing is sent or
// written.
#include <benchmark/benchmark.h>

#include <ctime>
#include <thread>

#include "base/check.h"
#include "consensus/record.pb.h"
#include "execution/executor.h"
#include "ledger/key_resolution.h"
#include "support/in_memory_ledger.h"
#include "tools/bench/workload.h"

namespace sitelog::execution {
namespace {

constexpr std::size_t kSubmissionRequestCount = 128;
constexpr std::size_t kIterationRequestCount = 1024;
constexpr std::int64_t kLogTimeUs = 1'800'000'000'000'000;

double get_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

class Primary final : private ExecutorHost, private PrimaryPort {
 public:
  explicit Primary(bool should_prepare) : should_prepare_(should_prepare) {
    consensus::ClusterRecord record;
    record.add_history()->set_epoch(1);
    auto state = std::make_shared<consensus::ServingState>();
    state->history = consensus::History(record);
    state->is_primary = true;
    executor_.set_serving_state(std::move(state));
  }

  // `input` has `command_count` commands. Returns the executor's seconds.
  double run_commands(std::string input, std::size_t command_count) {
    std::thread([&] { submit_commands(input, command_count); }).join();
    const double start_seconds = get_thread_seconds();
    executor_.add_writes(writes_);
    while (executor_.has_waiting_requests()) {
      SITELOG_CHECK(!database_.is_tail_full(), "the benchmark has too many iterations");
      executor_.run({});
      executor_.set_confirmed_lsn(database_.get_replayed_lsn());
    }
    const double seconds = get_thread_seconds() - start_seconds;
    database_.set_commit_lsn(database_.get_replayed_lsn());
    return seconds;
  }

 private:
  void submit_commands(std::span<char> input, std::size_t command_count) {
    for (const auto& request : std::exchange(requests_, {})) {
      request->adopt_result();
      SITELOG_CHECK(request->is_logged, "a command was not logged");
    }
    frames_.clear();
    writes_.clear();
    get_or_throw(database_.apply_step(/*force=*/false));  // Applies nothing, but prepares the tail's memory.
    resp::RequestParser parser;
    std::vector<Request*> submission;
    for (std::size_t count = 1; count <= command_count; ++count) {
      input = input.subspan(parser.parse_request(input).consumed_bytes);
      submission.push_back(requests_.emplace_back(std::make_unique<Request>()).get());
      submission.back()->queue_time = TimePoint::max();
      Step& step = submission.back()->steps.emplace_back();
      const auto arguments = step.copy_arguments(parser.get_arguments());
      step.command = get_or_throw(ledger::parse_command(*ledger::find_command_spec(arguments[0]), arguments));
      if (count % kSubmissionRequestCount == 0 || count == command_count)
        submit_requests(std::exchange(submission, {}));
    }
  }

  void submit_requests(const std::vector<Request*>& requests) {
    std::vector<ledger::Command*> commands;
    for (Request* request : requests) request->list_unresolved_commands(commands);
    ledger::resolve_accounts(database_, commands, store::IoMode::kBlocking);
    const auto keys = std::make_shared<store::ReadSet>();
    for (Request* request : requests) {
      request->add_keys(*keys);
      request->keys = keys;
    }
    get_or_throw(database_.prefetch(*keys, store::IoMode::kOpportunistic));
    if (should_prepare_) return prepare_writes(requests, writes_);
    writes_.insert(writes_.end(), requests.begin(), requests.end());
  }

  void schedule_run() override {}
  void await_tail_space() override {}
  void start_job(std::function<void()> job, std::function<void()> on_done, bool /*is_large*/) override {
    job();
    on_done();
  }
  void return_requests(std::size_t /*thread_index*/, std::vector<Request*>& requests) override {
    requests.clear();
  }
  void notify_barrier_completed() override {}

  log::FrameHeader make_frame_header() override {
    return {
        .epoch = Epoch{1}, .lsn = database_.get_replayed_lsn(), .unix_time_us = kLogTimeUs, .claim_id = 1};
  }
  void append_frame(log::Frame frame) override { frames_.push_back(std::move(frame)); }
  std::uint64_t get_write_budget() override { return kGiB; }
  Duration get_frame_interval() override { return {}; }
  std::uint64_t start_barrier() override { return 1; }

  const bool should_prepare_;
  test_support::InMemoryLedger ledger_{resp::Version::kResp2, store::DatabaseOptions{}.tail_bytes};
  store::Database& database_ = ledger_.get_database();
  PublishedState published_state_;
  config::Config config_;
  Executor executor_{{*this, database_, *this, published_state_, config_}};
  std::vector<std::unique_ptr<Request>> requests_;
  std::vector<QueuedWrite> writes_;
  std::vector<log::Frame> frames_;
};

// The argument is 1 for prepared writes. Each iteration of the workload kReserve settles the previous one.
void measure_executor(benchmark::State& state, bench::WorkloadKind kind) {
  bench::Workload workload(get_or_throw(bench::complete_options({.workload = kind}, 1, 1)), 1);
  Primary primary(/*should_prepare=*/state.range(0) != 0);
  std::string input;
  resp::Writer writer(input);
  const std::uint64_t account_count = workload.get_options().account_count;
  for (std::uint64_t index = 0; index < account_count; ++index)
    workload.encode_account_creation(index, writer);
  primary.run_commands(std::exchange(input, {}), account_count);
  for (std::uint64_t iteration = 0; state.KeepRunningBatch(kIterationRequestCount); ++iteration) {
    for (std::uint64_t index = 0; index < kIterationRequestCount; ++index) {
      const std::uint64_t number = iteration * kIterationRequestCount + index;
      if (kind != bench::WorkloadKind::kReserve) {
        workload.encode_write(number, writer);
      } else if (iteration % 2 == 0) {
        workload.encode_reservation(number, /*deadline_ms=*/kLogTimeUs / 1000 + 1, writer);
      } else {
        writer.write_string_array({"TRANSFER.SETTLE", workload.make_id(number - kIterationRequestCount)});
      }
    }
    state.SetIterationTime(primary.run_commands(std::exchange(input, {}), kIterationRequestCount));
  }
}

void configure_executor(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseManualTime()->Iterations(200 * kIterationRequestCount)->Arg(0)->Arg(1);
}

BENCHMARK_CAPTURE(measure_executor, transfer, bench::WorkloadKind::kTransfer)->Apply(configure_executor);
BENCHMARK_CAPTURE(measure_executor, history, bench::WorkloadKind::kHistory)->Apply(configure_executor);
BENCHMARK_CAPTURE(measure_executor, reserve, bench::WorkloadKind::kReserve)->Apply(configure_executor);

}  // namespace
}  // namespace sitelog::execution
