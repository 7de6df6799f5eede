#pragma once

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "support/in_memory_ledger.h"

namespace sitelog::ledger {

using test_support::format_reply;
using test_support::InMemoryLedger;

inline InMemoryLedger::Request split_request(const std::string& line) { return absl::StrSplit(line, ' '); }

class LedgerFixture : public testing::Test {
 protected:
  void TearDown() override {
    const Result<> checked = ledger_.check_ledger().check_invariants();
    EXPECT_TRUE(checked.has_value()) << checked.error().message;
  }

  // Runs a space-separated request and returns its reply as text.
  std::string run_line(const std::string& line) {
    const InMemoryLedger::Answer answer = ledger_.run_request(split_request(line));
    last_effect_ = answer.effect;
    return format_reply(answer.bytes);
  }

  std::vector<std::string> run_transaction(const std::vector<std::string>& lines) {
    std::vector<InMemoryLedger::Request> requests;
    std::ranges::transform(lines, std::back_inserter(requests), split_request);
    std::vector<std::string> replies;
    for (const auto& answer : ledger_.run_transaction(requests))
      replies.push_back(format_reply(answer.bytes));
    return replies;
  }

  std::string get_last_position() const { return format_position(ledger_.get_last_position()); }
  std::string get_balance(const std::string& account) {
    return split_request(run_line("ACCOUNT.GET " + account)).at(1);
  }

  InMemoryLedger ledger_;
  Effect last_effect_ = Effect::kReadOnly;
};

}  // namespace sitelog::ledger
