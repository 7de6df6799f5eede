#include "base/json_log.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace sitelog
