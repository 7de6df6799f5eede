#include <future>

#include "base/encoding.h"
#include "copy/damage_markers.h"
#include "copy/damaged_frames.h"
#include "copy/faulty_range_repairer.h"
#include "copy/log_repairer.h"
#include "node/repair/log_scrubber.h"
#include "unit/copy/fake_copy_host.h"
#include "unit/log/log_fixture.h"

namespace sitelog::node {
namespace {

using log::Frame;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr std::uint64_t kFrameBytes = 1000;
constexpr std::uint64_t kLogBytes = 100 * kFrameBytes;
constexpr std::int64_t kTimeMs = 1'000'000;

// The peer "intact" has the same log, "void" has that of another epoch, "down" has none, and "silent" never
// answers.
class LogRepairTest : public log::LogFixture, public replication::EngineHost {
 protected:
  LogRepairTest() {
    write_frames(kLogBytes / kFrameBytes, kFrameBytes);
    get_or_throw(file_system_.create_directory("data"));
    for (const char* peer : {"intact", "void", "down"})
      engine_.handle_peer_state(peer, PeerState::kConnected);
  }

  void flip_bit(std::uint64_t lsn) {
    const log::SegmentInfo segment = log_->find_segment(Lsn{lsn}).value();
    file_system_.flip_bit(segment.path, Lsn{lsn} - segment.start_lsn);
  }

  TimePoint read_clock() const override { return host_.time; }
  void set_engine_timer(TimePoint /*time*/) override {}
  void send_chunk(const std::string& peer, std::size_t flow_index, const replication::ChunkHeader& header,
                  std::span<const SharedBytes> /*parts*/) override {
    using enum replication::ChunkKind;
    if (header.kind != kSubscribe || peer == "silent") return;
    subscribed_bytes_ += header.get_byte_count();
    std::string bytes;
    for (Lsn lsn; lsn < Lsn{kLogBytes}; lsn = lsn + kFrameBytes)
      bytes += log::make_frame(lsn, kFrameBytes, Epoch{peer == "void" ? 2U : 1U}).get_bytes().get_view();
    if (peer_damage_offset_) bytes[*peer_damage_offset_] ^= 1;
    bytes.resize(std::max(header.offset, peer_log_bytes_));
    bytes = bytes.substr(header.offset, peer == "down" ? 0 : header.get_byte_count());
    replication::ChunkHeader answer = header;
    answer.kind = bytes.empty() ? kUnavailable : kData;
    answer.end_offset = header.offset + bytes.size();
    host_.steps.emplace_back(std::bind_front(&replication::Engine::handle_chunk, &engine_, peer, flow_index,
                                             SharedBytes(std::string(view_bytes(answer)) + bytes)));
    if (bytes.empty() || answer.end_offset == header.end_offset) return;
    replication::ChunkHeader remainder = header;
    remainder.offset = answer.end_offset;
    send_chunk(peer, flow_index, remainder, {});
  }

  const replication::LogRepairer::DamageMap& continue_repair() {
    host_.time += 1s;
    repairer_.value().handle_tick();
    host_.run_steps();
    return repairer_->get_damages();
  }

  void create_repairer() { repairer_.emplace(host_, engine_, *log_, context_, file_system_, "data"); }

  void restart_after_power_loss() {
    repairer_.reset();
    host_.steps.clear();
    log_.reset();
    file_system_.lose_power();
    reopen_log(Lsn{kLogBytes});
    ASSERT_THAT(log_->take_damage_reports(), IsEmpty());
    create_repairer();
  }

  std::vector<std::string> list_markers() {
    std::vector<std::string> names = get_or_throw(file_system_.list_directory("data"));
    std::erase(names, "spare-damage-marker");
    return names;
  }

  // Returns the number of repaired segments.
  std::uint64_t repair_log() {
    create_repairer();
    continue_repair();
    return repairer_->get_repaired_segment_count();
  }

  std::uint64_t peer_log_bytes_ = kLogBytes;
  std::optional<std::uint64_t> peer_damage_offset_;
  std::uint64_t subscribed_bytes_ = 0;
  replication::FakeCopyHost host_;
  replication::Engine engine_{*this, kMiB, /*seed=*/0};
  replication::RepairContext context_{
      {}, [](const Frame& frame) { return frame.get_epoch() == Epoch{1}; }, {{"intact"}}};
  std::optional<replication::LogRepairer> repairer_;
};

TEST_F(LogRepairTest, EveryFailedReadIsReported) {
  flip_bit(40'500);
  const auto expect_report = [&](bool has_succeeded) {
    EXPECT_FALSE(has_succeeded);
    EXPECT_THAT(log_->take_damage_reports(), ElementsAre(log_->find_segment(Lsn{40'500})->start_lsn));
  };
  expect_report(log_->read_frames(Lsn{40'000}, kMiB).has_value());
  expect_report(log_->find_frame(Lsn{41'500}).has_value());
  expect_report(log_->compute_digest(Lsn{}, Lsn{kLogBytes}).has_value());
  get_or_throw(open_file(log_->find_segment(Lsn{40'500})->path)->truncate(0));
  expect_report(log_->read_bytes(Lsn{40'500}, 10).has_value());
}

TEST_F(LogRepairTest, ReadInsideAFrameIsNoDamage) {
  ASSERT_FALSE(log_->read_frames(Lsn{40'001}, kMiB));
  EXPECT_EQ(repair_log(), 0U);
  EXPECT_THAT(continue_repair(), IsEmpty());
}

// Catches: never_combine_frames
TEST_F(LogRepairTest, CopiesThatAreDamagedInDifferentSectorsAreCombined) {
  for (const bool is_peer_sector_unreadable : {false, true}) {
    peer_damage_offset_ = 40'990;
    if (is_peer_sector_unreadable) peer_log_bytes_ = 40'900;
    flip_bit(40'010);
    log_->report_damage(Lsn{40'010});
    create_repairer();
    for (int count = 0; count < 5; ++count) continue_repair();
    EXPECT_THAT(continue_repair(), IsEmpty());
    EXPECT_EQ(log_->verify_frames(Lsn{40'000}, 1), Lsn{41'000});
  }
}

TEST_F(LogRepairTest, CopiesThatAreDamagedInOneSectorRepairNothing) {
  peer_damage_offset_ = 40'101;
  flip_bit(40'100);
  log_->report_damage(Lsn{40'100});
  create_repairer();
  for (int count = 0; count < 5; ++count) continue_repair();
  EXPECT_EQ(continue_repair().begin()->second.missing_lsn, Lsn{40'000});
}

TEST_F(LogRepairTest, OnlyTheDamagedFrameIsRequestedAgain) {
  peer_damage_offset_ = 40'101;
  flip_bit(40'100);
  replication::FrameFetcher fetcher(host_, engine_, *log_, context_, Lsn{40'000},
                                    replication::Priority::kCommit, [] {});
  for (int count = 0; count < 6; ++count) {
    if (count == 3) subscribed_bytes_ = 0;
    host_.time += 2s;
    engine_.handle_tick();
    host_.run_steps();
    EXPECT_THAT(fetcher.take_frames(Lsn{kLogBytes}), IsEmpty());
  }
  EXPECT_EQ(subscribed_bytes_, 3 * kFrameBytes);
}

TEST_F(LogRepairTest, LostSegmentBeforeATrimmedGapIsRepairedUpToTheGap) {
  const std::vector<log::SegmentInfo> segments = log_->list_segments();
  const Lsn gap_lsn = segments.at(2).start_lsn;
  get_or_throw(log_->trim(segments.at(2).end_lsn, [&](Lsn start_lsn, Lsn) { return start_lsn < gap_lsn; }));
  get_or_throw(file_system_.remove_file(log_->find_segment(segments[1].start_lsn).value().path));
  reopen_log(Lsn{kLogBytes});
  log_->report_damage(segments[1].start_lsn);
  peer_log_bytes_ = gap_lsn.get_offset();
  create_repairer();
  repairer_.value().set_trim_check([&](LsnRange range) { return range.begin >= gap_lsn; });
  for (int count = 0; count < 5; ++count) continue_repair();
  EXPECT_THAT(continue_repair(), IsEmpty());
  EXPECT_EQ(log_->get_start_lsn(), segments[2].end_lsn);
  reopen_log(Lsn{kLogBytes});
  EXPECT_TRUE(log_->compute_digest(Lsn{}, gap_lsn));
  EXPECT_EQ(log_->find_segment(gap_lsn).has_value(), false);
}

TEST_F(LogRepairTest, RepairsAnyByteAndKeepsAppending) {
  for (std::uint64_t lsn = 3; lsn < kLogBytes; lsn += 499) {
    flip_bit(lsn);
    log_->report_damage(Lsn{lsn});
    ASSERT_EQ(repair_log(), 1U) << lsn;
  }
  write_frames(2, kFrameBytes);
  EXPECT_EQ(reopen_log().condition, log::LogCondition::kClean);
  expect_log_range(0, kLogBytes + 2 * kFrameBytes);
}

TEST_F(LogRepairTest, FileOfCopiedDamageIsReportedAtEachStartAndRemovedAfterTheRepair) {
  flip_bit(40'500);
  get_or_throw(file_system_.create_directory("store"));
  get_or_throw(replication::export_damaged_frames(file_system_, *log_, Lsn{40'000}, Lsn{kLogBytes}, "store"));
  const auto restart_and_list_files = [&] {
    reopen_log(Lsn{kLogBytes});
    get_or_throw(replication::report_damaged_frames(file_system_, *log_, "store"));
    return get_or_throw(file_system_.list_directory("store"));
  };
  for (int count = 0; count < 2; ++count)
    EXPECT_THAT(restart_and_list_files(), ElementsAre(::testing::EndsWith(".log.damaged")));
  ASSERT_EQ(repair_log(), 1U);
  repairer_.reset();
  EXPECT_THAT(restart_and_list_files(), IsEmpty());
  EXPECT_THAT(log_->take_damage_reports(), IsEmpty());
  expect_log_range(0, kLogBytes);
}

TEST_F(LogRepairTest, DamageIsKnownAfterEachRestartUntilItIsRepaired) {
  flip_bit(40'500);
  log_->report_damage(Lsn{40'500});
  context_.sources.holders = {"down"};
  ASSERT_EQ(repair_log(), 0U);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_after_power_loss();
    ASSERT_EQ(repairer_->get_damages().size(), 1U) << "before the first tick";
    ASSERT_EQ(continue_repair().size(), 1U);
    EXPECT_EQ(continue_repair().begin()->second.lsn, Lsn{40'000});
  }
  context_.sources.holders = {"intact"};
  EXPECT_THAT(continue_repair(), IsEmpty());
  for (int tick_count = 0; tick_count < 2; ++tick_count) continue_repair();
  EXPECT_THAT(list_markers(), IsEmpty());
  expect_log_range(0, kLogBytes);
}

TEST_F(LogRepairTest, ReportDuringAFetchSurvivesARestart) {
  engine_.handle_peer_state("silent", PeerState::kConnected);
  context_.sources.holders = {"silent"};
  for (const std::uint64_t lsn : {500, 40'500}) flip_bit(lsn);
  log_->report_damage(Lsn{500});
  repair_log();
  log_->report_damage(Lsn{40'500});
  ASSERT_EQ(continue_repair().size(), 1U) << "the fetch delays the second verification";
  restart_after_power_loss();
  EXPECT_EQ(continue_repair().size(), 2U);
}

TEST_F(LogRepairTest, MarkersOfAReplacedLogAreRemoved) {
  get_or_throw(replication::save_damage_markers(file_system_, "data", {Lsn{40'001}, Lsn{2 * kLogBytes}}));
  context_.sources.holders = {"down"};
  restart_after_power_loss();
  EXPECT_THAT(continue_repair(), IsEmpty());
  continue_repair();
  EXPECT_THAT(list_markers(), IsEmpty());
}

TEST_F(LogRepairTest, FailedSaveOfAMarkerHidesNoDamageAndIsRepeated) {
  flip_bit(40'500);
  log_->report_damage(Lsn{40'500});
  context_.sources.holders = {"down"};
  create_repairer();
  get_or_throw(file_system_.remove_directory("data"));
  ASSERT_EQ(continue_repair().size(), 1U);
  get_or_throw(file_system_.create_directory("data"));
  continue_repair();
  EXPECT_EQ(list_markers().size(), 1U);
}

TEST_F(LogRepairTest, ReportsSurviveARestartIfNoFileCanBeCreated) {
  context_.sources.holders = {"down"};
  create_repairer();
  file_system_.set_disk_full(true);
  for (const std::uint64_t lsn : {500, 40'500}) {
    flip_bit(lsn);
    log_->report_damage(Lsn{lsn});
  }
  ASSERT_EQ(continue_repair().size(), 2U);
  file_system_.set_disk_full(false);
  restart_after_power_loss();
  EXPECT_EQ(continue_repair().size(), 2U);
}

TEST_F(LogRepairTest, ReportsSurviveARestartIfNoFileCanBeCreatedOrLinked) {
  context_.sources.holders = {"down"};
  create_repairer();
  file_system_.set_disk_full(true);
  file_system_.set_link_failure(true);
  for (const std::uint64_t lsn : {500, 40'500}) {
    flip_bit(lsn);
    log_->report_damage(Lsn{lsn});
    continue_repair();
  }
  file_system_.set_disk_full(false);
  restart_after_power_loss();
  EXPECT_EQ(continue_repair().size(), 2U);
  continue_repair();
  EXPECT_EQ(list_markers().size(), 2U);
}

TEST_F(LogRepairTest, RepairDoesNotWaitForTheVerificationOfTheWholeLog) {
  write_frames(200, kFrameBytes);
  flip_bit(500);
  get_or_throw(
      file_system_.open_file("data/log.needs-repair", env::OpenMode::kCreate, env::Caching::kBuffered));
  create_repairer();
  EXPECT_FALSE(continue_repair().empty());
  EXPECT_EQ(repairer_->get_repaired_segment_count(), 1U);
  for (int count = 0; count < 20; ++count) continue_repair();
  EXPECT_THAT(repairer_->get_damages(), IsEmpty());
  EXPECT_EQ(repairer_->get_repaired_segment_count(), 1U);
  EXPECT_THAT(list_markers(), IsEmpty());
}

TEST_F(LogRepairTest, RepairsAnyUnreadableBlock) {
  for (std::uint64_t lsn = 3; lsn < kLogBytes; lsn += 1999) {
    const log::SegmentInfo segment = log_->find_segment(Lsn{lsn}).value();
    file_system_.make_block_unreadable(segment.path, Lsn{lsn} - segment.start_lsn);
    log_->report_damage(Lsn{lsn});
    ASSERT_EQ(repair_log(), 1U) << lsn;
  }
  expect_log_range(0, kLogBytes);
}

// Catches: trim_only_first_bad_frame
TEST_F(LogRepairTest, UnreadableBlockThatMembersHaveOnlyInPartIsUnrepairableAsAWhole) {
  file_system_.make_block_unreadable(log_->find_segment(Lsn{}).value().path, env::kBlockBytes);
  log_->report_damage(Lsn{});
  peer_log_bytes_ = 6'000;
  repair_log();
  for (int count = 0; count < 5; ++count) continue_repair();
  EXPECT_THAT(repairer_->list_unrepairable_lsns(Lsn{kLogBytes}), ElementsAre(Lsn{4'000}));
  EXPECT_EQ(repairer_->find_last_unrepairable_lsn(Lsn{kLogBytes}), Lsn{8'999});
  EXPECT_EQ(repairer_->find_missing_lsn(Lsn{5'000}), Lsn{6'000});
}

// Catches: skip_intact_frames
TEST_F(LogRepairTest, FramesBetweenAppliedAndLaterDamageStayVerified) {
  for (const std::uint64_t lsn : {2'500, 20'500}) flip_bit(lsn);
  log_->report_damage(Lsn{});
  context_.sources.holders = {"down"};
  create_repairer();
  repairer_->set_applied_lsn(Lsn{10'000});
  continue_repair();
  for (int count = 0; count < 6; ++count) {
    continue_repair();
    EXPECT_EQ(repairer_->find_missing_lsn(Lsn{10'000}), Lsn{20'000}) << count;
  }
}

// Catches: read_void_frames
TEST_F(LogRepairTest, VoidFramesAreDamageToEveryReadAndToTheScrubber) {
  get_or_throw(log_->truncate(Lsn{98'000}));
  write_frames(2, kFrameBytes, Epoch{2});
  log_->set_void_check(std::not_fn(context_.is_on_history), /*is_complete=*/true);
  LogScrubber(*log_, file_system_, "log/scrub", 60s).scrub_log(kTimeMs, Lsn{kLogBytes}, 2 * kLogBytes);
  EXPECT_THAT(log_->take_damage_reports(), ElementsAre(log_->find_segment(Lsn{98'000})->start_lsn));
  EXPECT_EQ(get_or_throw(log_->read_frames(Lsn{97'000}, kMiB)).size(), 1U);
  EXPECT_THAT(log::get_error_message(log_->read_frames(Lsn{98'000}, kMiB)), HasSubstr("void"));
  EXPECT_THAT(log::get_error_message(log_->find_frame(Lsn{99'500})), HasSubstr("void"));
  ASSERT_EQ(repair_log(), 1U);
  EXPECT_EQ(get_or_throw(log_->find_frame(Lsn{99'500})).get_epoch(), Epoch{1});
}

// Catches: repair_with_void_frames
TEST_F(LogRepairTest, TakesOnlyFramesOfTheHistory) {
  flip_bit(40'500);
  log_->report_damage(Lsn{40'500});
  const std::uint64_t written_bytes = file_system_.get_written_byte_count();
  context_.sources.holders = {"down", "void"};
  repair_log();
  ASSERT_EQ(continue_repair().size(), 1U);
  EXPECT_THAT(continue_repair().begin()->second.repair_error,
              HasSubstr("no reachable member has an intact copy"));
  EXPECT_EQ(continue_repair().begin()->second.lsn, Lsn{40'000});
  EXPECT_EQ(file_system_.get_written_byte_count(), written_bytes);
  EXPECT_EQ(repairer_->find_missing_lsn(Lsn{40'000}), Lsn{40'000});
  EXPECT_EQ(repairer_->find_damaged_lsn(Lsn{40'000}), Lsn{40'000});
  EXPECT_EQ(repairer_->find_damaged_lsn(Lsn{41'000}), std::nullopt) << "the start of the next frame";

  context_.sources.holders.emplace_back("intact");
  EXPECT_THAT(continue_repair(), IsEmpty());
  expect_log_range(0, kLogBytes);
}

TEST_F(LogRepairTest, ForgetsDamageThatWasTruncated) {
  flip_bit(99'500);
  log_->report_damage(Lsn{99'500});
  context_.sources.holders = {"down"};
  repair_log();
  ASSERT_EQ(continue_repair().size(), 1U);
  get_or_throw(log_->truncate(Lsn{98'000}));
  EXPECT_EQ(repairer_->find_damaged_lsn(Lsn{}), std::nullopt) << "before the next tick";
  write_frames(3, 700, Epoch{2});
  for (int retry_count = 0; retry_count < 30; ++retry_count) continue_repair();
  EXPECT_THAT(continue_repair(), IsEmpty());
}

TEST_F(LogRepairTest, FramesThatWereFetchedBeforeATruncationAreNotWritten) {
  flip_bit(99'500);
  log_->report_damage(Lsn{99'500});
  create_repairer();
  repairer_->handle_tick();
  while (subscribed_bytes_ == 0) host_.run_step();
  get_or_throw(log_->truncate(Lsn{99'000}));
  write_frames(1, kFrameBytes, Epoch{2});
  host_.run_steps();
  expect_log_range(0, kLogBytes);
}

// The repaired frame shares its last block with frames that are replaced meanwhile.
TEST_F(LogRepairTest, RepairNeverRestoresTruncatedFrames) {
  write_frames(1, 5 * kFrameBytes);
  std::future<void> replacement;
  file_system_.intercept_next_write([&] {
    replacement = std::async(std::launch::async, [&] {
      get_or_throw(log_->truncate(Lsn{kLogBytes}));
      write_frames(1, 5 * kFrameBytes, Epoch{2});
    });
    replacement.wait_for(
        std::chrono::milliseconds(200));  // Times out if the truncation waits for the repair.
  });
  get_or_throw(log_->repair_frames(std::vector{log::make_frame(Lsn{kLogBytes - kFrameBytes}, kFrameBytes)}));
  replacement.get();
  expect_log_range(0, kLogBytes + 5 * kFrameBytes);
}

TEST_F(LogRepairTest, PowerLossDuringARepairLosesNothing) {
  for (std::uint64_t operation_count = 0; operation_count < 40; ++operation_count) {
    const std::uint64_t lsn = operation_count % 2 == 0 ? 40'500 : 99'500;
    flip_bit(lsn);
    log_->report_damage(Lsn{lsn});
    file_system_.schedule_power_loss(operation_count / 2 % 8);
    try {
      repair_log();
    } catch (const test_support::SimulatedCrash&) {
    }
    log_.reset();
    file_system_.lose_power();
    ASSERT_FALSE(reopen_log(Lsn{kLogBytes}).has_lost_data()) << operation_count;
    log_->report_damage(Lsn{lsn});
    repair_log();
    expect_log_range(0, kLogBytes);
  }
}

TEST_F(LogRepairTest, OpenKeepsTheLogAfterAppliedDamage) {
  for (const std::uint64_t applied_lsn : {std::uint64_t{99'000}, kLogBytes}) {
    flip_bit(applied_lsn - 10);
    EXPECT_EQ(reopen_log(Lsn{applied_lsn}).condition, log::LogCondition::kClean);
    EXPECT_EQ(repair_log(), 1U);
    expect_log_range(0, kLogBytes);
  }
  write_frames(1, kFrameBytes);  // It repeats the repaired block.
  expect_log_range(0, kLogBytes + kFrameBytes);
}

TEST_F(LogRepairTest, OpenStillReportsALogThatIsTooShort) {
  EXPECT_EQ(reopen_log(Lsn{kLogBytes + kFrameBytes}).condition, log::LogCondition::kEndsBelowScanStart);
}

TEST_F(LogRepairTest, DamageThatWasNotAppliedEndsTheVerifiedLog) {
  flip_bit(40'500);
  flip_bit(45'500);
  const log::OpenReport& report = reopen_log(Lsn{42'000});
  EXPECT_EQ(report.condition, log::LogCondition::kDamaged);
  EXPECT_EQ(report.end_position.lsn, Lsn{45'000});
}

class FaultyRangeRepairTest : public LogRepairTest {
 protected:
  void start_repairer() {
    range_repairer_.reset();
    reopen_log();
    ASSERT_TRUE(log_->has_faulty_range());
    range_repairer_.emplace(
        host_, engine_, std::shared_ptr<log::Log>(log_.get(), [](log::Log*) {}), context_,
        replication::FaultyRangeRepairer::Callbacks{
            [] { return true; }, std::bind_front(&FaultyRangeRepairTest::append_frames, this)});
  }

  bool append_frames(std::span<const Frame> frames) {
    const Lsn old_end_lsn = log_->get_end_lsn();
    for (const Frame& frame : frames) {
      if (frame.get_lsn() == log_->get_end_lsn()) log_->append(frame);
    }
    get_or_throw(log_->flush());
    return log_->get_end_lsn() > old_end_lsn;
  }

  void run_ticks(int tick_count = 10) {
    for (int count = 0; count < tick_count; ++count) {
      host_.time += 1s;
      range_repairer_.value().handle_tick();
      host_.run_steps();
    }
  }

  void expect_whole_log() {
    EXPECT_FALSE(log_->has_faulty_range());
    range_repairer_.reset();
    EXPECT_FALSE(reopen_log().has_lost_data());
    expect_log_range(0, kLogBytes);
  }

  std::optional<replication::FaultyRangeRepairer> range_repairer_;
};

TEST_F(FaultyRangeRepairTest, RepairsAnyByteAndAnyUnreadableBlock) {
  for (std::uint64_t lsn = 3; lsn < kLogBytes; lsn += 1499) {
    const log::SegmentInfo segment = log_->find_segment(Lsn{lsn}).value();
    lsn % 2 == 0 ? flip_bit(lsn)
                 : file_system_.make_block_unreadable(segment.path, Lsn{lsn} - segment.start_lsn);
    ASSERT_NO_FATAL_FAILURE(start_repairer()) << lsn;
    run_ticks();
    ASSERT_EQ(log_->get_end_lsn(), Lsn{kLogBytes}) << lsn;
    range_repairer_.reset();
    get_or_throw(log_->truncate(Lsn{kLogBytes}));  // An unreadable last block hides the end.
    log_->report_damage(Lsn{lsn});
    repair_log();  // For the frames before the hole that share its block.
    repairer_.reset();
    expect_whole_log();
  }
}

// Catches: never_retry_own_read
TEST_F(FaultyRangeRepairTest, MisreadThatEndsNeedsNoMember) {
  context_.sources.holders = {"down"};
  flip_bit(40'500);
  const log::SegmentInfo segment = log_->find_segment(Lsn{40'500}).value();
  start_repairer();
  run_ticks();
  EXPECT_EQ(log_->get_end_lsn(), Lsn{40'000});
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{kLogBytes});
  EXPECT_TRUE(range_repairer_->is_blocked());

  file_system_.flip_bit(segment.path, Lsn{40'500} - segment.start_lsn);
  run_ticks();
  ASSERT_EQ(log_->get_end_lsn(), Lsn{kLogBytes});
  EXPECT_FALSE(range_repairer_->is_blocked());
  expect_whole_log();
}

TEST_F(FaultyRangeRepairTest, WaitsForAMemberWithTheFrameOfItsHistory) {
  context_.sources.holders = {"down", "void", "late"};
  flip_bit(40'500);
  start_repairer();
  run_ticks();
  EXPECT_EQ(log_->get_end_lsn(), Lsn{40'000});
  EXPECT_EQ(range_repairer_->get_damaged_lsn(), Lsn{40'000});
  engine_.handle_peer_state("late", PeerState::kConnected);
  run_ticks();
  expect_whole_log();
}

TEST_F(FaultyRangeRepairTest, ReadThatHangsDelaysNoRepair) {
  flip_bit(40'500);
  start_repairer();
  range_repairer_->handle_tick();
  ASSERT_EQ(host_.steps.size(), 1U);
  host_.steps.clear();
  run_ticks();
  expect_whole_log();
}

TEST_F(LogRepairTest, ScrubberKeepsItsRateResumesAndThenIdles) {
  flip_bit(500);
  flip_bit(90'500);
  const auto make_scrubber = [&] {
    return LogScrubber(*log_, file_system_, "log/scrub", std::chrono::seconds(60));
  };
  {
    LogScrubber scrubber = make_scrubber();
    for (int step = 0; step < 5; ++step) scrubber.scrub_log(kTimeMs, Lsn{kLogBytes}, 10 * kFrameBytes);
    EXPECT_THAT(log_->take_damage_reports(), ElementsAre(Lsn{}));
    EXPECT_EQ(scrubber.get_completed_pass_time_ms(), 0);
  }
  LogScrubber scrubber = make_scrubber();
  scrubber.scrub_log(kTimeMs + 1, Lsn{kLogBytes}, kLogBytes);
  EXPECT_THAT(log_->take_damage_reports(), ElementsAre(log_->find_segment(Lsn{90'500})->start_lsn));
  EXPECT_EQ(scrubber.get_completed_pass_time_ms(), kTimeMs);

  const auto count_io = [&] {
    return file_system_.get_read_byte_count() + file_system_.get_operation_count();
  };
  const std::uint64_t io_count = count_io();
  scrubber.scrub_log(kTimeMs + 59'999, Lsn{kLogBytes}, kLogBytes);
  EXPECT_EQ(count_io(), io_count);
  EXPECT_THAT(log_->take_damage_reports(), IsEmpty());
  scrubber.scrub_log(kTimeMs + 60'000, Lsn{kLogBytes}, kLogBytes);
  EXPECT_EQ(log_->take_damage_reports().size(), 2U);
}

}  // namespace
}  // namespace sitelog::node
