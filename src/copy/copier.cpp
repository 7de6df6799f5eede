#include "copy/copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "base/timing.h"
#include "copy/checkpoint_set.h"
#include "copy/damaged_frames.h"

namespace sitelog::replication {
namespace {

constexpr std::size_t kMaxDownloadCount = 4;  // Of segments, and as many of store files.
constexpr Duration kPollInterval = 100ms;
constexpr Duration kPollTimeout = 3s;
constexpr Duration kRetryDelay = 250ms;
// A new checkpoint makes its source flush the store.
constexpr Duration kOpenRetryDelay = 1s;
constexpr Duration kRestartDuration = 5s;

bool is_valid_manifest(const CheckpointManifest& manifest, const Copier::Options& options) {
  const auto is_valid_path = [](const std::filesystem::path& path) {
    return path.parent_path() == "store" && path.has_filename() && !path.filename().native().starts_with('.');
  };
  const Result<LsnRanges> ranges = parse_ranges(manifest.log_ranges());
  const Result<LsnRanges> deferred_log = parse_ranges(manifest.deferred_log());
  if (!deferred_log || (!deferred_log->empty() &&
                        (!options.accepts_deferred_log || deferred_log->back().end > Lsn{manifest.lsn()})))
    return false;
  return manifest.checkpoint_id() != 0 && Lsn{manifest.lsn()} >= options.min_lsn && ranges &&
         contains_range(*ranges, {Lsn{manifest.lsn()}, Lsn::max()}) != options.is_for_backup &&
         std::ranges::all_of(manifest.files(), is_valid_path, &CheckpointFile::path);
}

}  // namespace

Copier::Copier(CopyClient& client, Engine& engine, const CopyDisk& disk, Options options, CopySources sources)
    : client_(client),
      disk_(disk),
      options_(std::move(options)),
      fetcher_(client.get_host(), engine, disk, options_.history_id, holders_,
               std::bind_front(&Copier::handle_download, this)),
      needs_new_checkpoint_(options_.is_for_backup),
      open_id_(client.make_id()) {
  set_sources(std::move(sources));
}

void Copier::request_stop() {
  is_stopping_ = true;
  replace_directory(nullptr);
}

bool Copier::is_stopped() {
  return is_stopping_ && job_count_ == 0 && fetcher_.is_idle() &&
         std::ranges::none_of(holders_.get_map(), [](const auto& entry) { return entry.second.is_polling; });
}

std::string Copier::get_source_name() {
  if (needs_new_checkpoint_ && new_source_ != nullptr && holders_.has_peer(new_source_->peer))
    return new_source_->peer.name();
  const bool has_source = !needs_new_checkpoint_ || (copy_ && copy_->progress.has_manifest());
  return has_source && holders_.has_peer(source_) ? source_.name() : holders_.get_assigned().peer.name();
}

void Copier::limit_log(std::uint64_t max_log_bytes) {
  needs_new_checkpoint_ |= copy_ && copy_->progress.has_manifest() && !end_lsn_ && !keeps_log() &&
                           missing_log_.front().begin - Lsn{copy_->get_manifest().lsn()} > max_log_bytes;
}

void Copier::record_error(const std::string& subject, const Error& error, bool is_local) {
  failure_detector_.record_error(error, is_local);
  last_error_ = error.message;
  if (std::exchange(logged_errors_[subject], error.message) != error.message)
    spdlog::warn("{} will be retried: {}", subject, error.message);
}

void Copier::handle_tick() {
  if (is_complete_ || is_stopping_) return;
  supervise_source();
  if (!copy_) return run_directory_job();
  start_downloads();
  update_remaining_bytes();
  supervise_checkpoint();
  for (Holder* holder : holders_.select_holders(copy_->progress)) {
    if (!holder->is_polling && get_time() - holder->poll_time >= kPollInterval) poll_holder(*holder);
  }
  finish_if_complete();
}

void Copier::replace_directory(DirectoryJob job) {
  directory_job_ = std::move(job);
  copy_.reset();
  end_lsn_.reset();
  ++generation_;
  holders_.forget_offers();
  fetcher_.cancel_downloads();
}

void Copier::run_directory_job() {
  if (job_count_ != 0 || !fetcher_.is_idle() || get_time() < directory_retry_time_) return;
  if (!directory_job_)
    directory_job_ = [this] {
      return load_copy(disk_, options_.directory, options_.history_id, keeps_log());
    };
  ++job_count_;
  client_.get_host().run_job(std::exchange(directory_job_, nullptr), [this](Result<CopyDirectory> copy) {
    --job_count_;
    directory_retry_time_ = copy ? TimePoint{} : get_time() + kOpenRetryDelay;
    if (!copy) return record_error("the copy", copy.error(), /*is_local=*/true);
    if (is_stopping_) return;
    const CheckpointManifest& manifest = copy_.emplace(std::move(*copy)).get_manifest();
    source_ = copy_->progress.source();
    const LsnRanges whole_log{{Lsn{}, Lsn::max()}};
    missing_log_ = merge_ranges(subtract_ranges(
        copy_->progress.has_manifest() ? parse_ranges(manifest.log_ranges()).value_or(whole_log) : whole_log,
        copy_->segments));
    missing_log_ = subtract_ranges(missing_log_, list_kept_log());
    // An older checkpoint might lack log that this node has acknowledged.
    needs_new_checkpoint_ |= !copy_->progress.has_manifest() || Lsn{manifest.lsn()} < options_.min_lsn;
    // An earlier process may have had no payloads in its store.
    needs_new_checkpoint_ |= !manifest.deferred_log().empty() && !options_.accepts_deferred_log;
    total_file_bytes_ = missing_file_bytes_ = 0;
    for (const CheckpointFile& file : manifest.files()) total_file_bytes_ += file.byte_count();
    file_order_.clear();
    for (const auto& [index, offset] : copy_->missing_files) {
      file_order_.push_back(index);
      missing_file_bytes_ += manifest.files(index).byte_count() - offset;
    }
    // Compaction replaces the newest files first, and until they are copied they then occupy the source's
    // disk.
    std::ranges::stable_sort(file_order_, {},
                             [&](int index) { return manifest.files(index).modification_time_ns(); });
    update_remaining_bytes();  // The owner can then pause the copy before its first download.
  });
}

// The node itself fetches the log from its end on.
LsnRanges Copier::list_kept_log() const {
  if (!keeps_log()) return {};
  const Lsn start_lsn = options_.kept_log->get_start_lsn();
  LsnRanges ranges = list_segments(*options_.kept_log, start_lsn);
  ranges.push_back({start_lsn, Lsn::max()});
  return ranges;
}

// Whether required log is missing that the checkpoint's source has passed, and that no holder offers.
bool Copier::is_log_unavailable() {
  LsnRanges ranges = missing_log_;
  Lsn end_lsn;
  for (const Holder* holder : holders_.select_holders(copy_.value().progress)) {
    if (!holder->has_poll_result) return false;
    if (!holder->offer) continue;
    ranges = subtract_ranges(ranges, holder->log_ranges);
    end_lsn = std::max(end_lsn, Lsn{holder->offer->end_lsn()});
  }
  return count_bytes(subtract_ranges(ranges, fetcher_.list_segment_downloads()), end_lsn) != 0;
}

// A backup's operator is waiting for it. A rebuild also gives its source the time for a restart, and the time
// that another source would need to repeat the store files.
void Copier::supervise_source() {
  const std::string name = get_source_name();
  Holder& source =
      holders_.get_holder(*std::ranges::find(holders_.get_sources().peers, name, &CopyPeer::name));
  const std::uint64_t complete_bytes = total_file_bytes_ - missing_file_bytes_;
  // HolderSet replaces a rebuild's source that does not answer, and the primary replaces a relay.
  const bool is_accountable = options_.is_for_backup || (source.offer && !source.offer->is_forwarding());
  const Duration repetition_time =
      estimate_copy_duration(name == source_.name() ? complete_bytes : 0, holders_.get_sources().is_awaited);
  // A loaded directory counts as one byte.
  const std::uint64_t progress_bytes =
      copy_ ? 1 + copied_bytes_ + complete_bytes + fetcher_.count_written_bytes(Lsn::max()) : 0;
  const std::optional<CopyFailure> failure = failure_detector_.detect_failure(
      {.source = name,
       .progress_bytes = progress_bytes,
       .is_waiting = is_accountable && job_count_ == 0 && !fetcher_.is_limited_locally(),
       .awaited_checkpoint_lsn = needs_new_checkpoint_ ? std::optional(options_.min_lsn) : std::nullopt,
       .extra_timeout = options_.is_for_backup ? Duration{} : kRestartDuration + repetition_time},
      get_time());
  if (!failure) return;
  failure_ = failure;
  if (failure->source.empty()) return;
  if (!options_.is_for_backup) spdlog::warn("cannot rebuild from {}: {}", name, failure->reason);
  ++source.failure_count;
  // The log comes from all holders, so another source would fail at the same frame.
  accepts_damaged_frames_ = options_.allows_damaged_log;
  needs_new_checkpoint_ = true;
  new_source_ = nullptr;
}

void Copier::supervise_checkpoint() {
  const CopyProgress& progress = copy_.value().progress;
  const bool lacks_files = !copy_->missing_files.empty();
  const bool lacks_log = progress.has_manifest() && is_log_unavailable();
  if (const Holder* holder = holders_.find_better_holder_of_checkpoint(progress)) {
    *copy_->progress.mutable_source() = holder->peer;
    source_ = holder->peer;
  }
  if (const std::optional<CopyOffer>& offer = holders_.get_holder(progress.source()).offer) {
    const bool is_lost =
        offer->has_checkpoint() ? lacks_log && !offer->is_forwarding() : lacks_log || lacks_files;
    if (is_lost && !needs_new_checkpoint_ && !offer->is_forwarding())
      failure_detector_.record_lost_checkpoint(source_.name(), get_time());
    needs_new_checkpoint_ |= is_lost;
  }
  needs_new_checkpoint_ |= (lacks_files || options_.is_for_backup) && !holders_.has_peer(progress.source());
  const std::uint64_t remaining_bytes = missing_file_bytes_ - fetcher_.count_written_bytes(Lsn{});
  // Only a source that answers can replace damaged log by a checkpoint.
  const bool needs_source =
      lacks_files || lacks_log ||
      (failure_detector_.has_log_failure(get_time()) && !is_mutated("keep_lost_source"));
  new_source_ =
      holders_.choose_new_source({progress, total_file_bytes_ - remaining_bytes, remaining_bytes,
                                  needs_source, fetcher_.is_waiting_for_store(), needs_new_checkpoint_});
  // The order of a backup's sources already considers which of them has the mirror's store files.
  if (options_.is_for_backup && !has_adopted_checkpoint_) new_source_ = &holders_.get_assigned();
}

bool Copier::have_all_sources_failed() {
  bool has_failure = false;
  for (const CopyPeer& peer : holders_.get_sources().peers) {
    const Holder& holder = holders_.get_holder(peer);
    has_failure |= holder.failure_count != 0;
    if (!holder.has_poll_result || (holder.failure_count == 0 && holder.offer &&
                                    !holder.offer->is_forwarding() && !holder.offer->lacks_intact_store()))
      return false;
  }
  return has_failure;
}

void Copier::poll_holder(Holder& holder) {
  CopyRequest request;
  *request.mutable_history_id() = options_.history_id;
  CopyPoll& poll = *request.mutable_poll();
  *poll.mutable_missing_log() = encode_ranges(missing_log_);
  poll.set_remaining_bytes(remaining_bytes_);
  poll.set_checkpoint_id(copy_.value().get_manifest().checkpoint_id());
  for (const auto& [index, offset] : copy_->missing_files) poll.add_missing_file_indexes(index);
  if (&holder == new_source_ && get_time() >= reopen_time_) {
    poll.mutable_open()->set_open_id(open_id_);
    poll.mutable_open()->set_min_lsn(options_.min_lsn.get_offset());
    poll.mutable_open()->set_is_for_backup(options_.is_for_backup);
    poll.mutable_open()->set_accepts_damaged_frames(accepts_damaged_frames_);
    poll.mutable_open()->set_accepts_deferred_log(options_.accepts_deferred_log);
  }
  holder.is_polling = true;
  holder.poll_time = get_time();
  client_.send_request(holder.peer.name(), std::move(request), kPollTimeout,
                       [this, &holder, generation = generation_](Result<CopyOffer> reply) {
                         holder.is_polling = false;
                         if (generation != generation_) return;
                         holder.has_poll_result = true;
                         holder.offer = reply ? std::optional(std::move(*reply)) : std::nullopt;
                         if (reply) return handle_offer(holder);
                         if (holder.peer.name() == get_source_name())
                           record_error(fmt::format("the copy from {}", holder.peer.name()), reply.error(),
                                        /*is_local=*/false);
                       });
}

void Copier::handle_offer(Holder& holder) {
  const CopyOffer& offer = holder.offer.value();
  holder.log_ranges = parse_ranges(offer.log_ranges()).value_or(LsnRanges{});
  if (is_finishing_) return;
  if (&holder == new_source_ && offer.has_manifest() && is_valid_manifest(offer.manifest(), options_))
    return adopt_checkpoint(holder, offer.manifest());
  if (!offer.open_error().empty() && get_time() >= open_retry_time_) {
    record_error(fmt::format("the checkpoint of {}", holder.peer.name()), {offer.open_error()},
                 /*is_local=*/false);
    open_id_ = client_.make_id();
    open_retry_time_ = get_time() + kOpenRetryDelay;
  }
  start_downloads();
}

void Copier::adopt_checkpoint(const Holder& holder, const CheckpointManifest& manifest) {
  for (const store::LsnRange range : list_damaged_frames(manifest)) {
    spdlog::error("copying the damaged log from lsn={} to lsn={}, because {} cannot repair it", range.begin,
                  range.end, holder.peer.name());
  }
  if (!options_.is_for_backup) {
    spdlog::info("rebuilding from {}, whose checkpoint is at {}", holder.peer.name(),
                 format_position(get_position(manifest)));
  }
  CopyProgress progress = copy_.value().progress;
  *progress.mutable_source() = holder.peer;
  *progress.mutable_manifest() = manifest;
  source_ = holder.peer;
  has_adopted_checkpoint_ = true;
  failure_detector_.record_new_checkpoint();
  needs_new_checkpoint_ = false;
  reopen_time_ = get_time() + kOpenRetryDelay;
  new_source_ = nullptr;
  open_id_ = client_.make_id();
  replace_directory([this, old_copy = std::move(*copy_), progress] {
    return change_checkpoint(disk_, old_copy, progress);
  });
}

void Copier::start_downloads() {
  if (!copy_ || is_finishing_) return;
  if (!needs_new_checkpoint_ && get_time() >= log_retry_time_) start_log_downloads();
  if (!needs_new_checkpoint_ && get_time() >= file_retry_time_) start_file_downloads();
  fetcher_.update_downloads();
}

void Copier::start_log_downloads() {
  for (const Holder* holder : holders_.select_holders(copy_.value().progress)) {
    const LsnRanges downloads = fetcher_.list_segment_downloads();
    if (downloads.size() >= kMaxDownloadCount) return;
    if (!holder->offer) continue;
    LsnRanges segments = intersect_ranges(parse_ranges(holder->offer->segments()).value_or(LsnRanges{}),
                                          subtract_ranges(missing_log_, downloads));
    // Copying the holder's last segment while it grows would split it into many files. But the holder can
    // have a larger segment_bytes, and `end_lsn_` is set only once at most `final_log_bytes` are missing.
    if (!end_lsn_ && !options_.is_for_backup && !holder->offer->is_forwarding() && !segments.empty() &&
        segments.back().end == Lsn{holder->offer->end_lsn()} &&
        segments.back().end - segments.back().begin <= options_.final_log_bytes) {
      segments.pop_back();
    }
    segments.resize(std::min(segments.size(), kMaxDownloadCount - downloads.size()));
    for (const store::LsnRange segment : segments) {
      if (segment.begin >= end_lsn_.value_or(Lsn::max())) break;
      const store::LsnRange part{segment.begin, std::min(segment.end, end_lsn_.value_or(Lsn::max()))};
      fetcher_.start_download(make_byte_range(part), copy_->get_segment_path(part));
    }
  }
}

// A relay completes its files in this order too, so only the next few can have become available.
void Copier::start_file_downloads() {
  const Holder& source = holders_.get_holder(copy_.value().progress.source());
  const CheckpointManifest& manifest = copy_->get_manifest();
  for (std::size_t skipped_count = 0; skipped_count < std::min(file_order_.size(), 2 * kMaxDownloadCount) &&
                                      copy_->missing_files.size() - file_order_.size() < kMaxDownloadCount;) {
    const auto entry = file_order_.end() - 1 - static_cast<std::ptrdiff_t>(skipped_count);
    const CheckpointFile& file = manifest.files(*entry);
    ByteRange range;
    range.set_checkpoint_id(manifest.checkpoint_id());
    range.set_file_index(*entry);
    range.set_offset(copy_->missing_files.at(*entry));
    range.set_byte_count(file.byte_count() - range.offset());
    if (source.has_byte(range, range.offset())) {
      file_order_.erase(entry);
      fetcher_.start_download(range, copy_->path / file.path());
    } else {
      ++skipped_count;
    }
  }
}

void Copier::handle_download(const ByteRange& range, const FileWriter::Outcome& outcome) {
  if (!copy_) return;
  const bool is_segment = range.checkpoint_id() == 0;
  if (!outcome.status) {
    (is_segment ? log_retry_time_ : file_retry_time_) = get_time() + kRetryDelay;
    const Error& error = outcome.status.error();
    const bool is_local = error.code != ErrorCode::kCorruption && error.code != ErrorCode::kNotFound;
    record_error(is_segment ? "the copy of the log" : "the copy of the store", error, is_local);
    if (is_segment && !is_local)
      handle_log_failure({Lsn{range.offset() + outcome.kept_bytes}, Lsn{range.offset() + range.byte_count()}},
                         error);
  }
  if (!is_segment) {
    missing_file_bytes_ += range.offset() - outcome.kept_bytes;
    copy_->missing_files[range.file_index()] = outcome.kept_bytes;
    if (outcome.status) {
      copied_bytes_ += range.byte_count();
      copy_->missing_files.erase(range.file_index());
    } else {
      file_order_.push_back(range.file_index());
    }
  } else if (outcome.kept_bytes != 0) {
    const store::LsnRange segment{Lsn{range.offset()}, Lsn{range.offset() + outcome.kept_bytes}};
    copy_->segments.insert(
        std::ranges::upper_bound(copy_->segments, segment.begin, {}, &store::LsnRange::begin), segment);
    copied_bytes_ += outcome.kept_bytes;
    missing_log_ = subtract_ranges(missing_log_, {segment});
  }
  start_downloads();
}

void Copier::handle_log_failure(store::LsnRange range, const Error& error) {
  failure_detector_.record_log_failure(range.begin, error, get_time());
  if (!options_.allows_damaged_log || needs_new_checkpoint_) return;
  const std::optional<CopyOffer>& offer = holders_.get_holder(source_).offer;
  // The timeout lets a source repair its log, so it ends once the source has failed to. Otherwise: each
  // checkpoint that precedes its source's verdict costs a timeout, and a chain of relays adds them up while
  // commits wait.
  if (!offer || !overlaps_range(parse_ranges(offer->unrepairable_log()).value_or(LsnRanges{}), range) ||
      is_mutated("await_failed_repair"))
    return;
  failure_detector_.record_lost_checkpoint(source_.name(), get_time());
  needs_new_checkpoint_ = accepts_damaged_frames_ = true;
}

void Copier::finish_if_complete() {
  if (needs_new_checkpoint_ || !copy_.value().missing_files.empty() || is_finishing_) return;
  const Lsn checkpoint_lsn{copy_->get_manifest().lsn()};
  if (options_.is_for_backup || keeps_log()) {
    end_lsn_ = checkpoint_lsn;
  } else if (const Lsn offered_lsn = find_offered_lsn(); offered_lsn >= checkpoint_lsn) {
    // The end moves back if the only holder that had it is lost.
    if (end_lsn_ || count_bytes(missing_log_, offered_lsn) <= options_.final_log_bytes)
      end_lsn_ = std::min(offered_lsn, end_lsn_.value_or(Lsn::max()));
  }
  if (!end_lsn_) return;
  if (!copy_->segments.empty()) end_lsn_ = std::max(*end_lsn_, copy_->segments.back().end);
  if (count_bytes(missing_log_, *end_lsn_) != 0 || !fetcher_.is_idle() || job_count_ != 0) return;

  is_finishing_ = true;
  ++job_count_;
  client_.get_host().run_job(
      [this, copy = *copy_, end_lsn = *end_lsn_] {
        return finish_copy(disk_, copy, end_lsn, options_.old_log, options_.old_store);
      },
      [this, end_lsn = *end_lsn_](const Result<>& finished) {
        --job_count_;
        is_finishing_ = is_complete_ = finished && copy_;
        if (!finished) {
          const bool is_damaged = finished.error().code == ErrorCode::kCorruption;
          record_error("the copy", finished.error(), /*is_local=*/!is_damaged);
          if (is_damaged) failure_detector_.record_lost_checkpoint(source_.name(), get_time());
          needs_new_checkpoint_ |= is_damaged;
          directory_retry_time_ = get_time() + kOpenRetryDelay;
          replace_directory(nullptr);
        } else if (copy_ && !options_.is_for_backup) {
          spdlog::info("copied {} bytes of the checkpoint at {}, and the log up to lsn={}", total_file_bytes_,
                       format_position(get_position(copy_->get_manifest())), end_lsn);
        }
      });
}

Lsn Copier::find_offered_lsn() {
  Lsn end_lsn;
  for (const Holder* holder : holders_.select_holders(copy_.value().progress)) {
    if (holder->offer) end_lsn = std::max(end_lsn, Lsn{holder->offer->end_lsn()});
  }
  return end_lsn;
}

// New log does not count while the store is incomplete, so that a stalled store is noticed.
void Copier::update_remaining_bytes() {
  const Holder& assigned = holders_.get_assigned();
  Lsn end_lsn{copy_.value().get_manifest().lsn()};
  if (copy_->missing_files.empty()) end_lsn = end_lsn_.value_or(std::max(end_lsn, find_offered_lsn()));
  const std::uint64_t missing_bytes =
      copy_->progress.has_manifest() ? missing_file_bytes_ + count_bytes(missing_log_, end_lsn) : 0;
  remaining_bytes_ = missing_bytes - std::min(missing_bytes, fetcher_.count_written_bytes(end_lsn));
  // A node that waits for its relay's next file is as far from the end as the relay.
  if (assigned.offer && assigned.offer->is_forwarding() && fetcher_.is_idle())
    remaining_bytes_ = assigned.offer->remaining_bytes();
  drain_rate_.update(remaining_bytes_, get_time());
}

}  // namespace sitelog::replication
