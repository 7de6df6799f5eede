#include "execution/log_page.h"
#include "executor_fixture.h"

namespace sitelog::execution {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// Frame N has the log time 10 * N, and the segments hold about ten frames each.
class LogPositionTest : public ExecutorFixture {
 protected:
  static constexpr std::size_t kFrameCount = 60;

  void SetUp() override {
    positions_.push_back({Epoch{1}, log_->get_end_lsn()});
    for (std::size_t index = 1; index <= kFrameCount; ++index) {
      log_time_us_ = static_cast<std::int64_t>(10 * index);
      submit_write(0, {"TRANSFER", std::to_string(index), "a", "b", "1", std::string(100 * kKiB, 'p')});
      run_until_idle();
      positions_.push_back({Epoch{1}, log_->get_end_lsn()});
      get_or_throw(log_->flush());
    }
  }

  std::string find_position(std::int64_t time_us) const {
    const auto position = find_position_at_time(CommittedLog(*log_), time_us, log_->get_end_lsn());
    if (!position) return position.error().message;
    return *position ? format_position(**position) : "undecided";
  }

  std::vector<Position> positions_;
};

TEST_F(LogPositionTest, FindsTheLastFrameUnlessALaterOneCouldStillHaveThatTime) {
  for (std::size_t index = 0; index < kFrameCount; ++index) {
    for (const std::size_t offset : {0, 9})
      EXPECT_EQ(find_position(static_cast<std::int64_t>(10 * index + offset)),
                format_position(positions_[index]));
  }
  EXPECT_EQ(find_position(-1), "0-0");
  EXPECT_EQ(find_position(10 * kFrameCount), "undecided");
}

TEST_F(LogPositionTest, AnswersOrReportsTrimmedLogAroundAGap) {
  get_or_throw(
      log_->trim(positions_[40].lsn, [](Lsn start_lsn, Lsn /*end_lsn*/) { return start_lsn == Lsn{}; }));
  for (std::size_t index = 0; index < kFrameCount; ++index) {
    const std::string answer = find_position(static_cast<std::int64_t>(10 * index));
    if (log_->find_segment(positions_[index].lsn) &&
        (index == 0 || log_->find_segment(positions_[index - 1].lsn))) {
      EXPECT_EQ(answer, format_position(positions_[index]));
    } else {
      EXPECT_THAT(answer, StartsWith("TRIMMED ")) << index;
    }
  }
  EXPECT_THAT(find_position(200), StartsWith("TRIMMED "));
}

TEST_F(LogPositionTest, IdlePrimaryLogsTheTimeOnRequest) {
  log_time_us_ = 5000;
  published_state_.request_frame();
  executor_.handle_tick(now_);
  run_executor();
  finish_prefetch();
  EXPECT_EQ(find_position(4999), format_position(positions_.back()));
}

TEST_F(LogPositionTest, PublishedLogTimeAdvancesBetweenTicksAndEndsWithTheEpoch) {
  log_time_us_ = 5000;
  executor_.handle_tick(now_);
  run_executor();
  finish_prefetch();
  EXPECT_EQ(published_state_.estimate_log_time_us(now_ + std::chrono::seconds(2)), 2'005'000);
  set_primary(false);
  EXPECT_EQ(published_state_.estimate_log_time_us(now_), INT64_MAX);
}

TEST_F(LogPositionTest, PageEndsAtItsBoundAndMayOmitPayloads) {
  const ReadState::LogRead request{
      .position = positions_[3], .record_count = 100, .until = positions_[5], .omits_payloads = true};
  const LogPage page = get_or_throw(
      read_log_page(CommittedLog(*log_), request, log_->get_end_lsn(), {}, resp::Version::kResp2));
  EXPECT_EQ(page.record_count, 2U);
  EXPECT_EQ(page.last_position, positions_[5]);
  EXPECT_THAT(page.records, AllOf(Not(HasSubstr("ppp")), Not(HasSubstr("payload_expired"))));
}

}  // namespace
}  // namespace sitelog::execution
