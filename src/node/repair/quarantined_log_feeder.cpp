#include "node/repair/quarantined_log_feeder.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <utility>

#include "base/system.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kBatchBytes = 8 * kMiB;
constexpr Duration kRetryDelay = std::chrono::seconds(1);  // A read error can end.
// A frame that has failed twice is read again only once nothing has extended the log for this long, because a
// restart waits for a read in progress.
constexpr Duration kGrowthTimeout = std::chrono::seconds(2);

}  // namespace

QuarantinedLogFeeder::QuarantinedLogFeeder(const std::filesystem::path& log_directory, const log::Log& log,
                                           consensus::Replica& replica, asio::io_context& core_context)
    : quarantined_log_(get_or_throw(log::QuarantinedLog::open(env::get_posix_file_system(), log_directory))),
      log_(log),
      replica_(replica),
      core_context_(core_context) {}

void QuarantinedLogFeeder::handle_tick(asio::thread_pool& read_pool) {
  if (quarantined_log_.is_empty() || is_reading_ || !replica_.can_append_quarantined_frames()) return;
  const Lsn end_lsn = log_.get_end_lsn();
  if (end_lsn == log_.get_start_lsn() || (end_lsn == failed_lsn_ && get_time() < retry_time_)) return;
  is_reading_ = true;
  const bool should_retry = end_lsn == failed_lsn_ && get_time() - first_failure_time_ >= kGrowthTimeout;
  asio::post(read_pool, [this, end_lsn, should_retry] {
    std::vector<log::Frame> frames;
    if (const auto last_frame = log_.find_frame(Lsn{end_lsn - Lsn{1}}))
      frames = quarantined_log_.read_next_frames(*last_frame, kBatchBytes, should_retry);
    asio::post(core_context_,
               std::bind_front(&QuarantinedLogFeeder::handle_frames, this, end_lsn, std::move(frames)));
  });
}

void QuarantinedLogFeeder::handle_frames(Lsn end_lsn, const std::vector<log::Frame>& frames) {
  is_reading_ = false;
  if (replica_.append_quarantined_frames(frames)) {
    if (!std::exchange(has_appended_, true)) spdlog::info("reusing quarantined log after lsn={}", end_lsn);
    return;
  }
  const TimePoint now = get_time();
  if (std::exchange(failed_lsn_, end_lsn) != end_lsn) first_failure_time_ = now;
  retry_time_ = now + kRetryDelay;
}

}  // namespace sitelog::node
