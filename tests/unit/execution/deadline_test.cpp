#include "executor_fixture.h"

namespace sitelog::execution {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

class DeadlineTest : public ExecutorFixture {
 protected:
  // Runs a late write, and confirms only the log before it.
  Request* execute_late_write() {
    log_time_us_ = 2000;
    old_end_lsn_ = log_->get_end_lsn();
    Request* const request = submit_write(0, {"BEFORE", "2", "SET", "k", "v"});
    executor_.run(now_);
    executor_.set_confirmed_lsn(old_end_lsn_);
    return request;
  }

  Lsn old_end_lsn_;
};

TEST_F(DeadlineTest, ExpiredWaitsUntilAFrameWithThatLogTimeIsConfirmed) {
  Request* const request = execute_late_write();
  EXPECT_THAT(answered_requests_, IsEmpty());
  const log::Frame frame = get_or_throw(log_->find_frame(old_end_lsn_));
  EXPECT_EQ(frame.get_header().unix_time_us, 2000);
  EXPECT_EQ(frame.get_record_count(), 0);

  executor_.set_confirmed_lsn(frame.get_end_lsn());
  EXPECT_THAT(answered_requests_, ElementsAre(request));
  EXPECT_THAT(format_reply(request), StartsWith("-EXPIRED "));
}

TEST_F(DeadlineTest, DemotionMakesAnUnconfirmedExpiryUnknown) {
  const Request* request = execute_late_write();
  set_primary(false);
  EXPECT_THAT(format_reply(request), StartsWith("-UNKNOWN "));
}

TEST_F(DeadlineTest, LogTimeSurvivesTheApplicationOfItsFrame) {
  execute_late_write();
  get_or_throw(log_->flush());
  database_.set_flushed_lsn(log_->get_flushed_lsn());
  database_.set_commit_lsn(log_->get_end_lsn());
  ASSERT_TRUE(get_or_throw(database_.apply_step(/*force=*/true)));
  EXPECT_EQ(store::Database({}, storage_, *log_).get_log_time_us(), 2000);
}

TEST_F(DeadlineTest, FailedConditionWithADeadlineAppendsNoFrame) {
  const Lsn end_lsn = log_->get_end_lsn();
  const Request* request = submit_write(0, {"BEFORE", "2", "SET", "k", "v", "XX"});
  run_until_idle();
  executor_.complete_barrier(1);
  EXPECT_THAT(answered_requests_, ElementsAre(request));
  EXPECT_EQ(log_->get_end_lsn(), end_lsn);
}

}  // namespace
}  // namespace sitelog::execution
