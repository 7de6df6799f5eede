#include "archive/upload/uploader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mutation.h"
#include "base/text.h"
#include "base/timing.h"

namespace sitelog::archive {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

template <class Job, class Handler>
void Uploader::run_step(Job job, Handler handle_value) {
  ++job_count_;
  host_.run_job(std::move(job), [this, handle_value, attempt_number = attempt_number_](auto result) {
    --job_count_;
    if (attempt_number != attempt_number_) return;
    if (const auto handled = std::move(result).map(handle_value); !handled) fail_attempt(handled.error());
  });
}

void Uploader::update(const Source& source, const ArchiveEntry& entry) {
  if (is_running() && (source.state->generation() != source_.state->generation() ||
                       entry.location_id() != location_id_ || entry.end().lsn() > end_.lsn()))
    stop();
  if (!is_running()) {
    location_id_ = entry.location_id();
    end_ = entry.end();
  }
  source_ = source;
  if (!scanner_ && job_count_ == 0 && host_.get_time() >= retry_time_) {
    scanner_ = std::make_shared<ObjectScanner>(find_range_from(Lsn{end_.lsn()}));
    chained_end_ = end_;
  }
  continue_scan();
}

void Uploader::stop() {
  end_attempt();
  source_ = {};
  error_.reset();
  unreadable_lsn_.reset();
}

void Uploader::add_progress(consensus::LocationReport& report) const {
  if (!is_running()) return;
  *report.mutable_end() = end_;
  report.set_generation(source_.state->generation());
  if (error_) report.set_upload_error(make_printable(error_->message));
  if (unreadable_lsn_) report.set_unreadable_lsn(unreadable_lsn_->get_offset());
}

void Uploader::end_attempt() {
  ++attempt_number_;
  scanner_.reset();
  is_scanning_ = false;
  uploaded_epoch_.reset();
  objects_.clear();
}

void Uploader::fail_attempt(const Error& error) {
  if (!error_) spdlog::warn("cannot archive to {}: {}", store_->get_url(), error.message);
  error_ = error;
  retry_time_ = host_.get_time() + kRetryDelay;
  end_attempt();
}

void Uploader::continue_scan() {
  if (!scanner_ || is_scanning_ || objects_.size() >= kMaxUploadCount) return;
  if (const std::uint64_t epoch = source_.record->epoch(); uploaded_epoch_ != epoch) {
    is_scanning_ = true;
    run_step(
        [store = store_, source = source_] { return upload_history(*store, *source.state, *source.record); },
        [this, epoch] {
          uploaded_epoch_ = epoch;
          is_scanning_ = false;
          continue_scan();
        });
  } else if (scanner_->get_next_lsn() < source_.commit_lsn) {
    is_scanning_ = true;
    run_step(
        [&log = log_, scanner = scanner_, source = source_] {
          return Result<Result<>>(tl::in_place,
                                  scanner->read_frames(log, *source.history, source.commit_lsn));
        },
        [this](const Result<>& result) { handle_scan(result); });
  }
}

void Uploader::handle_scan(const Result<>& result) {
  if (!result) return start_fill(result.error());
  is_scanning_ = false;
  unreadable_lsn_.reset();
  // An incomplete object waits for the next update, so that a job reads more than a few frames.
  if (!scanner_->is_complete()) return;
  const ArchiveState& state = *source_.state;
  add_object(
      [scanner = scanner_, branch = make_branch(state, find_branch_index(state, scanner_->get_start_lsn()))] {
        return EncodingResult{std::make_shared<EncodedLogObject>(branch.id, scanner->get_frames())};
      });
  scanner_ = std::make_shared<ObjectScanner>(find_range_from(scanner_->get_next_lsn()));
  continue_scan();
}

// A failed read has also asked for a repair of this node's log, so a retry can succeed.
void Uploader::start_fill(const Error& local_error) {
  const Lsn start_lsn = scanner_->get_start_lsn();
  const Lsn failed_lsn = scanner_->get_next_lsn();
  const std::string description =
      fmt::format("cannot read the log at LSN {}: {}", failed_lsn, local_error.message);
  if (start_lsn >= Lsn{source_.state->head().lsn()}) {
    // The objects before it finish first.
    is_scanning_ = false;
    if (!objects_.empty()) return;
    unreadable_lsn_ = failed_lsn;
    return fail_attempt({description});
  }
  const BranchId branch = make_branch(*source_.state, find_branch_index(*source_.state, start_lsn)).id;
  run_step(
      [locations = fill_locations_, state = source_.state, start_lsn, description,
       max_count = kMaxUploadCount - objects_.size()] {
        return list_source_objects(locations, *state, start_lsn, max_count)
            .map_error([&](const Error& error) {
              return Error{fmt::format("{}, and {}", description, error.message)};
            });
      },
      [this, branch](const std::vector<Lsn>& end_lsns) {
        const auto reader = std::make_shared<ArchiveReader>(fill_locations_, branch);
        for (const Lsn end_lsn : end_lsns) {
          add_object([reader, branch, end_lsn] {
            return reader->read_object(Lsn{end_lsn - Lsn{1}}).map([&](const LogObject& object) {
              return EncodingResult{std::make_shared<EncodedLogObject>(branch, object.frames),
                                    object.header.previous_chain};
            });
          });
        }
        scanner_ = std::make_shared<ObjectScanner>(find_range_from(end_lsns.back()));
        is_scanning_ = false;
        continue_scan();
      });
}

void Uploader::add_object(std::function<Result<EncodingResult>()> encode) {
  const PendingPointer pending = objects_.emplace_back(std::make_shared<PendingObject>());
  run_step(std::move(encode), [this, pending](const EncodingResult& result) {
    pending->object = result.object;
    pending->copied_chain = result.copied_chain;
    upload_encoded_objects();
  });
}

void Uploader::upload_encoded_objects() {
  for (const PendingPointer& pending : objects_) {
    if (pending->is_chained) continue;
    if (!pending->object) return;
    const LogObjectHeader& header = pending->object->get_header();
    const Sha256 previous_chain = decode_chain(chained_end_.chain());
    // Otherwise: the source has lost an object, and its copy counts as complete without it.
    if ((header.start_lsn != find_range_from(Lsn{chained_end_.lsn()}).begin ||
         pending->copied_chain.value_or(previous_chain) != previous_chain) &&
        !is_mutated("fill_across_missing_object")) {
      return fail_attempt(
          {fmt::format("the other archives lack the object after LSN {}; run: sitelog archive verify",
                       chained_end_.lsn())});
    }
    pending->object->set_previous_chain(previous_chain);
    pending->end = chained_end_ = make_end_point(header);
    pending->is_chained = true;
    run_step(
        [store = store_, location_id = location_id_, state = source_.state, counted_lsn = Lsn{end_.lsn()},
         object = std::move(pending->object)] {
          return upload_counted_object(*store, location_id, *state, counted_lsn, *object);
        },
        [this, pending] {
          pending->is_verified = true;
          advance_end();
        });
  }
}

void Uploader::advance_end() {
  for (; !objects_.empty() && objects_.front()->is_verified; objects_.pop_front()) {
    end_ = objects_.front()->end;
    if (std::exchange(error_, std::nullopt)) spdlog::info("archiving to {} has resumed", store_->get_url());
  }
  continue_scan();
}

LsnRange Uploader::find_range_from(Lsn lsn) const {
  return intersect_ranges(list_object_ranges(*source_.state), {{lsn, Lsn::max()}}).front();
}

}  // namespace sitelog::archive
