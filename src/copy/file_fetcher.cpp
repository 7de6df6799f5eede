#include "copy/file_fetcher.h"

#include <algorithm>

namespace sitelog::replication {
namespace {

constexpr std::uint64_t kWindowChunkCount = 32;

}  // namespace

void FileFetcher::start_download(const ByteRange& range, const std::filesystem::path& path,
                                 FrameCheck check) {
  const bool is_segment = range.checkpoint_id() == 0;
  Download& download = downloads_.emplace_back(
      Download{range, FileWriter(disk_, path, is_segment ? 0 : range.offset(), std::move(check))});
  download.receiver = std::make_unique<Receiver>(engine_, make_object(history_id_, range), range.offset(),
                                                 [this, &download] { advance_download(download); });
}

void FileFetcher::cancel_downloads() {
  for (Download& download : downloads_) {
    if (download.status) download.status = make_error("it was cancelled");
    advance_download(download);
  }
}

void FileFetcher::update_downloads() {
  const CopySources& copy_sources = holders_.get_sources();
  for (Download& download : downloads_) {
    Receiver& receiver = *download.receiver;
    Sources sources = holders_.find_sources(download.range, receiver.get_offset());
    if (download.is_segment() && damaged_lsn_ == Lsn{download.range.offset()} && !copy_sources.peers.empty())
      sources = {{copy_sources.peers[damaged_attempt_count_ % copy_sources.peers.size()].name()}};
    receiver.set_sources(sources);
    receiver.set_priority(copy_sources.is_awaited ? Priority::kCommit : Priority::kBackground);
    // A store file waits for its source. A segment may have been trimmed, which the next offers will show.
    if (download.is_segment() && download.status &&
        receiver.get_offset() < download.range.offset() + download.range.byte_count() &&
        (sources.holders.empty() || receiver.have_all_holders_failed())) {
      download.status = make_error(ErrorCode::kNotFound, "no peer supplies it");
    }
    advance_download(download);
  }
}

void FileFetcher::advance_download(Download& download) {
  const ByteRange& range = download.range;
  Receiver& receiver = *download.receiver;
  receiver.set_limits(
      range.offset() + range.byte_count(),
      download.status ? range.offset() + download.written_bytes + kWindowChunkCount * disk_.chunk_bytes : 0);
  if (download.has_job) return;
  if (!download.status || download.written_bytes == range.byte_count()) return close_download(download);
  if (is_paused_) return;

  std::vector<SharedBytes> parts;
  for (SharedBytes part = receiver.take_bytes(); !part.empty(); part = receiver.take_bytes()) {
    parts.push_back(std::move(part));
    if (receiver.get_offset() - range.offset() - download.written_bytes >=
        kWindowChunkCount / 4 * disk_.chunk_bytes)
      break;
  }
  if (parts.empty()) return;
  download.has_job = true;
  host_.run_job([&download, bytes = std::move(parts)] { return download.writer.append_parts(bytes); },
                [this, &download](const Result<>& written) {
                  download.has_job = false;
                  download.written_bytes = download.receiver->get_offset() - download.range.offset();
                  if (!written) download.status = written;
                  advance_download(download);
                });
}

void FileFetcher::close_download(Download& download) {
  download.has_job = true;
  host_.run_job([&download, status = download.status] { return download.writer.close_file(status); },
                [this, &download](const FileWriter::Outcome& outcome) {
                  const ByteRange range = download.range;
                  if (download.is_segment() && damaged_lsn_ == Lsn{range.offset()}) ++damaged_attempt_count_;
                  if (!outcome.status && outcome.status.error().code == ErrorCode::kCorruption) {
                    download.receiver->set_limits(0, 0);
                    download.receiver->report_damage(range.offset() + outcome.kept_bytes);
                    if (download.is_segment()) damaged_lsn_ = Lsn{range.offset() + outcome.kept_bytes};
                  }
                  downloads_.remove_if([&](const Download& entry) { return &entry == &download; });
                  on_finish_(range, outcome);
                });
}

LsnRanges FileFetcher::list_segment_downloads() const {
  LsnRanges ranges;
  for (const Download& download : downloads_) {
    const Lsn lsn{download.range.offset()};
    if (download.is_segment()) ranges.push_back({lsn, lsn + download.range.byte_count()});
  }
  std::ranges::sort(ranges, {}, &store::LsnRange::begin);
  return ranges;
}

bool FileFetcher::is_limited_locally() {
  return is_paused_ || std::ranges::any_of(downloads_, &Download::has_job) ||
         (!is_idle() && engine_.wait_for_rate_limit());
}

bool FileFetcher::is_waiting_for_store() {
  return !is_paused_ && !engine_.wait_for_rate_limit() &&
         std::ranges::any_of(downloads_, [](const Download& download) {
           return !download.is_segment() && !download.has_job;
         });
}

std::uint64_t FileFetcher::count_written_bytes(Lsn end_lsn) const {
  std::uint64_t byte_count = 0;
  for (const Download& download : downloads_)
    byte_count += std::min(download.written_bytes,
                           download.is_segment() ? end_lsn - Lsn{download.range.offset()} : UINT64_MAX);
  return byte_count;
}

}  // namespace sitelog::replication
