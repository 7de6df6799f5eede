#include "node/repair/store_scrubber.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/scheduling.h"
#include "base/system.h"
#include "node/repair/scrub_progress.h"
#include "store/rocksdb/store_inspection.h"
#include "store/rocksdb/store_verification.h"

namespace sitelog::node {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr int kMaxOpenAttemptCount = 3;

}  // namespace

StoreScrubber::StoreScrubber(const config::StorageConfig& config, DataDirectory& directory)
    : config_(config), directory_(directory) {
  if (config.scrub_rate != 0)
    thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

void StoreScrubber::run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "store-scrub");
  lower_thread_priority();
  ScrubProgress progress(env::get_posix_file_system(), directory_.get_path() / "store-scrub-position",
                         config_.scrub_interval);
  for (Duration delay{}; sleep_unless_stopped(delay, stop_token);) {
    delay = kPollInterval;
    if (directory_.is_store_corrupt() || !progress.has_work(get_unix_time_ms())) continue;
    const store::DataFiles files = directory_.get_store().list_data_files();
    progress.continue_pass(get_unix_time_ms(), files.empty() ? 0 : files.rbegin()->first + 1);
    const auto file = files.lower_bound(progress.get_next_position());
    if (file == files.end() || file->first >= progress.get_end_position()) {
      const Result<> verified = store::verify_store_manifest(directory_.get_path() / "store");
      if (!verified && verified.error().code == ErrorCode::kCorruption) {
        directory_.report_store_corruption(verified.error().message);
      } else if (!verified) {
        spdlog::error("the scrubber skips MANIFEST until its next pass: {}", verified.error().message);
      }
      progress.advance_pass(get_unix_time_ms(), progress.get_end_position());
    } else if (verify_file(*file, stop_token)) {
      progress.advance_pass(get_unix_time_ms(), file->first + 1);
      open_attempt_count_ = 0;
      delay = {};
    }
  }
}

bool StoreScrubber::verify_file(const store::DataFiles::value_type& file, const std::stop_token& stop_token) {
  const std::filesystem::path& path = file.second;
  bool has_read_error = false;
  const store::ScrubHooks hooks{.before_read =
                                    [&](std::uint64_t byte_count) {
                                      return sleep_unless_stopped(
                                          Duration(std::chrono::seconds(1)) *
                                              static_cast<std::int64_t>(byte_count) /
                                              static_cast<std::int64_t>(config_.scrub_rate),
                                          stop_token);
                                    },
                                .on_read_error =
                                    [&](const store::FileRange& range) {
                                      has_read_error = true;
                                      directory_.report_store_read_error(range);
                                    }};
  const Result<> result = store::verify_live_file(directory_.get_store(), file, hooks);
  if (stop_token.stop_requested()) return false;
  if (result) return true;
  if (result.error().code == ErrorCode::kCorruption) {
    directory_.report_store_corruption(result.error().message);
    return false;
  }
  // ReadErrorTracker needs a failed read to be repeated. A file that cannot be opened, as with wrong
  // permissions, may be intact: it causes no reset, and must not keep the later files from being verified.
  if (!has_read_error && ++open_attempt_count_ >= kMaxOpenAttemptCount) {
    spdlog::error("the scrubber skips {} until its next pass: {}", path.native(), result.error().message);
    return true;
  }
  spdlog::warn("cannot scrub {}: {}", path.native(), result.error().message);
  return false;
}

}  // namespace sitelog::node
