#include "ledger_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace sitelog::execution::model {
namespace {

using Words = std::vector<std::string>;

std::string format_money(Money amount) { return fmt::format("{}", amount); }
std::string format_list(const Words& elements) { return fmt::format("[{}]", fmt::join(elements, " ")); }
std::string format_payload(const std::string& payload) { return payload.empty() ? "nil" : payload; }

Fields describe_leg(const Leg& leg) {
  return {{"debit", leg.debit}, {"credit", leg.credit}, {"amount", format_money(leg.amount)}};
}

// Removes what a retry need not repeat.
Operation get_identity(Operation operation) {
  operation.before_ms.reset();
  operation.is_forced = false;
  operation.overdraft = operation.overdraft.value_or(0);
  if (operation.name == "TRANSFER") operation.name = "TRANSFER.BATCH";
  return operation;
}

std::string shorten_error(std::string_view text) {
  for (const std::string_view prefix :
       {"ERR unknown account", "ERR unknown reservation", "ERR unknown transfer", "ERR", "CONFLICT",
        "EXPIRED", "DECLINED voided", "DECLINED currency mismatch", "voided", "currency mismatch"}) {
    if (text.starts_with(prefix)) return std::string(prefix);
  }
  return std::string(text);
}

std::string take_value(std::string_view& bytes) {
  const char type = bytes.at(0);
  const std::string line(bytes.substr(1, bytes.find("\r\n") - 1));
  bytes.remove_prefix(line.size() + 3);
  if (type == '_') return "nil";
  if (type == '-') return "-" + shorten_error(line);
  if (type == '+' || type == ':') return line;
  const std::size_t count = std::stoul(line);
  if (type == '$') {
    const std::string text(bytes.substr(0, count));
    bytes.remove_prefix(count + 2);
    return text;
  }
  Words elements(type == '*' ? count : 0);
  for (std::string& element : elements) element = take_value(bytes);
  if (type == '*') return format_list(elements);
  Fields fields;
  for (std::size_t index = 0; index < count; ++index) {
    const std::string name = take_value(bytes);
    if (name == "changes") {  // Their order is not specified.
      Words changes(std::stoul(std::string(bytes.substr(1, bytes.find('\r') - 1))));
      bytes.remove_prefix(bytes.find('\n') + 1);
      for (std::string& change : changes) change = take_value(bytes);
      std::ranges::sort(changes);
      fields[name] = format_list(changes);
    } else {
      fields[name] = name == "reason" ? shorten_error(take_value(bytes)) : take_value(bytes);
    }
  }
  return format_fields(fields);
}

}  // namespace

std::string format_fields(const Fields& fields) {
  Words pairs;
  for (const auto& [name, value] : fields) pairs.push_back(name + " " + value);
  return fmt::format("{{{}}}", fmt::join(pairs, " "));
}

std::string normalize_reply(std::string_view bytes) {
  const std::string text = take_value(bytes);
  return bytes.empty() ? text : text + " and trailing bytes";
}

Words Operation::format_words() const {
  Words words;
  const auto add_option = [&](const char* option, const auto& value) {
    words.insert(words.end(), {option, fmt::format("{}", value)});
  };
  if (before_ms) add_option("BEFORE", *before_ms);
  words.insert(words.end(), {name, id});
  for (const Leg& leg : legs) words.insert(words.end(), {leg.debit, leg.credit, format_money(leg.amount)});
  if (name == "TRANSFER.RETURN") add_option(original_id.c_str(), amount);
  if (name == "TRANSFER.RESERVE") add_option("DEADLINE", deadline_ms);
  if (name == "ACCOUNT.CREATE") add_option("BALANCE", amount);
  if (!payload.empty() && name != "TRANSFER") words.emplace_back("PAYLOAD");
  if (!payload.empty()) words.push_back(payload);
  if (overdraft) add_option("OVERDRAFT", *overdraft);
  if (!currency.empty()) add_option("CURRENCY", currency);
  if (blocks_debits) add_option("DEBITS", *blocks_debits ? "BLOCKED" : "ALLOWED");
  if (blocks_credits) add_option("CREDITS", *blocks_credits ? "BLOCKED" : "ALLOWED");
  if (enables_history) words.emplace_back("HISTORY");
  if (expected_version) add_option("IFVERSION", *expected_version);
  if (is_forced) words.emplace_back("FORCE");
  return words;
}

Words Statement::format_words() const {
  Words words{"ACCOUNT.HISTORY", account, "COUNT", std::to_string(count)};
  if (after) words.insert(words.end(), {"AFTER", format_position(*after)});
  if (until) words.insert(words.end(), {"UNTIL", format_position(*until)});
  if (first_sequence) words.insert(words.end(), {"FROM", std::to_string(*first_sequence)});
  return words;
}

void Ledger::start_transaction(Position position, std::int64_t time_us) {
  position_ = position;
  time_us_ = time_us;
}

std::string Ledger::run_operation(const Operation& operation) {
  const std::string& name = operation.name;
  if (name == "ACCOUNT.CREATE") return create_account(operation);
  if (name == "ACCOUNT.UPDATE") return update_account(operation);
  if (name == "TRANSFER.SETTLE" || name == "TRANSFER.RELEASE") return end_reservation(operation);
  if (name == "TRANSFER.RESOLVE") return resolve_id(operation);
  if (operation.is_write()) return run_transfer(operation);
  if (name == "ACCOUNT.GET") {
    const auto found = accounts_.find(operation.id);
    return found == accounts_.end() ? "nil" : format_fields(describe_account(found->second));
  }
  const auto found = transfers_.find(operation.id);
  if (found == transfers_.end()) return "nil";
  if (name == "TRANSFER.GET") return format_fields(describe_transfer(found->second));
  return found->second.state.empty() ? "nil" : format_fields(describe_reservation(found->second));
}

bool Ledger::expire_reservation(const std::string& id) {
  if (std::ranges::count(list_due_reservations(time_us_), id) == 0) return false;
  set_final_state(id, "expired");
  return true;
}

Words Ledger::finish_transaction() {
  Words changes;
  for (const auto& [type, id] : std::exchange(changed_rows_, {})) {
    Fields fields;
    if (type == "account") {
      fields = accounts_.at(id).past_states[position_] = describe_account(accounts_.at(id));
    } else {
      fields = (type == "transfer" ? describe_transfer : describe_reservation)(transfers_.at(id));
    }
    fields.erase("position");
    fields.insert({{"type", type}, {"id", id}});
    changes.push_back(format_fields(fields));
  }
  std::ranges::sort(changes);
  return changes;
}

std::string Ledger::read_statement(const Statement& statement) const {
  if (!accounts_.contains(statement.account)) return "-ERR unknown account";
  const Account& account = accounts_.at(statement.account);
  if (statement.until && *statement.until < account.creation_position) return "-ERR unknown account";
  if (!account.history_start) return "-ERR";
  for (const auto& position : {statement.after, statement.until}) {
    if (position && *position < *account.history_start) return "-ERR";
  }
  Money opening_balance = account.history_start_balance;
  Words entries;
  std::string next_sequence = "nil";
  for (std::size_t index = 0; index < account.entries.size(); ++index) {
    const Entry& entry = account.entries[index];
    if (statement.until && entry.position > *statement.until) break;
    if (index + 1 < statement.first_sequence.value_or(1) || entry.position <= statement.after) {
      opening_balance = entry.balance;
    } else if (entries.size() < statement.count) {
      entries.push_back(format_fields(entry.fields));
    } else {
      next_sequence = std::to_string(index + 1);
      break;
    }
  }
  return format_list({format_money(opening_balance), format_list(entries), next_sequence});
}

std::string Ledger::read_past_account(const std::string& id, Position position) const {
  if (!accounts_.contains(id) || position < accounts_.at(id).creation_position) return "nil";
  const Account& account = accounts_.at(id);
  if (!account.history_start || position < *account.history_start) return "-ERR";
  return format_fields(std::prev(account.past_states.upper_bound(position))->second);
}

Words Ledger::list_due_reservations(std::int64_t time_us) const {
  Words ids;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.state == "open" && Money{transfer.request->deadline_ms} * 1000 <= time_us) ids.push_back(id);
  }
  return ids;
}

bool Ledger::is_late(const Operation& operation) const {
  return operation.before_ms && Money{*operation.before_ms} * 1000 <= time_us_;
}

std::string Ledger::create_account(const Operation& operation) {
  if (const auto found = accounts_.find(operation.id); found != accounts_.end()) {
    return found->second.creation == get_identity(operation)
               ? format_position(found->second.creation_position)
               : "-CONFLICT";
  }
  if (is_late(operation)) return "-EXPIRED";
  Account& account = change_account(operation.id);
  account.creation = get_identity(operation);
  account.creation_position = position_;
  account.funds.balance = account.history_start_balance = operation.amount;
  account.overdraft = operation.overdraft.value_or(0);
  if (operation.enables_history) account.history_start = Position{};
  return format_position(position_);
}

std::string Ledger::update_account(const Operation& operation) {
  if (is_late(operation)) return "-EXPIRED";
  if (!accounts_.contains(operation.id)) return "-ERR unknown account";
  const std::int64_t version = accounts_.at(operation.id).version;
  if (operation.expected_version.value_or(version) != version) return "-CONFLICT";
  Account& account = change_account(operation.id);
  ++account.version;
  if (operation.overdraft) account.overdraft = *operation.overdraft;
  account.blocks_debits = operation.blocks_debits.value_or(account.blocks_debits);
  account.blocks_credits = operation.blocks_credits.value_or(account.blocks_credits);
  if (operation.enables_history && !account.history_start) {
    account.history_start = position_;
    account.history_start_balance = account.funds.balance;
  }
  return format_position(position_);
}

std::string Ledger::run_transfer(const Operation& operation) {
  const auto format_outcome = [](const Transfer& transfer) {
    return transfer.reason.empty() ? format_position(transfer.position) : "-DECLINED " + transfer.reason;
  };
  if (const auto found = transfers_.find(operation.id); found != transfers_.end()) {
    const Transfer& first = found->second;
    if (!first.request) return "-DECLINED voided";
    return get_identity(*first.request) == get_identity(operation) ? format_outcome(first) : "-CONFLICT";
  }
  const bool is_reservation = operation.name == "TRANSFER.RESERVE";
  const bool is_return = operation.name == "TRANSFER.RETURN";
  Transfer transfer{.request = operation, .legs = operation.legs};
  if (is_late(operation) || (is_reservation && Money{operation.deadline_ms} * 1000 <= time_us_)) {
    transfer.reason = "expired";
  } else if (is_return) {
    if (!transfers_.contains(operation.original_id)) return "-ERR unknown transfer";
    transfer.reason = check_return(operation, transfer);
  }
  if (transfer.reason.empty()) transfer.reason = check_legs(operation, transfer.legs);

  if (!transfer.reason.empty()) {
    transfer.status = "declined";
  } else if (is_reservation) {
    transfer.status = "reserved";
    transfer.state = "open";
    change_account(transfer.legs[0].debit).funds.reserved += transfer.legs[0].amount;
  } else {
    transfer.status = "committed";
    for (std::size_t index = 0; index < transfer.legs.size(); ++index)
      book_leg(operation.id, index, transfer.legs[index]);
    if (is_return) transfers_.at(operation.original_id).returned_amount += operation.amount;
  }
  return format_outcome(add_transfer(operation.id, transfer));
}

// Sets the leg of `transfer`, and returns the reason for a decline or an empty string.
std::string Ledger::check_return(const Operation& operation, Transfer& transfer) const {
  const Transfer& original = transfers_.at(operation.original_id);
  if (original.legs.size() != 1) return "not returnable";
  if (original.request->name == "TRANSFER.RETURN") return "not returnable";
  if (original.status != "committed" && original.state != "settled") return "not returnable";
  transfer.legs = {{original.legs[0].credit, original.legs[0].debit, operation.amount}};
  const Money remainder = original.legs[0].amount - original.returned_amount;
  return operation.amount > remainder ? fmt::format("exceeds original: {} remain", remainder) : "";
}

std::string Ledger::check_legs(const Operation& operation, const std::vector<Leg>& legs) const {
  std::map<std::string, Money> changes;
  for (std::size_t index = 0; index < legs.size(); ++index) {
    const Leg& leg = legs[index];
    const auto format_reason = [&](std::string_view reason, bool is_debit) {
      return fmt::format("{}: {}{} account '{}'", reason,
                         legs.size() > 1 ? fmt::format("leg {}, ", index + 1) : "",
                         is_debit ? "debit" : "credit", is_debit ? leg.debit : leg.credit);
    };
    if (!accounts_.contains(leg.debit)) return format_reason("unknown account", /*is_debit=*/true);
    if (!accounts_.contains(leg.credit)) return format_reason("unknown account", /*is_debit=*/false);
    const Account& debit = accounts_.at(leg.debit);
    const Account& credit = accounts_.at(leg.credit);
    if (debit.creation.currency != credit.creation.currency) return "currency mismatch";
    if (debit.blocks_debits && !operation.is_forced) return format_reason("blocked", /*is_debit=*/true);
    if (credit.blocks_credits && !operation.is_forced) return format_reason("blocked", /*is_debit=*/false);
    changes[leg.debit] -= leg.amount;
    const bool needs_funds = leg.debit != leg.credit || operation.name == "TRANSFER.RESERVE";
    if (needs_funds && debit.funds.balance - debit.funds.reserved + changes[leg.debit] < -debit.overdraft)
      return format_reason("insufficient funds", /*is_debit=*/true);
    changes[leg.credit] += leg.amount;
    if (operation.name == "TRANSFER.RESERVE") {
      if (debit.funds.reserved + leg.amount > kMaxAmount) return format_reason("overflow", /*is_debit=*/true);
    } else if (credit.funds.balance + changes[leg.credit] > kMaxAmount) {
      return format_reason("overflow", /*is_debit=*/false);
    }
  }
  return "";
}

void Ledger::book_leg(const std::string& id, std::size_t leg_index, const Leg& leg) {
  const bool is_debit_first = accounts_.at(leg.debit).funds.balance - leg.amount >= -kMaxAmount;
  for (const bool is_debit : {is_debit_first, !is_debit_first}) {
    Account& account = change_account(is_debit ? leg.debit : leg.credit);
    const Money amount = is_debit ? -leg.amount : leg.amount;
    account.funds.balance += amount;
    if (!account.history_start) continue;
    account.entries.push_back({position_,
                               account.funds.balance,
                               {{"sequence", std::to_string(account.entries.size() + 1)},
                                {"position", format_position(position_)},
                                {"time", std::to_string(time_us_)},
                                {"id", id},
                                {"leg", std::to_string(leg_index + 1)},
                                {"counterparty", is_debit ? leg.credit : leg.debit},
                                {"amount", format_money(amount)},
                                {"balance", format_money(account.funds.balance)}}});
  }
}

std::string Ledger::end_reservation(const Operation& operation) {
  const bool is_settlement = operation.name == "TRANSFER.SETTLE";
  if (!transfers_.contains(operation.id)) {
    if (is_late(operation)) return "-EXPIRED";
    if (is_settlement) return "-ERR unknown reservation";
    add_transfer(operation.id, {.status = "voided"});
  }
  Transfer& transfer = transfers_.at(operation.id);
  if (!transfer.request) return is_settlement ? "-DECLINED voided" : format_position(transfer.position);
  if (transfer.request->name != "TRANSFER.RESERVE") return "-CONFLICT";
  if (transfer.status == "declined") return "-DECLINED " + transfer.reason;

  const Leg& leg = transfer.legs[0];
  if (transfer.state == "open") {
    if (is_late(operation)) return "-EXPIRED";
    if (!expire_reservation(operation.id)) {
      const bool overflows =
          leg.debit != leg.credit && accounts_.at(leg.credit).funds.balance + leg.amount > kMaxAmount;
      set_final_state(operation.id, is_settlement && !overflows ? "settled" : "released");
      transfer.ending_command = operation.name;
      transfer.ending_payload = operation.payload;
    }
  }
  if (transfer.ending_command == operation.name && transfer.ending_payload != operation.payload)
    return "-CONFLICT";
  if (transfer.state == "settled" && !is_settlement) return "-DECLINED already settled";
  if (transfer.state == "settled" || !is_settlement) return format_position(transfer.state_position);
  if (transfer.ending_command != operation.name) return "-DECLINED " + transfer.state;
  return fmt::format("-DECLINED overflow: credit account '{}'", leg.credit);
}

void Ledger::set_final_state(const std::string& id, const std::string& state) {
  Transfer& transfer = transfers_.at(id);
  transfer.state = state;
  transfer.state_position = position_;
  transfer.state_time_us = time_us_;
  change_account(transfer.legs[0].debit).funds.reserved -= transfer.legs[0].amount;
  if (state == "settled") book_leg(id, 0, transfer.legs[0]);
  changed_rows_.emplace("reservation", id);
}

std::string Ledger::resolve_id(const Operation& operation) {
  if (!transfers_.contains(operation.id)) {
    if (is_late(operation)) return "-EXPIRED";
    add_transfer(operation.id, {.status = "voided"});
  }
  return format_fields(describe_transfer(transfers_.at(operation.id)));
}

Ledger::Transfer& Ledger::add_transfer(const std::string& id, Transfer transfer) {
  transfer.position = transfer.state_position = position_;
  transfer.time_us = transfer.state_time_us = time_us_;
  changed_rows_.emplace("transfer", id);
  return transfers_[id] = std::move(transfer);
}

Ledger::Account& Ledger::change_account(const std::string& id) {
  changed_rows_.emplace("account", id);
  accounts_[id].position = position_;
  return accounts_[id];
}

Fields Ledger::describe_account(const Account& account) {
  Fields fields{{"balance", format_money(account.funds.balance)},
                {"overdraft", format_money(account.overdraft)},
                {"reserved", format_money(account.funds.reserved)},
                {"position", format_position(account.position)},
                {"version", std::to_string(account.version)}};
  if (!account.creation.currency.empty()) fields["currency"] = account.creation.currency;
  if (account.blocks_debits) fields["debits_blocked"] = "1";
  if (account.blocks_credits) fields["credits_blocked"] = "1";
  if (account.history_start) fields["history"] = "1";
  return fields;
}

Fields Ledger::describe_transfer(const Transfer& transfer) {
  Fields fields{{"debit", "nil"}, {"credit", "nil"}, {"amount", "nil"}};
  if (transfer.legs.size() == 1) fields = describe_leg(transfer.legs[0]);
  const Operation request = transfer.request.value_or(Operation{});
  fields.insert({{"status", transfer.status},
                 {"payload", format_payload(request.payload)},
                 {"position", format_position(transfer.position)},
                 {"time", std::to_string(transfer.time_us)}});
  if (request.name == "TRANSFER.RESERVE") fields["deadline"] = std::to_string(request.deadline_ms);
  if (request.name == "TRANSFER.RETURN") {
    fields["original"] = request.original_id;
    fields["amount"] = format_money(request.amount);
  }
  if (request.is_forced) fields["forced"] = "1";
  if (!transfer.reason.empty()) fields["reason"] = transfer.reason;
  if (transfer.legs.size() > 1) {
    Words legs;
    for (const Leg& leg : transfer.legs) legs.push_back(format_fields(describe_leg(leg)));
    fields["legs"] = format_list(legs);
  }
  return fields;
}

Fields Ledger::describe_reservation(const Transfer& transfer) {
  Fields fields = describe_leg(transfer.legs[0]);
  fields.insert({{"state", transfer.state},
                 {"deadline", std::to_string(transfer.request->deadline_ms)},
                 {"payload", format_payload(transfer.ending_payload)},
                 {"position", format_position(transfer.state_position)},
                 {"time", std::to_string(transfer.state_time_us)}});
  return fields;
}

}  // namespace sitelog::execution::model
