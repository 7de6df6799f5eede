// What a connection to a peer address must prove before it carries anything. docs/peer-protocol.md has the
// rules.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/config.h"
#include "net/stream.h"
#include "net/transport/handshake.pb.h"

namespace sitelog::net {

enum class FrameKind : std::uint32_t;

inline constexpr std::uint32_t kProtocolVersion = 5;

// One end of a connection.
struct PeerIdentity {
  std::string name;
  std::string peer_address;            // As advertised. Empty for a caller of RPCs.
  std::uint64_t cluster_id = 0;        // 0 until it is known.
  std::vector<std::string> passwords;  // From load_peer_passwords.
  std::uint64_t transport_id = 0;      // Random. Distinguishes processes that have the same name and address.
};

// Returns the passwords of the users with the role admin, which authenticate connections to a peer address if
// there are users but no certificates. Otherwise returns none. Fails unless it can read at least one.
Result<std::vector<std::string>> load_peer_passwords(const config::Config& config);

Hello make_hello(Hello::Purpose purpose, const PeerIdentity& source, const std::string& target_name);

// Checks the version, the credentials, the target's name and the cluster id.
Result<> check_hello(const Hello& hello, const Stream& stream, const PeerIdentity& self);
// Fails if both sides know their cluster, and those differ.
Result<> check_cluster_id(const Hello& hello, const PeerIdentity& self);
// The source must advertise `expected_address`. A cluster id is no substitute: a copy of a data directory has
// it too, and may run in another site.
Result<> check_source_address(const Hello& hello, const PeerIdentity& self,
                              const std::string& expected_address);

std::string encode_hello_reply(const Result<>& outcome, std::uint64_t transport_id = 0);
Result<HelloReply> parse_hello_reply(FrameKind kind, std::string_view body);
// Fails if `reply` is a rejection; with kUnsupportedVersion if its sender has another protocol version.
Result<> check_hello_reply(const HelloReply& reply);

// Fails if `stream` uses TLS and the other side's certificate has another name than `expected_name`.
Result<> verify_certificate_name(const Stream& stream, std::string_view expected_name);

}  // namespace sitelog::net
