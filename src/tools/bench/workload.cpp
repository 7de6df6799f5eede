#include "tools/bench/workload.h"

#include <fmt/format.h>

#include <cstring>

#include "tools/bench/payment_message.h"

namespace sitelog::bench {
namespace {

using namespace std::string_view_literals;

constexpr std::uint64_t kMaxAmount = 10'000;

void write_number(resp::Writer& writer, std::int64_t number) {
  const fmt::format_int text(number);
  writer.write_bulk_string({text.data(), text.size()});
}

void generate_random_bytes(Random& random, std::size_t byte_count, std::string& output) {
  output.resize(byte_count + sizeof(std::uint64_t));
  char* const bytes = output.data();
  for (std::size_t offset = 0; offset < byte_count; offset += sizeof(std::uint64_t)) {
    const std::uint64_t bits = random.draw_bits();
    std::memcpy(bytes + offset, &bits, sizeof(bits));
  }
}

void repeat_pattern(std::string_view pattern, std::size_t byte_count, std::string& output) {
  output.assign(pattern);
  while (output.size() < byte_count) output.append(output, 0, byte_count - output.size());
}

// Writes the low `digit_count` hexadecimal digits of `bits`, and returns their end.
char* write_hex_digits(char* output, std::uint64_t bits, int digit_count) {
  for (int shift = 4 * (digit_count - 1); shift >= 0; shift -= 4)
    *output++ = "0123456789abcdef"[(bits >> shift) & 0xf];
  return output;
}

}  // namespace

void write_account_creation(std::string_view name, bool has_history, resp::Writer& writer) {
  writer.write_array_header(has_history ? 5 : 4);
  for (const std::string_view argument : {"ACCOUNT.CREATE"sv, name, "BALANCE"sv})
    writer.write_bulk_string(argument);
  write_number(writer, kOpeningBalance);
  if (has_history) writer.write_bulk_string("HISTORY");
}

Workload::Workload(const Options& options, std::uint64_t run_id)
    : options_(options),
      run_id_(run_id),
      seed_(options.seed.value_or(0)),
      zipf_(options.account_count, options.zipf_exponent),
      legs_(options.workload == WorkloadKind::kBatch ? options.leg_count : 1),
      account_name_(options.account_prefix + ":") {}

std::string_view Workload::make_id(std::uint64_t number) {
  // Two runs would need to collide in both halves to share an id.
  const std::array<std::uint64_t, 2> halves{Random(run_id_, number).draw_bits(),
                                            Random(~run_id_, number).draw_bits()};
  char* end = id_.data();
  if (options_.id_kind == IdKind::kRandom) {
    for (const std::uint64_t half : halves) end = write_hex_digits(end, half, 16);
    return {id_.data(), end};
  }
  const std::uint64_t time_ms = number / options_.thread_count / 1000;
  // RFC 9562: the timestamp, the version 7, 12 random bits, the variant, and 62 random bits.
  const std::array<std::uint64_t, 4> groups{time_ms >> 16, time_ms, 0x7000 | (halves[1] & 0xfff),
                                            0x8000 | (halves[0] >> 50)};
  for (const std::uint64_t group : groups) {
    end = write_hex_digits(end, group, end == id_.data() ? 8 : 4);
    *end++ = '-';
  }
  return {id_.data(), write_hex_digits(end, halves[0], 12)};
}

Leg Workload::draw_leg(Random& random) const {
  const auto draw_account = [&] {
    return options_.skew == Skew::kZipf ? zipf_.draw_index(random)
                                        : random.draw_index(options_.account_count);
  };
  Leg leg{.debit_index = draw_account(),
          .credit_index = options_.skew == Skew::kHotAccount ? 0 : draw_account(),
          .amount = static_cast<std::int64_t>(1 + random.draw_index(kMaxAmount))};
  if (leg.debit_index == leg.credit_index) leg.debit_index = (leg.debit_index + 1) % options_.account_count;
  return leg;
}

std::span<const Leg> Workload::make_legs(std::uint64_t number) {
  Random random(seed_, 2 * number);
  for (Leg& leg : legs_) leg = draw_leg(random);
  return legs_;
}

std::string_view Workload::make_payload(std::uint64_t number) {
  if (options_.payload_bytes == 0) return {};
  Random random(seed_, 2 * number + 1);
  switch (options_.payload_kind) {
    case PayloadKind::kRandom:
      generate_random_bytes(random, options_.payload_bytes, payload_);
      break;
    case PayloadKind::kXml:
      generate_payment_message(random, options_.payload_bytes, payload_);
      break;
    case PayloadKind::kRepeatedId:
      repeat_pattern(make_id(number), options_.payload_bytes, payload_);
      break;
  }
  return {payload_.data(), options_.payload_bytes};
}

std::string_view Workload::make_account_name(std::uint64_t index) {
  const fmt::format_int text(index);
  account_name_.resize(options_.account_prefix.size() + 1);
  return account_name_.append(text.data(), text.size());
}

void Workload::encode_account_creation(std::uint64_t index, resp::Writer& writer) {
  write_account_creation(make_account_name(index), options_.workload == WorkloadKind::kHistory, writer);
}

void Workload::encode_legs(std::uint64_t number, resp::Writer& writer) {
  for (const Leg& leg : make_legs(number)) {
    writer.write_bulk_string(make_account_name(leg.debit_index));
    writer.write_bulk_string(make_account_name(leg.credit_index));
    write_number(writer, leg.amount);
  }
}

void Workload::encode_reservation(std::uint64_t number, std::int64_t deadline_ms, resp::Writer& writer) {
  writer.write_array_header(9);
  writer.write_bulk_string("TRANSFER.RESERVE");
  writer.write_bulk_string(make_id(number));
  encode_legs(number, writer);
  writer.write_bulk_string("DEADLINE");
  write_number(writer, deadline_ms);
  writer.write_bulk_string("PAYLOAD");
  writer.write_bulk_string(make_payload(number));
}

void Workload::encode_transfer(std::uint64_t number, std::string_view payload, resp::Writer& writer) {
  const bool is_batch = options_.workload == WorkloadKind::kBatch;
  const std::size_t payload_argument_count = is_batch ? 2 : 1;
  writer.write_array_header(2 + 3 * legs_.size() + (payload.empty() ? 0 : payload_argument_count));
  writer.write_bulk_string(is_batch ? "TRANSFER.BATCH" : "TRANSFER");
  writer.write_bulk_string(make_id(number));
  encode_legs(number, writer);
  if (payload.empty()) return;
  if (is_batch) writer.write_bulk_string("PAYLOAD");
  writer.write_bulk_string(payload);
}

unsigned Workload::encode_write(std::uint64_t number, resp::Writer& writer) {
  if (options_.workload == WorkloadKind::kSet) {
    writer.write_string_array({"SET", make_id(number), make_payload(number)});
  } else if (options_.workload == WorkloadKind::kIncrement) {
    const Leg leg = make_legs(number).front();
    writer.write_string_array({"INCRBY", make_account_name(leg.credit_index), std::to_string(leg.amount)});
  } else if (options_.workload == WorkloadKind::kMulti) {
    writer.write_string_array({"MULTI"});
    encode_transfer(number, make_payload(number), writer);
    writer.write_string_array({"SET", make_id(number), "settled"});
    writer.write_string_array({"EXEC"});
    return 4;
  } else {
    encode_transfer(number, make_payload(number), writer);
  }
  return 1;
}

}  // namespace sitelog::bench
