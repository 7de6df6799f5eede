#include "node/storage/disk_probe.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/system.h"

namespace sitelog::node {
namespace {

constexpr Duration kProbeInterval = std::chrono::milliseconds(500);
constexpr std::array kFileNames{"write-probe", "second-write-probe"};

}  // namespace

DiskProbe::DiskProbe(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                     const NodeStorage& storage)
    : file_system_(file_system),
      log_directory_(log_directory),
      storage_(storage),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

std::optional<std::uint64_t> DiskProbe::get_pending_call() const {
  const std::uint64_t call = pending_call_;
  return call == 0 ? std::nullopt : std::optional(call);
}

void DiskProbe::run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "disk-probe");
  Lsn last_flushed_lsn = storage_.get_flushed_lsn();
  bool was_failing = false;
  while (sleep_unless_stopped(kProbeInterval, stop_token)) {
    const Lsn flushed_lsn = storage_.get_flushed_lsn();
    // A full disk is a fault already, and a sync that fails for lack of space would end the process.
    if (std::exchange(last_flushed_lsn, flushed_lsn) != flushed_lsn || storage_.is_disk_full()) {
      pending_call_ = 0;
      continue;
    }
    const Result<> result = probe_disk();
    if (!result && !was_failing) spdlog::warn("cannot probe the disk: {}", result.error().message);
    was_failing = !result;
    // A file that does not open, as at the limit of descriptors, says nothing about the open log.
    if (result || !files_.front() || result.error().code == ErrorCode::kNoSpace) {
      pending_call_ = 0;
    } else {
      file_index_ = (file_index_ + 1) % files_.size();
    }
  }
}

Result<> DiskProbe::probe_disk() {
  if (pending_call_ == 0) pending_call_ = ++call_count_;
  std::shared_ptr<env::File>& file = files_.at(file_index_);
  if (!file) {
    auto opened = file_system_.open_file(log_directory_ / kFileNames.at(file_index_), env::OpenMode::kCreate,
                                         env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(opened);
    file = std::move(*opened);
  }
  alignas(env::kBlockBytes) static constexpr std::array<char, env::kBlockBytes> kBlock{};
  SITELOG_RETURN_IF_ERROR(file->write(0, {kBlock.data(), kBlock.size()}));
  pending_call_ = ++call_count_;
  file->sync();
  return {};
}

}  // namespace sitelog::node
