#include "base/json_log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "base/check.h"

namespace sitelog {
namespace {

TEST(JsonLogTest, WritesAnyMessageAsOneAsciiLine) {
  const std::chrono::system_clock::time_point time(std::chrono::microseconds(1'700'000'000'000'042));
  const spdlog::details::log_msg event(time, {}, "", spdlog::level::warn, "id \"a\"\n\x1b[2J é \xff {}");
  spdlog::memory_buf_t output;
  make_json_formatter("main1")->clone()->format(event, output);
  EXPECT_EQ(fmt::to_string(output),
            R"({"time":"2023-11-14T22:13:20.000042Z","level":"warning","process":"main1",)"
            R"("message":"id \"a\"\n\u001b[2J \u00e9 \ufffd {}"})"
            "\n");
}

// Returns the read end of the pipe that replaces standard error.
int log_into_full_pipe() {
  std::array<int, 2> descriptors{};
  if (pipe(descriptors.data()) != 0) std::exit(2);
  dup2(descriptors[1], STDERR_FILENO);
  close(descriptors[1]);
  start_json_logging("node1");
  for (int index = 0; index < 20'000; ++index) spdlog::info("line {}", index);
  return descriptors[0];
}

void fail_check_after_the_reader_resumes(useconds_t read_delay_us = 0) {
  const int output_descriptor = dup(STDERR_FILENO);
  const int input_descriptor = log_into_full_pipe();
  if (fork() == 0) {
    close(STDERR_FILENO);
    while (splice(input_descriptor, nullptr, output_descriptor, nullptr, 1 << 16, 0) > 0) {
      usleep(read_delay_us);
    }
    _exit(0);
  }
  SITELOG_CHECK(false, "the last message");
}

TEST(JsonLogDeathTest, FullPipeBlocksNeitherLoggingNorTheEndOfTheProcess) {
  EXPECT_EXIT((log_into_full_pipe(), std::exit(get_dropped_log_line_count() > 10'000 ? 0 : 1)),
              testing::ExitedWithCode(0), "");
  EXPECT_EXIT((log_into_full_pipe(), std::terminate()), testing::KilledBySignal(SIGABRT), "");
}

TEST(JsonLogDeathTest, FatalMessageFollowsTheCountOfDroppedLines) {
  EXPECT_DEATH(fail_check_after_the_reader_resumes(),
               testing::AllOf(testing::HasSubstr("log lines that standard error did not accept"),
                              testing::HasSubstr("the last message")));
}

// The queue holds six times as much as the pipe, so the reader needs over a second.
TEST(JsonLogDeathTest, FatalMessageReachesASlowReader) {
  EXPECT_DEATH(fail_check_after_the_reader_resumes(/*read_delay_us=*/250'000), "the last message");
}

}  // namespace
}  // namespace sitelog
