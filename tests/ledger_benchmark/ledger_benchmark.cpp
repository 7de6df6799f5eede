// The CPU cost of one TRANSFER in each stage that the ledger owns, with warm caches. The argument is the
// payload's size. Also the time for which the largest atomic writes occupy the executor.
#include <benchmark/benchmark.h>

#include "base/system.h"
#include "support/in_memory_ledger.h"
#include "tools/bench/workload.h"

namespace sitelog {
namespace {

bench::Workload make_workload(const benchmark::State& state) {
  const bench::Options options{.payload_bytes = static_cast<std::size_t>(state.range(0))};
  return {get_or_throw(bench::complete_options(options, 1, 1)), 1};
}

void encode_transfer(bench::Workload& workload, std::uint64_t number, std::string& request) {
  request.clear();
  resp::Writer writer(request);
  workload.encode_write(number, writer);
}

Result<ledger::Command> parse_transfer(resp::RequestParser& parser, std::string& request) {
  benchmark::DoNotOptimize(parser.parse_request(request));
  return ledger::parse_command(*ledger::find_command_spec(parser.get_arguments()[0]), parser.get_arguments());
}

void measure_generation(benchmark::State& state) {
  bench::Workload workload = make_workload(state);
  std::string request;
  for (std::uint64_t number = 0; state.KeepRunning(); ++number) encode_transfer(workload, number, request);
}

void measure_parsing(benchmark::State& state) {
  bench::Workload workload = make_workload(state);
  std::string request;
  encode_transfer(workload, 0, request);
  resp::RequestParser parser;
  while (state.KeepRunning()) benchmark::DoNotOptimize(parse_transfer(parser, request));
}

// Includes Transaction::get and put, but not commit.
void measure_execution(benchmark::State& state) {
  bench::Workload workload = make_workload(state);
  std::string request;
  encode_transfer(workload, 0, request);
  resp::RequestParser parser;
  ledger::Command command = get_or_throw(parse_transfer(parser, request));
  test_support::InMemoryLedger ledger;
  for (const std::size_t index : {1, 2}) {
    ledger.run_request({"ACCOUNT.CREATE", std::string(command.keys[index]), "BALANCE", "1000000000000000"});
  }
  store::ReadSet keys;
  command.add_keys(keys);
  get_or_throw(ledger.get_database().prefetch(keys, store::IoMode::kBlocking));
  store::Transaction transaction(ledger.get_database());
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(ledger::execute_command(command, keys, 0, transaction).value());
    transaction.abort();
  }
}

void measure_reply(benchmark::State& state) {
  const ledger::Reply reply{ledger::PositionReply{}, ledger::Effect::kLogged, {Epoch{3}, Lsn{3 * kGiB}}};
  std::string output;
  resp::Writer writer(output);
  for (; state.KeepRunning(); output.clear()) ledger::write_reply(writer, reply);
}

using Request = test_support::InMemoryLedger::Request;

Request make_key_request(const std::string& name, std::size_t first_index, std::size_t end_index) {
  Request request{name};
  for (std::size_t index = first_index; index < end_index; ++index) {
    request.push_back(fmt::format("customer:{}", index));
    if (name == "MSET") request.emplace_back("1");
  }
  return request;
}

// Returns the seconds from the start of the execution to the sealed frame.
double time_write(store::Database& database, store::Transaction& transaction, const Request& request) {
  const std::vector<std::string_view> arguments(request.begin(), request.end());
  ledger::Command command =
      get_or_throw(ledger::parse_command(*ledger::find_command_spec(request[0]), arguments));
  store::ReadSet keys;
  command.add_keys(keys);
  get_or_throw(database.prefetch(keys, store::IoMode::kBlocking));
  log::FrameBuilder builder;
  const log::FrameHeader header{.epoch = Epoch{1}, .lsn = database.get_replayed_lsn()};
  builder.start_frame(header.lsn, 0);

  const TimePoint start_time = get_time();
  benchmark::DoNotOptimize(ledger::execute_command(command, keys, 0, transaction).value());
  if (transaction.has_writes()) get_or_throw(transaction.commit(builder));
  benchmark::DoNotOptimize(builder.seal(header));
  const std::chrono::duration<double> duration = get_time() - start_time;
  database.stop_executing();  // Discards the write.
  database.start_executing(Epoch{1});
  return duration.count();
}

enum class LargeWrite : std::uint8_t { kDeleteAbsent, kDeletePresent, kBatch };

void measure_large_write(benchmark::State& state, LargeWrite kind) {
  constexpr std::size_t kKeyCount = 262'143;
  test_support::InMemoryLedger ledger(resp::Version::kResp2, store::DatabaseOptions{}.tail_bytes);
  Request request =
      kind == LargeWrite::kBatch ? Request{"TRANSFER.BATCH", "id"} : make_key_request("DEL", 0, kKeyCount);
  if (kind == LargeWrite::kDeletePresent) {
    ledger.run_request(make_key_request("MSET", 0, kKeyCount / 2));
    ledger.run_request(make_key_request("MSET", kKeyCount / 2, kKeyCount));
  }
  for (std::size_t index = 0; kind == LargeWrite::kBatch && index < 2 * ledger::kMaxLegCount; ++index) {
    request.push_back(fmt::format("account:{}", index));
    ledger.run_request({"ACCOUNT.CREATE", request.back(), "BALANCE", "1000"});
    if (index % 2 == 1) request.emplace_back("1");
  }
  store::Transaction transaction(ledger.get_database());
  time_write(ledger.get_database(), transaction, request);
  while (state.KeepRunning()) state.SetIterationTime(time_write(ledger.get_database(), transaction, request));
}

void configure_large_write(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseManualTime()->Iterations(10)->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(measure_large_write, delete_absent, LargeWrite::kDeleteAbsent)
    ->Apply(configure_large_write);
BENCHMARK_CAPTURE(measure_large_write, delete_present, LargeWrite::kDeletePresent)
    ->Apply(configure_large_write);
BENCHMARK_CAPTURE(measure_large_write, batch, LargeWrite::kBatch)->Apply(configure_large_write);
BENCHMARK(measure_generation)->Arg(0)->Arg(1850);
BENCHMARK(measure_parsing)->Arg(0)->Arg(1850);
BENCHMARK(measure_execution)->Arg(0)->Arg(1850);
BENCHMARK(measure_reply);

}  // namespace
}  // namespace sitelog
