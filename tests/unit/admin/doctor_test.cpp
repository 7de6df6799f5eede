#include "admin/doctor/doctor.h"

#include <gmock/gmock.h>

#include <fstream>

#include "net/tls/certificates.h"
#include "support/temporary_directory.h"

namespace sitelog::admin {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> list_subjects(const Findings& findings, Severity severity) {
  std::vector<std::string> subjects;
  for (const Finding& finding : findings) {
    if (finding.severity == severity) subjects.push_back(finding.subject);
  }
  return subjects;
}

class DoctorTest : public testing::Test {
 protected:
  DoctorTest() {
    config.rule = "ANY 1 OF remote";
    config.preferred_site = "main";
    config.nodes = {{{"main1", "main", "127.0.0.1:1", "127.0.0.1:2"}, directory.get_path() / "new/main1"},
                    {{"dr1", "dr", "127.0.0.1:3", "127.0.0.1:4"}, directory.get_path()}};
    config.monitors = {{"monitor1", "main", "127.0.0.1:5", "127.0.0.1:6"}};
    config.etcd.endpoints = {"127.0.0.1:7"};
    config.tls = {directory.get_path() / "tls"};
  }

  void issue_certificates(const config::TlsConfig& tls,
                          std::chrono::days validity = std::chrono::days{365}) const {
    get_or_throw(
        net::issue_certificates(tls, get_or_throw(net::list_certificate_subjects(config)), validity));
  }

  test_support::TemporaryDirectory directory;
  config::Config config;
};

TEST_F(DoctorTest, WarnsAboutSinglePointsOfFailure) {
  EXPECT_THAT(list_subjects(check_layout(config), Severity::kWarning), ElementsAre("monitors", "etcd"));
  config.nodes[1].site = "main";
  config.rule = "ANY 1 OF local";
  EXPECT_THAT(list_subjects(check_cluster(config), Severity::kWarning), ElementsAre("rule"));
}

TEST_F(DoctorTest, WarnsIfOneSiteHasTheMajorityOfEtcd) {
  config.nodes = {{{"main1", "main", "a:1", "a-service:2"}},
                  {{"main2", "main", "b:1", "b:2"}},
                  {{"dr1", "dr", "c:1", "c:2"}}};
  config.monitors = {{"monitor1", "main", "a:3", "a:4"}, {"monitor2", "dr", "c:3", "c:4"}};
  config.etcd.endpoints = {"a-service:5", "c:5", "witness:5"};
  EXPECT_THAT(check_layout(config), IsEmpty());
  config.etcd.endpoints.back() = "b:5";
  EXPECT_THAT(list_subjects(check_layout(config), Severity::kWarning), ElementsAre("etcd"));
}

TEST_F(DoctorTest, FindsEachKindOfBadCertificate) {
  const fs::path& tls_directory = config.tls->directory;
  issue_certificates(*config.tls);
  EXPECT_THAT(list_subjects(check_certificates(config), Severity::kFailure), IsEmpty());
  EXPECT_THAT(list_subjects(check_certificates(config), Severity::kWarning), IsEmpty());

  const config::TlsConfig other_tls{directory.get_path() / "other"};
  issue_certificates(other_tls);
  for (const char* name : {"main1.crt", "main1.key", "dr1.key"})
    fs::rename(other_tls.directory / name, tls_directory / name);
  config.monitors[0].client_address = "127.0.0.2:6";
  fs::remove(tls_directory / "admin.crt");
  fs::permissions(tls_directory / "etcd.key", fs::perms::others_read, fs::perm_options::add);
  const Findings findings = check_certificates(config);
  EXPECT_THAT(list_subjects(findings, Severity::kFailure),
              testing::UnorderedElementsAre("main1", "dr1", "monitor1", "admin"));
  EXPECT_THAT(list_subjects(findings, Severity::kWarning), ElementsAre("etcd"));
}

TEST_F(DoctorTest, WarnsBeforeACertificateExpires) {
  issue_certificates(*config.tls, std::chrono::days{5});
  EXPECT_THAT(list_subjects(check_certificates(config), Severity::kWarning), testing::Contains("main1"));
}

TEST_F(DoctorTest, ListsEveryUnneededCertificateThatEtcdAccepts) {
  const config::TlsConfig& tls = *config.tls;
  // Like the node certificates of 0.2.0, these have the usage clientAuth. dr2 and dr3 are not in the file.
  get_or_throw(net::issue_certificates(tls, {{"dr1"}, {"dr2"}, {"dr3"}}));
  get_or_throw(net::issue_certificates(tls, {{.name = "dr3", .may_use_etcd = false}}));
  config.nodes[1].peer_address = "192.0.2.1:3";  // Another host. The check only binds a local socket.
  issue_certificates(tls);
  for (const char* name : {"dr1.key", "dr3.key", "dr3.crt"}) fs::remove(tls.directory / name);
  EXPECT_THAT(list_subjects(check_certificates(config), Severity::kWarning),
              ElementsAre("dr1", "dr2", "dr3"));

  for (const char* name : {"dr1", "dr2", "dr3"}) get_or_throw(net::revoke_certificates(tls, name));
  EXPECT_THAT(list_subjects(check_certificates(config), Severity::kWarning), IsEmpty());
}

TEST_F(DoctorTest, ChecksTheVolumesOfTheLogAndTheStore) {
  config.storage.min_free_bytes = 0;
  // No file can be created in /proc. The target of the other link is missing, as if it were not mounted.
  for (const fs::path& target : {fs::path("/proc"), directory.get_path() / "missing"}) {
    for (const char* name : {"log", "store"}) {
      const fs::path path = config.nodes[1].data_directory / name;
      fs::create_directory_symlink(target, path);
      EXPECT_THAT(list_subjects(check_disks(config), Severity::kFailure), ElementsAre("dr1")) << path;
      fs::remove(path);
    }
  }
}

TEST_F(DoctorTest, FailsForADataDiskThatIsListedButNotMounted) {
  config.storage.min_free_bytes = 0;
  const fs::path fstab_path = directory.get_path() / "fstab";
  const auto list_failures = [&](const fs::path& mount_point) {
    std::ofstream(fstab_path) << fmt::format("UUID=1 / ext4 defaults 0 1\n/dev/sdb {} xfs nofail 0 2\n",
                                             mount_point.string());
    return list_subjects(check_disks(config, fstab_path), Severity::kFailure);
  };
  EXPECT_THAT(list_failures(directory.get_path() / "new"), ElementsAre("main1"));
  EXPECT_THAT(list_failures(directory.get_path() / "store/"), ElementsAre("dr1"));
  EXPECT_THAT(list_failures(directory.get_path() / "ne"), IsEmpty());
  config.nodes = {{config.nodes[0], "/dev/shm/main1"}};
  EXPECT_THAT(list_failures("/dev/shm"), IsEmpty());
}

TEST_F(DoctorTest, FailsForANameThatResolvesToLoopbackBesideOtherHosts) {
  config.nodes[0].peer_address =
      "127.1:1";  // The resolver, but not the file's parser, reads it as 127.0.0.1.
  EXPECT_THAT(check_host_names(config), IsEmpty());
  config.nodes[1].peer_address = "192.0.2.1:3";  // The check connects to no address.
  EXPECT_THAT(list_subjects(check_host_names(config), Severity::kFailure), ElementsAre("main1"));
}

TEST_F(DoctorTest, ChecksFreeSpaceAndLeavesNoFile) {
  config.storage.min_free_bytes = 0;
  EXPECT_THAT(list_subjects(check_disks(config), Severity::kFailure), IsEmpty());
  config.storage.min_free_bytes = std::numeric_limits<std::uint64_t>::max();
  EXPECT_THAT(list_subjects(check_disks(config), Severity::kFailure), ElementsAre("main1", "dr1"));
  EXPECT_TRUE(fs::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace sitelog::admin
