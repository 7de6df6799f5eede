#include "net/transport/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "net/authenticator.h"
#include "net/transport/wire.h"

namespace sitelog::net {
namespace {

constexpr std::size_t kMaxPasswordCount = 8;  // Their proofs must fit in kMaxHelloBytes.
// Part of the protocol: every release starts its rejection of another version with these bytes.
constexpr std::string_view kVersionErrorPrefix = "protocol_version is ";

std::string compute_password_proof(const std::string& password, const Hello& hello) {
  const std::string text = fmt::format("{:?} to {:?}", hello.source_name(), hello.target_name());
  std::string proof(SHA256_DIGEST_LENGTH, '\0');
  const unsigned char* const result = HMAC(EVP_sha256(), password.data(), static_cast<int>(password.size()),
                                           reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                                           reinterpret_cast<unsigned char*>(proof.data()), nullptr);
  SITELOG_CHECK(result != nullptr, "HMAC-SHA256 failed");
  return proof;
}

Result<> verify_password_proofs(const Hello& hello, const PeerIdentity& self) {
  const auto is_proven = [&](const std::string& password) {
    const std::string expected = compute_password_proof(password, hello);
    return std::ranges::any_of(hello.password_proofs(), [&](const std::string& proof) {
      return proof.size() == expected.size() &&
             CRYPTO_memcmp(proof.data(), expected.data(), proof.size()) == 0;
    });
  };
  if (self.passwords.empty() || std::ranges::any_of(self.passwords, is_proven)) return {};
  return make_error("{} requires the password of a [[user]] with the role admin, and {:?} sent {}", self.name,
                    hello.source_name(), hello.password_proofs().empty() ? "none" : "a wrong one");
}

}  // namespace

Result<std::vector<std::string>> load_peer_passwords(const config::Config& config) {
  std::vector<std::string> passwords;
  if (config.tls || config.users.empty()) return passwords;
  Error error{
      R"(without [tls], one [[user]] needs role = "admin"; its password protects the peer addresses)"};
  for (const config::UserConfig& user : config.users) {
    if (user.role != config::Role::kAdmin) continue;
    Result<std::string> password = read_password(user);
    if (password) {
      passwords.push_back(std::move(*password));
    } else {
      error = password.error();
    }
  }
  if (passwords.empty()) return tl::unexpected(error);
  return passwords;
}

Hello make_hello(Hello::Purpose purpose, const PeerIdentity& source, const std::string& target_name) {
  Hello hello;
  hello.set_protocol_version(kProtocolVersion);
  hello.set_purpose(purpose);
  hello.set_source_name(source.name);
  hello.set_source_address(source.peer_address);
  hello.set_cluster_id(source.cluster_id);
  hello.set_transport_id(source.transport_id);
  hello.set_target_name(target_name);
  for (std::size_t index = 0; index < std::min(source.passwords.size(), kMaxPasswordCount); ++index)
    hello.add_password_proofs(compute_password_proof(source.passwords[index], hello));
  return hello;
}

Result<> check_hello(const Hello& hello, const Stream& stream, const PeerIdentity& self) {
  if (hello.protocol_version() != kProtocolVersion) {
    return make_error("{}{}, expected {}; {:?} and {} run different releases", kVersionErrorPrefix,
                      hello.protocol_version(), kProtocolVersion, hello.source_name(), self.name);
  }
  SITELOG_RETURN_IF_ERROR(verify_certificate_name(stream, hello.source_name()));
  SITELOG_RETURN_IF_ERROR(verify_password_proofs(hello, self));
  if (hello.target_name() != self.name)
    return make_error(ErrorCode::kIdentityMismatch, "this is {}, not {:?}", self.name, hello.target_name());
  return check_cluster_id(hello, self);
}

Result<> check_cluster_id(const Hello& hello, const PeerIdentity& self) {
  if (hello.cluster_id() == 0 || self.cluster_id == 0 || hello.cluster_id() == self.cluster_id) return {};
  return make_error(ErrorCode::kIdentityMismatch,
                    "{} belongs to cluster {:016x}, but {:?} to cluster {:016x}", self.name, self.cluster_id,
                    hello.source_name(), hello.cluster_id());
}

Result<> check_source_address(const Hello& hello, const PeerIdentity& self,
                              const std::string& expected_address) {
  if (equals_ignoring_case(hello.source_address(), expected_address)) return {};
  return make_error(ErrorCode::kIdentityMismatch,
                    "in the cluster of {} at {}, {} has peer_address {}, not {:?}", self.name,
                    self.peer_address, hello.source_name(), expected_address, hello.source_address());
}

std::string encode_hello_reply(const Result<>& outcome, std::uint64_t transport_id) {
  HelloReply reply;
  reply.set_transport_id(transport_id);
  if (!outcome) {
    reply.set_error(outcome.error().message);
    reply.set_is_identity_mismatch(outcome.error().code == ErrorCode::kIdentityMismatch);
  }
  return reply.SerializeAsString();
}

Result<HelloReply> parse_hello_reply(FrameKind kind, std::string_view body) {
  HelloReply reply;
  if (kind != FrameKind::kHelloReply || !reply.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return make_error("malformed handshake reply");
  }
  return reply;
}

Result<> check_hello_reply(const HelloReply& reply) {
  if (reply.error().empty()) return {};
  ErrorCode code = reply.is_identity_mismatch() ? ErrorCode::kIdentityMismatch : ErrorCode::kOther;
  if (reply.error().starts_with(kVersionErrorPrefix)) code = ErrorCode::kUnsupportedVersion;
  return make_error(code, "rejected: {}", make_printable(reply.error()));
}

Result<> verify_certificate_name(const Stream& stream, std::string_view expected_name) {
  if (!stream.is_tls()) return {};
  const std::string name = stream.get_certificate_name();
  if (name != expected_name) return make_error("the certificate is for {:?}, not {:?}", name, expected_name);
  return {};
}

}  // namespace sitelog::net
