#include "ledger/execution.h"
#include "resp/text.h"

namespace sitelog::ledger {

Result<std::optional<Account>> load_account(Execution& execution, std::uint32_t index) {
  const store::Version version = execution.get_version(index);
  if (!version.value) return std::nullopt;
  std::optional<Account> account = decode_account(*version.value);
  if (!account) return tl::unexpected(make_corruption_error(execution.get_key(index)));
  if (account->creation_position == Position{}) account->creation_position = version.position;
  return account;
}

void store_account(Execution& execution, std::uint32_t index, const Account& account) {
  Account stored_account = account;
  if (account.creation_position == store::kPendingPosition) stored_account.creation_position = {};
  AccountBuffer buffer;
  execution.put_value(index, encode_account(stored_account, buffer));
}

Reply create_account(const Command& command, Execution& execution) {
  const auto loaded = load_account(execution, 0);
  if (!loaded) return {loaded.error()};
  const std::optional<Account>& account = *loaded;
  if (!account) {
    store_account(execution, 0, {command.amount, command.overdraft, command.amount, command.overdraft});
    return make_logged_reply(PositionReply{});
  }
  Reply reply{PositionReply{}, Effect::kImmutable, account->creation_position};
  if (account->opening_balance != command.amount || account->opening_overdraft != command.overdraft) {
    reply.value = Error{fmt::format("CONFLICT account {} was created with BALANCE {} OVERDRAFT {}",
                                    resp::quote_text(command.keys[0]), account->opening_balance,
                                    account->opening_overdraft)};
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
  account->overdraft = command.overdraft;
  ++account->version;
  store_account(execution, 0, *account);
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
