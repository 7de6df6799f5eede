#include "tools/bench/connection_pool.h"

#include <gmock/gmock.h>

#include "base/system.h"
#include "fake_cluster.h"

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

FakeCluster::Interceptor answer_with(const std::string& text) {
  return [=](FakeCluster&, const FakeCluster::Request&) { return "+" + text + "\r\n"; };
}

// Each of two connections to the first server has a request without a reply. A server answers with its name.
class ConnectionPoolTest : public testing::Test, private ConnectionPool::Handler {
 protected:
  ConnectionPoolTest() {
    pool_.set_addresses({first_address_});
    send_requests();
  }

  void run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = get_time() + 60s;
    for (; !condition(); io_context_.run_one_for(1ms)) {
      ASSERT_LT(get_time(), deadline) << pool_.get_last_error();
      pool_.resume_requests(get_time());
      pool_.flush_requests();
      io_context_.restart();
    }
  }

  void send_requests() {
    run_until([this] { return pool_.is_fully_connected() && pool_.can_send_request(); });
    for (int count = 0; count < 2 && pool_.can_send_request(); ++count) pool_.send_request({});
    pool_.flush_requests();
  }

  std::vector<std::string> receive_replies() {
    run_until([this] { return pool_.get_pending_count() == 0; });
    pool_.resume_requests(get_time());
    return std::exchange(replies_, {});
  }

  const FakeCluster first_server_{answer_with("first")};
  const FakeCluster second_server_{answer_with("second")};
  const std::string first_address_ = first_server_.make_config().monitors[0].client_address;
  const std::string second_address_ = second_server_.make_config().monitors[0].client_address;
  asio::io_context io_context_;
  const Credentials credentials_;
  ConnectionPool pool_{io_context_, credentials_, *this, /*connection_count=*/2};
  std::vector<std::string> replies_;
  unsigned retry_count_ = 0;

 private:
  unsigned encode_request(const Request& /*request*/, std::string& output) override {
    output += "*2\r\n$3\r\nGET\r\n$4\r\nname\r\n";
    return 1;
  }
  void handle_final_reply(const Request& /*request*/, Reply reply, TimePoint /*arrival_time*/,
                          Position& /*connection_position*/) override {
    replies_.emplace_back(reply[0].text);
  }
  bool handle_failed_attempt(const Request& /*request*/, std::string_view /*code*/,
                             bool /*is_outcome_unknown*/) override {
    ++retry_count_;
    return true;
  }
};

TEST_F(ConnectionPoolTest, ConnectionMovesToAnAddedAddressAfterItsReplies) {
  pool_.set_addresses({first_address_, second_address_});
  EXPECT_THAT(receive_replies(), ElementsAre("first", "first"));
  send_requests();
  EXPECT_THAT(receive_replies(), UnorderedElementsAre("first", "second"));
  EXPECT_EQ(retry_count_, 0U);
}

TEST_F(ConnectionPoolTest, ConnectionLeavesARemovedAddressAtOnce) {
  pool_.set_addresses({first_address_, second_address_});
  pool_.set_addresses({second_address_});
  EXPECT_THAT(receive_replies(), ElementsAre("second", "second"));
  EXPECT_EQ(retry_count_, 2U);
}

}  // namespace
}  // namespace sitelog::bench
