#include "monitor/sentinel_server.h"

#include <pthread.h>

#include <array>
#include <asio/write.hpp>

#include "base/descriptor_budget.h"
#include "monitor/sentinel_session.h"
#include "net/address.h"
#include "net/stream.h"

namespace sitelog::monitor {
namespace {

using asio::ip::tcp;

constexpr std::chrono::seconds kAuthenticationTimeout{10};
// A subscriber with more unsent output is disconnected.
constexpr std::size_t kMaxOutputBytes = 256 * kKiB;

}  // namespace

struct SentinelServer::Client {
  std::int64_t id;
  net::Stream stream;
  SentinelSession session;
  TimePoint start_time = std::chrono::steady_clock::now();
  bool has_handshaken = false;
  bool is_reading = false;
  std::array<char, 1024> read_buffer{};
  std::string write_buffer;  // Not empty while a write is pending.
};

SentinelServer::SentinelServer(std::size_t max_client_count, net::Authenticator authenticator,
                               std::shared_ptr<net::TlsContext> tls)
    : max_client_count_(limit_client_connection_count(max_client_count)),
      authenticator_(std::move(authenticator)),
      tls_(std::move(tls)),
      timer_(io_context_, kAuthenticationTimeout / 5, [this] { close_unauthenticated_clients(); }) {}

Result<std::unique_ptr<SentinelServer>> SentinelServer::create(const config::Config& config,
                                                               const config::ProcessConfig& self) {
  auto authenticator = net::Authenticator::load(config.users);
  if (!authenticator) return tl::unexpected(authenticator.error());
  auto tls = net::TlsContext::create(config.tls, net::TlsMode::kServer, self.name);
  if (!tls) return tl::unexpected(tls.error());
  std::unique_ptr<SentinelServer> owner(
      new SentinelServer(config.clients.max_connection_count, std::move(*authenticator), std::move(*tls)));
  SentinelServer* server = owner.get();
  auto acceptor = net::open_listener(server->io_context_, self.client_address);
  if (!acceptor) return tl::unexpected(acceptor.error());
  server->accept_loop_.emplace(std::move(*acceptor),
                               [server](tcp::socket socket) { server->accept_client(std::move(socket)); });
  server->thread_ = std::jthread([server] {
    pthread_setname_np(pthread_self(), "sentinel");
    server->io_context_.run();
  });
  return owner;
}

SentinelServer::~SentinelServer() { io_context_.stop(); }

void SentinelServer::publish_discovery(Discovery discovery) {
  asio::post(io_context_, [this, current = std::move(discovery)] {
    const std::vector<SentinelEvent> events = list_events(discovery_, current);
    discovery_ = current;
    for (const auto& [id, client] : std::map(clients_)) {
      if (!client->has_handshaken) continue;
      client->session.handle_events(events);
      continue_client(client);
    }
  });
}

void SentinelServer::accept_client(tcp::socket socket) {
  if (clients_.size() >= max_client_count_) return;
  const std::int64_t id = next_client_id_++;
  const ClientPointer client(
      new Client{id, net::Stream(std::move(socket), tls_.get(), net::Stream::Side::kServer),
                 SentinelSession(discovery_, authenticator_, id)});
  clients_.emplace(id, client);
  client->stream.async_handshake([this, client](const asio::error_code& result) {
    if (result) return close_client(client);
    client->has_handshaken = true;
    continue_client(client);
  });
}

// Reads only once all output is sent, so a client that does not read its replies is not served further.
void SentinelServer::continue_client(const ClientPointer& client) {
  if (client->session.get_output_size() > kMaxOutputBytes) return close_client(client);
  if (!client->write_buffer.empty()) return;
  if (client->session.get_output_size() != 0) return start_write(client);
  if (client->session.is_finished()) {
    asio::error_code ignored;
    client->stream.shut_down_output(ignored);
    return close_client(client);
  }
  if (!client->is_reading) start_read(client);
}

void SentinelServer::start_read(const ClientPointer& client) {
  client->is_reading = true;
  client->stream.async_read_some(asio::buffer(client->read_buffer),
                                 [this, client](const asio::error_code& error, std::size_t byte_count) {
                                   if (error) return close_client(client);
                                   client->is_reading = false;
                                   client->session.handle_input({client->read_buffer.data(), byte_count});
                                   continue_client(client);
                                 });
}

void SentinelServer::start_write(const ClientPointer& client) {
  client->write_buffer = client->session.take_output();
  asio::async_write(client->stream, asio::buffer(client->write_buffer),
                    [this, client](const asio::error_code& error, std::size_t) {
                      if (error) return close_client(client);
                      client->write_buffer.clear();
                      continue_client(client);
                    });
}

void SentinelServer::close_client(const ClientPointer& client) {
  client->stream.close();
  clients_.erase(client->id);
}

void SentinelServer::close_unauthenticated_clients() {
  const TimePoint cutoff_time = std::chrono::steady_clock::now() - kAuthenticationTimeout;
  for (const auto& [id, client] : clients_) {
    const bool is_admitted = client->has_handshaken && client->session.is_authenticated();
    // The client's pending operation then fails, which removes it.
    if (!is_admitted && client->start_time < cutoff_time) client->stream.close();
  }
}

}  // namespace sitelog::monitor
