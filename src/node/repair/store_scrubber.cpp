#include "node/repair/store_scrubber.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "base/scheduling.h"
#include "base/system.h"
#include "node/repair/scrub_progress.h"
#include "store/rocksdb/store_verification.h"

namespace sitelog::node {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
// A file that cannot be opened, as with wrong permissions, may be intact: it is no corruption, and must not
// keep the later files from being verified.
constexpr int kMaxOpenAttemptCount = 3;
// ReadErrorTracker needs a failed read to be repeated.
constexpr int kMaxReadAttemptCount = std::numeric_limits<int>::max();
constexpr int kMaxManifestAttemptCount = 2 * ReadErrorTracker::kConfirmationDelayMs / 1000;
constexpr std::uint64_t kManifestPosition = 0;  // Every other position is a file number.

}  // namespace

StoreScrubber::StoreScrubber(const config::StorageConfig& config, DataDirectory& directory)
    : config_(config), directory_(directory) {
  if (config.scrub_rate != 0 && directory.get_storage().has_store())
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
    progress.continue_pass(get_unix_time_ms(),
                           (files.empty() ? kManifestPosition : files.rbegin()->first) + 1);
    const bool is_manifest = progress.get_next_position() == kManifestPosition;
    const auto file = files.lower_bound(progress.get_next_position());
    if (!is_manifest && (file == files.end() || file->first >= progress.get_end_position())) {
      progress.advance_pass(get_unix_time_ms(), progress.get_end_position());
    } else if (is_manifest ? verify_manifest() : verify_file(*file, stop_token)) {
      progress.advance_pass(get_unix_time_ms(), (is_manifest ? kManifestPosition : file->first) + 1);
      attempt_count_ = 0;
      delay = {};
    }
  }
}

bool StoreScrubber::verify_manifest() {
  return handle_result("MANIFEST", directory_.get_store().verify_file_list(), kMaxManifestAttemptCount);
}

bool StoreScrubber::verify_file(const store::DataFiles::value_type& file, const std::stop_token& stop_token) {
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
  return !stop_token.stop_requested() &&
         handle_result(file.second, result, has_read_error ? kMaxReadAttemptCount : kMaxOpenAttemptCount);
}

bool StoreScrubber::handle_result(const std::filesystem::path& path, const Result<>& result,
                                  int max_attempt_count) {
  if (result) return true;
  if (result.error().code == ErrorCode::kCorruption) {
    directory_.report_store_corruption(result.error().message);
    return false;
  }
  if (++attempt_count_ >= max_attempt_count) {
    spdlog::error("the scrubber skips {} until its next pass: {}", path.native(), result.error().message);
    return true;
  }
  spdlog::warn("cannot scrub {}: {}", path.native(), result.error().message);
  return false;
}

}  // namespace sitelog::node
