#include <openssl/x509.h>

#include <fstream>

#include "net/authenticator.h"
#include "transport_fixture.h"

namespace sitelog::net {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string read_file(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

class SecurityTest : public TransportFixture {
 protected:
  SecurityTest() { enable_tls(); }

  void replace_identity(std::string_view name, const config::TlsConfig& source,
                        std::string_view source_name) {
    for (const auto get_path : {get_certificate_path, get_key_path}) {
      fs::copy_file(get_path(source, source_name), get_path(*config_.tls, name),
                    fs::copy_options::overwrite_existing);
    }
  }

  void expect_no_session() {
    dialer_.start(config_, acceptor_);
    acceptor_.start(config_, dialer_);
    run_for(std::chrono::milliseconds(500));
    EXPECT_THAT(dialer_.states, testing::Not(testing::Contains(PeerState::kConnected)));
    EXPECT_THAT(acceptor_.states, testing::Not(testing::Contains(PeerState::kConnected)));
  }
};

TEST_F(SecurityTest, DialerCannotUseAnotherName) {
  replace_identity("a", *config_.tls, "c");
  expect_no_session();
}

TEST_F(SecurityTest, AcceptorCannotUseAnotherName) {
  replace_identity("b", *config_.tls, "c");
  expect_no_session();
}

TEST_F(SecurityTest, GuestNeedsTheAdminCertificateAndAFreePeer) {
  const PeerConfig guest{.name = "guest", .needs_bulk = true};
  const auto start_processes = [&](const std::string& dialer_name, const std::vector<PeerConfig>& peers) {
    acceptor_.transport.reset();
    dialer_.states = acceptor_.states = {};
    dialer_.process = {.name = dialer_name};
    dialer_.start(config_, acceptor_);
    acceptor_.start(config_, acceptor_);
    acceptor_.transport->set_peers(peers);
  };
  const auto expect_refusal = [&] {
    run_for(std::chrono::milliseconds(500));
    EXPECT_THAT(acceptor_.states, testing::IsEmpty());
  };
  start_processes("a", {guest});
  expect_refusal();
  start_processes("admin", {});
  expect_refusal();
  start_processes("admin", {guest});
  ASSERT_TRUE(run_until_connected());
  dialer_.states = {};
  dialer_.start(config_, acceptor_);  // The next guest reuses the peer.
  ASSERT_TRUE(run_until_connected());
  replace_identity("admin", *config_.tls, "a");
  start_processes("admin", {guest});
  expect_refusal();
}

TEST_F(SecurityTest, NodeCannotCallAsAdmin) {
  acceptor_.start(config_, dialer_);
  RpcTarget target = make_rpc_target();
  target.tls = get_or_throw(TlsContext::create(config_.tls, TlsMode::kMutual, "a"));
  EXPECT_THAT(call_once(target), HasSubstr("the certificate is for"));
}

TEST_F(SecurityTest, RejectsCallerWithoutTrustedCertificate) {
  acceptor_.start(config_, dialer_);
  const config::TlsConfig foreign{directory_.get_path() / "foreign"};
  get_or_throw(issue_certificates(foreign, {{"admin"}}));
  replace_identity("admin", foreign, "admin");
  RpcTarget target = make_rpc_target();
  EXPECT_THAT(call_once(target), HasSubstr("cannot connect"));
  target.tls = get_or_throw(TlsContext::create(config_.tls, TlsMode::kClient));
  EXPECT_THAT(call_once(target), HasSubstr("cannot connect"));
  target.tls = nullptr;
  EXPECT_THAT(call_once(target), HasSubstr("cannot connect"));
}

TEST_F(SecurityTest, ReloadsRenewedCertificateAndIgnoresInvalidOne) {
  get_or_throw(issue_certificates(*config_.tls, {{"b"}}, std::chrono::days(-1)));
  const fs::path path = get_certificate_path(*config_.tls, "b");
  fs::last_write_time(path, fs::last_write_time(path) - std::chrono::hours(48));
  acceptor_.start(config_, dialer_);
  EXPECT_THAT(call_once(make_rpc_target()), HasSubstr("certificate verify failed"));

  const std::string authority = read_file(get_certificate_path(*config_.tls, kAuthorityName));
  get_or_throw(issue_certificates(*config_.tls, {{"b"}}));
  EXPECT_EQ(read_file(get_certificate_path(*config_.tls, kAuthorityName)), authority);
  EXPECT_EQ(call_once(make_rpc_target()), "admin");

  std::ofstream(path) << "truncated";
  EXPECT_EQ(call_once(make_rpc_target()), "admin");
}

TEST_F(SecurityTest, TrustsBothAuthoritiesDuringReplacement) {
  acceptor_.start(config_, dialer_);
  const config::TlsConfig next{directory_.get_path() / "next"};
  get_or_throw(issue_certificates(next, {{"admin"}}));
  replace_identity("admin", next, "admin");
  const fs::path path = get_certificate_path(*config_.tls, kAuthorityName);
  std::ofstream(path, std::ios::app) << read_file(get_certificate_path(next, kAuthorityName));
  fs::last_write_time(path, fs::last_write_time(path) + std::chrono::seconds(1));
  EXPECT_EQ(call_once(make_rpc_target()), "admin");
}

TEST_F(SecurityTest, RevocationRejectsEveryCertificateOfAStolenKey) {
  const config::TlsConfig stolen{directory_.get_path() / "stolen"};
  fs::copy(config_.tls->directory, stolen.directory);
  RpcTarget thief = make_rpc_target();
  thief.tls = get_or_throw(TlsContext::create(stolen, TlsMode::kMutual, kAdminName));
  get_or_throw(issue_certificates(*config_.tls, {{"admin"}}));  // The stolen certificate is not the newest.
  const fs::path path = get_revocation_list_path(*config_.tls);
  fs::last_write_time(path, fs::last_write_time(path) - std::chrono::seconds(1));
  acceptor_.start(config_, dialer_);
  EXPECT_EQ(call_once(thief), "admin");

  for (const char* name : {"admin", "c", "admin"}) get_or_throw(revoke_certificates(*config_.tls, name));
  get_or_throw(issue_certificates(*config_.tls, {{"admin"}}));
  EXPECT_NE(read_file(get_key_path(*config_.tls, "admin")), read_file(get_key_path(stolen, "admin")));
  EXPECT_THAT(call_once(thief), HasSubstr("cannot connect"));
  const RpcTarget target = make_rpc_target();
  EXPECT_EQ(call_once(target), "admin");

  std::ofstream(path) << "truncated";
  EXPECT_THAT(call_once(thief), HasSubstr("cannot connect"));
  EXPECT_EQ(call_once(target), "admin");
  EXPECT_FALSE(revoke_certificates(*config_.tls, "a"))
      << "a damaged list must not be replaced by a shorter one";
}

TEST_F(SecurityTest, RevocationClosesOnlyTheOpenConnectionsOfThatKey) {
  connect_processes();
  const RpcTarget target = make_rpc_target();
  const auto client = get_or_throw(run_with([&] { return RpcClient::connect(target, kTestTimeout); }));
  const auto is_call_answered = [&] {
    return run_with([&] { return client->call({}, kTestTimeout); }).has_value();
  };
  ASSERT_TRUE(is_call_answered());

  get_or_throw(revoke_certificates(*config_.tls, "admin"));
  const fs::path path = get_revocation_list_path(*config_.tls);
  fs::last_write_time(path, fs::last_write_time(path) - std::chrono::hours(1));
  EXPECT_TRUE(run_until([&] { return !is_call_answered(); }));
  run_for(std::chrono::milliseconds(300));
  EXPECT_THAT(acceptor_.states, testing::ElementsAre(PeerState::kConnected));

  get_or_throw(revoke_certificates(*config_.tls, "a"));
  EXPECT_TRUE(run_until([&] { return acceptor_.states.size() > 1; }));
  get_or_throw(issue_certificates(*config_.tls, {{"a"}}));
  EXPECT_TRUE(run_until_connected());
}

TEST_F(SecurityTest, RevocationListForEtcdIsDerAndCurrent) {
  const fs::path path = get_der_revocation_list_path(*config_.tls);
  const auto count_revocations = [&] {
    const std::string bytes = read_file(path);
    const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
    const std::shared_ptr<X509_CRL> list(d2i_X509_CRL(nullptr, &data, std::ssize(bytes)), X509_CRL_free);
    return list ? std::max(0, sk_X509_REVOKED_num(X509_CRL_get_REVOKED(list.get()))) : -1;
  };
  EXPECT_EQ(count_revocations(), 0);
  get_or_throw(revoke_certificates(*config_.tls, "c"));
  EXPECT_EQ(count_revocations(), 1);
  fs::remove(path);  // As in a directory of release 0.3.0.
  get_or_throw(issue_certificates(*config_.tls, {{"a"}}));
  EXPECT_EQ(count_revocations(), 1);
}

TEST_F(SecurityTest, CallerRejectsRevokedServer) {
  acceptor_.start(config_, dialer_);
  get_or_throw(revoke_certificates(*config_.tls, "b"));
  EXPECT_THAT(call_once(make_rpc_target()), HasSubstr("certificate verify failed"));
  EXPECT_FALSE(revoke_certificates(*config_.tls, "ca"));
  EXPECT_FALSE(revoke_certificates(*config_.tls, "unknown"));
}

TEST_F(SecurityTest, MissingRevocationListUndoesNoRevocation) {
  const config::TlsConfig stolen{directory_.get_path() / "stolen"};
  fs::copy(config_.tls->directory, stolen.directory);
  RpcTarget target = make_rpc_target();
  get_or_throw(revoke_certificates(*config_.tls, "admin"));
  acceptor_.start(config_, dialer_);
  target.tls = get_or_throw(TlsContext::create(stolen, TlsMode::kMutual, kAdminName));

  fs::remove(get_revocation_list_path(*config_.tls));
  EXPECT_NE(call_once(target), "admin");
  EXPECT_FALSE(TlsContext::create(config_.tls, TlsMode::kMutual, "b"))
      << "a restart must not forget it either";
  EXPECT_FALSE(issue_certificates(*config_.tls, {{"a"}}));
  EXPECT_FALSE(revoke_certificates(*config_.tls, "a"));
  EXPECT_FALSE(fs::exists(get_revocation_list_path(*config_.tls)));
}

TEST_F(SecurityTest, KeysArePrivateAndMissingAuthorityKeyIsNotReplaced) {
  const fs::path key_path = get_key_path(*config_.tls, kAuthorityName);
  EXPECT_EQ(fs::status(key_path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  fs::remove(key_path);
  const auto result = issue_certificates(*config_.tls, {{"a"}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("ca.key: No such file"));
  EXPECT_FALSE(fs::exists(key_path));
}

TEST(AuthenticatorTest, MatchesNameAndPasswordTogether) {
  const test_support::TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "reader") << "secret\n";
  std::ofstream(directory.get_path() / "writer") << "other";
  const auto authenticator =
      get_or_throw(Authenticator::load({{"reader", config::Role::kRead, directory.get_path() / "reader"},
                                        {"writer", config::Role::kWrite, directory.get_path() / "writer"}}));
  EXPECT_TRUE(authenticator.is_required());
  EXPECT_EQ(authenticator.authenticate_user("reader", "secret"), config::Role::kRead);
  EXPECT_EQ(authenticator.authenticate_user("writer", "other"), config::Role::kWrite);
  EXPECT_FALSE(authenticator.authenticate_user("writer", "secret"));
  EXPECT_FALSE(authenticator.authenticate_user("reader", "secre"));
  EXPECT_FALSE(authenticator.authenticate_user("readers", "ecret"));
}

TEST(AuthenticatorTest, RejectsEmptyOrMissingPasswordFile) {
  const test_support::TemporaryDirectory directory;
  const config::UserConfig user{"reader", config::Role::kRead, directory.get_path() / "password"};
  EXPECT_THAT(Authenticator::load({user}).error().message, HasSubstr("No such file"));
  std::ofstream(user.password_file) << "\n";
  EXPECT_THAT(Authenticator::load({user}).error().message, HasSubstr("no password"));
}

}  // namespace
}  // namespace sitelog::net
