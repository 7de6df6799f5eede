// Stream against a client that uses OpenSSL with its default options.
#include "net/stream.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <asio/write.hpp>

#include "net/tls/certificates.h"
#include "net/transport/connection.h"
#include "support/temporary_directory.h"

namespace sitelog::net {
namespace {

using asio::ip::tcp;

class TlsStreamTest : public testing::Test {
 protected:
  void SetUp() override {
    const config::TlsConfig tls{directory_.get_path() / "tls"};
    get_or_throw(issue_certificates(tls, {{"server"}}));
    tcp::acceptor acceptor(io_context_, {asio::ip::address_v4::loopback(), 0});
    client_socket_.connect(acceptor.local_endpoint());
    client_socket_.non_blocking(true);
    client_socket_.set_option(tcp::no_delay(true));
    SSL_set_fd(client_.get(), client_socket_.native_handle());
    server_.emplace(acceptor.accept(),
                    get_or_throw(TlsContext::create(tls, TlsMode::kServer, "server")).get(),
                    Stream::Side::kServer);
    asio::error_code error;
    do {
      SSL_connect(client_.get());
      server_->continue_handshake(error);
    } while (error == asio::error::would_block);
    ASSERT_FALSE(error) << error.message();
  }

  // Sends "request" and what `append_records` adds to its BIO, so that the server reads all of it at once.
  void send_request(const std::function<void(BIO*)>& append_records) {
    BIO* const records = BIO_new(BIO_s_mem());
    SSL_set0_wbio(client_.get(), records);
    ASSERT_EQ(SSL_write(client_.get(), "request", 7), 7);
    append_records(records);
    char* bytes = nullptr;
    const auto byte_count = static_cast<std::size_t>(BIO_get_mem_data(records, &bytes));
    asio::write(client_socket_, asio::buffer(bytes, byte_count));
    while (server_->get_socket().available() < byte_count) server_->get_socket().wait(tcp::socket::wait_read);
  }

  std::string read_server(asio::error_code& error) {
    std::string bytes(100, '\0');
    bytes.resize(server_->read_some(asio::buffer(bytes), error));
    return bytes;
  }

  test_support::TemporaryDirectory directory_;
  asio::io_context io_context_;
  tcp::socket client_socket_{io_context_};
  std::shared_ptr<SSL_CTX> client_context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  TlsSession client_{SSL_new(client_context_.get())};
  std::optional<Stream> server_;
};

TEST_F(TlsStreamTest, ConnectionWaitsForRestOfPartialRecordWithoutSpinning) {
  struct Listener final : ConnectionListener {
    void on_frame(Connection&, FrameKind, SharedBytes body) override { frames.emplace_back(body.get_view()); }
    void on_closed(Connection&, const asio::error_code& error) override { ADD_FAILURE() << error.message(); }
    std::vector<std::string> frames;
  } listener;
  const std::string frame = std::string(encode_header(FrameHeader{FrameKind::kMessage, 4})) + "body";
  BIO* const records = BIO_new(BIO_s_mem());
  SSL_set0_wbio(client_.get(), records);
  for (int index = 0; index < 2; ++index)
    ASSERT_GT(SSL_write(client_.get(), frame.data(), static_cast<int>(frame.size())), 0);
  char* bytes = nullptr;
  const auto byte_count = static_cast<std::size_t>(BIO_get_mem_data(records, &bytes));
  const auto connection = std::make_shared<Connection>(std::move(*server_), listener);
  connection->start();

  constexpr std::chrono::seconds kTimeout{30};
  asio::write(client_socket_, asio::buffer(bytes, byte_count - 1));
  while (listener.frames.empty()) ASSERT_EQ(io_context_.run_one_for(kTimeout), 1);
  int handler_count = 0;
  while (handler_count < 100 && io_context_.poll_one() == 1) ++handler_count;
  EXPECT_LT(handler_count, 100);

  asio::write(client_socket_, asio::buffer(bytes + byte_count - 1, 1));
  while (listener.frames.size() < 2) ASSERT_EQ(io_context_.run_one_for(kTimeout), 1);
  EXPECT_EQ(listener.frames.back(), "body");
  connection->close();
}

TEST_F(TlsStreamTest, ReportsDamagedRecordThatFollowsData) {
  send_request([&](BIO* records) {
    SSL_write(client_.get(), "damaged", 7);
    char* bytes = nullptr;
    const long byte_count = BIO_get_mem_data(records, &bytes);
    bytes[byte_count - 1] ^= 1;
  });
  asio::error_code error;
  EXPECT_EQ(read_server(error), "request");
  EXPECT_FALSE(error);
  EXPECT_TRUE(server_->has_buffered_input());
  EXPECT_EQ(read_server(error), "");
  EXPECT_TRUE(is_tls_error(error)) << error.message();
  server_->write_some(asio::buffer("reply", 5), error);
  EXPECT_TRUE(is_tls_error(error)) << error.message();
}

TEST_F(TlsStreamTest, ReportsCloseNotifyThatFollowsDataAndStillWrites) {
  send_request([&](BIO*) { SSL_shutdown(client_.get()); });
  asio::error_code error;
  EXPECT_EQ(read_server(error), "request");
  EXPECT_TRUE(server_->has_buffered_input());
  read_server(error);
  EXPECT_EQ(error, asio::error::eof);
  EXPECT_EQ(server_->write_some(asio::buffer("reply", 5), error), 5);
}

// Otherwise the owner would poll the stream until the rest of the record arrives.
TEST_F(TlsStreamTest, PartialRecordIsNoBufferedInput) {
  constexpr std::string_view kRecordPrefix = "\x17\x03\x03\x01\x01partial";  // Announces 257 bytes.
  send_request([&](BIO* records) { BIO_write(records, kRecordPrefix.data(), kRecordPrefix.size()); });
  asio::error_code error;
  EXPECT_EQ(read_server(error), "request");
  EXPECT_EQ(read_server(error), "");
  EXPECT_EQ(error, asio::error::would_block);
  EXPECT_FALSE(server_->has_buffered_input());
}

TEST_F(TlsStreamTest, ShutdownIsNoTruncationForTheClient) {
  asio::error_code error;
  server_->shut_down_output(error);
  EXPECT_FALSE(error);
  pollfd request{.fd = client_socket_.native_handle(), .events = POLLRDHUP};
  ASSERT_EQ(poll(&request, 1, 30'000), 1);
  char byte = 0;
  EXPECT_EQ(SSL_get_error(client_.get(), SSL_read(client_.get(), &byte, 1)), SSL_ERROR_ZERO_RETURN);
}

}  // namespace
}  // namespace sitelog::net
