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
    start_object(Lsn{end_.lsn()});
    chained_end_ = end_;
  }
  continue_scan();
}

void Uploader::stop() {
  end_attempt();
  source_ = {};
  error_.reset();
  unreadable_log_.reset();
}

void Uploader::add_progress(consensus::LocationReport& report) const {
  if (!is_running()) return;
  *report.mutable_end() = end_;
  report.set_generation(source_.state->generation());
  if (error_) report.set_upload_error(make_printable(error_->message));
  if (!unreadable_log_) return;
  report.set_unreadable_lsn(unreadable_log_->range.begin.get_offset());
  report.set_unreadable_end_lsn(unreadable_log_->range.end.get_offset());
  *report.mutable_surviving_objects() = unreadable_log_->surviving_objects;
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
  unreadable_log_.reset();
  // An incomplete object waits for the next update, so that a job reads more than a few frames.
  if (!scanner_->is_complete()) return;
  const ArchiveState& state = *source_.state;
  add_object(
      [scanner = scanner_, branch = make_branch(state, find_branch_index(state, scanner_->get_start_lsn()))] {
        return EncodingResult{std::make_shared<EncodedLogObject>(branch.id, scanner->get_frames())};
      });
  start_object(scanner_->get_next_lsn());
  continue_scan();
}

// A failed read has also asked for a repair of this node's log, so a retry can succeed.
void Uploader::start_fill(const Error& local_error) {
  // After an error, one object at a time shows which of them no location supplies.
  if (error_ && !objects_.empty()) {
    is_scanning_ = false;
    return;
  }
  const SourceQuery query{
      .start_lsn = scanner_->get_start_lsn(),
      .max_count = error_ ? 1 : kMaxUploadCount - objects_.size(),
      .previous_chain = error_ ? std::optional(find_next_chain(*source_.state, end_)) : std::nullopt};
  run_step([locations = fill_locations_, state = source_.state,
            query] { return Result<SourceObjects>(find_source_objects(locations, *state, query)); },
           [this, local_error](const SourceObjects& source) {
             is_scanning_ = false;
             if (!source.end_lsns.empty()) return copy_objects(source.end_lsns);
             if (!objects_.empty()) return;  // The objects before it finish first.
             const Lsn failed_lsn = scanner_->get_next_lsn();
             const Lsn end_lsn = find_next_segment_boundary(log_, failed_lsn);
             unreadable_log_ = {{failed_lsn, end_lsn <= source_.commit_lsn ? end_lsn : Lsn{}},
                                source.surviving_objects};
             const bool has_counted = end_.lsn() < source_.state->head().lsn();
             fail_attempt({fmt::format(
                 "cannot read the log at LSN {}: {}, and the archives lack the object after LSN {}{}{}",
                 failed_lsn, local_error.message, end_.lsn(), source.errors,
                 has_counted ? "; run: sitelog archive verify" : "")});
           });
}

void Uploader::copy_objects(const std::vector<Lsn>& end_lsns) {
  unreadable_log_.reset();
  const BranchId branch =
      make_branch(*source_.state, find_branch_index(*source_.state, scanner_->get_start_lsn())).id;
  const auto reader = std::make_shared<ArchiveReader>(fill_locations_, branch);
  for (const Lsn end_lsn : end_lsns) {
    add_object([reader, branch, end_lsn] {
      return reader->read_object(Lsn{end_lsn - Lsn{1}}).map([&](const LogObject& object) {
        return EncodingResult{std::make_shared<EncodedLogObject>(branch, object.frames),
                              object.header.previous_chain};
      });
    });
  }
  start_object(end_lsns.back());
  continue_scan();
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
    const Sha256 previous_chain = find_next_chain(*source_.state, chained_end_);
    // Otherwise: the source has lost an object, and its copy counts as complete without it.
    if ((header.start_lsn != find_next_object_range(*source_.state, Lsn{chained_end_.lsn()}).begin ||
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

void Uploader::start_object(Lsn lsn) {
  scanner_ = std::make_shared<ObjectScanner>(find_next_object_range(*source_.state, lsn));
}

}  // namespace sitelog::archive
