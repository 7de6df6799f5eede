// A corrupt store does not replace the copy of a member that leaves the cluster.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;

class CorruptStoreTest : public StandardClusterTest {
 protected:
  void set_store_corrupt(const std::string& name, bool is_corrupt) {
    get_node(name).set_store_corrupt(is_corrupt);
    world_.log_oracle.observe_store_corruption(name, is_corrupt);
    run_for(1s);
  }

  // Returns the error, which is empty on success.
  std::string remove_member(const std::string& name) {
    consensus::Operation operation;
    operation.set_base_epoch(get_record().epoch());
    *operation.mutable_configuration() = get_record().configuration();
    auto& members = *operation.mutable_configuration()->mutable_members();
    members.erase(std::ranges::find(members, name, &consensus::Member::name));
    auto& monitor = dynamic_cast<SimulatedMonitor&>(*find_processes(get_lease_holder()).at(0));
    monitor.submit_operation(operation);
    run_for(5ms);
    if (!wait_until(30s, [&] { return monitor.get_operation_result().has_value(); })) return "no result";
    return monitor.get_operation_result().value().error();
  }
};

TEST_P(CorruptStoreTest, LastIntactRemoteMemberStaysUntilTheOtherIsIntact) {
  start_cluster();
  set_store_corrupt("dr2", true);
  EXPECT_THAT(remove_member("dr1"), HasSubstr("the store of dr2 is corrupt"));
  set_store_corrupt("dr2", false);
  EXPECT_EQ(remove_member("dr1"), "");
}

TEST_P(CorruptStoreTest, SilentRemoteMemberStaysWhileTheOtherIsCorrupt) {
  start_cluster();
  set_store_corrupt("dr2", true);
  kill_processes("dr1");
  run_for(3s);
  EXPECT_THAT(remove_member("dr1"), HasSubstr("the store of dr2 is corrupt"));
}

TEST_P(CorruptStoreTest, CorruptMemberAndMembersOfOtherSitesCanLeave) {
  start_cluster();
  for (const char* name : {"dr1", "dr2"}) set_store_corrupt(name, true);
  EXPECT_EQ(remove_member("main4"), "");
  set_store_corrupt("dr1", false);
  EXPECT_EQ(remove_member("dr2"), "");
  EXPECT_TRUE(wait_for_confirmation(3s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CorruptStoreTest, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace sitelog::simulator
