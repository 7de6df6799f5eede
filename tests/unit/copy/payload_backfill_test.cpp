// node0 lacks the first three of its four segments. All times are simulated.
#include <gmock/gmock.h>

#include "copy_fixture.h"

namespace sitelog::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PayloadBackfillTest : public CopyFixture {
 protected:
  PayloadBackfillTest() {
    get_or_throw(get_log().trim(Lsn::max()));
    get_log().set_missing_ranges({{Lsn{}, Lsn{kLogBytes}}});
    hosts_[0].origin.directory = "";
    hosts_[0].origin.get_durable_state = hosts_[0].origin.get_applied_state;
    backfill_.emplace(hosts_[0].client, nodes_[0].engine, hosts_[0].disk, hosts_[0].origin, context_,
                      "node0");
    backfill_->set_peers(make_sources({1, 2}).peers, members_[0].site);
    repeat_action(kTickInterval, [this] { backfill_.value().handle_tick(""); });
  }

  log::Log& get_log() { return *hosts_[0].log; }

  RepairContext context_{.is_on_history = [](const log::Frame&) { return true; }};
  std::optional<PayloadBackfill> backfill_;
};

TEST_F(PayloadBackfillTest, AnotherSiteSuppliesWhatTheOwnSiteHasDamaged) {
  hosts_[1].file_system.flip_bit(hosts_[1].log->find_segment(Lsn{}).value().path, 5 * kFrameBytes + 100);
  scheduler_.run_for(5s);
  EXPECT_THAT(get_log().get_missing_ranges(), IsEmpty());
  EXPECT_EQ(get_log().get_start_lsn(), Lsn{});
  EXPECT_EQ(get_or_throw(get_log().compute_digest(Lsn{}, Lsn{kLogBytes})),
            get_or_throw(hosts_[2].log->compute_digest(Lsn{}, Lsn{kLogBytes})));
}

// Catches: backfill_void_frames
TEST_F(PayloadBackfillTest, FrameOfAnotherHistoryStaysMissing) {
  const Lsn void_lsn{5 * kFrameBytes};
  context_.is_on_history = [=](const log::Frame& frame) { return frame.get_lsn() != void_lsn; };
  scheduler_.run_for(5s);
  EXPECT_THAT(get_log().get_missing_ranges(), ElementsAre(testing::Field(&LsnRange::begin, void_lsn)));
}

TEST_F(PayloadBackfillTest, FrameWithoutAnIntactCopyArrivesAsDamage) {
  const LsnRange frame{Lsn{5 * kFrameBytes}, Lsn{6 * kFrameBytes}};
  for (const std::size_t index : {1, 2}) {
    const std::filesystem::path path = hosts_[index].log->find_segment(Lsn{}).value().path;
    hosts_[index].file_system.make_block_unreadable(path, frame.begin.get_offset());
    hosts_[index].state.unrepairable_log = {frame};
  }
  scheduler_.run_for(5s);
  EXPECT_THAT(get_log().get_missing_ranges(), IsEmpty());
  EXPECT_THAT(get_log().take_damage_reports(), ElementsAre(frame.begin));
  const Lsn intact_lsn = frame.begin + env::kBlockBytes;
  EXPECT_EQ(get_or_throw(get_log().read_bytes(intact_lsn, 100)).get_view(),
            get_or_throw(hosts_[1].log->read_bytes(intact_lsn, 100)).get_view());
}

TEST_F(PayloadBackfillTest, SegmentThatEveryHolderHasLostArrivesAsDamage) {
  const log::SegmentInfo segment = hosts_[1].log->find_segment(Lsn{}).value();
  for (const std::size_t index : {1, 2}) {
    get_or_throw(hosts_[index].file_system.remove_file(segment.path));
    hosts_[index].state.unrepairable_log = {{segment.start_lsn, segment.end_lsn}};
  }
  hosts_[2].state.is_on_history = false;  // Until it answers, it may have the last copy.
  scheduler_.run_for(5s);
  EXPECT_THAT(backfill_.value().get_missing_payloads(),
              ElementsAre(LsnRange{segment.start_lsn, segment.end_lsn}));
  EXPECT_EQ(backfill_.value().describe_blocker(), "no reachable member has them");
  hosts_[2].state.is_on_history = true;
  scheduler_.run_for(5s);
  EXPECT_FALSE(backfill_.value().is_active());
  EXPECT_THAT(get_log().take_damage_reports(), ElementsAre(segment.start_lsn));
}

TEST_F(PayloadBackfillTest, ArchivedLogIsCopiedWhileAMemberHasIt) {
  hosts_[0].store_state.archive = {std::exchange(hosts_[0].store_state.log_payload_ranges, {}),
                                   Lsn{kLogBytes}};
  const Lsn trimmed_lsn = hosts_[1].log->find_segment(Lsn{}).value().end_lsn;
  for (const std::size_t index : {1, 2}) get_or_throw(hosts_[index].log->trim(trimmed_lsn));
  scheduler_.run_for(5s);
  EXPECT_FALSE(backfill_.value().is_active());
  EXPECT_EQ(get_log().get_start_lsn(), trimmed_lsn);
}

TEST_F(PayloadBackfillTest, ArchivedLogThatOnlyIncompleteMembersLackIsForgotten) {
  hosts_[0].store_state.archive = {std::exchange(hosts_[0].store_state.log_payload_ranges, {}),
                                   Lsn{kLogBytes}};
  for (const std::size_t index : {1, 2}) {
    get_or_throw(hosts_[index].log->trim(Lsn::max()));
    hosts_[index].state.backfill = &backfill_.value();
  }
  scheduler_.run_for(5s);
  EXPECT_FALSE(backfill_.value().is_active());
}

TEST_F(PayloadBackfillTest, ShortUnarchivedLogAccompaniesTheStore) {
  Host& source = hosts_[1];
  const Lsn last_start_lsn = source.log->list_segments().back().start_lsn;
  const Lsn hold_lsn{kLogBytes - kFrameBytes};
  source.store_state.log_payload_ranges.clear();
  source.store_state.archive = {{{Lsn{}, hold_lsn}}, hold_lsn};
  source.origin.max_accompanying_bytes = kLogBytes / 2;
  CopyRequest request;
  request.mutable_poll()->mutable_open()->set_open_id(1);
  request.mutable_poll()->mutable_open()->set_accepts_deferred_log(true);
  CheckpointManifest manifest;
  for (int count = 0; count < 2; ++count) {
    source.server.handle_request("caller", request,
                                 [&](Result<CopyOffer> offer) { manifest = offer.value().manifest(); });
    scheduler_.run_for(1ms);
  }
  EXPECT_EQ(parse_ranges(manifest.deferred_log()), (LsnRanges{{Lsn{}, last_start_lsn}}));
  EXPECT_EQ(parse_ranges(manifest.log_ranges()), (LsnRanges{{last_start_lsn, Lsn::max()}}));
}

// Catches: offer_incomplete_checkpoint
TEST_F(PayloadBackfillTest, IncompleteNodeRefusesACallerThatNeedsEveryPayload) {
  hosts_[0].state.backfill = &backfill_.value();
  CopyRequest request;
  request.mutable_poll()->mutable_open()->set_open_id(1);
  std::string error;
  hosts_[0].server.handle_request("caller", request,
                                  [&](Result<CopyOffer> offer) { error = offer.value().open_error(); });
  scheduler_.run_for(1ms);
  EXPECT_EQ(error, "it lacks old payloads");
}

}  // namespace
}  // namespace sitelog::replication
