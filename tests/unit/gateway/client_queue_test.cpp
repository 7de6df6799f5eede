#include "gateway/client_queue.h"

#include <gtest/gtest.h>

namespace sitelog::gateway {
namespace {

class ClientQueueTest : public testing::Test, private QueueHost {
 protected:
  static constexpr std::size_t kWriteBytes = execution::WriteAdmission::kMinDeepBytes / 10 + 1;

  void set_primary(std::uint32_t node_index, std::uint64_t epoch) {
    routes_.set_status(node_index, {.state_version = epoch, .epoch = Epoch{epoch}, .is_primary = 1});
  }

  // Returns how many requests the queue sends.
  std::size_t send_operations() {
    const std::size_t old_count = sent_count_;
    queue_.send_operations(/*now=*/{}, /*can_read=*/true);
    return sent_count_ - old_count;
  }

  RouteTable routes_;
  ClientQueue queue_{*this, /*client_index=*/0};

 private:
  const RouteTable& get_routes() const override { return routes_; }
  const FenceList& get_fences() const override { return fences_; }
  Duration get_hold_timeout() const override { return std::chrono::seconds(10); }
  GatewayMetrics& get_counters() override { return counters_; }
  std::uint64_t send_request(const Route& /*route*/, link::Request /*header*/,
                             const Operation& /*operation*/) override {
    return ++sent_count_;
  }
  void send_cancel(const Route& /*route*/, std::uint32_t /*client_index*/) override {}

  FenceList fences_;
  GatewayMetrics counters_;
  std::size_t sent_count_ = 0;
};

TEST_F(ClientQueueTest, WindowOfTheOldPrimaryDoesNotApplyToTheNewOne) {
  set_primary(/*node_index=*/0, /*epoch=*/1);
  for (int count = 0; count < 100; ++count) {
    queue_.add_operation({.kind = Operation::Kind::kWrite,
                          .stage = Operation::Stage::kQueued,
                          .is_idempotent = true,
                          .byte_count = kWriteBytes});
  }
  EXPECT_EQ(send_operations(), 10U);
  queue_.handle_reply({.window_bytes = 4 * kMiB, .verdict = link::Verdict::kAnswered}, "+1-1\r\n", {});
  EXPECT_EQ(send_operations(), 90U);

  queue_.handle_link_loss({});
  routes_.remove_node(0);
  set_primary(/*node_index=*/1, /*epoch=*/2);
  EXPECT_EQ(send_operations(), 10U);
}

}  // namespace
}  // namespace sitelog::gateway
