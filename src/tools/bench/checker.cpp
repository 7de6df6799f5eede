#include "tools/bench/checker.h"

#include "resp/text.h"

namespace sitelog::bench {
namespace {

using resp::ReplyType;

constexpr std::size_t kMaxProblemCount = 5;
// Log time may lead the clocks by a second. The rest is for the generator's own clock.
constexpr std::int64_t kMaxClockSkewMs = 2000;
constexpr std::string_view kExpiredError = "DECLINED expired";

std::string describe_reply(Reply reply) {
  switch (reply[0].type) {
    case ReplyType::kNull:
      return "nil";
    case ReplyType::kInteger:
      return std::to_string(reply[0].number);
    case ReplyType::kArray:
      return fmt::format("an array of {} elements", reply[0].number);
    default:
      return resp::quote_text(reply[0].text);
  }
}

Result<> expect_string(std::string_view name, Reply reply, std::string_view expected) {
  if (reply[0].type == ReplyType::kString && reply[0].text == expected) return {};
  return make_error("expected {} {}, got {}", name, resp::quote_text(expected), describe_reply(reply));
}

Result<> expect_integer(std::string_view name, Reply map, std::int64_t expected) {
  const Reply value = find_field(map, name);
  if (value[0].type == ReplyType::kInteger && value[0].number == expected) return {};
  return make_error("expected {} {}, got {}", name, expected, describe_reply(value));
}

Result<Position> expect_position(Reply reply) {
  const auto position = reply[0].type == ReplyType::kString ? parse_position(reply[0].text) : std::nullopt;
  if (!position) return make_error("expected a position, got {}", describe_reply(reply));
  return *position;
}

Result<> expect_first_position(const Result<Position>& position, Position first_position) {
  if (!position) return tl::unexpected(position.error());
  if (*position == first_position) return {};
  return make_error("expected the confirmed position {}, got {}", format_position(first_position),
                    format_position(*position));
}

Result<> check_freshness(Reply account, Position confirmed_position) {
  const auto position = expect_position(find_field(account, "position"));
  if (!position) return tl::unexpected(position.error());
  if (*position >= confirmed_position) return {};
  return make_error("the debit account is at {}, before the confirmed position {}",
                    format_position(*position), format_position(confirmed_position));
}

std::optional<std::int64_t> parse_balance(Reply reply, bool is_account) {
  if (!is_account) return reply[0].type == ReplyType::kNull ? 0 : resp::parse_integer(reply[0].text);
  const resp::ReplyToken& balance = find_field(reply, "balance")[0];
  return balance.type == ReplyType::kInteger ? std::optional(balance.number) : std::nullopt;
}

// These errors are answers, and wrong unless a reservation explains them. Any other error is a failure to
// answer.
bool is_final_error(std::string_view code) {
  return code == "DECLINED" || code == "CONFLICT" || code == "BADPOSITION";
}

}  // namespace

Checker::Checker(const Options& options, std::uint64_t run_id, std::uint64_t sample_seed)
    : workload_(options, run_id),
      options_(workload_.get_options()),
      sample_(sample_seed, options.sample_size),
      expected_balances_(std::min(options.account_count, kMaxCheckedAccountCount)) {}

unsigned Checker::encode_request(const Request& request, std::string& output) {
  resp::Writer writer(output);
  const auto make_debit_account_name = [&] {
    return workload_.make_account_name(workload_.make_legs(request.number).front().debit_index);
  };
  switch (request.kind) {
    case RequestKind::kWrite:
    case RequestKind::kDuplicate:
      if (!has_reservations_) return workload_.encode_write(request.number, writer);
      workload_.encode_reservation(request.number, compute_deadline_ms(request), writer);
      break;
    case RequestKind::kSettlement:
      writer.write_string_array({"TRANSFER.SETTLE", workload_.make_id(request.number)});
      break;
    case RequestKind::kDebitEntryRead:
    case RequestKind::kCreditEntryRead: {
      const Leg leg = workload_.make_legs(request.number).front();
      const bool is_debit = request.kind == RequestKind::kDebitEntryRead;
      const Position previous_position{request.position.epoch, Lsn{request.position.lsn.get_offset() - 1}};
      writer.write_string_array({"ACCOUNT.HISTORY",
                                 workload_.make_account_name(is_debit ? leg.debit_index : leg.credit_index),
                                 "AFTER", format_position(previous_position), "COUNT", "1"});
      break;
    }
    case RequestKind::kCreateAccounts:
      return encode_account_creations(request.number, writer);
    case RequestKind::kReadInitialBalance:
    case RequestKind::kCheckBalance:
      writer.write_string_array(
          {options_.has_transfers() ? "ACCOUNT.GET" : "GET", workload_.make_account_name(request.number)});
      break;
    case RequestKind::kResolve:
      writer.write_string_array(
          {has_reservations_ ? "TRANSFER.RELEASE" : "TRANSFER.RESOLVE", workload_.make_id(request.number)});
      break;
    case RequestKind::kAfterRead:
      writer.write_string_array(
          {"AFTER", format_position(request.position), "ACCOUNT.GET", make_debit_account_name()});
      break;
    case RequestKind::kLinearizableRead:
      writer.write_string_array({"ACCOUNT.GET", make_debit_account_name()});
      break;
    case RequestKind::kTransferRead:
    case RequestKind::kReadBack: {
      const char* const name = options_.has_transfers() ? "TRANSFER.GET" : "GET";
      writer.write_string_array(
          {has_reservations_ ? "RESERVATION.GET" : name, workload_.make_id(request.number)});
      break;
    }
    case RequestKind::kReadPosition:
      writer.write_string_array({"POSITION"});
      break;
  }
  return 1;
}

unsigned Checker::encode_account_creations(std::uint64_t first_index, resp::Writer& writer) {
  const std::uint64_t count = std::min(kAccountsPerRequest, options_.account_count - first_index);
  for (std::uint64_t offset = 0; offset < count; ++offset)
    workload_.encode_account_creation(first_index + offset, writer);
  return static_cast<unsigned>(count);
}

bool Checker::check_reply(const Request& request, Reply reply, Position& connection_position) {
  if (reply[0].type == ReplyType::kError && !is_final_error(get_error_code(reply))) {
    add_problem("error", request, describe_reply(reply));
    abandon_request(request);
    return false;
  }
  const Result<> checked = check_answer(request, reply, connection_position);
  if (checked) return true;
  ++wrong_count_;
  add_problem("wrong answer", request, checked.error().message);
  return false;
}

Result<> Checker::check_answer(const Request& request, Reply reply, Position& connection_position) {
  switch (request.kind) {
    case RequestKind::kWrite:
      return check_write(request, reply, connection_position);
    case RequestKind::kSettlement:
      return check_settlement(request, reply);
    case RequestKind::kDebitEntryRead:
    case RequestKind::kCreditEntryRead:
      return check_history_entry(request, reply);
    case RequestKind::kDuplicate:
      return expect_first_position(parse_transfer_position(reply), request.position);
    case RequestKind::kCreateAccounts:
    case RequestKind::kReadPosition:
      return expect_position(reply).map(
          [this](Position position) { highest_position_ = std::max(highest_position_, position); });
    case RequestKind::kReadInitialBalance:
    case RequestKind::kCheckBalance:
      return check_balance(request, reply);
    case RequestKind::kResolve:
      return has_reservations_ ? check_release(request, reply) : check_resolution(request, reply);
    case RequestKind::kAfterRead:
    case RequestKind::kLinearizableRead:
      return check_freshness(reply, request.position);
    case RequestKind::kTransferRead:
    case RequestKind::kReadBack:
      break;
  }
  return check_stored_write(request, reply);
}

Result<Position> Checker::parse_transfer_position(Reply reply) const {
  if (options_.workload != WorkloadKind::kMulti) return expect_position(reply);
  if (reply.size() != 3 || reply[2].text != "OK") {
    return make_error("expected a position and OK from EXEC, got {}", describe_reply(reply));
  }
  return expect_position(reply.subspan(1));
}

Result<> Checker::check_write(const Request& request, Reply reply, Position& connection_position) {
  if (options_.workload == WorkloadKind::kSet) {
    return expect_string("the reply", reply, "OK").map([&] { sample_.add_write({request.number}); });
  }
  if (options_.workload == WorkloadKind::kIncrement) {
    const Leg leg = workload_.make_legs(request.number).front();
    if (leg.credit_index < expected_balances_.size())
      expected_balances_[leg.credit_index].amount += leg.amount;
    if (reply[0].type == ReplyType::kInteger && reply[0].number >= leg.amount) return {};
    return make_error("expected a sum of at least {}, got {}", leg.amount, describe_reply(reply));
  }
  if (has_reservations_ && reply[0].text == kExpiredError) return check_expiry(request);
  const auto position = parse_transfer_position(reply);
  if (!position) return tl::unexpected(position.error());
  if (!has_reservations_) confirm_write({request.number, *position});

  // A retry returns the position of an earlier attempt, so it is not ordered on its connection.
  const Position previous_position =
      request.is_retry ? request.position
                       : std::max(request.position, std::exchange(connection_position, *position));
  if (*position > previous_position) return {};
  return make_error("position {} is not after {}, the position of an earlier write",
                    format_position(*position), format_position(previous_position));
}

std::int64_t Checker::compute_deadline_ms(const Request& request) const {
  return start_unix_time_ms_ +
         static_cast<std::int64_t>(to_fractional_milliseconds(request.scheduled_time - start_time_) +
                                   options_.deadline_ms);
}

Result<> Checker::check_settlement(const Request& request, Reply reply) {
  if (reply[0].text == kExpiredError) return check_expiry(request);
  const Result<Position> position = expect_position(reply);
  SITELOG_RETURN_IF_ERROR(position);
  confirm_write({request.number, *position});
  if (*position > request.position) return {};
  return make_error("position {} is not after {}, the position of the reservation",
                    format_position(*position), format_position(request.position));
}

Result<> Checker::check_expiry(const Request& request) {
  const std::int64_t remaining_ms = compute_deadline_ms(request) - get_unix_time_ms();
  if (remaining_ms > kMaxClockSkewMs) return make_error("it expired {} ms before its deadline", remaining_ms);
  ++expired_count_;
  return {};
}

Result<> Checker::check_release(const Request& request, Reply reply) {
  if (reply[0].text == "DECLINED already settled") {
    book_legs(request.number);
  } else if (reply[0].text != kExpiredError) {
    SITELOG_RETURN_IF_ERROR(expect_position(reply));
  }
  return {};
}

Result<> Checker::check_stored_settlement(const Request& request, Reply reply) {
  SITELOG_RETURN_IF_ERROR(expect_string("state", find_field(reply, "state"), "settled"));
  SITELOG_RETURN_IF_ERROR(check_leg_fields(workload_.make_legs(request.number).front(), reply));
  const resp::ReplyToken& time_us = find_field(reply, "time")[0];
  const std::int64_t deadline_ms = find_field(reply, "deadline")[0].number;
  if (time_us.type == ReplyType::kInteger && time_us.number / 1000 < deadline_ms) return {};
  return make_error("it settled at log time {} us, with the deadline {} ms", time_us.number, deadline_ms);
}

Result<> Checker::check_history_entry(const Request& request, Reply reply) {
  if (reply[0].type != ReplyType::kArray || reply[0].number != 3 || reply[2].type != ReplyType::kArray ||
      reply[2].number != 1) {
    return make_error("expected a statement with one entry, got {}", describe_reply(reply));
  }
  Reply elements = reply.subspan(3);
  const Reply entry = take_value(elements);
  const Leg leg = workload_.make_legs(request.number).front();
  const bool is_debit = request.kind == RequestKind::kDebitEntryRead;
  const std::int64_t amount = is_debit ? -leg.amount : leg.amount;
  SITELOG_RETURN_IF_ERROR(expect_string("id", find_field(entry, "id"), workload_.make_id(request.number)));
  SITELOG_RETURN_IF_ERROR(
      expect_string("counterparty", find_field(entry, "counterparty"),
                    workload_.make_account_name(is_debit ? leg.credit_index : leg.debit_index)));
  SITELOG_RETURN_IF_ERROR(expect_integer("amount", entry, amount));
  SITELOG_RETURN_IF_ERROR(expect_integer("balance", entry, reply[1].number + amount));
  return expect_first_position(expect_position(find_field(entry, "position")), request.position);
}

void Checker::confirm_write(ConfirmedWrite write) {
  if (write.position.epoch > highest_position_.epoch && !sample_.is_empty()) sample_.mark_failover();
  highest_position_ = std::max(highest_position_, write.position);
  sample_.add_write(write);
  book_legs(write.number);
}

void Checker::book_legs(std::uint64_t number) {
  for (const Leg& leg : workload_.make_legs(number)) {
    if (leg.debit_index < expected_balances_.size()) expected_balances_[leg.debit_index].amount -= leg.amount;
    if (leg.credit_index < expected_balances_.size())
      expected_balances_[leg.credit_index].amount += leg.amount;
  }
}

Result<> Checker::check_resolution(const Request& request, Reply reply) {
  if (find_field(reply, "status")[0].text == "voided") return {};
  return check_transfer_fields(request.number, reply)
      .and_then([&] { return expect_position(find_field(reply, "position")); })
      .map([&](Position position) {
        confirm_write({request.number, position});
      });
}

Result<> Checker::check_stored_write(const Request& request, Reply reply) {
  if (reply[0].type == ReplyType::kNull) {
    return make_error("the write confirmed at {} is absent", format_position(request.position));
  }
  if (!options_.has_transfers())
    return expect_string("the value", reply, workload_.make_payload(request.number));
  SITELOG_RETURN_IF_ERROR(has_reservations_ ? check_stored_settlement(request, reply)
                                            : check_transfer_fields(request.number, reply));
  return expect_first_position(expect_position(find_field(reply, "position")), request.position);
}

Result<> Checker::check_leg_fields(const Leg& leg, Reply fields) {
  for (const auto& [name, index] : {std::pair{"debit", leg.debit_index}, {"credit", leg.credit_index}})
    SITELOG_RETURN_IF_ERROR(
        expect_string(name, find_field(fields, name), workload_.make_account_name(index)));
  return expect_integer("amount", fields, leg.amount);
}

Result<> Checker::check_transfer_fields(std::uint64_t number, Reply reply) {
  if (auto checked = expect_string("status", find_field(reply, "status"), "committed"); !checked)
    return checked;
  const std::span<const Leg> legs = workload_.make_legs(number);
  Reply leg_maps = legs.size() == 1 ? reply : find_field(reply, "legs").subspan(1);
  for (const Leg& leg : legs) {
    if (leg_maps.empty()) return make_error("expected {} legs, got fewer", legs.size());
    SITELOG_RETURN_IF_ERROR(check_leg_fields(leg, take_value(leg_maps)));
  }
  if (!leg_maps.empty()) return make_error("expected {} legs, got more", legs.size());
  const bool has_expired = find_field(reply, "payload_expired")[0].number == 1;
  if (has_expired || find_field(reply, "payload")[0].text == workload_.make_payload(number)) return {};
  return make_error("the payload differs from the {} bytes that were sent", options_.payload_bytes);
}

Result<> Checker::check_balance(const Request& request, Reply reply) {
  const auto balance = parse_balance(reply, options_.has_transfers());
  if (!balance) return make_error("expected a balance, got {}", describe_reply(reply));
  ExpectedBalance& expected = expected_balances_[request.number];
  if (request.kind == RequestKind::kReadInitialBalance) {
    expected.amount += *balance;
    return {};
  }
  if (has_reservations_) SITELOG_RETURN_IF_ERROR(expect_integer("reserved", reply, 0));
  if (*balance >= expected.amount && *balance <= expected.amount + expected.uncertain_amount) return {};
  return make_error("expected the balance {} from the confirmed writes, got {}", expected.amount, *balance);
}

bool Checker::handle_unknown_outcome(const Request& request) {
  if (request.kind != RequestKind::kWrite) return true;
  sample_.mark_failover();
  if (options_.workload != WorkloadKind::kIncrement) return true;
  abandon_request(request);
  return false;
}

void Checker::abandon_request(const Request& request) {
  ++error_count_;
  if (request.kind != RequestKind::kWrite && request.kind != RequestKind::kSettlement) return;
  if (options_.has_transfers()) {
    unresolved_numbers_.push_back(request.number);
  } else if (options_.workload == WorkloadKind::kIncrement) {
    const Leg leg = workload_.make_legs(request.number).front();
    if (leg.credit_index >= expected_balances_.size()) return;
    expected_balances_[leg.credit_index].uncertain_amount += leg.amount;
  }
}

void Checker::add_problem(std::string_view label, const Request& request, std::string_view description) {
  if (problems_.size() == kMaxProblemCount) return;
  const bool is_account = request.kind <= RequestKind::kCheckBalance;
  problems_.push_back(fmt::format(
      "{} for {} {}: {}", label, is_account ? "account" : "id",
      is_account ? workload_.make_account_name(request.number) : workload_.make_id(request.number),
      description));
}

}  // namespace sitelog::bench
