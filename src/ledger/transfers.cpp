#include "ledger/execution.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

constexpr std::uint32_t kIdIndex = 0;
constexpr std::uint32_t kFirstAccountIndex = 1;

using Accounts = absl::InlinedVector<std::optional<Account>, 2>;

// `debit` and `credit` may be the same object. After a decline, their balances are unspecified.
Outcome apply_leg(std::optional<Account>& debit, std::optional<Account>& credit, std::int64_t amount) {
  if (!debit) return Outcome::kUnknownDebitAccount;
  if (!credit) return Outcome::kUnknownCreditAccount;
  if (__builtin_sub_overflow(debit->balance, amount, &debit->balance) || debit->balance < -debit->overdraft) {
    return Outcome::kInsufficientFunds;
  }
  if (__builtin_add_overflow(credit->balance, amount, &credit->balance)) return Outcome::kOverflow;
  return Outcome::kCommitted;
}

// Applies the legs in order to `accounts`, stops at the first decline and sets the outcome in `transfer`.
void apply_legs(const Command& command, Accounts& accounts, Transfer& transfer) {
  for (std::uint32_t index = 0; index < command.legs.size(); ++index) {
    const Command::IndexedLeg& leg = command.legs[index];
    transfer.outcome = apply_leg(accounts[leg.debit_key_index - kFirstAccountIndex],
                                 accounts[leg.credit_key_index - kFirstAccountIndex], leg.amount);
    if (transfer.outcome != Outcome::kCommitted) {
      transfer.declined_leg_index = index;
      return;
    }
  }
}

Transfer make_transfer(const Command& command, const Execution& execution) {
  Transfer transfer{.payload_hash = command.payload_hash};
  transfer.legs.reserve(command.legs.size());
  for (const Command::IndexedLeg& leg : command.legs) {
    Leg& named_leg = transfer.legs.emplace_back();
    named_leg.debit_account = execution.get_key(leg.debit_key_index).name;
    named_leg.credit_account = execution.get_key(leg.credit_key_index).name;
    named_leg.amount = leg.amount;
  }
  return transfer;
}

void store_transfer(Execution& execution, const Transfer& transfer, store::Payload payload) {
  const TransferBuffer value = encode_transfer(transfer);
  execution.put_value(kIdIndex, {value.data(), value.size()}, payload);
}

Reply make_outcome_reply(const Transfer& transfer, Effect effect, Position position) {
  if (transfer.outcome == Outcome::kCommitted) return {PositionReply{}, effect, position};
  return {Error{"DECLINED " + format_decline_reason(transfer)}, effect, position};
}

Reply make_conflict_reply(const Command& command, bool has_equal_legs, Position position) {
  return {Error{fmt::format("CONFLICT id {} was used with {}", resp::quote_text(command.keys[kIdIndex]),
                            has_equal_legs ? "a different payload" : "different accounts or amounts")},
          Effect::kImmutable, position};
}

bool has_equal_payload(const Transfer& first, const Command& retry) {
  if (!first.payload_hash || !retry.payload_hash) return first.payload_hash == retry.payload_hash;
  return first.payload_hash->matches_payload(retry.payload.bytes, *retry.payload_hash);
}

// Takes time in proportion to `retry`, however many legs the stored transfer has.
[[gnu::noinline]] Reply answer_retry(const Command& command, const Transfer& retry,
                                     const store::Version& version) {
  if (version.value->size() > compute_max_encoded_bytes(retry))
    return make_conflict_reply(command, /*has_equal_legs=*/false, version.position);
  const std::optional<Transfer> first = decode_transfer(*version.value);
  if (!first) return {make_corruption_error(command.get_key(kIdIndex))};
  const bool has_equal_legs = first->legs == retry.legs;
  if (first->outcome == Outcome::kVoided || (has_equal_legs && has_equal_payload(*first, command))) {
    return make_outcome_reply(*first, Effect::kImmutable, version.position);
  }
  return make_conflict_reply(command, has_equal_legs, version.position);
}

}  // namespace

// Inlining everything keeps the versions and accounts in registers
// (journal/decisions/executor-throughput.md).
[[gnu::flatten]] Reply execute_transfer(const Command& command, Execution& execution) {
  Transfer transfer = make_transfer(command, execution);
  if (const store::Version version = execution.get_version(kIdIndex); version.value) {
    return answer_retry(command, transfer, version);
  }
  Accounts accounts;
  accounts.reserve(command.get_key_count() - kFirstAccountIndex);
  for (std::uint32_t index = kFirstAccountIndex; index < command.get_key_count(); ++index) {
    const auto account = load_account(execution, index);
    if (!account) return {account.error()};
    accounts.push_back(*account);
  }
  apply_legs(command, accounts, transfer);
  store_transfer(execution, transfer, command.payload);
  if (transfer.outcome == Outcome::kCommitted) {
    for (std::uint32_t index = kFirstAccountIndex; index < command.get_key_count(); ++index) {
      store_account(execution, index, *accounts[index - kFirstAccountIndex]);
    }
  }
  return make_outcome_reply(transfer, Effect::kLogged, store::kPendingPosition);
}

Reply decline_expired_transfer(const Command& command, Execution& execution) {
  Transfer transfer = make_transfer(command, execution);
  transfer.outcome = Outcome::kExpired;
  store_transfer(execution, transfer, command.payload);
  return make_outcome_reply(transfer, Effect::kLogged, store::kPendingPosition);
}

Reply get_transfer(Execution& execution) {
  const store::Version version = execution.get_version(kIdIndex);
  if (!version.value) return {NullReply{}};
  const std::optional<Transfer> transfer = decode_transfer(*version.value);
  if (!transfer) return {make_corruption_error(execution.get_key(kIdIndex))};
  auto reply = std::make_unique<TransferReply>();
  reply->value = *version.value;
  reply->field_bytes = compute_max_field_bytes(*transfer);
  if (version.position != store::kPendingPosition) {
    reply->reference = version.payload;
  } else if (transfer->payload_hash) {
    reply->payload = execution.get_pending_payload(kIdIndex).bytes;
  }
  return {std::move(reply), Effect::kImmutable, version.position};
}

Reply resolve_transfer(Execution& execution) {
  const bool is_absent = !execution.get_version(kIdIndex).value;
  if (is_absent) store_transfer(execution, {.outcome = Outcome::kVoided}, {});
  Reply reply = get_transfer(execution);
  if (is_absent) reply.effect = Effect::kLogged;
  return reply;
}

}  // namespace sitelog::ledger
