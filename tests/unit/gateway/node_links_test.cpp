#include "gateway/node_links.h"

#include <gtest/gtest.h>

namespace sitelog::gateway {
namespace {

using namespace std::chrono_literals;

// One node, which is the primary.
class NodeLinksTest : public testing::Test, private LinkTransport {
 protected:
  static constexpr Duration kHoldTimeout = 30s;

  void open_links() {
    links_.run_timers();
    links_.finish_dial(/*node_index=*/0, ConnectionIds{1, 2, 3});
  }

  template <class Message>
  void receive_message(link::Lane lane, const Message& message) {
    std::string bytes;
    link::write_frame(bytes, message);
    std::span<char> input(bytes);
    get_or_throw(links_.handle_input(/*node_index=*/0, static_cast<std::size_t>(lane), input));
  }

  void receive_status(link::Lane lane) {
    receive_message(lane,
                    link::Status{.ping_number = 1, .cluster_id = 7, .epoch = Epoch{1}, .is_primary = 1});
  }

  FeatureLevel get_level() const { return links_.get_routes().select_route({}, 0).value().level; }

  void SetUp() override { links_.set_members({"127.0.0.1:1"}); }

  TimePoint now_{1h};
  std::atomic<std::uint64_t> cluster_id_ = 7;
  GatewayMetrics counters_;
  NodeLinks links_{{.transport = *this,
                    .cluster_id = cluster_id_,
                    .now = now_,
                    .counters = counters_,
                    .hold_timeout = kHoldTimeout,
                    .on_node_lost = [](std::uint32_t /*node_index*/) {}}};

 private:
  void dial_node(std::uint32_t /*node_index*/, const std::string& /*address*/) override {}
  void close_links(std::uint32_t /*node_index*/) override {}
  std::string& get_output(std::uint32_t /*node_index*/, std::size_t /*lane*/) override { return output_; }
  void receive_frames(std::uint32_t /*node_index*/, std::size_t /*lane*/) override {}

  std::string output_;
};

TEST_F(NodeLinksTest, LevelLastsAsLongAsTheLinksThatAnnouncedIt) {
  open_links();
  receive_message(link::Lane::kWrite, link::Level{link::kResultLevel});
  receive_status(link::Lane::kWrite);
  EXPECT_EQ(get_level(), link::kResultLevel);

  links_.abandon_node(/*node_index=*/0, "it returns to the previous release");
  now_ += 1s;
  open_links();
  receive_status(link::Lane::kWrite);
  EXPECT_EQ(get_level(), FeatureLevel::kInitial);
}

TEST_F(NodeLinksTest, NewMemberMayHaveTheCursor) {
  open_links();
  receive_status(link::Lane::kWrite);
  const Operation scan{.target = Operation::Target::kScanNode, .lacking_node_mask = 1};
  EXPECT_TRUE(links_.get_routes().is_search_exhausted(scan));
  links_.set_members({"127.0.0.1:1", "127.0.0.1:2"});
  EXPECT_FALSE(links_.get_routes().is_search_exhausted(scan));
}

TEST_F(NodeLinksTest, SilentBulkLinkIsClosedInTimeForAResend) {
  open_links();
  const TimePoint start_time = now_;
  while (counters_.abandoned_node_count == 0) {
    receive_status(link::Lane::kWrite);
    receive_status(link::Lane::kRead);
    now_ += 1s;
    links_.run_timers();
  }
  EXPECT_EQ(now_ - start_time, kHoldTimeout / 2);
}

}  // namespace
}  // namespace sitelog::gateway
