// The ledger as docs/commands.md describes it, in 128-bit arithmetic. It shares no code with src/ledger/.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/types.h"

namespace sitelog::execution::model {

__extension__ using Money = __int128;
using Fields = std::map<std::string, std::string>;

inline constexpr std::int64_t kMaxAmount = INT64_MAX;

struct Leg {
  std::string debit;
  std::string credit;
  std::int64_t amount = 0;

  bool operator==(const Leg&) const = default;
};

// A command that is allowed inside MULTI. Each command uses only some of the fields.
struct Operation {
  std::string name;
  std::string id;
  std::vector<Leg> legs;
  std::string original_id;
  std::int64_t amount = 0;  // Of a return, or an opening balance.
  std::int64_t deadline_ms = 0;
  std::string payload;
  std::optional<std::int64_t> overdraft;
  std::string currency;
  bool enables_history = false;
  std::optional<bool> blocks_debits;
  std::optional<bool> blocks_credits;
  std::optional<std::int64_t> expected_version;
  // These two are not part of the identity of a retry.
  std::optional<std::int64_t> before_ms;
  bool is_forced = false;

  bool operator==(const Operation&) const = default;
  bool is_write() const { return !name.ends_with(".GET"); }
  std::vector<std::string> format_words() const;
};

struct Statement {
  std::string account;
  std::optional<Position> after;
  std::optional<Position> until;
  std::optional<std::size_t> first_sequence;
  std::size_t count = 0;

  std::vector<std::string> format_words() const;
};

// Replies are text: `{name value ...}` with sorted names, `[element ...]`, `nil` and `-ERROR`.
std::string format_fields(const Fields& fields);
// Returns one RESP3 reply in that form. Errors lose the wording that the manual does not specify.
std::string normalize_reply(std::string_view bytes);

class Ledger {
 public:
  void start_transaction(Position position, std::int64_t time_us);
  std::string run_operation(const Operation& operation);
  // Fails unless the reservation is open and due.
  [[nodiscard]] bool expire_reservation(const std::string& id);
  // Returns the transaction's changes as LOG.READ shows them, sorted.
  std::vector<std::string> finish_transaction();

  std::string read_statement(const Statement& statement) const;
  std::string read_past_account(const std::string& id, Position position) const;
  std::vector<std::string> list_due_reservations(std::int64_t time_us) const;

 private:
  struct Entry {
    Position position;
    Money balance = 0;
    Fields fields;
  };
  struct Funds {
    Money balance = 0;
    Money reserved = 0;
  };
  struct Account {
    Operation creation;
    Position creation_position;
    Position position;
    Funds funds;
    Money overdraft = 0;
    std::int64_t version = 0;
    bool blocks_debits = false;
    bool blocks_credits = false;
    std::optional<Position> history_start;  // Position{} if it has had a history since its creation.
    Money history_start_balance = 0;
    std::vector<Entry> entries;
    std::map<Position, Fields> past_states;
  };
  struct Transfer {
    std::optional<Operation> request;  // None for a voided id.
    std::vector<Leg> legs;
    std::string status;
    std::string reason;
    Position position;
    std::int64_t time_us = 0;
    Money returned_amount = 0;
    // Of a reservation.
    std::string state;
    std::string ending_command;  // Empty after an expiry.
    std::string ending_payload;
    Position state_position;
    std::int64_t state_time_us = 0;
  };

  bool is_late(const Operation& operation) const;
  std::string create_account(const Operation& operation);
  std::string update_account(const Operation& operation);
  std::string run_transfer(const Operation& operation);
  std::string check_return(const Operation& operation, Transfer& transfer) const;
  std::string check_legs(const Operation& operation, const std::vector<Leg>& legs) const;
  void book_leg(const std::string& id, std::size_t leg_index, const Leg& leg);
  std::string end_reservation(const Operation& operation);
  void set_final_state(const std::string& id, const std::string& state);
  std::string resolve_id(const Operation& operation);
  Transfer& add_transfer(const std::string& id, Transfer transfer);
  Account& change_account(const std::string& id);

  static Fields describe_account(const Account& account);
  static Fields describe_transfer(const Transfer& transfer);
  static Fields describe_reservation(const Transfer& transfer);

  std::map<std::string, Account> accounts_;
  std::map<std::string, Transfer> transfers_;
  Position position_;
  std::int64_t time_us_ = 0;
  std::set<std::pair<std::string, std::string>> changed_rows_;  // Type and id.
};

}  // namespace sitelog::execution::model
