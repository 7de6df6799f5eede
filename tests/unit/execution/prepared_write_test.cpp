#include <random>

#include "executor_fixture.h"
#include "ledger/key_resolution.h"
#include "store/record.h"

namespace sitelog::execution {
namespace {

class Primary : public ExecutorFixture {
 public:
  explicit Primary(bool should_prepare) : should_prepare_(should_prepare) {}

  // Returns the replies to `commands`, followed by the bytes that they appended to the log.
  std::string run_commands(const std::vector<Words>& commands, std::int64_t log_time_us) {
    const Lsn start_lsn = log_->get_end_lsn();
    std::vector<Request*> requests;
    for (const Words& words : commands) requests.push_back(prefetch_write(words));
    std::vector<QueuedWrite> writes(requests.begin(), requests.end());
    if (should_prepare_) prepare_writes(requests, writes = {});
    std::vector<std::shared_ptr<PreparedWrite>> rows;
    for (const Request* request : requests) rows.push_back(request->prepared);
    log_time_us_ = log_time_us;
    executor_.add_writes(writes);
    run_until_idle();
    executor_.complete_barrier(UINT32_MAX);
    database_.set_commit_lsn(log_->get_end_lsn());

    std::string result;
    for (const Request* request : requests) result += format_reply(request);
    for (const auto& row : rows) {
      if (row && row->position != Position{}) ++booking_counts_[row->booking.kind];
    }
    for (Lsn lsn = start_lsn; lsn < log_->get_end_lsn();) {
      const log::Frame frame = get_or_throw(log_->find_frame(lsn));
      result += frame.get_bytes().get_view();
      lsn = frame.get_end_lsn();
    }
    return result;
  }

  std::size_t get_booking_count(ledger::CommandKind kind) { return booking_counts_[kind]; }

 private:
  void TestBody() override {}

  Request* prefetch_write(const Words& words) {
    Request* const request = prepare_write(0, words, /*should_prefetch=*/false);
    std::vector<ledger::Command*> commands;
    request->list_unresolved_commands(commands);
    ledger::resolve_accounts(database_, commands, store::IoMode::kBlocking);
    const auto keys = std::make_shared<store::ReadSet>();
    request->add_keys(*keys);
    get_or_throw(database_.prefetch(*keys, store::IoMode::kBlocking));
    request->keys = keys;
    return request;
  }

  const bool should_prepare_;
  std::map<ledger::CommandKind, std::size_t> booking_counts_;
};

// Ids repeat, and deadlines are near `time_ms`.
Words draw_command(std::mt19937_64& random, std::int64_t time_ms) {
  const auto draw_from = [&](const Words& choices) { return choices[random() % choices.size()]; };
  const auto draw_account = [&] { return draw_from({"a", "b", "c", std::string(ledger::kMaxIdBytes, 'd')}); };
  const auto draw_deadline = [&] { return std::to_string(time_ms + random() % 4); };
  const std::string id = std::to_string(3 * time_ms + random() % 8);
  const std::string amount = draw_from({"1", "7", "90", "9223372036854775807"});
  const std::string payload(random() % 2 == 0 ? 3 : 2 * store::kMinDeferredPayloadBytes, 'p');
  const std::vector<Words> commands{
      {"TRANSFER", id, draw_account(), draw_account(), amount},
      {"TRANSFER", id, draw_account(), draw_account(), amount, payload},
      {"BEFORE", draw_deadline(), "TRANSFER", id, draw_account(), draw_account(), amount},
      {"TRANSFER.RESERVE", id, draw_account(), draw_account(), amount, "DEADLINE", draw_deadline()},
      {"TRANSFER.RESERVE", id, "a", "b", "1", "DEADLINE", draw_deadline(), "PAYLOAD", payload},
      {"TRANSFER.SETTLE", id},
      {"TRANSFER.SETTLE", id, "PAYLOAD", payload},
      {"TRANSFER.RELEASE", id},
      {"ACCOUNT.CREATE", draw_account(), "BALANCE", amount, "HISTORY"},
      {"ACCOUNT.UPDATE", draw_account(), "OVERDRAFT", amount}};
  return commands[random() % commands.size()];
}

// Catches: book_prepared_retry, book_prepared_after_deadline
TEST(PreparedWriteTest, LogAndRepliesEqualThoseOfUnpreparedWrites) {
  // The encoded log times have 1 to 3 bytes, and 8.
  for (const std::int64_t start_ms : {std::int64_t{0}, std::int64_t{1'800'000'000'000}}) {
    std::mt19937_64 random(start_ms);
    Primary prepared(/*should_prepare=*/true);
    Primary unprepared(/*should_prepare=*/false);
    for (std::int64_t time_ms = start_ms; time_ms < start_ms + 3000; ++time_ms) {
      std::vector<Words> commands(1 + random() % 8);
      std::ranges::generate(commands, [&] { return draw_command(random, time_ms); });
      ASSERT_EQ(prepared.run_commands(commands, time_ms * 1000),
                unprepared.run_commands(commands, time_ms * 1000))
          << testing::PrintToString(commands);
    }
    using enum ledger::CommandKind;
    for (const ledger::CommandKind kind : {kTransfer, kTransferReserve, kTransferSettle})
      EXPECT_GT(prepared.get_booking_count(kind), 10);
  }
}

using PreparedReplyTest = ExecutorFixture;

TEST_F(PreparedReplyTest, DemotionReportsThePositionOfAnUnconfirmedTransfer) {
  const Request* request = submit_write(0, {"TRANSFER", "t", "a", "b", "1"});
  executor_.run(now_);
  ASSERT_FALSE(request->is_executed) << "the core thread wrote to the request";
  set_primary(false);
  EXPECT_THAT(format_reply(request), testing::StartsWith("-UNKNOWN "));
  EXPECT_TRUE(request->is_executed && request->is_logged);
  EXPECT_EQ(request->unconfirmed_position, (Position{Epoch{1}, log_->get_end_lsn()}));
}

}  // namespace
}  // namespace sitelog::execution
