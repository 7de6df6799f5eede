#include "transport_fixture.h"

namespace sitelog::net {
namespace {

using testing::HasSubstr;

class RpcTest : public DualTransportFixture {
 protected:
  RpcTest() { acceptor_.start(config_, dialer_); }

  std::unique_ptr<RpcClient> connect_client() {
    return get_or_throw(run_with([&] { return RpcClient::connect(make_rpc_target(), kTestTimeout); }));
  }
};
INSTANTIATE_TEST_SUITE_P(PlainAndTls, RpcTest, testing::Bool());

TEST_P(RpcTest, PassesCallerName) { EXPECT_EQ(call_once(make_rpc_target()), "admin"); }

TEST_P(RpcTest, CarriesLargeRequestsAndResponsesFromAnotherThread) {
  std::mt19937_64 random(1);
  const std::string request = make_random_bytes(random, 3 * kMiB);
  const SharedBytes response(make_random_bytes(random, 20 * kMiB));
  acceptor_.rpc_hook = [&](const std::string&, const SharedBytes& bytes, const RpcResponder& respond) {
    EXPECT_TRUE(bytes.get_view() == request);
    std::thread(respond, response).join();
  };
  const auto client = connect_client();
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(get_or_throw(run_with([&] { return client->call(request, kTestTimeout); })) ==
                response.get_view());
  }
}

TEST_P(RpcTest, LateResponseIsNeverTakenForTheNextCall) {
  RpcResponder responder;
  acceptor_.rpc_hook = [&](const std::string&, const SharedBytes&, RpcResponder respond) {
    responder = std::move(respond);
  };
  const auto client = connect_client();
  const auto first = client->call("first", std::chrono::milliseconds(20));
  ASSERT_FALSE(first);
  EXPECT_THAT(first.error().message, HasSubstr("timed out"));
  ASSERT_TRUE(run_until([&] { return responder != nullptr; }));
  responder(SharedBytes("late"));
  EXPECT_FALSE(client->call("second", kTestTimeout));
}

TEST_P(RpcTest, ResponderReportsTheDisconnectionOfTheCaller) {
  RpcResponder responder;
  acceptor_.rpc_hook = [&](const std::string&, const SharedBytes&, RpcResponder respond) {
    responder = std::move(respond);
  };
  auto client = connect_client();
  auto response = std::async(std::launch::async, [&] { return client->call("request", kTestTimeout); });
  ASSERT_TRUE(run_until([&] { return responder != nullptr; }));
  EXPECT_FALSE(responder.disconnection_token.stop_requested());
  client->cancel();
  EXPECT_FALSE(response.get());
  client.reset();
  EXPECT_TRUE(run_until([&] { return responder.disconnection_token.stop_requested(); }));
}

TEST_P(RpcTest, ResponderMayOutliveTransport) {
  RpcResponder responder;
  acceptor_.rpc_hook = [&](const std::string&, const SharedBytes&, RpcResponder respond) {
    responder = std::move(respond);
  };
  const auto client = connect_client();
  auto response = std::async(std::launch::async, [&] { return client->call("request", kTestTimeout); });
  ASSERT_TRUE(run_until([&] { return responder != nullptr; }));
  acceptor_.transport.reset();
  responder(SharedBytes("late"));
  EXPECT_THAT(response.get().error().message, HasSubstr("closed"));
}

TEST_P(RpcTest, CancelInterruptsCall) {
  const auto client = connect_client();
  auto response =
      std::async(std::launch::async, [&] { return client->call("request", std::chrono::hours(1)); });
  client->cancel();
  EXPECT_FALSE(response.get());
}

TEST_P(RpcTest, RejectsProcessWithAnotherName) {
  RpcTarget target = make_rpc_target();
  target.name = "c";
  EXPECT_THAT(call_once(target), HasSubstr("not \"c\""));
}

}  // namespace
}  // namespace sitelog::net
