#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/system.h"
#include "tools/bench/confirmed_sample.h"
#include "tools/bench/request.h"
#include "tools/bench/workload.h"

namespace sitelog::bench {

// Balances are checked for the accounts with the lowest indexes, which are the hottest ones.
inline constexpr std::uint64_t kMaxCheckedAccountCount = 250'000;

// One request creates this many accounts, pipelined. MULTI is slower. See
// journal/decisions/load-generator.md.
inline constexpr std::uint64_t kAccountsPerRequest = 128;

// One thread's contribution to an account's expected balance, or the sum of all of them.
struct ExpectedBalance {
  std::int64_t amount = 0;
  std::int64_t uncertain_amount = 0;  // Increments with an unknown outcome; INCRBY cannot be resolved.
};

// Encodes one thread's requests, and checks their final replies against what was confirmed earlier.
// Performs no I/O, and reads the clocks only for reservations. Not thread-safe.
class Checker {
 public:
  Checker(const Options& options, std::uint64_t run_id, std::uint64_t sample_seed);

  // Appends the request's commands to `output` and returns their count.
  unsigned encode_request(const Request& request, std::string& output);

  // Returns whether `reply` is a right answer; counts it as wrong or as an error if not.
  // `connection_position` belongs to the connection that carried the request, and starts at 0-0.
  bool check_reply(const Request& request, Reply reply, Position& connection_position);

  // After a lost connection or UNKNOWN: returns whether a retry is safe. Abandons the request if it is not.
  bool handle_unknown_outcome(const Request& request);

  // Counts a request that will get no final answer as an error, and notes that it may have taken effect.
  void abandon_request(const Request& request);

  ConfirmedSample& get_sample() { return sample_; }
  Position get_highest_position() const { return highest_position_; }
  std::vector<std::uint64_t> take_unresolved_numbers() { return std::exchange(unresolved_numbers_, {}); }
  // Before RequestKind::kCheckBalance, replace the contents with the sum over all threads.
  std::vector<ExpectedBalance>& get_expected_balances() { return expected_balances_; }

  std::uint64_t get_error_count() const { return error_count_; }
  std::uint64_t get_expired_count() const { return expired_count_; }
  std::uint64_t get_wrong_count() const { return wrong_count_; }
  const std::vector<std::string>& get_problems() const { return problems_; }

 private:
  unsigned encode_account_creations(std::uint64_t first_index, resp::Writer& writer);

  // An error describes a wrong answer.
  Result<> check_answer(const Request& request, Reply reply, Position& connection_position);
  Result<> check_write(const Request& request, Reply reply, Position& connection_position);
  Result<> check_settlement(const Request& request, Reply reply);
  Result<> check_expiry(const Request& request);
  Result<> check_release(const Request& request, Reply reply);
  Result<> check_stored_settlement(const Request& request, Reply reply);
  Result<> check_history_entry(const Request& request, Reply reply);
  Result<> check_resolution(const Request& request, Reply reply);
  Result<> check_stored_write(const Request& request, Reply reply);
  Result<> check_transfer_fields(std::uint64_t number, Reply reply);
  Result<> check_leg_fields(const Leg& leg, Reply fields);
  Result<> check_balance(const Request& request, Reply reply);
  Result<Position> parse_transfer_position(Reply reply) const;

  // Equal for each attempt of a request.
  std::int64_t compute_deadline_ms(const Request& request) const;
  void confirm_write(ConfirmedWrite write);
  void book_legs(std::uint64_t number);
  void add_problem(std::string_view label, const Request& request, std::string_view description);

  Workload workload_;
  const Options& options_;
  const bool has_reservations_ = options_.workload == WorkloadKind::kReserve;
  const TimePoint start_time_ = get_time();
  const std::int64_t start_unix_time_ms_ = get_unix_time_ms();
  ConfirmedSample sample_;
  Position highest_position_;
  std::vector<ExpectedBalance> expected_balances_;
  std::vector<std::uint64_t> unresolved_numbers_;
  std::uint64_t error_count_ = 0;
  std::uint64_t expired_count_ = 0;
  std::uint64_t wrong_count_ = 0;
  std::vector<std::string> problems_;
};

}  // namespace sitelog::bench
