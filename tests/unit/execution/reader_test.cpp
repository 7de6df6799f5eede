#include "execution/reader.h"

#include <gtest/gtest.h>

#include "execution/limits.h"
#include "support/in_memory_ledger.h"

namespace sitelog::execution {
namespace {

TEST(ReaderTest, OnlyABulkWorkerLoadsLargeValuesAndPayloads) {
  test_support::InMemoryLedger ledger;
  const std::string large_value(2 * kMaxSmallRequestBytes, 'v');
  ledger.run_request({"SET", "key", large_value});
  ledger.run_request({"TRANSFER", "key", "a", "b", "1", large_value});
  ledger.apply_log();
  const PublishedState published_state;
  ScanCursors cursors;
  const Reader reader(ledger.get_database(), ledger.get_log(), published_state, cursors);
  const StateSnapshot state{
      std::make_shared<consensus::ServingState>(consensus::ServingState{.is_readable = true})};

  for (const std::string_view name : {"GET", "TRANSFER.GET"}) {
    Request request{.kind = Request::Kind::kRead, .read = std::make_unique<ReadState>()};
    request.read->allows_standby = true;
    request.steps.emplace_back().command = get_or_throw(
        ledger::parse_command(*ledger::find_command_spec(name), std::vector<std::string_view>{name, "key"}));
    EXPECT_EQ(reader.attempt_read(request, state, store::IoMode::kBlocking), ReadStatus::kWouldBlock) << name;
    EXPECT_TRUE(request.is_large);
    EXPECT_LT(request.count_reply_memory_bytes(), kMaxSmallRequestBytes);

    request.is_on_bulk_worker = true;
    EXPECT_EQ(reader.attempt_read(request, state, store::IoMode::kBlocking), ReadStatus::kDone) << name;
    EXPECT_GE(request.count_reply_memory_bytes(), large_value.size());
  }
}

}  // namespace
}  // namespace sitelog::execution
