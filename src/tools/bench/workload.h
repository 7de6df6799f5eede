#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "resp/writer.h"
#include "tools/bench/options.h"
#include "tools/bench/random.h"

namespace sitelog::bench {

// Large enough that no transfer is declined.
inline constexpr std::int64_t kOpeningBalance = 1'000'000'000'000'000;

struct Leg {
  std::uint64_t debit_index = 0;
  std::uint64_t credit_index = 0;  // The counter's index in the INCRBY workload.
  std::int64_t amount = 0;
};

void write_account_creation(std::string_view name, bool has_history, resp::Writer& writer);

// Defines each write as a pure function of its number, so retries and checks store only that number.
// A returned view is valid until the next call of the same function. Not thread-safe.
class Workload {
 public:
  // `options` is the result of complete_options.
  Workload(const Options& options, std::uint64_t run_id);

  const Options& get_options() const { return options_; }

  // 32 random hexadecimal digits, or a UUIDv7 whose Unix time in microseconds is `number` / thread_count.
  std::string_view make_id(std::uint64_t number);
  std::span<const Leg> make_legs(std::uint64_t number);
  std::string_view make_payload(std::uint64_t number);
  std::string_view make_account_name(std::uint64_t index);

  void encode_account_creation(std::uint64_t index, resp::Writer& writer);
  // Appends the commands of one write and returns their count.
  unsigned encode_write(std::uint64_t number, resp::Writer& writer);
  void encode_reservation(std::uint64_t number, std::int64_t deadline_ms, resp::Writer& writer);

 private:
  void encode_legs(std::uint64_t number, resp::Writer& writer);
  Leg draw_leg(Random& random) const;
  void encode_transfer(std::uint64_t number, std::string_view payload, resp::Writer& writer);

  Options options_;
  std::uint64_t run_id_;
  std::uint64_t seed_;
  ZipfDistribution zipf_;
  std::array<char, 36> id_{};
  std::vector<Leg> legs_;
  std::string payload_;
  std::string account_name_;
};

}  // namespace sitelog::bench
