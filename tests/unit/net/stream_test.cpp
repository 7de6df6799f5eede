// Stream against a client that uses OpenSSL with its default options.
#include "net/stream.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <asio/write.hpp>
#include <random>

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
    configure_client();
    asio::error_code error;
    do {
      SSL_connect(client_.get());
      server_->continue_handshake(error);
    } while (error == asio::error::would_block);
    ASSERT_FALSE(error) << error.message();
  }

  virtual void configure_client() {}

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

// A cipher suite, and the client's limit for the length of records.
class TlsTransferTest : public TlsStreamTest,
                        public testing::WithParamInterface<std::tuple<const char*, std::uint8_t>> {
 protected:
  void configure_client() override {
    SSL_set_ciphersuites(client_.get(), std::get<0>(GetParam()));
    SSL_set_tlsext_max_fragment_length(client_.get(), std::get<1>(GetParam()));
    SSL_set_block_padding(client_.get(), 64);
    SSL_set_mode(client_.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  }
};

// The server echoes through a small socket buffer, with reads and writes of random sizes.
TEST_P(TlsTransferTest, EchoSurvivesPaddingKeyUpdatesAndFullSockets) {
  server_->get_socket().set_option(tcp::socket::send_buffer_size(64 * 1024));
  std::mt19937 random(7);
  std::string sent(2'000'000, '\0');
  for (char& byte : sent) byte = random() % 2 == 0 ? '\0' : static_cast<char>(random());
  std::string pending;
  std::string echoed;
  std::string buffer(70'000, '\0');
  std::size_t sent_count = 0;
  std::size_t blocked_count = 0;
  for (std::size_t chunk_bytes = 0; echoed.size() < sent.size();) {
    if (chunk_bytes == 0 && sent_count < sent.size()) {
      chunk_bytes = std::min<std::size_t>(sent.size() - sent_count, 1 + random() % 40'000);
      if (random() % 4 == 0) {
        ASSERT_EQ(SSL_key_update(client_.get(), static_cast<int>(random() % 2)), 1);
      }
    }
    std::size_t byte_count = 0;
    if (chunk_bytes > 0 && SSL_write_ex(client_.get(), &sent[sent_count], chunk_bytes, &byte_count) == 1) {
      sent_count += byte_count;
      chunk_bytes -= byte_count;
    }
    asio::error_code error;
    pending.append(buffer.data(),
                   server_->read_some(asio::buffer(buffer, 1 + random() % buffer.size()), error));
    ASSERT_TRUE(!error || error == asio::error::would_block) << error.message();
    const asio::const_buffer first = asio::buffer(std::as_const(pending), random() % 20'000);
    const std::array<asio::const_buffer, 3> parts{first, {}, asio::buffer(pending) + first.size()};
    pending.erase(0, server_->write_some(parts, error));
    ASSERT_TRUE(!error || error == asio::error::would_block) << error.message();
    blocked_count += error ? 1 : 0;
    if (blocked_count == 0 && sent_count < sent.size()) continue;
    if (SSL_read_ex(client_.get(), buffer.data(), buffer.size(), &byte_count) == 1) {
      echoed.append(buffer.data(), byte_count);
    } else {
      ASSERT_NE(SSL_get_error(client_.get(), 0), SSL_ERROR_SSL) << take_tls_error();
    }
  }
  EXPECT_TRUE(echoed == sent);
  EXPECT_GT(blocked_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(CipherSuites, TlsTransferTest,
                         testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                                          "TLS_CHACHA20_POLY1305_SHA256"),
                                          testing::Values(TLSEXT_max_fragment_length_DISABLED,
                                                          TLSEXT_max_fragment_length_4096)));

TEST_F(TlsStreamTest, RejectsRepeatedRecordAndTellsTheClient) {
  send_request([&](BIO* records) {
    char* bytes = nullptr;
    const auto byte_count = static_cast<std::size_t>(BIO_get_mem_data(records, &bytes));
    BIO_write(records, std::string(bytes, byte_count).data(), static_cast<int>(byte_count));
  });
  asio::error_code error;
  EXPECT_EQ(read_server(error), "request");
  EXPECT_EQ(read_server(error), "");
  EXPECT_EQ(error.message(), "TLS: decryption failed or bad record mac");
  pollfd request{.fd = client_socket_.native_handle(), .events = POLLIN};
  ASSERT_EQ(poll(&request, 1, 30'000), 1);
  char byte = 0;
  EXPECT_LE(SSL_read(client_.get(), &byte, 1), 0);
  EXPECT_THAT(take_tls_error(), testing::HasSubstr("alert bad record mac"));
}

}  // namespace
}  // namespace sitelog::net
