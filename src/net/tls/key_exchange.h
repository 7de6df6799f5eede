#pragma once

#include <openssl/types.h>

namespace sitelog::net {

// Makes a server ask for X25519 when a client that supports it begins with P-384 or P-521, which cost over
// ten times the CPU (journal/decisions/tls-handshakes.md). Does nothing if the host's OpenSSL configuration
// excludes X25519. `server_context` must have its certificate.
void prefer_fast_key_exchange(SSL_CTX& server_context);

}  // namespace sitelog::net
