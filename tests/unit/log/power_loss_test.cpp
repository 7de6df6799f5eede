// Seeded random schedules of operations and faults, checked against a model of the log.
#include <array>

#include "log_fixture.h"

namespace sitelog::log {
namespace {

class Schedule {
 public:
  explicit Schedule(std::uint64_t seed) : random_(seed), file_system_(seed) {
    options_.segment_bytes = 1000 + draw_below(40'000);
    options_.max_write_bytes = env::kBlockBytes * (1 + draw_below(3));
    options_.cache_bytes = draw_below(20'000);
    options_.prewrite_bytes = seed % 3 * env::kBlockBytes;
  }

  // Opens the log and runs operations until a scheduled fault or the end, then destroys the log.
  void run_process() {
    const std::uint64_t operation_count = draw_below(draw_below(4) == 0 ? 15 : 150);
    can_drop_sectors_ = draw_below(3) != 0;
    if (!can_drop_sectors_) {
      file_system_.schedule_process_crash(operation_count);
    } else {
      file_system_.schedule_power_loss(operation_count);
    }
    try {
      open_and_check();
      for (int step = 0; step < 60 && !::testing::Test::HasFailure(); ++step) run_operation();
    } catch (const SimulatedCrash&) {
      ++crash_count_;
      may_have_torn_write_ |= can_drop_sectors_ && durable_lsn_ < Lsn{model_.size()};
    }
    log_.reset();
    file_system_.cancel_scheduled_faults();
    file_system_.set_disk_full(false);
  }

  // A flipped bit in any flushed frame must be reported, with the exact end.
  void check_flipped_bit_is_damage() {
    open_and_check();
    if (::testing::Test::HasFailure()) return;
    const Lsn lsn = std::max(log_->get_start_lsn(), scan_from_lsn_);
    append_frame();
    get_or_throw(log_->flush());
    const Lsn damaged_lsn = lsn + draw_below(log_->get_end_lsn() - lsn);
    const Lsn flushed_lsn = log_->get_flushed_lsn();
    const Lsn expected_end_lsn = get_or_throw(log_->find_frame(damaged_lsn)).get_lsn();
    const std::vector<SegmentInfo> segments = log_->list_segments();
    const SegmentInfo& segment = *std::ranges::upper_bound(segments, damaged_lsn, {}, &SegmentInfo::end_lsn);
    file_system_.flip_bit(segment.path, damaged_lsn - segment.start_lsn, draw_below(8));
    log_.reset();
    file_system_.lose_power();
    log_ = get_or_throw(Log::open(file_system_, "log", options_, scan_from_lsn_));
    EXPECT_EQ(log_->get_open_report().condition, LogCondition::kDamaged);
    EXPECT_EQ(log_->get_end_lsn(), expected_end_lsn);
    EXPECT_EQ(log_->get_max_end_lsn(), flushed_lsn);
  }

  unsigned get_crash_count() const { return crash_count_; }
  unsigned get_torn_count() const { return torn_count_; }
  unsigned get_faulty_range_count() const { return faulty_range_count_; }

 private:
  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }

  void open_and_check() {
    log_ = get_or_throw(Log::open(file_system_, "log", options_, scan_from_lsn_));
    const OpenReport& report = log_->get_open_report();
    const Lsn end_lsn = log_->get_end_lsn();
    torn_count_ += report.condition == LogCondition::kTornTail ? 1 : 0;
    // A write into space without the pattern can tear like damage, but only within its own range.
    ASSERT_TRUE(!log_->has_faulty_range() || may_have_torn_write_) << report.detail;
    faulty_range_count_ += log_->has_faulty_range() ? 1 : 0;
    ASSERT_LE(log_->get_max_end_lsn(), Lsn{model_.size()} + 2 * env::kBlockBytes + options_.prewrite_bytes)
        << report.detail;
    ASSERT_GE(end_lsn, durable_lsn_) << "flushed frames were lost";
    ASSERT_LE(end_lsn.get_offset(), model_.size()) << "discarded frames reappeared";
    ASSERT_LE(log_->get_start_lsn(), scan_from_lsn_);
    get_or_throw(log_->truncate(end_lsn));  // As a history does that ends there.
    get_or_throw(log_->flush());
    may_have_torn_write_ = false;
    discard_model_from(end_lsn);
    durable_lsn_ = end_lsn;
    ASSERT_TRUE(read_whole_log(*log_) == model_.substr(log_->get_start_lsn().get_offset()));
    for (const SegmentInfo& segment : log_->list_segments()) {
      const std::size_t byte_count = segment.end_lsn - segment.start_lsn;
      ASSERT_TRUE(get_or_throw(log_->read_bytes(segment.start_lsn, byte_count)).get_view() ==
                  model_.substr(segment.start_lsn.get_offset(), byte_count));
    }
    if (kept_lsn_) {
      ASSERT_TRUE(log_->read_bytes(*kept_lsn_, 1));
    }
  }

  void run_operation() {
    const std::uint64_t choice = draw_below(100);
    if (choice < 50) {
      append_frame();
    } else if (choice < 78) {
      flush_log();
    } else if (choice < 84) {
      truncate_log();
    } else if (choice < 89) {
      trim_log();
    } else if (choice < 95) {
      EXPECT_TRUE(log_->prepare_segment(/*max_spare_count=*/6) || is_disk_full_);
    } else if (choice < 99) {
      is_disk_full_ = !is_disk_full_;
    } else {
      file_system_.fail_next_sync();
      can_drop_sectors_ = true;
    }
    file_system_.set_disk_full(is_disk_full_);
  }

  // Sizes repeat, so that a stale frame would often fit after a new one.
  void append_frame() {
    constexpr std::array<std::size_t, 7> kSizes = {kMinFrameBytes, 512, 512, 1000, 4064, 4096, 20'000};
    const std::size_t size =
        draw_below(4) == 0 ? kMinFrameBytes + draw_below(3000) : kSizes.at(draw_below(kSizes.size()));
    const Lsn lsn = log_->get_end_lsn();
    const Frame frame = draw_below(8) == 0 ? make_frame_with_record(
                                                 lsn, std::string(size - kMinFrameBytes, '\0'), Epoch{epoch_})
                                           : make_frame(lsn, size, Epoch{epoch_});
    model_ += frame.get_bytes().get_view();
    boundaries_.push_back(frame.get_end_lsn());
    log_->append(frame);
  }

  void flush_log() {
    const auto completion = log_->flush();
    EXPECT_TRUE(completion ? completion->flushed_lsn == log_->get_end_lsn() : is_disk_full_);
    durable_lsn_ = log_->get_flushed_lsn();
  }

  Lsn draw_boundary_from(Lsn min_lsn) {
    const auto first = std::ranges::lower_bound(boundaries_, min_lsn);
    return first[static_cast<std::ptrdiff_t>(draw_below(boundaries_.end() - first))];
  }

  // A crash during the call may keep any part of the discarded frames.
  void truncate_log() {
    const Lsn lsn = draw_boundary_from(scan_from_lsn_);
    durable_lsn_ = std::min(durable_lsn_, lsn);
    get_or_throw(log_->truncate(lsn));
    discard_model_from(lsn);
  }

  void trim_log() {
    scan_from_lsn_ = std::min(draw_boundary_from(scan_from_lsn_), durable_lsn_);
    if (!kept_lsn_ && log_->get_start_lsn() < scan_from_lsn_) kept_lsn_ = Lsn{scan_from_lsn_ - Lsn{1}};
    get_or_throw(log_->trim(scan_from_lsn_, [this](Lsn start_lsn, Lsn end_lsn) {
      return (start_lsn <= kept_lsn_ && kept_lsn_ < end_lsn) || draw_below(4) == 0;
    }));
  }

  void discard_model_from(Lsn lsn) {
    model_.resize(lsn.get_offset());
    while (boundaries_.back() > lsn) boundaries_.pop_back();
    ++epoch_;
  }

  std::mt19937_64 random_;
  SimulatedFileSystem file_system_;
  LogOptions options_ = kSmallOptions;
  std::unique_ptr<Log> log_;

  std::string model_;  // Everything that the log may hold, from LSN 0.
  std::vector<Lsn> boundaries_{Lsn{}};
  Lsn durable_lsn_;  // Everything that it must hold.
  Lsn scan_from_lsn_;
  std::optional<Lsn> kept_lsn_;
  std::uint64_t epoch_ = 1;
  bool is_disk_full_ = false;
  bool can_drop_sectors_ = false;     // A power loss or a failed sync is scheduled.
  bool may_have_torn_write_ = false;  // One of them came while a write or a truncation was not durable.
  unsigned crash_count_ = 0;
  unsigned torn_count_ = 0;
  unsigned faulty_range_count_ = 0;
};

TEST(PowerLossTest, KeepsFlushedFramesAndNeverRevivesDiscardedOnes) {
  unsigned crash_count = 0;
  unsigned torn_count = 0;
  unsigned faulty_range_count = 0;
  for (std::uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Schedule schedule(seed);
    for (int run = 0; run < 8 && !HasFailure(); ++run) schedule.run_process();
    schedule.check_flipped_bit_is_damage();
    crash_count += schedule.get_crash_count();
    torn_count += schedule.get_torn_count();
    faulty_range_count += schedule.get_faulty_range_count();
  }
  EXPECT_GT(crash_count, 5000) << "the schedules no longer reach their faults";
  EXPECT_GT(torn_count, 500) << "the schedules no longer tear writes";
  EXPECT_LT(faulty_range_count, torn_count / 10) << "too many torn writes look like damage";
}

TEST(PowerLossTest, ChecksummedFileHasOldOrNewContentAndNeverRegresses) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SimulatedFileSystem file_system(seed);
    const std::string old_content(2000, 'o');
    const std::string new_content(3000, 'n');
    get_or_throw(env::write_checksummed_file(file_system, "state", 1, old_content));
    seed % 2 == 0 ? file_system.schedule_power_loss(seed % 7) : file_system.schedule_process_crash(seed % 7);
    bool is_complete = true;
    try {
      get_or_throw(env::write_checksummed_file(file_system, "state", 1, new_content));
      file_system.lose_power();
    } catch (const SimulatedCrash&) {
      is_complete = false;
    }
    const auto content = get_or_throw(env::read_checksummed_file(file_system, "state", 1));
    EXPECT_TRUE(content == new_content || (!is_complete && content == old_content)) << "seed=" << seed;
    file_system.lose_power();
    EXPECT_TRUE(get_or_throw(env::read_checksummed_file(file_system, "state", 1)) == content)
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace sitelog::log
