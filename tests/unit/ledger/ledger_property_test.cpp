#include <rapidcheck.h>

#include "ledger/ledger_check.h"
#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

constexpr std::int64_t kMaxAmount = std::numeric_limits<std::int64_t>::max();

// The rules of docs/commands.md in 128-bit arithmetic, independent of the stored formats.
class ModelLedger {
 public:
  struct ModelAccount {
    MoneySum balance = 0;
    MoneySum overdraft = 0;
  };

  std::map<std::string, ModelAccount> accounts;

  // Returns the start of the expected reply. `new_position` is that of a record that this request logs.
  std::string run_transfer(const InMemoryLedger::Request& request, const std::string& new_position) {
    if (const auto found = outcomes_.find(request[1]); found != outcomes_.end()) {
      const auto& [first_request, reply] = found->second;
      return first_request.empty() || first_request == request ? reply : "-CONFLICT";
    }
    const std::string reply = apply_legs(request).value_or(new_position);
    outcomes_[request[1]] = {request, reply};
    return reply;
  }

  void resolve_id(const std::string& id) {
    outcomes_.try_emplace(id, InMemoryLedger::Request{}, "-DECLINED voided");
  }
  std::size_t get_transfer_count() const { return outcomes_.size(); }

 private:
  std::optional<std::string> apply_legs(const InMemoryLedger::Request& request) {
    auto changed = accounts;
    for (std::size_t index = 2; index + 2 < request.size(); index += 3) {
      const auto decline = [&](std::string_view reason, bool is_debit) {
        const bool has_several_legs = request.size() >= 8;
        return fmt::format("-DECLINED {}: {}{} account '{}'", reason,
                           has_several_legs ? fmt::format("leg {}, ", index / 3 + 1) : "",
                           is_debit ? "debit" : "credit", request[is_debit ? index : index + 1]);
      };
      if (!changed.contains(request[index])) return decline("unknown account", /*is_debit=*/true);
      if (!changed.contains(request[index + 1])) return decline("unknown account", /*is_debit=*/false);
      ModelAccount& debit = changed[request[index]];
      const MoneySum amount = std::stoll(request[index + 2]);
      debit.balance -= amount;
      if (request[index] != request[index + 1] && debit.balance < -debit.overdraft)
        return decline("insufficient funds", /*is_debit=*/true);
      ModelAccount& credit = changed[request[index + 1]];
      credit.balance += amount;
      if (credit.balance > kMaxAmount) return decline("overflow", /*is_debit=*/false);
    }
    accounts = changed;
    return std::nullopt;
  }

  std::map<std::string, std::pair<InMemoryLedger::Request, std::string>> outcomes_;
};

int draw_number(int limit) { return *rc::gen::resize(100, rc::gen::inRange(0, limit)); }
std::int64_t draw_amount() {
  return draw_number(5) == 0 ? kMaxAmount - draw_number(20) : 1 + draw_number(20);
}
std::string draw_account() { return draw_number(20) == 0 ? "absent" : std::to_string(draw_number(4)); }

InMemoryLedger::Request draw_batch() {
  InMemoryLedger::Request request{"TRANSFER.BATCH", std::to_string(draw_number(100))};
  for (int count = draw_number(3); count >= 0; --count) {
    request.insert(request.end(), {draw_account(), draw_account(), std::to_string(draw_amount())});
  }
  if (draw_number(2) == 0) request.insert(request.end(), {"PAYLOAD", std::to_string(draw_number(2))});
  return request;
}

TEST(LedgerPropertyTest, AgreesWithTheModelAndConservesMoney) {
  EXPECT_TRUE(rc::check([] {
    InMemoryLedger ledger;
    ModelLedger model;
    for (const std::string name : {"0", "1", "2", "3"}) {
      const auto& account = model.accounts[name] = {draw_amount(), draw_amount()};
      ledger.run_request(split_request(fmt::format("ACCOUNT.CREATE {} BALANCE {} OVERDRAFT {}", name,
                                                   account.balance, account.overdraft)));
    }
    std::vector<InMemoryLedger::Request> history{draw_batch()};
    for (int step = 0; step < 60; ++step) {
      const int action = draw_number(10);
      const auto request = action < 3 ? *rc::gen::elementOf(history) : history.emplace_back(draw_batch());
      if (action == 8) ledger.apply_log();
      if (action == 9) {
        ledger.run_request({"TRANSFER.RESOLVE", request[1]});
        model.resolve_id(request[1]);
      }
      const std::string reply = format_reply(ledger.run_request(request).bytes);
      const std::string expected = model.run_transfer(request, format_position(ledger.get_last_position()));
      RC_ASSERT((expected.starts_with('-') ? reply.substr(0, expected.size()) : reply) == expected);
    }
    for (const auto& [name, account] : model.accounts) {
      const std::string reply = format_reply(ledger.run_request({"ACCOUNT.GET", name}).bytes);
      RC_ASSERT(split_request(reply)[1] == fmt::format("{}", account.balance));
    }
    const LedgerCheck check = ledger.check_ledger();
    RC_ASSERT(check.check_invariants().has_value());
    RC_ASSERT(check.get_account_count() == 4U);
    RC_ASSERT(check.get_transfer_count() == model.get_transfer_count());
  }));
}

TEST(LedgerPropertyTest, AccountRoundTripsAndRejectsTruncation) {
  EXPECT_TRUE(rc::check([](std::array<std::int64_t, 4> amounts, std::uint64_t epoch, std::uint64_t lsn) {
    const Account account{amounts[0], amounts[1], amounts[2], amounts[3], {Epoch{epoch}, Lsn{lsn}}};
    AccountBuffer buffer;
    std::string_view value = encode_account(account, buffer);
    RC_ASSERT((decode_account(value) == account));
    while (!value.empty()) {
      value.remove_suffix(1);
      RC_ASSERT(!decode_account(value).has_value());
    }
  }));
}

TEST(LedgerCheckRowTest, DetectsCreatedMoneyAndCorruptRows) {
  AccountBuffer buffer;
  LedgerCheck check;
  check.add_row(
      {{store::KeySpace::kAccount, "a"}, {encode_account({.balance = 6, .opening_balance = 5}, buffer)}});
  EXPECT_FALSE(check.check_invariants().has_value());
  check.add_row({{store::KeySpace::kAccount, "b"}, {encode_account({.balance = -1}, buffer)}});
  EXPECT_TRUE(check.check_invariants().has_value());
  check.add_row({{store::KeySpace::kTransfer, "t"}, {"corrupt"}});
  EXPECT_FALSE(check.check_invariants().has_value());
}

}  // namespace
}  // namespace sitelog::ledger
