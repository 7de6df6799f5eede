#include "monitor/etcd_records.h"

#include <nlohmann/json.hpp>

#include "consensus/record/record.h"
#include "etcd_fixture.h"

namespace sitelog::monitor {
namespace {

using testing::HasSubstr;

consensus::ClusterRecord make_record(std::uint64_t cluster_id, std::uint64_t version) {
  consensus::ClusterRecord record;
  record.set_cluster_id(cluster_id);
  record.set_version(version);
  return record;
}

class EtcdRecordsTest : public EtcdFixture {
 protected:
  // Returns the record's revision.
  static std::int64_t create_cluster(EtcdRecords& store, std::uint64_t cluster_id) {
    EXPECT_TRUE(get_or_throw(store.create_record(make_record(cluster_id, 1))));
    return get_or_throw(store.read_snapshot()).record_revision;
  }

  std::uint64_t read_version() {
    return get_or_throw(EtcdRecords(config_).read_snapshot()).record->version();
  }
};

TEST_F(EtcdRecordsTest, CreatesRecordOnlyOnce) {
  start_etcd();
  EtcdRecords store(config_);
  EXPECT_FALSE(get_or_throw(store.read_snapshot()).record);
  create_cluster(store, 7);
  EXPECT_FALSE(get_or_throw(store.create_record(make_record(8, 1))));
  EXPECT_EQ(get_or_throw(store.read_snapshot()).record->cluster_id(), 7U);
}

TEST_F(EtcdRecordsTest, LoggedReadEntersEtcdsLogAndChangesNothing) {
  start_etcd();
  EtcdRecords store(config_);
  const std::int64_t revision = create_cluster(store, 7);
  const auto http_client =
      make_etcd_http_client(get_or_throw(config::parse_address(client_address_.get_text())), nullptr);
  const auto get_log_index = [&] {
    const std::string body = post_to_etcd(*http_client, "/v3/maintenance/status", "{}").value().body;
    return std::stoll(nlohmann::json::parse(body).at("raftIndex").get<std::string>());
  };
  const std::int64_t log_index = get_log_index();
  for (int count = 0; count < 10; ++count)
    EXPECT_EQ(get_or_throw(store.read_snapshot(consensus::ReadOrder::kLogged)).record_revision, revision);
  EXPECT_GE(get_log_index(), log_index + 10);
}

TEST_F(EtcdRecordsTest, RecordOfTheMaximumSizeCanBeReplaced) {
  start_etcd();
  EtcdRecords store(config_);
  std::int64_t revision = create_cluster(store, 7);
  for (const std::uint64_t version : {2, 3}) {
    consensus::ClusterRecord record = make_record(7, version);
    record.set_primary(std::string(consensus::get_max_record_bytes(config_.etcd), 'x'));
    revision = get_or_throw(store.write_record(record, revision)).value();
  }
  EXPECT_EQ(read_version(), 3U);
}

TEST_F(EtcdRecordsTest, OnlyOneOfTwoWritersSucceeds) {
  start_etcd();
  EtcdRecords first(config_);
  EtcdRecords second(config_);
  const std::int64_t revision = create_cluster(first, 7);
  const auto snapshot = get_or_throw(second.read_snapshot());

  const auto new_revision = get_or_throw(first.write_record(make_record(7, 2), revision));
  ASSERT_TRUE(new_revision);
  EXPECT_FALSE(get_or_throw(second.write_record(make_record(7, 9), revision)));
  EXPECT_TRUE(get_or_throw(first.write_record(make_record(7, 3), *new_revision)));
  EXPECT_FALSE(get_or_throw(first.write_record(make_record(7, 9), revision)));
  EXPECT_EQ(read_version(), 3U);

  consensus::Observations observations;
  (*observations.mutable_commits())["monitor1"].set_commit_lsn(5);
  EXPECT_TRUE(get_or_throw(second.write_observations(observations, snapshot.observations_revision)));
  EXPECT_FALSE(get_or_throw(first.write_observations({}, snapshot.observations_revision)));
  EXPECT_EQ(get_or_throw(first.read_snapshot()).observations.commits().at("monitor1").commit_lsn(), 5U);
}

TEST_F(EtcdRecordsTest, StaleWriteFailsAlthoughRebuiltEtcdReusesItsRevision) {
  start_etcd();
  EtcdRecords stale(config_);
  const std::int64_t revision = create_cluster(stale, 7);
  restart_empty_etcd();
  EtcdRecords rebuilder(config_);
  get_or_throw(rebuilder.begin_overwrite());
  get_or_throw(rebuilder.overwrite_contents(make_record(7, 50)));
  ASSERT_EQ(get_or_throw(rebuilder.read_snapshot()).record_revision, revision);

  EXPECT_FALSE(get_or_throw(stale.write_record(make_record(7, 2), revision)));
  EXPECT_EQ(read_version(), 50U);
}

TEST_F(EtcdRecordsTest, NeverOverwritesRecordOfAnotherCluster) {
  start_etcd();
  EtcdRecords store(config_);
  create_cluster(store, 7);
  EXPECT_EQ(get_or_throw(store.begin_overwrite()).cluster_id(), 7U);
  const Result<> result = store.overwrite_contents(make_record(8, 50));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message,
              testing::AllOf(HasSubstr("0000000000000007"), HasSubstr("0000000000000008")));
  EXPECT_EQ(read_version(), 1U);
}

TEST_F(EtcdRecordsTest, OverwritesMalformedRecordUnlessItChanged) {
  start_etcd();
  EtcdRecords store(config_);
  get_or_throw(store.begin_overwrite());
  get_or_throw(make_client().compare_and_put({"/sitelog/record"}, {{"/sitelog/record", "\xff"}}));
  EXPECT_THAT(store.overwrite_contents(make_record(7, 1)).error().message, HasSubstr("changed meanwhile"));
  EXPECT_THAT(store.read_snapshot().error().message, HasSubstr("not a cluster record"));
  get_or_throw(store.begin_overwrite());
  get_or_throw(store.overwrite_contents(make_record(7, 2)));
  EXPECT_EQ(read_version(), 2U);
}

TEST_F(EtcdRecordsTest, ReportsLeaseStateAndEtcdErrorMessages) {
  start_etcd();
  EtcdClient client = make_client();
  const std::int64_t lease_id = get_or_throw(client.grant_lease(std::chrono::hours(1)));
  for (int index = 0; index < 50; ++index) ASSERT_TRUE(get_or_throw(client.renew_lease(lease_id)));
  get_or_throw(client.revoke_lease(lease_id));
  EXPECT_FALSE(get_or_throw(client.renew_lease(lease_id)));
  EXPECT_THAT(client.compare_and_put({"key"}, {{"key", "value", lease_id}}).error().message,
              HasSubstr("requested lease not found"));
}

TEST_F(EtcdRecordsTest, UsesMutualTls) {
  enable_tls();
  start_etcd();
  EtcdRecords store(config_);
  create_cluster(store, 7);

  const config::TlsConfig trusted = *config_.tls;
  config_.tls->directory = directory_.get_path() / "foreign";
  get_or_throw(net::issue_certificates(*config_.tls, {{"admin"}}));
  EXPECT_THAT(make_client().read_keys({"key"}).error().message, HasSubstr("certificate is not valid"));
  copy_file(net::get_certificate_path(trusted, "ca"), net::get_certificate_path(*config_.tls, "ca"),
            std::filesystem::copy_options::overwrite_existing);
  EXPECT_FALSE(make_client().read_keys({"key"})) << "etcd accepted a client of another CA";

  httplib::SSLClient anonymous_client("127.0.0.1", client_address_.get_port());
  anonymous_client.enable_server_certificate_verification(false);
  EXPECT_FALSE(post_to_etcd(anonymous_client, "/v3/maintenance/status", "{}"))
      << "etcd accepted a client without a certificate";
}

TEST_F(EtcdRecordsTest, BothSidesRejectRevokedCertificates) {
  enable_tls();
  start_etcd();
  const config::TlsConfig tls = *config_.tls;
  const config::TlsConfig stolen{directory_.get_path() / "stolen"};
  std::filesystem::copy(tls.directory, stolen.directory);
  get_or_throw(net::revoke_certificates(tls, "admin"));
  get_or_throw(net::issue_certificates(tls, {{"admin"}}));
  EXPECT_TRUE(make_client().read_keys({"key"}));
  config_.tls = stolen;
  EXPECT_FALSE(make_client().read_keys({"key"})) << "etcd accepted a revoked client";

  config_.tls = tls;
  get_or_throw(net::revoke_certificates(tls, "etcd"));
  copy_file(net::get_key_path(stolen, "etcd"),
            net::get_key_path(tls, "etcd"));  // etcd reads it for each handshake.
  EXPECT_THAT(make_client().read_keys({"key"}).error().message, HasSubstr("certificate is not valid"));
}

TEST_F(EtcdRecordsTest, RunningClientRejectsServerThatIsRevokedLater) {
  enable_tls();
  start_etcd();
  const config::TlsConfig tls = *config_.tls;
  const config::TlsConfig authority{directory_.get_path() / "authority"};
  std::filesystem::copy(tls.directory, authority.directory);
  config_.tls->directory = directory_.get_path() / "client";
  std::filesystem::copy(tls.directory, config_.tls->directory);
  EtcdClient client = make_client();
  ASSERT_TRUE(client.read_keys({"key"}));

  const std::filesystem::path list_path = net::get_revocation_list_path(*config_.tls);
  std::filesystem::remove(list_path);
  EXPECT_TRUE(client.read_keys({"key"})) << "the previous files must stay in use";
  get_or_throw(net::revoke_certificates(authority, "etcd"));
  copy_file(net::get_revocation_list_path(authority), list_path);
  last_write_time(list_path, last_write_time(list_path) - std::chrono::hours(1));
  const auto result = client.read_keys({"key"});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("certificate is not valid"));
}

}  // namespace
}  // namespace sitelog::monitor
