// Measures one Storage with many accounts or ids: the CPU time of a transfer's lookups, of its share of a
// batch, and of the compactions. The rows have the sizes of `sitelog bench`. The directory is kept for the
// next run.
#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/system.h"
#include "phase_timer.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kLookupKeyCount = 30;
constexpr std::uint64_t kCreationBatchRowCount = 2'000'000;
constexpr std::size_t kAccountValueBytes = 21;
constexpr std::size_t kTransferValueBytes = 62;
constexpr std::uint64_t kTransferLogBytes = 2250;
constexpr std::int64_t kBatchTimeUs = 1'000'000;

struct Settings {
  RocksDbOptions storage;
  std::uint64_t account_count = 100'000'000;
  std::uint64_t batch_transfer_count = 120'000;
  std::uint64_t batch_count = 60;
  int batch_interval_ms = 1000;
  int settle_seconds = 0;
  bool uses_time_ids = false;
};

std::string make_account_name(std::uint64_t number) { return fmt::format("0123456789:{:08}", number); }

// `names` is indexed by key space.
void write_batch(Storage& storage, std::array<std::vector<std::string>, kKeySpaceCount> names,
                 PhaseTimer& timer) {
  const StorageState state = storage.get_applied_state();
  const std::uint64_t transfer_count = names[static_cast<std::size_t>(KeySpace::kTransfer)].size();
  const Position position{Epoch{1}, state.position.lsn + 1 + transfer_count * kTransferLogBytes};
  const std::string bytes(kTransferValueBytes, 'v');
  std::vector<Row> rows;
  for (const KeySpace space : {KeySpace::kAccount, KeySpace::kTransfer}) {
    std::vector<std::string>& space_names = names[static_cast<std::size_t>(space)];
    std::ranges::sort(space_names);
    space_names.erase(std::unique(space_names.begin(), space_names.end()), space_names.end());
    const std::string_view value(bytes.data(),
                                 space == KeySpace::kAccount ? kAccountValueBytes : kTransferValueBytes);
    for (const std::string& name : space_names) rows.push_back({{space, name}, {value, position, {}}});
  }
  timer.end_phase("generate");
  get_or_throw(storage.write(
      {.rows = rows, .state = {.position = position, .log_time_us = state.log_time_us + kBatchTimeUs}}));
  timer.end_phase("write");
}

void create_accounts(Storage& storage, std::uint64_t account_count) {
  PhaseTimer timer;
  for (std::uint64_t number = 0; number < account_count;) {
    std::vector<std::string> names;
    while (number < account_count && names.size() < kCreationBatchRowCount)
      names.push_back(make_account_name(number++));
    write_batch(storage, {{{}, std::move(names)}}, timer);
  }
}

// As a node does: first without blocking. Returns the number of keys that needed the second attempt.
std::size_t look_up_keys(const StorageSnapshot& snapshot, std::span<const Key> keys) {
  std::vector<Key> remaining_keys(keys.begin(), keys.end());
  const auto visit = [&](std::size_t index, const Version& version) {
    Key& key = remaining_keys[index];
    SITELOG_CHECK(version.value.has_value() == (key.space == KeySpace::kAccount), "wrong state of {}",
                  key.name);
    key = {};
  };
  get_or_throw(snapshot.get_versions(keys, IoMode::kOpportunistic, visit));
  std::erase(remaining_keys, Key{});
  get_or_throw(snapshot.get_versions(std::vector(remaining_keys), IoMode::kBlocking, visit));
  return remaining_keys.size();
}

void run_transfers(Storage& storage, const Settings& settings) {
  std::mt19937_64 random(storage.get_applied_state().position.lsn.get_offset());
  PhaseTimer timer;
  std::uint64_t blocking_key_count = 0;
  TimePoint batch_time = get_time();
  for (std::uint64_t batch_index = 0; batch_index < settings.batch_count; ++batch_index) {
    std::vector<std::string> ids(settings.batch_transfer_count);
    std::vector<std::string> accounts(2 * ids.size());
    const std::uint64_t begin_time_us = storage.get_applied_state().log_time_us;
    for (std::size_t index = 0; index < ids.size(); ++index) {
      const std::uint64_t time_ms = (begin_time_us + index * kBatchTimeUs / ids.size()) / 1000;
      ids[index] = settings.uses_time_ids
                       ? fmt::format("{:08x}-{:04x}-7{:03x}-8{:03x}-{:012x}", time_ms >> 16, time_ms & 0xFFFF,
                                     random() >> 52, random() >> 52, random() >> 16)
                       : fmt::format("{:016x}{:016x}", random(), random());
    }
    for (std::string& name : accounts) name = make_account_name(random() % settings.account_count);
    std::vector<Key> keys;
    for (std::size_t index = 0; index < accounts.size(); ++index) {
      if (index % 2 == 0) keys.push_back({KeySpace::kTransfer, ids[index / 2]});
      keys.push_back({KeySpace::kAccount, accounts[index]});
    }
    timer.end_phase("generate");
    const auto snapshot = storage.create_snapshot();
    for (std::size_t begin = 0; begin < keys.size(); begin += kLookupKeyCount)
      blocking_key_count += look_up_keys(
          *snapshot, std::span(keys).subspan(begin, std::min(kLookupKeyCount, keys.size() - begin)));
    timer.end_phase("lookup");
    write_batch(storage, {{{}, std::move(accounts), std::move(ids)}}, timer);
    batch_time += std::chrono::milliseconds(settings.batch_interval_ms);
    std::this_thread::sleep_until(batch_time);
  }
  const std::uint64_t transfer_count = settings.batch_count * settings.batch_transfer_count;
  fmt::print("{} of {} keys needed a blocking lookup\n", blocking_key_count, 3 * transfer_count);
  timer.print_report(transfer_count, /*replica_count=*/1);
}

}  // namespace
}  // namespace sitelog::store

int main(int argc, char** argv) {
  using namespace sitelog;
  store::Settings settings;
  CLI::App app("Measures the CPU time per transfer of a large store");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", settings.storage.directory, "A new store gets the accounts first")->required();
  app.add_option("--memory-bytes", settings.storage.memory_bytes)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  app.add_option("--max-replay-bytes", settings.storage.max_replay_bytes)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  app.add_option("--accounts", settings.account_count)->check(CLI::PositiveNumber);
  app.add_option("--batches", settings.batch_count)->check(CLI::PositiveNumber);
  app.add_option("--batch-transfers", settings.batch_transfer_count)->check(CLI::PositiveNumber);
  app.add_option("--batch-interval-ms", settings.batch_interval_ms);
  app.add_option("--settle-seconds", settings.settle_seconds, "Idle time before the first batch");
  app.add_flag("--time-ids", settings.uses_time_ids, "UUIDv7 instead of random ids");
  int round_count = 1;
  app.add_option("--rounds", round_count, "Each has --batches and a report");
  CLI11_PARSE(app, argc, argv);
  const auto storage = get_or_throw(store::open_rocksdb_storage(settings.storage));
  if (storage->get_applied_state().position == Position{})
    store::create_accounts(*storage, settings.account_count);
  std::this_thread::sleep_for(std::chrono::seconds(settings.settle_seconds));
  for (int round = 0; round < round_count; ++round) store::run_transfers(*storage, settings);
}
