#include "tools/backup/restored_configuration.h"

#include <gmock/gmock.h>

#include "consensus/record/record.h"

namespace sitelog::admin {
namespace {

using std::chrono::days;

class RestoredConfigurationTest : public testing::Test {
 protected:
  config::Config config{
      .nodes = {{{"main1", "main"}}, {{"main2", "main"}}, {{"dr1", "dr"}}, {{"east1", "east"}}},
      .storage = {.payload_retention = days{30}}};
  const consensus::Configuration old_configuration =
      get_or_throw(consensus::make_initial_record(config, 1)).configuration();
};

TEST_F(RestoredConfigurationTest, NewSiteMustBeStated) {
  EXPECT_TRUE(make_restored_config(config, old_configuration, {}));
  config.nodes[1].site = "mian";
  EXPECT_THAT(make_restored_config(config, old_configuration, {}).error().message,
              testing::HasSubstr("mian (main2)"));
  EXPECT_FALSE(make_restored_config(config, old_configuration, {"main", "dr", "east"}));
  EXPECT_TRUE(make_restored_config(config, old_configuration, {"main", "mian", "dr", "east"}));
}

TEST_F(RestoredConfigurationTest, FileCanOnlyLengthenTheRetention) {
  for (const days retention : {days{1}, days{90}}) {
    config.storage.payload_retention = retention;
    EXPECT_EQ(get_or_throw(make_restored_config(config, old_configuration, {})).storage.payload_retention,
              std::max(retention, days{30}));
  }
}

TEST_F(RestoredConfigurationTest, RetentionIsAtLeastThatOfTheRestoredEpoch) {
  config.storage.payload_retention = days{1};
  consensus::ClusterRecord record = get_or_throw(consensus::make_initial_record(config, 1));
  // Epoch 1 is of a release whose record had no retention.
  for (const consensus::Configuration& configuration : {{}, old_configuration, record.configuration()}) {
    record.set_epoch(record.epoch() + 1);
    consensus::EpochEntry& entry = *record.add_history();
    entry.set_epoch(record.epoch());
    *entry.mutable_configuration() = configuration;
  }
  const auto find_retention = [&](std::uint64_t epoch) {
    return get_or_throw(
               make_restored_config(config, merge_old_configurations(record, Epoch{epoch}, record), {}))
        .storage.payload_retention;
  };
  EXPECT_EQ(find_retention(1), std::nullopt);
  EXPECT_EQ(find_retention(2), days{30});
  EXPECT_EQ(find_retention(3), days{1});
}

}  // namespace
}  // namespace sitelog::admin
