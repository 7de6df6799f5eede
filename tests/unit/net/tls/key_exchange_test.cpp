#include "net/tls/key_exchange.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "net/tls/certificates.h"
#include "net/tls/tls.h"
#include "support/temporary_directory.h"

namespace sitelog::net {
namespace {

using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

// Returns the NID of the group that `server` agrees on with a client that offers `client_groups`.
long negotiate_group(const TlsSession& server, const char* client_groups) {
  const Context client_context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  const TlsSession client(SSL_new(client_context.get()));
  EXPECT_EQ(SSL_set1_groups_list(client.get(), client_groups), 1);
  BIO* client_end = nullptr;
  BIO* server_end = nullptr;
  BIO_new_bio_pair(&client_end, 0, &server_end, 0);
  SSL_set_bio(client.get(), client_end, client_end);
  SSL_set_bio(server.get(), server_end, server_end);
  for (int flight_index = 0; flight_index < 3; ++flight_index) {
    SSL_connect(client.get());
    SSL_accept(server.get());
  }
  EXPECT_EQ(SSL_is_init_finished(server.get()), 1) << take_tls_error();
  return SSL_get_negotiated_group(server.get());
}

class KeyExchangeTest : public testing::Test {
 protected:
  void SetUp() override { get_or_throw(issue_certificates(tls_, {{"server"}})); }

  TlsSession create_server_session() const {
    return get_or_throw(TlsContext::create(tls_, TlsMode::kServer, "server"))->create_session();
  }

  test_support::TemporaryDirectory directory_;
  const config::TlsConfig tls_{directory_.get_path() / "tls"};
};

TEST_F(KeyExchangeTest, ReplacesSlowGroupWithX25519) {
  EXPECT_EQ(negotiate_group(create_server_session(), "P-384:P-521:P-256:X25519"), NID_X25519);
  EXPECT_EQ(negotiate_group(create_server_session(), "P-521:X25519"), NID_X25519);
}

TEST_F(KeyExchangeTest, KeepsGroupThatIsFastOrHasNoAlternative) {
  EXPECT_EQ(negotiate_group(create_server_session(), "P-256:X25519"), NID_X9_62_prime256v1);
  EXPECT_EQ(negotiate_group(create_server_session(), "P-384"), NID_secp384r1);
}

TEST_F(KeyExchangeTest, DoesNotEnableGroupThatTheConfigurationExcludes) {
  const Context context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  ASSERT_EQ(SSL_CTX_set1_groups_list(context.get(), "P-384"), 1);
  ASSERT_EQ(SSL_CTX_use_certificate_chain_file(context.get(), get_certificate_path(tls_, "server").c_str()),
            1);
  ASSERT_EQ(
      SSL_CTX_use_PrivateKey_file(context.get(), get_key_path(tls_, "server").c_str(), SSL_FILETYPE_PEM), 1);
  prefer_fast_key_exchange(*context);
  EXPECT_EQ(negotiate_group(TlsSession(SSL_new(context.get())), "P-384:X25519"), NID_secp384r1);
}

}  // namespace
}  // namespace sitelog::net
