#include "node/storage/disk_probe.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/system.h"

namespace sitelog::node {
namespace {

constexpr Duration kLogProbeInterval = std::chrono::milliseconds(500);
constexpr Duration kStateProbeInterval = std::chrono::seconds(2);
constexpr std::array kFileNames{"write-probe", "second-write-probe"};
alignas(env::kBlockBytes) constexpr std::array<char, env::kBlockBytes> kBlock{};

}  // namespace

DiskProbe::DiskProbe(env::FileSystem& file_system, const std::filesystem::path& directory,
                     const NodeStorage& storage, Target target)
    : file_system_(file_system),
      directory_(directory),
      storage_(storage),
      target_(target),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

std::optional<std::uint64_t> DiskProbe::get_pending_call() const {
  const std::uint64_t call = pending_call_;
  return call == 0 ? std::nullopt : std::optional(call);
}

void DiskProbe::run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "disk-probe");
  Lsn last_flushed_lsn = storage_.get_flushed_lsn();
  bool was_failing = false;
  const bool is_log = target_ == Target::kLog;
  while (sleep_unless_stopped(is_log ? kLogProbeInterval : kStateProbeInterval, stop_token)) {
    const Lsn flushed_lsn = storage_.get_flushed_lsn();
    const bool has_flushed = std::exchange(last_flushed_lsn, flushed_lsn) != flushed_lsn;
    // A full disk is a fault already, and a sync that fails for lack of space would end the process.
    if ((is_log && has_flushed) || storage_.is_disk_full()) {
      pending_call_ = 0;
      continue;
    }
    const Result<> result = probe_disk(was_failing);
    if (!result && !was_failing) spdlog::warn("cannot probe the disk: {}", result.error().message);
    was_failing = !result;
    if (result || !is_disk_fault(result.error())) {
      pending_call_ = 0;
    } else {
      file_index_ = (file_index_ + 1) % files_.size();
    }
  }
}

bool DiskProbe::is_disk_fault(const Error& error) const {
  // The log reports a lack of space itself. Free space does not show an exceeded quota for `state`.
  if (error.code == ErrorCode::kNoSpace) return target_ == Target::kState;
  // A file that does not open, as at the limit of descriptors, says nothing about the disk.
  return std::ranges::any_of(files_, [](const auto& file) { return file != nullptr; });
}

Result<> DiskProbe::probe_disk(bool is_retry) {
  // Each call has its own number, so that three slow ones are no stall. Repeated errors count as one.
  const auto start_call = [&] {
    if (pending_call_ == 0 || !is_retry) pending_call_ = ++call_count_;
  };
  start_call();
  if (target_ == Target::kState) {
    SITELOG_RETURN_IF_ERROR(probe_allocation());
    start_call();
  }
  std::shared_ptr<env::File>& file = files_.at(file_index_);
  if (!file) {
    auto opened = file_system_.open_file(directory_ / kFileNames.at(file_index_), env::OpenMode::kCreate,
                                         env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(opened);
    file = std::move(*opened);
  }
  SITELOG_RETURN_IF_ERROR(file->write(0, {kBlock.data(), kBlock.size()}));
  if (target_ == Target::kState) {
    start_call();
    return file->try_sync();
  }
  pending_call_ = ++call_count_;
  file->sync_or_abort();
  return {};
}

// Each save of `state` allocates a file and a block, which an overwrite does not. Returns only kNoSpace.
Result<> DiskProbe::probe_allocation() {
  const std::filesystem::path path = directory_ / "write-probe.tmp";
  const Result<> result = file_system_.open_file(path, env::OpenMode::kCreate, env::Caching::kBuffered)
                              .and_then([&](const std::shared_ptr<env::File>& file) {
                                std::ignore = file_system_.remove_file(path);
                                return file->write(0, {kBlock.data(), kBlock.size()});
                              });
  return !result && result.error().code == ErrorCode::kNoSpace ? result : Result<>{};
}

}  // namespace sitelog::node
