// A node's end of a gateway's link.
#include <thread>

#include "fake_node.h"
#include "frontend/link_protocol.h"
#include "node/client/limits.h"
#include "resp/writer.h"

namespace sitelog::node {
namespace {

namespace link = frontend::link;

std::string encode_command(const TestClient::Command& command) {
  std::string bytes;
  resp::Writer writer(bytes);
  writer.write_array_header(command.size());
  for (const std::string& argument : command) writer.write_bulk_string(argument);
  return bytes;
}

// Returns the command count once it has not changed for 300 ms. A slow machine can only make it lower.
std::uint64_t wait_for_stable_command_count(const FakeNode& node) {
  std::uint64_t command_count = 0;
  while (command_count != node.get_metrics().command_count) {
    command_count = node.get_metrics().command_count;
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
  }
  return command_count;
}

// Each write that got BUSY instead would be resent, and parsed again, for as long as the overload lasts.
// Catches: read_link_despite_low_memory
TEST(GatewayLinkTest, BacklogBeyondTheMemoryLimitStaysInTheSocketAndGetsNoBusy) {
  constexpr std::size_t kPayloadBytes = 48 * kKiB;
  constexpr std::uint32_t kClientCount = kMaxTotalRequestBytes * 9 / 8 / kPayloadBytes;
  FakeNode node;
  TestClient client = node.connect();
  client.call_pipeline({"ACCOUNT.CREATE a BALANCE 1", "ACCOUNT.CREATE b"});
  // Every forwarded write repeats this transfer, so the log stays short and all replies are equal.
  const std::string transfer =
      encode_command({"TRANSFER", "t1", "a", "b", "1", std::string(kPayloadBytes, 'x')});
  client.send_bytes(transfer);
  const std::string position = client.receive_reply();
  ASSERT_THAT(position, match_position());

  TestClient gateway = node.connect();
  ASSERT_THAT(gateway.call(fmt::format("{} 1 0", link::kOpenCommand)), testing::MatchesRegex("[0-9]+"));
  node.set_write_budget(0);
  std::jthread sender([&] {
    for (std::uint32_t index = 0; index < kClientCount; ++index) {
      std::string frame;
      link::write_frame(frame, link::Request{.epoch = Epoch{1}, .number = index + 1, .client_index = index},
                        transfer);
      gateway.send_bytes(frame);
    }
  });
  wait_until([&] { return node.get_metrics().command_count * kPayloadBytes > kMaxTotalRequestBytes / 8; });
  EXPECT_LT(wait_for_stable_command_count(node) * kPayloadBytes, kMaxTotalRequestBytes);

  node.set_write_budget(kGiB);
  sender.join();
  for (std::uint32_t index = 0; index < kClientCount && !HasFailure(); ++index) {
    std::string bytes = gateway.receive_until(position + "\r\n");
    std::span<char> input(bytes);
    link::Frame frame = get_or_throw(link::take_frame(input, link::kMaxReplyFrameBytes)).value();
    EXPECT_EQ(frame.take_message<link::Reply>().value().verdict, link::Verdict::kAnswered) << index;
  }
}

}  // namespace
}  // namespace sitelog::node
