// Internal to the ledger: the context of one running command, and the command handlers.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "ledger/command.h"
#include "ledger/history_rows.h"
#include "ledger/reply.h"
#include "ledger/reservation_rows.h"
#include "store/transaction.h"

namespace sitelog::ledger {

// Addresses keys by their index in Command::keys.
class Execution {
 public:
  // A null `transaction` reads the committed versions in `keys`, and permits no write.
  Execution(const store::ReadSet& keys, store::ReadSet::Index first_index, store::Transaction* transaction,
            std::int64_t log_time_us = 0)
      : keys_(keys), first_index_(first_index), transaction_(transaction), log_time_us_(log_time_us) {}

  std::int64_t get_log_time_us() const { return log_time_us_; }
  bool has_passed(std::int64_t deadline_us) const { return log_time_us_ >= deadline_us; }

  store::Key get_key(std::uint32_t index) const { return keys_.get_key(first_index_ + index); }

  // The view is valid until the next write. A key with a stale prefetch reads as absent and sets
  // is_stale(); the reply and the transaction are then discarded, so handlers need not check.
  store::Version get_version(std::uint32_t index) {
    store::Version version;
    if (transaction_ == nullptr) {
      keys_.load_version(first_index_ + index, version);
    } else {
      is_stale_ |= !transaction_->load_version(keys_, first_index_ + index, version);
    }
    return version;
  }
  bool is_stale() const { return is_stale_; }

  // Returns nullopt inside the Result if the key is absent.
  template <class Value>
  Result<std::optional<Value>> load_value(std::uint32_t index,
                                          std::optional<Value> (*decode)(std::string_view)) {
    const store::Version version = get_version(index);
    if (!version.value) return std::nullopt;
    std::optional<Value> value = decode(*version.value);
    if (!value) return tl::unexpected(make_corruption_error(get_key(index)));
    return value;
  }

  // The key must be present.
  Reply make_row_reply(std::uint32_t index, RowReply::Kind kind, std::size_t field_bytes, Effect effect,
                       const std::optional<PayloadHash>& payload_hash = {});

  void put_value(std::uint32_t index, std::string_view value, store::Payload payload = {}) {
    transaction_->put(keys_, first_index_ + index, value, payload);
  }
  // For a value that is encoded in place. See store::Transaction::allocate_bytes.
  char* allocate_value(std::size_t max_byte_count) { return transaction_->allocate_bytes(max_byte_count); }
  void put_allocated_value(std::uint32_t index, std::string_view value, const store::Payload& payload = {}) {
    transaction_->put_allocated(keys_, first_index_ + index, value, payload);
  }
  void remove_value(std::uint32_t index) { transaction_->remove(keys_, first_index_ + index); }

  // No command reads these rows, so they have no index.
  void put_history_row(const HistoryKey& key, std::string_view value) {
    HistoryBuffer buffer;
    transaction_->put({store::KeySpace::kHistory, encode_history_key(key, buffer)}, value);
  }
  void put_deadline_row(std::int64_t deadline_ms) {
    DeadlineBuffer buffer;
    transaction_->put(
        {store::KeySpace::kDeadline, encode_deadline_name(deadline_ms, get_key(kIdIndex).name, buffer)}, "");
  }
  void remove_deadline_row(std::int64_t deadline_ms) {
    DeadlineBuffer buffer;
    transaction_->remove(
        {store::KeySpace::kDeadline, encode_deadline_name(deadline_ms, get_key(kIdIndex).name, buffer)});
  }

 private:
  const store::ReadSet& keys_;
  store::ReadSet::Index first_index_;
  store::Transaction* transaction_;
  std::int64_t log_time_us_;
  bool is_stale_ = false;
};

template <class Value>
Reply make_logged_reply(Value value) {
  return {std::move(value), Effect::kLogged, store::kPendingPosition};
}

Reply make_expired_reply(const Command& command, const Execution& execution);

inline Result<std::optional<Account>> load_account(Execution& execution, std::uint32_t index) {
  return decode_account_version(execution.get_key(index), execution.get_version(index));
}
void store_account(Execution& execution, std::uint32_t index, const Account& account);
// The same after a change that no history entry describes.
void store_account_state(Execution& execution, std::uint32_t index, Account account);

Reply create_account(const Command& command, Execution& execution);
Reply update_account(const Command& command, Execution& execution);
Reply get_account(Execution& execution);

inline constexpr std::string_view kDifferentLegs = "different accounts or amounts";
inline constexpr std::string_view kDifferentPayload = "a different payload";
Reply make_conflict_reply(const Command& command, std::string_view difference, Position position);
Reply make_outcome_reply(const Transfer& transfer, Effect effect, Position position);
// Returns the transfer that the arguments of `command` describe.
Transfer make_transfer(const Command& command, std::int64_t log_time_us);
bool has_equal_payload(const std::optional<PayloadHash>& first_hash, const Command& retry);
void store_transfer(Execution& execution, const Transfer& transfer, store::Payload payload);

// These two check the command's deadline themselves, and require Command::adopt_accounts.
Reply execute_transfer(const Command& command, Execution& execution);
Reply end_reservation(const Command& command, Execution& execution);
Reply get_reservation(Execution& execution);
Reply get_transfer(Execution& execution);
Reply resolve_transfer(Execution& execution);

Reply set_dictionary(const Command& command, Execution& execution);

Reply get_value(Execution& execution);
Reply get_values(const Command& command, Execution& execution, std::size_t max_bytes);
Reply count_present_keys(const Command& command, Execution& execution);
bool has_expected_value(const Command& command, Execution& execution);
Reply set_values(const Command& command, Execution& execution);
Reply delete_keys(const Command& command, Execution& execution);
Reply increment_value(const Command& command, Execution& execution);

}  // namespace sitelog::ledger
