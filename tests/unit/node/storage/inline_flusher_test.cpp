#include "node/storage/inline_flusher.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <future>

#include "unit/log/log_fixture.h"

namespace sitelog::node {
namespace {

constexpr std::chrono::seconds kTimeout{30};

class InlineFlusherTest : public log::LogFixture {
 protected:
  InlineFlusherTest() { flusher_.update_mode(/*is_standby=*/true); }

  void append_and_run() {
    append_frame(1000);
    flusher_.handle_append();
    const auto work = asio::make_work_guard(core_context_);
    core_context_.restart();
    core_context_.run_one_for(kTimeout);
  }

  asio::io_context core_context_{1};
  std::atomic<int> writer_flush_count_ = 0;
  int inline_flush_count_ = 0;
  log::LogWriter writer_{*log_, [this](const auto& completion) {
                           writer_flush_count_ += completion ? 1 : 0;
                           writer_flush_count_.notify_all();
                         }};
  InlineFlusher flusher_{core_context_, *log_, writer_, [this] { ++inline_flush_count_; },
                         /*max_flush_duration=*/kTimeout};
};

TEST_F(InlineFlusherTest, StandbyFlushesOnTheCoreThreadAndPrimaryDoesNot) {
  append_and_run();
  EXPECT_EQ(log_->get_flushed_lsn(), Lsn{1000});
  EXPECT_EQ(inline_flush_count_, 1);
  EXPECT_EQ(writer_flush_count_, 0);

  append_frame(1000);
  flusher_.update_mode(/*is_standby=*/false);
  writer_flush_count_.wait(0);
  EXPECT_EQ(log_->get_flushed_lsn(), Lsn{2000});
}

TEST_F(InlineFlusherTest, CoreLoopRunsWhileTheDiskIsStalled) {
  std::promise<void> has_handler_run;
  file_system_.intercept_next_write([&] {
    std::jthread([&] { asio::post(core_context_, [&] { has_handler_run.set_value(); }); }).join();
    EXPECT_EQ(has_handler_run.get_future().wait_for(kTimeout), std::future_status::ready);
  });
  append_and_run();
  EXPECT_EQ(inline_flush_count_, 1);
}

TEST_F(InlineFlusherTest, WriterRetriesFailedFlush) {
  for (int count = 0; count < 100 && flusher_.is_enabled(); ++count) {
    file_system_.set_disk_full(true);
    append_and_run();
  }
  ASSERT_FALSE(flusher_.is_enabled());
  file_system_.set_disk_full(false);
  writer_flush_count_.wait(0);
  EXPECT_EQ(log_->get_flushed_lsn(), log_->get_end_lsn());
}

}  // namespace
}  // namespace sitelog::node
