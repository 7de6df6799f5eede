// The client against endpoints that refuse, hang, lose responses or belong to another etcd.
#include "monitor/etcd_client.h"

#include <atomic>

#include "etcd_fixture.h"
#include "net/address.h"
#include "support/fake_name_server.h"

// Two mock servers share cpp-httplib's function-local statics, whose guards ThreadSanitizer cannot see.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" const char* __tsan_default_suppressions() { return "race:libcpp-httplib.so\n"; }

namespace sitelog::monitor {
namespace {

using testing::HasSubstr;
using AbsenceProof = EtcdClient::AbsenceProof;

class EmptyEtcd final : public EtcdFixture {
 public:
  EmptyEtcd() { start_etcd(); }
  std::string get_address() const { return client_address_.get_text(); }
  std::uint16_t get_port() const { return client_address_.get_port(); }
  std::int64_t read_store_revision() const {
    return get_or_throw(make_client().read_keys({})).store_revision;
  }

 private:
  void TestBody() override {}
};

// Forwards requests to an etcd member.
class FaultyProxy {
 public:
  enum class Fault : std::uint8_t { kNone, kDropRequests, kDropResponses };

  explicit FaultyProxy(std::uint16_t etcd_port) {
    server_.set_keep_alive_max_count(1);
    server_.Post(".*", [this, etcd_port](const httplib::Request& request, httplib::Response& response) {
      if (request.body.find("request_put") != std::string::npos) ++write_count_;
      if (fault_ != Fault::kDropRequests) {
        httplib::ClientImpl client("127.0.0.1", etcd_port);
        response.body = post_to_etcd(client, request.path, request.body).value().body;
      }
      EXPECT_TRUE(wait_until([this] { return fault_ == Fault::kNone; }));
    });
    port_ = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    EXPECT_TRUE(wait_until([this] { return server_.is_running(); }));
  }
  ~FaultyProxy() {
    set_fault(Fault::kNone);
    server_.stop();
  }

  std::string get_address() const { return fmt::format("127.0.0.1:{}", port_); }
  void set_fault(Fault fault) { fault_ = fault; }
  int get_write_count() const { return write_count_; }

 private:
  std::atomic<Fault> fault_ = Fault::kNone;
  std::atomic<int> write_count_ = 0;
  httplib::Server server_;
  int port_ = 0;
  std::jthread thread_;
};

class EtcdClientTest : public EtcdFixture {
 protected:
  void SetUp() override {
    start_etcd();
    get_or_throw(make_client().compare_and_put({key_}, {{key_, "record"}}));
  }

  EtcdEntry read_record(EtcdClient& client) { return get_or_throw(client.read_keys({key_})).entries[0]; }

  const std::string key_ = get_record_key(config_.etcd);
  const test_support::ReservedAddress refusing_address_;
  const test_support::ReservedAddress silent_address_;
  asio::io_context io_context_;
  asio::ip::tcp::acceptor silent_listener_ =
      std::move(get_or_throw(net::open_listener(io_context_, silent_address_.get_text())).front());
};

TEST_F(EtcdClientTest, SkipsRefusingAndSilentEndpointsAndKeepsTheWorkingOne) {
  constexpr int kReadCount = 50;
  config_.etcd.endpoints = {silent_address_.get_text(), refusing_address_.get_text(), "advertised.invalid:1"};
  EtcdClient client(config_, {.routes = {{"advertised.invalid:1", client_address_.get_text()}}});
  for (int index = 0; index < kReadCount; ++index) EXPECT_EQ(read_record(client).value, "record");

  silent_listener_.non_blocking(true);
  int connection_count = -1;
  for (asio::error_code error; !error; ++connection_count) silent_listener_.accept(error);
  EXPECT_GE(connection_count, 1);
  EXPECT_LT(connection_count, kReadCount / 2) << "only a slow read may try the silent endpoint again";
}

TEST_F(EtcdClientTest, ConnectsDespiteSilentFirstAddressAndLostNameServers) {
  test_support::FakeNameServer name_server;
  name_server.set_addresses("etcd.test", {"127.0.0.2", "127.0.0.1"});
  const auto listener =
      test_support::open_silent_listener(io_context_, "127.0.0.2", client_address_.get_port());
  name_server.block_lookups("lost.test");  // The client's destructor must not wait for this lookup.
  config_.etcd.endpoints = {"lost.test:1", fmt::format("etcd.test:{}", client_address_.get_port())};
  for (int index = 0; index < 2; ++index) {
    EtcdClient client = make_client();
    EXPECT_EQ(read_record(client).value, "record");
    name_server.block_lookups("etcd.test");
  }
}

TEST_F(EtcdClientTest, WriteSucceedsAlthoughThePreferredEndpointHangs) {
  FaultyProxy first(client_address_.get_port());
  FaultyProxy second(client_address_.get_port());
  config_.etcd.endpoints = {first.get_address(), second.get_address()};
  EtcdClient client = make_client();
  second.set_fault(FaultyProxy::Fault::kDropRequests);
  const EtcdEntry entry = read_record(client);
  first.set_fault(FaultyProxy::Fault::kDropRequests);
  second.set_fault(FaultyProxy::Fault::kNone);
  EXPECT_EQ(get_or_throw(client.compare_and_put({key_, entry}, {{key_, "new"}})), entry.revision + 1);
}

TEST_F(EtcdClientTest, WriteWhoseResponseIsLostIsAppliedOnceAndIsNoConflict) {
  FaultyProxy proxy(client_address_.get_port());
  config_.etcd.endpoints = {proxy.get_address(), client_address_.get_text()};
  EtcdClient client = make_client();
  const EtcdEntry entry = read_record(client);
  proxy.set_fault(FaultyProxy::Fault::kDropResponses);
  const auto result = client.compare_and_put({key_, entry}, {{key_, "new"}});
  // The outcome is unknown, unless the second copy overtook the first.
  EXPECT_EQ(result.value_or(entry.revision + 1), entry.revision + 1);
  EXPECT_EQ(read_record(client).revision, entry.revision + 1);
}

// No comparison could keep a second copy from creating the record in another empty etcd.
TEST_F(EtcdClientTest, TimedOutCreationOfTheRecordIsUnknownAndIsNotSentAgain) {
  const EmptyEtcd empty_etcd;
  FaultyProxy proxy(empty_etcd.get_port());
  config_.etcd.endpoints = {proxy.get_address(), proxy.get_address()};
  EtcdClient client = make_client();
  ASSERT_EQ(read_record(client).revision, 0);
  proxy.set_fault(FaultyProxy::Fault::kDropRequests);
  EXPECT_FALSE(client.compare_and_put({key_}, {{key_, "record"}}));
  EXPECT_EQ(proxy.get_write_count(), 1);
}

// Both etcds have default names and peer addresses, so even their cluster ids are equal.
TEST_F(EtcdClientTest, NeitherBelievesNorWritesToEmptyEtcdAtOneEndpoint) {
  const EmptyEtcd empty_etcd;
  const std::int64_t empty_revision = empty_etcd.read_store_revision();
  config_.etcd.endpoints = {empty_etcd.get_address(), refusing_address_.get_text(),
                            client_address_.get_text()};
  EtcdClient client = make_client();
  EXPECT_EQ(read_record(client).value, "record");

  kill_etcd();
  EXPECT_FALSE(client.compare_and_put({"absent"}, {{"absent", "value"}}).value_or(std::nullopt));
  const auto read = client.read_keys({key_});
  ASSERT_FALSE(read);
  EXPECT_THAT(read.error().message, HasSubstr("no majority of the endpoints confirms"));
  EXPECT_EQ(empty_etcd.read_store_revision(), empty_revision);
}

TEST_F(EtcdClientTest, RebuildAcceptsOneEmptyMemberOnlyIfTheOthersAreDown) {
  const EmptyEtcd empty_etcd;
  config_.etcd.endpoints = {refusing_address_.get_text(), empty_etcd.get_address(),
                            silent_address_.get_text()};
  EtcdClient client = make_client();
  EXPECT_FALSE(client.read_keys({key_}, consensus::ReadOrder::kLogged, AbsenceProof::kAllRunning));

  silent_listener_.close();
  get_or_throw(client.read_keys({key_}, consensus::ReadOrder::kLogged, AbsenceProof::kAllRunning));
  EXPECT_TRUE(get_or_throw(client.compare_and_put({key_}, {{key_, "rebuilt"}})));
  EtcdClient monitor_client = make_client();
  EXPECT_EQ(read_record(monitor_client).value, "rebuilt");
}

}  // namespace
}  // namespace sitelog::monitor
