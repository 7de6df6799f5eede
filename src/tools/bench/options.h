// The parameters of a benchmark run. The defaults are the headline workload; docs/bench.md describes them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace sitelog::bench {

enum class WorkloadKind : std::uint8_t { kTransfer, kBatch, kMulti, kSet, kIncrement, kReserve, kHistory };
enum class Skew : std::uint8_t { kZipf, kUniform, kHotAccount };
enum class IdKind : std::uint8_t { kRandom, kTimeOrdered };
enum class PayloadKind : std::uint8_t { kRandom, kXml, kRepeatedId };
enum class ReadKind : std::uint8_t { kAfter, kTransferGet, kLinearizable };
enum class DisturbanceKind : std::uint8_t {
  kUnreadGet,
  kUnreadLog,
  kLargeDel,
  kLargeMsetDel,
  kLargeMget,
  kLargeBatch,
  kPipeline,
  kConnect
};

struct Disturbance {
  DisturbanceKind kind{};
  std::uint32_t connection_count = 1;
};

// The names on the command line and in reports.
std::map<std::string, WorkloadKind> get_workload_names();
std::map<std::string, Skew> get_skew_names();
std::map<std::string, IdKind> get_id_names();
std::map<std::string, PayloadKind> get_payload_names();
std::map<std::string, ReadKind> get_read_kind_names();
std::map<std::string, DisturbanceKind> get_disturbance_names();

// `text` is KIND or KIND=CONNECTIONS.
Result<Disturbance> parse_disturbance(const std::string& text);

struct Options {
  double rate = 40'000;  // Writes per second; 0 selects a closed loop.
  double seconds = 20;
  double warmup_seconds = 0;
  double drain_seconds = 30;  // After the schedule ends, requests may take this long to be confirmed.
  bool is_poisson = false;
  // Keeps the generator's own wake-ups out of the latency: 0.05 ms at p50. Off because each thread then uses
  // a whole core; turn it on where cores are spare (journal/decisions/load-generator.md).
  bool is_busy_polling = false;

  WorkloadKind workload = WorkloadKind::kTransfer;
  std::uint32_t leg_count = 4;  // Of a batch.
  double deadline_ms = 60'000;  // Of a reservation, from its scheduled time.
  std::uint64_t account_count = 1'000;
  Skew skew = Skew::kZipf;
  double zipf_exponent = 0.99;
  IdKind id_kind = IdKind::kRandom;
  std::size_t payload_bytes = 1'850;  // Makes a transfer at least 2,000 bytes of log.
  PayloadKind payload_kind = PayloadKind::kRandom;
  bool installs_dictionary = false;
  double duplicate_percent = 0;
  double read_rate = 0;
  ReadKind read_kind = ReadKind::kAfter;
  double check_delay_seconds = 0;    // Between the load and the final checks.
  std::uint32_t sample_size = 4096;  // Each thread's uniform sample of confirmed writes.

  std::vector<std::string> gateway_addresses;  // If there are any, the load uses them instead of the nodes.
  std::uint32_t connection_count = 64;
  std::uint32_t max_in_flight = 0;   // Per connection; 0 selects a value from the other options.
  std::uint32_t pipeline_depth = 0;  // Consecutive writes that are sent together; 0 selects it from the rate.
  std::uint32_t thread_count = 0;    // 0 selects a value from the rate and the machine.

  std::optional<std::uint64_t> seed;  // Fixes accounts, amounts and payloads. Ids are new in every run.
  std::string account_prefix;         // Empty selects a new one, so that runs share no account.
  bool skip_account_creation = false;
  bool allows_real_accounts = false;  // Run even if the ledger has accounts that no benchmark created.
  std::string user_name;              // Empty selects the first configured user that may write.

  std::uint32_t read_connection_count = 0;  // 0 selects a value from connection_count.
  double timeout_ms =
      0;  // A client closes its connection and resends after this long without a reply. 0 is never.
  double interval_ms = 1'000;  // Of the timeline.
  double target_p99_ms = 10;   // Defines Report::recovery_seconds.
  std::vector<Disturbance> disturbances;
  double disturbance_delay_seconds = 0;  // After the warm-up.

  bool is_closed_loop() const { return rate == 0; }
  bool has_transfers() const {
    return workload != WorkloadKind::kSet && workload != WorkloadKind::kIncrement;
  }
};

// Validates `options` and fills in the values that are selected automatically.
Result<Options> complete_options(Options options, std::uint64_t run_id, unsigned core_count);

}  // namespace sitelog::bench
