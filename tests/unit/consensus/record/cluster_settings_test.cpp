#include "consensus/record/cluster_settings.h"

#include <gmock/gmock.h>

#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

using namespace std::chrono_literals;
using std::chrono::days;

// A record of a release that stored no settings.
class SettingsMigrationTest : public testing::Test {
 protected:
  SettingsMigrationTest() {
    config.nodes = {{{"main1", "main"}}, {{"dr1", "dr"}}};
    config.rule = "ANY 1 OF remote";
    record = get_or_throw(make_initial_record(config, 1));
    record.mutable_configuration()->clear_settings();
  }

  void add_file(const std::string& name, std::optional<Duration> retention) {
    config.storage.payload_retention = retention;
    files[name] = make_file_settings(config, name);
  }

  std::optional<ClusterRecord> migrate_record() {
    return migrate_cluster_settings(record, files["monitor"], [&](const std::string& name) {
      return files.contains(name) ? &files.at(name) : nullptr;
    });
  }

  config::Config get_migrated_config() {
    config::Config migrated_config;
    apply_cluster_settings(migrate_record().value().configuration(), migrated_config);
    return migrated_config;
  }

  config::Config config;
  ClusterRecord record;
  std::map<std::string, FileSettings> files;
};

TEST_F(SettingsMigrationTest, NothingExpiresUntilEveryMemberHasReportedItsFile) {
  add_file("main1", 60s);
  EXPECT_FALSE(migrate_record());
  apply_cluster_settings(record.configuration(), config);
  EXPECT_EQ(config.storage.payload_retention, std::nullopt);
}

TEST_F(SettingsMigrationTest, AdoptsTheLongestValueOfAnyFile) {
  add_file("main1", days{30});
  add_file("dr1", 60s);
  config.timeouts.failure_timeout = 8s;
  add_file("monitor", std::nullopt);
  EXPECT_EQ(get_migrated_config().storage.payload_retention, days{30});
  EXPECT_EQ(get_migrated_config().timeouts.failure_timeout, 8s);
  add_file("dr1", std::nullopt);
  EXPECT_EQ(get_migrated_config().storage.payload_retention, std::nullopt);
}

TEST_F(SettingsMigrationTest, RunsOnceAndNotDuringARecovery) {
  add_file("main1", days{30});
  add_file("dr1", days{30});
  record.set_fence_epoch(1);
  EXPECT_FALSE(migrate_record());
  record.set_epoch(1);
  record = migrate_record().value();
  EXPECT_FALSE(migrate_record());
}

TEST_F(SettingsMigrationTest, KeepsFastFailoversOffUntilTheOperatorSetsTheirTimeout) {
  config.timeouts.failure_timeout = 8s;
  add_file("main1", days{30});
  add_file("dr1", days{30});
  EXPECT_EQ(get_migrated_config().timeouts.silence_timeout, 8s);
  record = migrate_record().value();
  store_cluster_settings({{"timeouts.silence_timeout", "150ms"}}, *record.mutable_configuration());
  apply_cluster_settings(record.configuration(), config);
  EXPECT_EQ(config.timeouts.silence_timeout, 150ms);
  EXPECT_EQ(config.timeouts.heartbeat_interval, 50ms);
}

TEST(ClusterSettingsTest, ShortFailureTimeoutShortensTheHeartbeat) {
  Configuration configuration;
  config::Config config;
  for (const auto& [timeout, expected_interval] : {std::pair{"300ms", 30ms}, {"5s", 100ms}}) {
    store_cluster_settings({{"timeouts.heartbeat_interval", "100ms"}, {"timeouts.failure_timeout", timeout}},
                           configuration);
    apply_cluster_settings(configuration, config);
    EXPECT_EQ(config.timeouts.heartbeat_interval, expected_interval);
  }
}

}  // namespace
}  // namespace sitelog::consensus
