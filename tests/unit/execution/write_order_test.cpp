#include "executor_fixture.h"

namespace sitelog::execution {
namespace {

using Outcome = Request::Outcome;

class WriteOrderTest : public ExecutorFixture {
 protected:
  Request* submit_increment(std::uint64_t number, std::uint64_t previous_number, Epoch epoch = Epoch{1}) {
    Request* const request = submit_write(0, {"INCR", "key"});
    request->order = {epoch, number, previous_number, &executed_number_};
    return request;
  }

  std::uint64_t executed_number_ = 0;
};

// Catches: ignore_write_order
TEST_F(WriteOrderTest, WritesBehindARefusedOneWaitForTheResend) {
  Request* const refused = submit_increment(1, 0);
  refused->queue_time -= 2 * config_.timeouts.max_queue_delay;
  const std::array later_requests{submit_increment(2, 1), submit_increment(3, 2)};
  const std::array resent_requests{submit_increment(4, 0), submit_increment(5, 4)};
  run_until_idle();
  EXPECT_EQ(refused->outcome, Outcome::kBusy);
  for (const Request* request : later_requests) EXPECT_EQ(request->outcome, Outcome::kOutOfOrder);
  EXPECT_EQ(format_reply(resent_requests[0]), ":1\r\n");
  EXPECT_EQ(format_reply(resent_requests[1]), ":2\r\n");
}

// Catches: follow_undecided_write
TEST_F(WriteOrderTest, WritesBehindASettlementOrReturnOfAnAbsentIdWaitForItsReply) {
  Request* const settlement = submit_write(0, {"TRANSFER.SETTLE", "absent"});
  settlement->order = {Epoch{1}, 1, 0, &executed_number_};
  const Request* const after_settlement = submit_increment(2, 1);
  Request* const reversal = submit_write(0, {"TRANSFER.RETURN", "back", "absent", "1"});
  reversal->order = {Epoch{1}, 3, 0, &executed_number_};
  const Request* const after_reversal = submit_increment(4, 3);
  run_until_idle();
  EXPECT_EQ(format_reply(settlement), "-ERR unknown reservation 'absent'\r\n");
  EXPECT_EQ(format_reply(reversal), "-ERR unknown transfer 'absent'\r\n");
  EXPECT_EQ(after_settlement->outcome, Outcome::kOutOfOrder);
  EXPECT_EQ(after_reversal->outcome, Outcome::kOutOfOrder);
  const Request* const resent = submit_increment(5, 0);
  run_until_idle();
  EXPECT_EQ(format_reply(resent), ":1\r\n");
}

// Catches: ignore_write_epoch
TEST_F(WriteOrderTest, WriteForAnotherEpochHasNoEffect) {
  Request* const stale = submit_increment(1, 0, Epoch{0});
  Request* const current = submit_increment(2, 0);
  run_until_idle();
  EXPECT_EQ(stale->outcome, Outcome::kReadOnly);
  EXPECT_EQ(format_reply(current), ":1\r\n");
}

// Catches: unlogged_write_overtakes_record
TEST_F(WriteOrderTest, WriteThatChangesNothingWaitsForTheRecordBeforeIt) {
  const Request* const increment = submit_increment(1, 0);
  // The gateway has lost the increment's link, so the deletion names no predecessor.
  Request* const deletion = submit_write(0, {"DEL", "absent"});
  deletion->order = {Epoch{1}, 2, 0, &executed_number_};
  executor_.run(now_);
  executor_.complete_barrier(1);
  EXPECT_TRUE(answered_requests_.empty());
  run_until_idle();
  EXPECT_EQ(format_reply(deletion), ":0\r\n");
  EXPECT_EQ(deletion->position, increment->position);
}

}  // namespace
}  // namespace sitelog::execution
