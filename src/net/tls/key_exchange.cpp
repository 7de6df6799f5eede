#include "net/tls/key_exchange.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "net/tls/tls.h"

namespace sitelog::net {
namespace {

// NamedGroup values of RFC 8446, section 4.2.7.
constexpr unsigned kP384GroupId = 24;
constexpr unsigned kP521GroupId = 25;
constexpr unsigned kX25519GroupId = 29;

// OpenSSL has no getter for a context's groups, so this offers it X25519 alone, in memory.
bool accepts_x25519(SSL_CTX& context) {
  const TlsSession client(SSL_new(&context));
  const TlsSession server(SSL_new(&context));
  BIO* client_end = nullptr;
  BIO* server_end = nullptr;
  SITELOG_CHECK(client && server && BIO_new_bio_pair(&client_end, 0, &server_end, 0) == 1,
                "cannot create a pair of TLS sessions: {}", take_tls_error());
  SSL_set_bio(client.get(), client_end, client_end);
  SSL_set_bio(server.get(), server_end, server_end);
  const bool is_accepted = SSL_set1_groups_list(client.get(), "X25519") == 1 &&
                           SSL_get_error(client.get(), SSL_connect(client.get())) == SSL_ERROR_WANT_READ &&
                           SSL_get_error(server.get(), SSL_accept(server.get())) == SSL_ERROR_WANT_READ;
  ERR_clear_error();
  return is_accepted;
}

// Returns them in the client's order of preference. OpenSSL validates the extension later.
std::vector<unsigned> parse_client_group_ids(SSL& session) {
  constexpr std::size_t kFieldBytes = 2;  // Of the list's length, and of each id.
  const unsigned char* bytes = nullptr;
  std::size_t byte_count = 0;
  SSL_client_hello_get0_ext(&session, TLSEXT_TYPE_supported_groups, &bytes, &byte_count);
  std::vector<unsigned> group_ids;
  for (std::size_t offset = kFieldBytes; offset + kFieldBytes <= byte_count; offset += kFieldBytes)
    group_ids.push_back(unsigned{bytes[offset]} << 8 | bytes[offset + 1]);
  return group_ids;
}

// OpenSSL accepts a key share of any enabled group, whatever the server's order of preference is.
int select_group(SSL* session, int* /*alert*/, void* /*argument*/) {
  const std::vector<unsigned> group_ids = parse_client_group_ids(*session);
  if (std::ranges::find(group_ids, kX25519GroupId) != group_ids.end() &&
      (group_ids.front() == kP384GroupId || group_ids.front() == kP521GroupId)) {
    SSL_set1_groups_list(session, "X25519");
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

}  // namespace

void prefer_fast_key_exchange(SSL_CTX& server_context) {
  if (accepts_x25519(server_context)) SSL_CTX_set_client_hello_cb(&server_context, select_group, nullptr);
}

}  // namespace sitelog::net
