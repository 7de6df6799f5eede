#include "ledger/command.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>

#include "resp/text.h"

namespace sitelog::ledger {
namespace {

using resp::Arguments;
using resp::matches_keyword;
using resp::quote_text;

constexpr std::size_t kLegArgumentCount = 3;

tl::unexpected<Error> make_arity_error(std::string_view name) {
  return make_error("ERR wrong number of arguments for '{}' command",
                    absl::AsciiStrToLower(std::string(name)));
}

Result<> check_id(std::string_view parameter, std::string_view id) {
  if (!id.empty() && id.size() <= kMaxIdBytes) return {};
  return make_error("ERR {} must have 1 to {} bytes, got {} bytes", parameter, kMaxIdBytes, id.size());
}

Result<> check_size(std::string_view parameter, std::string_view bytes, std::size_t max_bytes) {
  if (bytes.size() <= max_bytes) return {};
  return make_error("ERR {} has {} bytes, which exceeds the limit of {} bytes", parameter, bytes.size(),
                    max_bytes);
}

Result<> parse_amount(std::string_view parameter, std::string_view text, std::int64_t min_amount,
                      std::int64_t& amount) {
  amount = resp::parse_integer(text).value_or(-1);
  if (amount >= min_amount) return {};
  return make_error("ERR {} must be an integer from {} to {}, got {}", parameter, min_amount,
                    std::numeric_limits<std::int64_t>::max(), quote_text(text));
}

Result<> parse_id(Arguments arguments, Command& command) {
  command.keys.push_back(arguments[1]);
  return check_id("id", arguments[1]);
}

Result<> parse_leg(Arguments leg, std::int64_t& amount) {
  if (auto checked = check_id("debit_account", leg[0]); !checked) return checked;
  if (auto checked = check_id("credit_account", leg[1]); !checked) return checked;
  return parse_amount("amount", leg[2], 1, amount);
}

Result<> parse_payload(std::string_view payload, Command& command) {
  if (payload.empty()) return {};
  if (auto checked = check_size("payload", payload, store::kMaxPayloadBytes); !checked) return checked;
  command.payload = store::make_payload(payload);
  command.payload_hash = PayloadHash::compute_from_payload(payload);
  return {};
}

Result<> parse_transfer(Arguments arguments, Command& command) {
  if (arguments.size() > 6) return make_arity_error(arguments[0]);
  std::int64_t amount = 0;
  if (auto parsed = parse_id(arguments, command); !parsed) return parsed;
  if (auto parsed = parse_leg(arguments.subspan(2), amount); !parsed) return parsed;
  command.keys.push_back(arguments[2]);
  if (arguments[3] != arguments[2]) command.keys.push_back(arguments[3]);
  command.legs.push_back({1, command.get_key_count() - 1, amount});
  return parse_payload(arguments.size() == 6 ? arguments[5] : "", command);
}

Result<> parse_batch(Arguments arguments, Command& command) {
  if (auto parsed = parse_id(arguments, command); !parsed) return parsed;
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

Result<> parse_account(Arguments arguments, Command& command) {
  if (auto parsed = parse_id(arguments, command); !parsed) return parsed;
  const bool is_creation = command.kind == CommandKind::kAccountCreate;
  const auto make_syntax_error = [&](std::string_view option) {
    return make_error("ERR syntax error at {}: expected {}", quote_text(option),
                      is_creation ? "[BALANCE n] [OVERDRAFT n]" : "OVERDRAFT n [IFVERSION n]");
  };
  bool accepts_balance = is_creation;
  bool accepts_overdraft = true;
  bool accepts_version = !is_creation;
  for (Arguments options = arguments.subspan(2); !options.empty(); options = options.subspan(2)) {
    const auto take_option = [&](std::string_view name, bool& is_accepted) {
      return options.size() >= 2 && matches_keyword(options[0], name) && std::exchange(is_accepted, false);
    };
    Result<> parsed;
    if (take_option("BALANCE", accepts_balance)) {
      parsed = parse_amount("BALANCE", options[1], 0, command.amount);
    } else if (take_option("OVERDRAFT", accepts_overdraft)) {
      parsed = parse_amount("OVERDRAFT", options[1], 0, command.overdraft);
    } else if (take_option("IFVERSION", accepts_version)) {
      parsed = parse_amount("IFVERSION", options[1], 0, command.expected_version.emplace());
    } else {
      return make_syntax_error(options[0]);
    }
    if (!parsed) return parsed;
  }
  if (!is_creation && accepts_overdraft) return make_syntax_error(arguments[2]);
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
  constexpr std::int64_t kMaxDeadlineMs = kNoDeadline / 1000;
  const std::int64_t deadline_ms = resp::parse_integer(arguments[1]).value_or(-1);
  if (deadline_ms < 0 || deadline_ms > kMaxDeadlineMs) {
    return make_error("ERR the deadline of BEFORE must be Unix milliseconds from 0 to {}, got {}",
                      kMaxDeadlineMs, quote_text(arguments[1]));
  }
  const CommandSpec* spec = find_command_spec(arguments[2]);
  if (spec == nullptr || !spec->is_write || spec->parse_arguments == parse_before)
    return make_error("ERR BEFORE needs a write command, got {}", quote_text(arguments[2]));
  Result<Command> write = parse_command(*spec, arguments.subspan(2));
  if (!write) return tl::unexpected(std::move(write.error()));
  command = std::move(*write);
  command.deadline_us = deadline_ms * 1000;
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
    {"TRANSFER.BATCH", CommandKind::kTransferBatch, true, -5, 1, 1, parse_batch},
    {"TRANSFER.RESOLVE", CommandKind::kTransferResolve, true, 2, 1, 1, parse_id},
    {"ACCOUNT.GET", CommandKind::kAccountGet, false, 2, 1, 1, parse_id},
    {"ACCOUNT.CREATE", CommandKind::kAccountCreate, true, -2, 1, 1, parse_account},
    {"ACCOUNT.UPDATE", CommandKind::kAccountUpdate, true, -4, 1, 1, parse_account},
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

store::Key Command::get_key(std::uint32_t index) const {
  switch (kind) {
    case CommandKind::kTransfer:
    case CommandKind::kTransferBatch:
    case CommandKind::kTransferGet:
    case CommandKind::kTransferResolve:
      return {index == 0 ? store::KeySpace::kTransfer : store::KeySpace::kAccount, keys[index]};
    case CommandKind::kAccountCreate:
    case CommandKind::kAccountUpdate:
    case CommandKind::kAccountGet:
      return {store::KeySpace::kAccount, keys[index]};
    default:
      return {store::KeySpace::kKeyValue, keys[index]};
  }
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
