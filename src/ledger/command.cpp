#include "ledger/command.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "ledger/arguments.h"
#include "ledger/payload_dictionary.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

using resp::Arguments;
using resp::matches_keyword;
using resp::quote_text;

constexpr std::size_t kLegArgumentCount = 3;
constexpr std::int64_t kMaxDeadlineMs = kNoDeadline / 1000;

tl::unexpected<Error> make_arity_error(std::string_view name) {
  return make_error("ERR wrong number of arguments for '{}' command",
                    absl::AsciiStrToLower(std::string(name)));
}

Result<> parse_id(Arguments arguments, Command& command) {
  command.keys.push_back(arguments[1]);
  return check_id("id", arguments[1]);
}

Result<> parse_leg(Arguments leg, std::int64_t& amount) {
  if (auto checked = check_id("debit_account", leg[0]); !checked) return checked;
  if (auto checked = check_id("credit_account", leg[1]); !checked) return checked;
  return parse_integer("amount", leg[2], 1, amount);
}

Result<> parse_payload(std::string_view payload, Command& command) {
  if (!payload.empty()) command.payload.bytes = payload;
  return check_size("payload", payload, store::kMaxPayloadBytes);
}

void add_only_leg(const Leg& leg, Command& command) {
  const std::uint32_t debit_key_index = command.get_key_count();
  command.keys.push_back(leg.debit_account);
  if (leg.credit_account != leg.debit_account) command.keys.push_back(leg.credit_account);
  command.legs.push_back({debit_key_index, command.get_key_count() - 1, leg.amount});
}

// Parses `id debit_account credit_account amount`.
Result<> parse_id_and_leg(Arguments arguments, Command& command) {
  std::int64_t amount = 0;
  if (auto parsed = parse_id(arguments, command); !parsed) return parsed;
  if (auto parsed = parse_leg(arguments.subspan(2), amount); !parsed) return parsed;
  add_only_leg({arguments[2], arguments[3], amount}, command);
  return {};
}

Result<> parse_transfer(Arguments arguments, Command& command) {
  if (arguments.size() > 6) return make_arity_error(arguments[0]);
  if (auto parsed = parse_id_and_leg(arguments, command); !parsed) return parsed;
  return parse_payload(arguments.size() == 6 ? arguments[5] : "", command);
}

Result<> parse_with_payload(OptionParser options, Command& command) {
  options.take_value("PAYLOAD", [&](std::string_view value) { return parse_payload(value, command); });
  return options.parse_options();
}

Result<> parse_reserve(Arguments arguments, Command& command) {
  SITELOG_RETURN_IF_ERROR(parse_id_and_leg(arguments, command));
  command.reservation_deadline_ms = -1;
  OptionParser options(arguments.subspan(5), "DEADLINE unix_ms [PAYLOAD payload]");
  options.take_value("DEADLINE", [&](std::string_view value) {
    return parse_integer("DEADLINE", value, 0, command.reservation_deadline_ms, kMaxDeadlineMs);
  });
  SITELOG_RETURN_IF_ERROR(parse_with_payload(std::move(options), command));
  if (command.reservation_deadline_ms < 0) return make_error("ERR TRANSFER.RESERVE needs DEADLINE unix_ms");
  return {};
}

Result<> parse_reservation_id(Arguments arguments, Command& command) {
  command.keys.assign(kEndIndex + 1, arguments[1]);
  SITELOG_RETURN_IF_ERROR(check_id("id", arguments[1]));
  return parse_with_payload({arguments.subspan(2), "[PAYLOAD payload]"}, command);
}

Result<> parse_return(Arguments arguments, Command& command) {
  SITELOG_RETURN_IF_ERROR(parse_id(arguments, command));
  SITELOG_RETURN_IF_ERROR(check_id("original_id", arguments[2]));
  if (arguments[1] == arguments[2]) return make_error("ERR a return needs an id other than original_id");
  command.keys.resize(kReturnedAmountIndex + 1, arguments[2]);
  SITELOG_RETURN_IF_ERROR(parse_integer("amount", arguments[3], 1, command.amount));
  return parse_with_payload({arguments.subspan(4), "[PAYLOAD payload]"}, command);
}

// A last argument FORCE is a payload if PAYLOAD precedes it in the position of a debit account.
bool ends_with_force(Arguments arguments) {
  const std::size_t option_count = (arguments.size() - 2) % kLegArgumentCount;
  const bool follows_payload = option_count == 0 && arguments.size() > 2 + kLegArgumentCount &&
                               matches_keyword(arguments.last(kLegArgumentCount)[0], "PAYLOAD");
  return (option_count == 1 || follows_payload) && matches_keyword(arguments.back(), "FORCE");
}

Result<> parse_batch(Arguments arguments, Command& command) {
  if (auto parsed = parse_id(arguments, command); !parsed) return parsed;
  command.is_forced = ends_with_force(arguments);
  if (command.is_forced) arguments = arguments.first(arguments.size() - 1);
  // The argument count decides whether there is a payload, so an account may be named "PAYLOAD".
  const std::size_t leg_count = (arguments.size() - 2) / kLegArgumentCount;
  const Arguments options = arguments.subspan(2 + leg_count * kLegArgumentCount);
  if (!options.empty() && (options.size() != 2 || !matches_keyword(options[0], "PAYLOAD"))) {
    return make_error(
        "ERR syntax error at {}: expected debit_account credit_account amount, or PAYLOAD payload",
        quote_text(options[0]));
  }
  if (leg_count > kMaxLegCount) {
    return make_error("ERR batch has {} legs, which exceeds the limit of {}", leg_count, kMaxLegCount);
  }
  absl::flat_hash_map<std::string_view, std::uint32_t> key_indexes;
  const auto add_account = [&](std::string_view account) {
    const auto [entry, is_new] = key_indexes.try_emplace(account, command.get_key_count());
    if (is_new) command.keys.push_back(account);
    return entry->second;
  };
  for (std::size_t index = 0; index < leg_count; ++index) {
    const Arguments leg = arguments.subspan(2 + index * kLegArgumentCount);
    std::int64_t amount = 0;
    if (auto parsed = parse_leg(leg, amount); !parsed) {
      return make_error("{} (leg {})", parsed.error().message, index + 1);
    }
    command.legs.push_back({add_account(leg[0]), add_account(leg[1]), amount});
  }
  return parse_payload(options.empty() ? "" : options[1], command);
}

Result<> parse_account_get(Arguments arguments, Command& command) {
  if (arguments.size() > 2) return make_error("ERR ACCOUNT.GET takes only an id inside MULTI");
  return parse_id(arguments, command);
}

Result<> parse_account_create(Arguments arguments, Command& command) {
  SITELOG_RETURN_IF_ERROR(parse_id(arguments, command));
  OptionParser options(arguments.subspan(2), "[BALANCE n] [OVERDRAFT n] [CURRENCY code] [HISTORY]");
  options.take_integer("BALANCE", 0, command.amount);
  options.take_integer("OVERDRAFT", 0, command.overdraft);
  options.take_flag("HISTORY", command.enables_history);
  options.take_value("CURRENCY", [&](std::string_view code) -> Result<> {
    command.currency = parse_currency(code).value_or(Currency::kNone);
    if (command.currency != Currency::kNone) return {};
    return make_error("ERR CURRENCY must be 1 to {} uppercase letters or digits, got {}", kMaxCurrencyBytes,
                      quote_text(code));
  });
  return options.parse_options();
}

void take_block(OptionParser& options, std::string_view name, std::optional<bool>& is_blocked) {
  options.take_value(name, [name, &is_blocked](std::string_view value) -> Result<> {
    is_blocked = matches_keyword(value, "BLOCKED");
    if (*is_blocked || matches_keyword(value, "ALLOWED")) return {};
    return make_error("ERR {} must be BLOCKED or ALLOWED, got {}", name, quote_text(value));
  });
}

Result<> parse_account_update(Arguments arguments, Command& command) {
  SITELOG_RETURN_IF_ERROR(parse_id(arguments, command));
  OptionParser options(arguments.subspan(2),
                       "OVERDRAFT n, DEBITS BLOCKED|ALLOWED, CREDITS BLOCKED|ALLOWED or HISTORY, and "
                       "[IFVERSION n]");
  options.take_integer("OVERDRAFT", 0, command.overdraft);
  options.take_integer("IFVERSION", 0, command.expected_version);
  options.take_flag("HISTORY", command.enables_history);
  take_block(options, "DEBITS", command.blocks_debits);
  take_block(options, "CREDITS", command.blocks_credits);
  SITELOG_RETURN_IF_ERROR(options.parse_options());
  const bool has_change = command.overdraft || command.enables_history || command.blocks_debits.has_value() ||
                          command.blocks_credits.has_value();
  if (!has_change) return options.make_syntax_error(arguments[2]);
  return {};
}

Result<> add_key(std::string_view key, Command& command) {
  command.keys.push_back(key);
  return check_size("key", key, store::kMaxKeyBytes);
}

Result<> parse_keys(Arguments arguments, Command& command) {
  for (const std::string_view key : arguments.subspan(1)) {
    if (auto added = add_key(key, command); !added) return added;
  }
  return {};
}

Result<> parse_pairs(Arguments arguments, Command& command) {
  if (arguments.size() % 2 == 0) return make_arity_error(arguments[0]);
  for (std::size_t index = 1; index < arguments.size(); index += 2) {
    if (auto added = add_key(arguments[index], command); !added) return added;
    if (auto checked = check_size("value", arguments[index + 1], store::kMaxPayloadBytes); !checked)
      return checked;
    command.values.push_back(arguments[index + 1]);
  }
  return {};
}

Result<> parse_expected_value(std::string_view value, Command& command) {
  command.expected_value = value;
  return check_size("value", value, store::kMaxPayloadBytes);
}

Result<> parse_set(Arguments arguments, Command& command) {
  for (Arguments options = arguments.subspan(3); !options.empty(); options = options.subspan(1)) {
    const auto take_condition = [&](std::string_view name, CommandKind kind) {
      if (!matches_keyword(options[0], name) || (command.kind != CommandKind::kSet && command.kind != kind))
        return false;
      command.kind = kind;
      return true;
    };
    if (options.size() >= 2 && !command.expected_value && take_condition("IFEQ", CommandKind::kSetIfEqual)) {
      options = options.subspan(1);
      if (auto parsed = parse_expected_value(options[0], command); !parsed) return parsed;
    } else if (!take_condition("NX", CommandKind::kSetIfAbsent) &&
               !take_condition("XX", CommandKind::kSetIfPresent)) {
      return make_error(
          "ERR syntax error at {}: SET accepts one of NX, XX and IFEQ value, and keys do not expire",
          quote_text(options[0]));
    }
  }
  return parse_pairs(arguments.first(3), command);
}

Result<> parse_check(Arguments arguments, Command& command) {
  if (arguments.size() > 3) return make_arity_error(arguments[0]);
  if (auto added = add_key(arguments[1], command); !added || arguments.size() == 2) return added;
  return parse_expected_value(arguments[2], command);
}

Result<> parse_before(Arguments arguments, Command& command) {
  const std::int64_t deadline_ms = resp::parse_integer(arguments[1]).value_or(-1);
  if (deadline_ms < 0 || deadline_ms > kMaxDeadlineMs) {
    return make_error("ERR the deadline of BEFORE must be Unix milliseconds from 0 to {}, got {}",
                      kMaxDeadlineMs, quote_text(arguments[1]));
  }
  const CommandSpec* spec = find_command_spec(arguments[2]);
  if (spec == nullptr || !spec->is_write || spec->parse_arguments == parse_before)
    return make_error("ERR BEFORE needs a write command, got {}", quote_text(arguments[2]));
  Result<Command> write = validate_command(*spec, arguments.subspan(2));
  if (!write) return tl::unexpected(std::move(write.error()));
  command = std::move(*write);
  command.deadline_us = deadline_ms * 1000;
  return {};
}

Result<> parse_dictionary(Arguments arguments, Command& command) {
  const std::string_view bytes = arguments[1];
  SITELOG_RETURN_IF_ERROR(check_size("dictionary", bytes, kMaxDictionaryBytes));
  command.keys = {kCurrentDictionaryKey.name};
  command.values = {bytes};
  if (bytes.empty()) return {};
  if (const auto dictionary = PayloadDictionary::create(bytes, {}); !dictionary)
    return make_error("ERR {}", dictionary.error().message);
  command.adopted_names = std::make_shared<std::string>(make_dictionary_name(bytes));
  command.keys.emplace_back(*command.adopted_names);
  return {};
}

Result<> parse_increment(Arguments arguments, Command& command) {
  const auto increment = arguments.size() > 2 ? resp::parse_integer(arguments[2]) : 1;
  if (!increment) return make_error("ERR value is not an integer or out of range");
  command.amount = *increment;
  return add_key(arguments[1], command);
}

Result<> parse_decrement(Arguments arguments, Command& command) {
  if (auto parsed = parse_increment(arguments, command); !parsed) return parsed;
  if (__builtin_sub_overflow(0, command.amount, &command.amount))
    return make_error("ERR decrement would overflow");
  return {};
}

// The most frequent commands are first, because the lookup is linear.
constexpr CommandSpec kCommandSpecs[] = {
    {"TRANSFER", CommandKind::kTransfer, true, -5, 1, 1, parse_transfer},
    {"BEFORE", CommandKind::kSet, true, -3, 0, 0, parse_before},  // It takes the kind of its write.
    {"TRANSFER.GET", CommandKind::kTransferGet, false, 2, 1, 1, parse_id},
    {"TRANSFER.RESERVE", CommandKind::kTransferReserve, true, -7, 1, 1, parse_reserve},
    {"TRANSFER.SETTLE", CommandKind::kTransferSettle, true, -2, 1, 1, parse_reservation_id},
    {"TRANSFER.RELEASE", CommandKind::kTransferRelease, true, -2, 1, 1, parse_reservation_id},
    {"TRANSFER.RETURN", CommandKind::kTransferReturn, true, -4, 1, 1, parse_return},
    {"RESERVATION.GET", CommandKind::kReservationGet, false, 2, 1, 1, parse_reservation_id},
    {"TRANSFER.BATCH", CommandKind::kTransferBatch, true, -5, 1, 1, parse_batch},
    {"TRANSFER.RESOLVE", CommandKind::kTransferResolve, true, 2, 1, 1, parse_id},
    {"ACCOUNT.GET", CommandKind::kAccountGet, false, -2, 1, 1, parse_account_get},
    {"ACCOUNT.CREATE", CommandKind::kAccountCreate, true, -2, 1, 1, parse_account_create},
    {"ACCOUNT.UPDATE", CommandKind::kAccountUpdate, true, -3, 1, 1, parse_account_update},
    {"GET", CommandKind::kGet, false, 2, 1, 1, parse_keys},
    {"SET", CommandKind::kSet, true, -3, 1, 1, parse_set},
    {"INCRBY", CommandKind::kIncrement, true, 3, 1, 1, parse_increment},
    {"INCR", CommandKind::kIncrement, true, 2, 1, 1, parse_increment},
    {"DECRBY", CommandKind::kIncrement, true, 3, 1, 1, parse_decrement},
    {"DECR", CommandKind::kIncrement, true, 2, 1, 1, parse_decrement},
    {"DEL", CommandKind::kDelete, true, -2, -1, 1, parse_keys},
    {"EXISTS", CommandKind::kExists, false, -2, -1, 1, parse_keys},
    {"MGET", CommandKind::kMultiGet, false, -2, -1, 1, parse_keys},
    {"MSET", CommandKind::kSet, true, -3, -1, 2, parse_pairs},
    {"CHECK", CommandKind::kCheck, false, -2, 1, 1, parse_check},
    {"PAYLOAD.DICTIONARY", CommandKind::kSetDictionary, true, 2, 0, 0, parse_dictionary},
};

store::ReadSet::Need get_key_need(CommandKind kind) {
  switch (kind) {
    case CommandKind::kSet:
      return store::ReadSet::Need::kNothing;
    case CommandKind::kExists:
    case CommandKind::kSetIfAbsent:
    case CommandKind::kSetIfPresent:
    case CommandKind::kDelete:
      return store::ReadSet::Need::kPresence;
    default:
      return store::ReadSet::Need::kValue;
  }
}

}  // namespace

bool Command::is_decided_by_id() const {
  return is_write && !is_key_value_command() && kind != CommandKind::kAccountUpdate &&
         kind != CommandKind::kSetDictionary;
}

bool Command::adopt_accounts(std::optional<std::string_view> transfer_value) {
  const std::optional<Transfer> transfer = decode_transfer_start(transfer_value.value_or(""));
  if (!transfer || transfer->legs.size() != 1 || transfer->type == TransferType::kReturn) return false;
  Leg leg = transfer->legs.front();
  if (kind == CommandKind::kTransferReturn) leg = {leg.credit_account, leg.debit_account, amount};
  reservation_deadline_ms = transfer->is_reservation() ? transfer->deadline_ms : 0;
  if (!legs.empty() && get_leg(0) == leg) return false;
  adopted_names = std::make_shared<std::string>(std::string(leg.debit_account).append(leg.credit_account));
  const std::string_view names = *adopted_names;
  keys.resize(get_first_account_index());
  legs.clear();
  add_only_leg(
      {names.substr(0, leg.debit_account.size()), names.substr(leg.debit_account.size()), leg.amount}, *this);
  return true;
}

store::Key Command::get_key(std::uint32_t index) const {
  using enum store::KeySpace;
  constexpr store::KeySpace kReturnSpaces[] = {kTransfer, kTransfer, kReservationEnd, kReturnedAmount};
  switch (kind) {
    case CommandKind::kTransfer:
    case CommandKind::kTransferBatch:
    case CommandKind::kTransferReserve:
    case CommandKind::kTransferGet:
    case CommandKind::kTransferResolve:
      return {index == kIdIndex ? kTransfer : kAccount, keys[index]};
    case CommandKind::kTransferReturn:
      return {index <= kReturnedAmountIndex ? kReturnSpaces[index] : kAccount, keys[index]};
    case CommandKind::kTransferSettle:
    case CommandKind::kTransferRelease:
    case CommandKind::kReservationExpire:
    case CommandKind::kReservationGet:
      if (index == kEndIndex) return {kReservationEnd, keys[index]};
      return {index == kIdIndex ? kTransfer : kAccount, keys[index]};
    case CommandKind::kAccountCreate:
    case CommandKind::kAccountUpdate:
    case CommandKind::kAccountGet:
      return {kAccount, keys[index]};
    case CommandKind::kSetDictionary:
      return {kMeta, keys[index]};
    default:
      return {kKeyValue, keys[index]};
  }
}

Command make_expiry_command(std::string_view id) {
  return {.kind = CommandKind::kReservationExpire, .is_write = true, .keys = {id, id}};
}

store::ReadSet::Index Command::add_keys(store::ReadSet& read_set) const {
  const store::ReadSet::Index first_index = read_set.get_key_count();
  const store::ReadSet::Need need = get_key_need(kind);
  for (std::uint32_t index = 0; index < get_key_count(); ++index) read_set.add_key(get_key(index), need);
  return first_index;
}

std::span<const CommandSpec> get_command_specs() { return kCommandSpecs; }

const CommandSpec* find_command_spec(std::string_view name) {
  const auto* spec = std::ranges::find_if(
      kCommandSpecs, [name](const CommandSpec& candidate) { return matches_keyword(name, candidate.name); });
  return spec == std::end(kCommandSpecs) ? nullptr : spec;
}

Result<Command> parse_command(const CommandSpec& spec, Arguments arguments) {
  Result<Command> command = validate_command(spec, arguments);
  if (command && !command->payload.bytes.empty()) {
    command->payload = store::make_payload(command->payload.bytes);
    command->payload_hash = PayloadHash::compute_from_payload(command->payload.bytes);
  }
  return command;
}

Result<Command> validate_command(const CommandSpec& spec, Arguments arguments) {
  const auto argument_count = std::ssize(arguments);
  Result<Command> command;
  command->kind = spec.kind;
  command->is_write = spec.is_write;
  if (spec.arity > 0 ? argument_count != spec.arity : argument_count < -spec.arity) {
    command = make_arity_error(spec.name);
  } else if (auto parsed = spec.parse_arguments(arguments, *command); !parsed) {
    command = tl::unexpected(std::move(parsed.error()));
  }
  return command;
}

}  // namespace sitelog::ledger
