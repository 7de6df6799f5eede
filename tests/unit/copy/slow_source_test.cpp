// Every kind of copy, with a first source that is slow. All times are simulated.
#include "copy/log_repairer.h"
#include "copy_fixture.h"
#include "replication/source_selector.h"

namespace sitelog::replication {
namespace {

// node1 would need 168 s for the log, and as long for the store.
class SlowSourceTest : public CopyFixture {
 protected:
  SlowSourceTest() {
    limit_rate(0.8, [](const Flow& flow) { return flow.sender == 1; });
  }

  void expect_copy_from_node2(const Copier::Options& options) {
    Copier copier(hosts_[0].client, nodes_[0].engine, hosts_[0].disk, options, make_sources({1, 2}));
    repeat_action(kTickInterval, [&] { copier.handle_tick(); });
    scheduler_.run_for(12s);
    EXPECT_TRUE(copier.is_complete()) << copier.get_remaining_bytes() << " " << copier.get_last_error();
    EXPECT_EQ(copier.get_source_name(), "node2");
  }

  void expect_log_arrives(bool is_awaited, std::uint64_t min_rate) {
    const ProgressSnapshot snapshot{.members = std::vector<ProgressSnapshot::Member>(members_.size()),
                                    .holders = make_node_set(1) | make_node_set(2),
                                    .receivers = make_node_set(0),
                                    .awaited = is_awaited ? make_node_set(0) : 0};
    const SourceOrder order = make_source_order(members_, snapshot, 0, {.source = 1});
    Receiver receiver(nodes_[0].engine, make_object({}), 0, [] {});
    receiver.set_sources({rule::get_node_names(order.holders(), members_),
                          rule::get_node_names(order.fallback_holders(), members_), min_rate});
    receiver.set_limits(kLogBytes, kLogBytes);
    scheduler_.run_for(5s);
    while (!receiver.take_bytes().empty()) {
    }
    EXPECT_EQ(receiver.get_offset(), kLogBytes);
  }
};

TEST_F(SlowSourceTest, CatchUpReplacesIt) { expect_log_arrives(/*is_awaited=*/false, kExpectedRate); }

TEST_F(SlowSourceTest, RecoveryReplacesIt) { expect_log_arrives(/*is_awaited=*/true, /*min_rate=*/0); }

TEST_F(SlowSourceTest, BackupReplacesIt) {
  expect_copy_from_node2({.directory = "/mirror", .is_for_backup = true});
}

TEST_F(SlowSourceTest, RebuildReplacesIt) {
  expect_copy_from_node2({.directory = "/rebuild", .final_log_bytes = 8 * kMiB});
}

TEST_F(SlowSourceTest, RepairReplacesIt) {
  Host& host = hosts_[0];
  for (Lsn lsn; lsn < Lsn{kLogBytes}; lsn = lsn + kFrameBytes) {
    const log::SegmentInfo segment = host.log->find_segment(lsn).value();
    host.file_system.flip_bit(segment.path, lsn - segment.start_lsn + 100);
    host.log->report_damage(lsn);
  }
  const RepairContext context{
      {}, log::accept_any_frame, {{"node1"}, {"node2"}, kExpectedRate / kSlowRateDivisor}};
  LogRepairer repairer(host, nodes_[0].engine, *host.log, context, host.file_system, "log");
  repeat_action(kTickInterval, [&] { repairer.handle_tick(); });
  scheduler_.run_for(5s);
  ASSERT_EQ(repairer.get_damages().size(), 0);
  EXPECT_TRUE(log::read_whole_log(*host.log) == log::read_whole_log(*hosts_[2].log));
}

}  // namespace
}  // namespace sitelog::replication
