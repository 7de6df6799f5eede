#include "ledger/execution.h"
#include "resp/text.h"

namespace sitelog::ledger {

void store_account(Execution& execution, std::uint32_t index, const Account& account) {
  const std::span<char, kMaxAccountValueBytes> buffer(execution.allocate_value(kMaxAccountValueBytes),
                                                      kMaxAccountValueBytes);
  execution.put_allocated_value(index, encode_account(account, buffer));
}

void store_account_state(Execution& execution, std::uint32_t index, Account account) {
  if (account.has_history) ++account.state_count;
  store_account(execution, index, account);
  if (!account.has_history) return;
  account.creation_position = {};  // It may be pending, and no query needs it here.
  AccountBuffer buffer;
  execution.put_history_row({execution.get_key(index).name, HistorySeries::kState, account.state_count},
                            encode_account(account, buffer));
}

Reply create_account(const Command& command, Execution& execution) {
  const auto loaded = load_account(execution, 0);
  if (!loaded) return {loaded.error()};
  const std::optional<Account>& account = *loaded;
  const std::int64_t overdraft = command.overdraft.value_or(0);
  if (!account) {
    store_account_state(execution, 0,
                        {.balance = command.amount,
                         .overdraft = overdraft,
                         .opening_balance = command.amount,
                         .opening_overdraft = overdraft,
                         .currency = command.currency,
                         .has_history = command.enables_history,
                         .has_opening_history = command.enables_history});
    return make_logged_reply(PositionReply{});
  }
  Reply reply{PositionReply{}, Effect::kImmutable, account->creation_position};
  if (account->opening_balance != command.amount || account->opening_overdraft != overdraft ||
      account->currency != command.currency || account->has_opening_history != command.enables_history) {
    reply.value = Error{fmt::format(
        "CONFLICT account {} was created with BALANCE {} OVERDRAFT {}{}{}", resp::quote_text(command.keys[0]),
        account->opening_balance, account->opening_overdraft,
        account->currency == Currency::kNone ? "" : " CURRENCY " + format_currency(account->currency),
        account->has_opening_history ? " HISTORY" : "")};
  }
  return reply;
}

Reply update_account(const Command& command, Execution& execution) {
  auto loaded = load_account(execution, 0);
  if (!loaded) return {loaded.error()};
  std::optional<Account>& account = *loaded;
  if (!account) return {Error{fmt::format("ERR unknown account {}", resp::quote_text(command.keys[0]))}};
  if (command.expected_version.value_or(account->version) != account->version) {
    return {
        Error{fmt::format("CONFLICT account {} has version {}; IFVERSION expected {}",
                          resp::quote_text(command.keys[0]), account->version, *command.expected_version)}};
  }
  account->overdraft = command.overdraft.value_or(account->overdraft);
  account->is_debit_blocked = command.blocks_debits.value_or(account->is_debit_blocked);
  account->is_credit_blocked = command.blocks_credits.value_or(account->is_credit_blocked);
  account->has_history |= command.enables_history;
  ++account->version;
  store_account_state(execution, 0, *account);
  return make_logged_reply(PositionReply{});
}

Reply get_account(Execution& execution) {
  const store::Version version = execution.get_version(0);
  if (!version.value) return {NullReply{}};
  const std::optional<Account> account = decode_account(*version.value);
  if (!account) return {make_corruption_error(execution.get_key(0))};
  return {make_account_reply(*account), Effect::kReadOnly, version.position};
}

}  // namespace sitelog::ledger
