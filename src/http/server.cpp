#include "http/server.h"

#include <pthread.h>

#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "base/descriptor_budget.h"
#include "net/address.h"
#include "net/stream.h"

namespace sitelog::http {
namespace {

constexpr const char* kOversizedRequestResponse =
    "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

}  // namespace

struct Server::Connection {
  net::Stream stream;
  asio::steady_timer deadline_timer{stream.get_executor(), kConnectionTimeout};
  std::string buffer;  // The request, and then the response.
};

Server::Server(const config::Config& config, const config::ProcessConfig& process, Routes routes)
    : router_(std::move(routes), stop_source_.get_token()) {
  if (process.http_address.empty()) return;
  tls_ = get_or_throw(net::TlsContext::get_process_context(config.tls, net::TlsMode::kServer, process.name));
  accept_loop_.emplace(get_or_throw(net::open_listener(io_context_, process.http_address)),
                       [this](asio::ip::tcp::socket socket) { accept_connection(std::move(socket)); });
  thread_ = std::jthread([this] {
    pthread_setname_np(pthread_self(), "http");
    io_context_.run();
  });
}

Server::~Server() {
  io_context_.stop();
  stop_source_.request_stop();
}

void Server::accept_connection(asio::ip::tcp::socket socket) {
  // A further connection closes the oldest, so idle connections cannot lock out a health check.
  if (connections_.size() >= get_descriptor_budget().http_connection_count)
    close_connection(connections_.front());
  const ConnectionPointer connection(
      new Connection{net::Stream(std::move(socket), tls_.get(), net::Stream::Side::kServer)});
  connections_.push_back(connection);
  connection->deadline_timer.async_wait([this, connection](const asio::error_code& error) {
    if (!error) close_connection(connection);
  });
  connection->stream.async_handshake([this, connection](const asio::error_code& error) {
    error ? close_connection(connection) : read_request(connection);
  });
}

void Server::read_request(const ConnectionPointer& connection) {
  asio::async_read_until(
      connection->stream, asio::dynamic_buffer(connection->buffer, kMaxRequestBytes), "\r\n\r\n",
      [this, connection](const asio::error_code& error, std::size_t byte_count) {
        if (error == asio::error::not_found) return write_response(connection, kOversizedRequestResponse);
        if (error) return close_connection(connection);
        write_response(connection, router_.answer_request({connection->buffer.data(), byte_count}));
      });
}

void Server::write_response(const ConnectionPointer& connection, std::string response) {
  connection->buffer = std::move(response);
  asio::async_write(connection->stream, asio::buffer(connection->buffer),
                    [this, connection](asio::error_code error, std::size_t) {
                      if (!error) connection->stream.shut_down_output(error);
                      close_connection(connection);
                    });
}

void Server::close_connection(const ConnectionPointer& connection) {
  connection->stream.close();
  connection->deadline_timer.cancel();
  connections_.remove(connection);
}

}  // namespace sitelog::http
