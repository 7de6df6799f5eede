#include "executor_fixture.h"
#include "store/record.h"

namespace sitelog::execution {
namespace {

class DeferredPayloadTest : public ExecutorFixture {
 protected:
  // Executes a transfer without confirming it.
  Request* execute_transfer(const std::string& payload) {
    Request* const request = submit_write(0, {"TRANSFER", "t", "a", "b", "1", payload});
    executor_.run(now_);
    return request;
  }

  // Frees the arguments as a connection does, and expects a valid frame with `payload` afterwards.
  void expect_payload_outlives(Request& request, const std::string& payload) {
    ASSERT_THAT(answered_requests_, testing::ElementsAre(&request));
    EXPECT_EQ(request.outcome, Request::Outcome::kUnknown);
    const std::weak_ptr<char[]> arguments = request.steps.front().bytes;
    request.steps.clear();
    EXPECT_FALSE(arguments.expired());
    const log::Frame frame = get_or_throw(log_->find_frame(start_lsn_));
    EXPECT_TRUE(log::parse_first_frame(frame.get_bytes()));
    EXPECT_THAT(std::string((*frame.begin()).bytes), testing::HasSubstr(payload));
    EXPECT_TRUE(arguments.expired());
  }

  const Lsn start_lsn_ = log_->get_end_lsn();
};

TEST_F(DeferredPayloadTest, FrameOutlivesARequestThatTimedOut) {
  const std::string payload(2000, 'p');
  Request* const request = execute_transfer(payload);
  executor_.expire_replies(now_ + 2 * config_.timeouts.commit_timeout);
  executor_.run(now_);
  expect_payload_outlives(*request, payload);
}

TEST_F(DeferredPayloadTest, FrameOutlivesARequestThatADemotionEnded) {
  const std::string payload(store::kMaxPayloadBytes, 'p');
  Request* const request = execute_transfer(payload);
  set_primary(false);
  expect_payload_outlives(*request, payload);
}

TEST_F(DeferredPayloadTest, FlushReleasesTheArguments) {
  const Request* const request = execute_transfer(std::string(store::kMinDeferredPayloadBytes, 'p'));
  EXPECT_EQ(request->steps.front().bytes.use_count(), 2);
  ASSERT_TRUE(log_->flush());
  EXPECT_EQ(request->steps.front().bytes.use_count(), 1);
}

}  // namespace
}  // namespace sitelog::execution
