// Measures the peer transport between two threads over loopback: CPU time per bulk, and RPC throughput.
#include <benchmark/benchmark.h>
#include <spdlog/spdlog.h>

#include <random>
#include <thread>

#include "net/tls/certificates.h"
#include "net/transport/rpc_client.h"
#include "net/transport/transport.h"
#include "support/reserved_address.h"
#include "support/temporary_directory.h"

namespace sitelog::net {
namespace {

// Acknowledges each bulk with a message, as a standby does.
struct Endpoint final : TransportHandler {
  void on_message(const std::string&, std::string_view) override { ++ack_count; }
  void on_bulk(const std::string& peer, std::size_t, SharedBytes) override {
    transport->send_message(peer, "ack");
  }
  void on_peer_state(const std::string&, PeerState new_state) override { state = new_state; }
  void on_rpc(const std::string&, SharedBytes, RpcResponder respond) override { respond(rpc_response); }

  test_support::ReservedAddress address;
  asio::io_context io_context{1};
  std::unique_ptr<Transport> transport;
  PeerState state = PeerState::kDisconnected;
  std::int64_t ack_count = 0;
  SharedBytes rpc_response{std::string(4 * kMiB, 'x')};
};

struct EndpointPair {
  EndpointPair(config::Config initial_config, bool has_tls) : config(std::move(initial_config)) {
    spdlog::set_level(spdlog::level::warn);
    if (has_tls) {
      config.tls = {directory.get_path()};
      get_or_throw(issue_certificates(*config.tls, {{"a"}, {"b"}, {"admin"}}));
    }
    start_endpoint(sender, "a");
    start_endpoint(receiver, "b");
    receiver_thread = std::jthread([this] { receiver.io_context.run(); });
    while (sender.state != PeerState::kConnected) sender.io_context.run_one();
  }
  ~EndpointPair() { receiver.io_context.stop(); }

  void start_endpoint(Endpoint& endpoint, const std::string& name) {
    endpoint.transport = get_or_throw(Transport::create(
        endpoint.io_context, config, {.name = name, .peer_address = endpoint.address.get_text()}, endpoint));
    endpoint.transport->set_peers(
        {{"a", sender.address.get_text(), true, true}, {"b", receiver.address.get_text(), true, true}});
  }

  test_support::TemporaryDirectory directory;
  config::Config config;
  Endpoint sender;
  Endpoint receiver;
  std::jthread receiver_thread;
};

SharedBytes make_random_bytes(std::size_t byte_count) {
  std::mt19937_64 random(1);
  std::string bytes(byte_count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return SharedBytes(std::move(bytes));
}

// The CPU column is the sum of both sides, for one incompressible bulk and its acknowledgement.
void measure_bulk(benchmark::State& state) {
  constexpr std::int64_t kWindowCount = 8;
  config::Config config;
  config.replication.compression = state.range(2) != 0;
  EndpointPair pair(config, state.range(1) != 0);
  const SharedBytes bulk = make_random_bytes(static_cast<std::size_t>(state.range(0)));
  std::int64_t sent_count = 0;
  while (state.KeepRunning()) {
    pair.sender.transport->send_bulk("b", 0, {}, {&bulk, 1});
    ++sent_count;
    while (sent_count - pair.sender.ack_count >= kWindowCount) {
      SITELOG_CHECK(pair.sender.state == PeerState::kConnected, "the session failed");
      pair.sender.io_context.run_one();
    }
  }
  state.SetBytesProcessed(sent_count * state.range(0));
}
BENCHMARK(measure_bulk)
    ->ArgNames({"bytes", "tls", "compression"})
    ->ArgsProduct({{4 * kKiB, 1 * kMiB}, {0, 1}, {0}})
    ->ArgsProduct({{4 * kKiB, 1 * kMiB}, {0}, {1}})
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

void measure_rpc(benchmark::State& state) {
  const EndpointPair pair({}, state.range(0) != 0);
  const RpcTarget target{
      .name = "b",
      .address = pair.receiver.address.get_text(),
      .tls = get_or_throw(TlsContext::create(pair.config.tls, TlsMode::kMutual, kAdminName))};
  const auto client = get_or_throw(RpcClient::connect(target, std::chrono::seconds(5)));
  std::size_t byte_count = 0;
  while (state.KeepRunning()) byte_count += get_or_throw(client->call({}, std::chrono::seconds(5))).size();
  state.SetBytesProcessed(static_cast<std::int64_t>(byte_count));
}
BENCHMARK(measure_rpc)
    ->ArgName("tls")
    ->Arg(0)
    ->Arg(1)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace sitelog::net
