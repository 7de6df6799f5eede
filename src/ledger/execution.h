// Internal to the ledger: the context of one running command, and the command handlers.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "ledger/command.h"
#include "ledger/reply.h"
#include "store/transaction.h"

namespace sitelog::ledger {

// Addresses keys by their index in Command::keys.
class Execution {
 public:
  // A null `transaction` reads the committed versions in `keys`, and permits no write.
  Execution(const store::ReadSet& keys, store::ReadSet::Index first_index, store::Transaction* transaction)
      : keys_(keys), first_index_(first_index), transaction_(transaction) {}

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

  store::Payload get_pending_payload(std::uint32_t index) const {
    return transaction_->get_pending_payload(get_key(index));
  }
  void put_value(std::uint32_t index, std::string_view value, store::Payload payload = {}) {
    transaction_->put(keys_, first_index_ + index, value, payload);
  }
  void remove_value(std::uint32_t index) { transaction_->remove(keys_, first_index_ + index); }

 private:
  const store::ReadSet& keys_;
  store::ReadSet::Index first_index_;
  store::Transaction* transaction_;
  bool is_stale_ = false;
};

template <class Value>
Reply make_logged_reply(Value value) {
  return {std::move(value), Effect::kLogged, store::kPendingPosition};
}

// Returns nullopt inside the Result if the account is absent. `creation_position` is filled in.
Result<std::optional<Account>> load_account(Execution& execution, std::uint32_t index);
void store_account(Execution& execution, std::uint32_t index, const Account& account);

Reply create_account(const Command& command, Execution& execution);
Reply update_account(const Command& command, Execution& execution);
Reply get_account(Execution& execution);

Reply execute_transfer(const Command& command, Execution& execution);
Reply decline_expired_transfer(const Command& command, Execution& execution);  // Its id must be absent.
Reply get_transfer(Execution& execution);
Reply resolve_transfer(Execution& execution);

Reply get_value(Execution& execution);
Reply get_values(const Command& command, Execution& execution, std::size_t max_bytes);
Reply count_present_keys(const Command& command, Execution& execution);
bool has_expected_value(const Command& command, Execution& execution);
Reply set_values(const Command& command, Execution& execution);
Reply delete_keys(const Command& command, Execution& execution);
Reply increment_value(const Command& command, Execution& execution);

}  // namespace sitelog::ledger
