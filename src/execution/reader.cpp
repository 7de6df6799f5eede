#include "execution/reader.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "execution/error_lines.h"
#include "execution/limits.h"
#include "execution/log_page.h"
#include "ledger/execute.h"

namespace sitelog::execution {
namespace {

using Outcome = Request::Outcome;

constexpr std::size_t kMaxRetainedReadSetBytes = 1 * kMiB;
constexpr std::int64_t kMaxAwaitedLogTimeUs = 500'000;  // LOG.POSITION does not wait for a later time.

ReadStatus fail_read(Request& request, std::string_view error_line) {
  request.refuse(Outcome::kFailed, error_line);
  return ReadStatus::kDone;
}

ReadStatus refuse_position(Request& request, Position position) {
  return fail_read(request, fmt::format("BADPOSITION position {} is not in this cluster's history",
                                        format_position(position)));
}

// `reason` is sent if there is no other node to name. A node's address means nothing to a gateway's client.
ReadStatus redirect_read(Request& request, const consensus::ServingState& state, std::string_view reason) {
  request.names_primary = !state.is_primary && !state.primary_client_address.empty() && !request.is_forwarded;
  request.refuse(Outcome::kRedirected, request.names_primary ? "REDIRECT " + state.primary_client_address
                                                             : fmt::format("TRYAGAIN {}", reason));
  return ReadStatus::kDone;
}

// Another node may have an intact store, but none has this scan's snapshot.
void refuse_scan_page(Request& request, const consensus::ServingState& state, const Error& error) {
  const std::uint64_t cursor = request.read->scan->cursor;
  if (error.code == ErrorCode::kOther) {
    fail_read(request, error.message);
  } else if (cursor == 0) {
    redirect_read(request, state, error.message);
  } else {
    request.refuse(Outcome::kUnknownCursor,
                   fmt::format("ERR cursor {} has expired, because this node cannot read its snapshot ({}); "
                               "start again at 0",
                               cursor, error.message));
  }
}

// Returns why the cluster may have commits that will not reach this node, or an empty string.
std::string_view get_stale_reason(const StateSnapshot& state) {
  if (state.is_core_blocked) return "its core thread is blocked";
  return state.serving->stale_reason;
}

ReadStatus redirect_stale_read(Request& request, const StateSnapshot& state) {
  return redirect_read(request, *state.serving,
                       fmt::format("this node may be behind: {}", get_stale_reason(state)));
}

bool is_replayed_standby(const consensus::ServingState& state) {
  return !state.is_primary && state.ack_level == AckLevel::kReplayed;
}

// Another process may have registered under this node's name, and acknowledge writes that this one lacks.
bool may_miss_replayed_writes(const StateSnapshot& state) {
  return is_replayed_standby(*state.serving) && !get_stale_reason(state).empty();
}

ReadStatus start_wait(Request& request, const StateSnapshot& state, ReadState::Wait wait) {
  wait.state_version = state.version;
  request.read->wait = wait;
  return ReadStatus::kWaiting;
}

// A transfer that is found can never change, so any committed state is fresh enough to report it.
bool is_transfer_lookup(const Request& request) {
  return !request.is_exec && request.kind == Request::Kind::kRead &&
         request.steps.front().command.kind == ledger::CommandKind::kTransferGet;
}

bool is_scan_continuation(const ReadState& read) { return read.scan && read.scan->cursor != 0; }

// Returns false if the replies of an EXEC exceed kMaxReplyBytes. The load has limited a lone MGET's values.
bool execute_steps(Request& request, const store::ReadSet& keys) {
  store::ReadSet::Index key_index = 0;
  for (Step& step : request.steps) {
    if (step.kind != Step::Kind::kCommand) continue;
    step.reply = ledger::execute_read(step.command, keys, key_index);
    key_index += step.command.get_key_count();
  }
  request.position = keys.get_position();
  return !request.is_exec || request.count_reply_bytes() <= kMaxReplyBytes;
}

Lsn find_uncommitted_lsn(const store::ReadSet& keys) {
  Lsn lsn;
  for (store::ReadSet::Index index = 0; index < keys.get_key_count(); ++index) {
    lsn = std::max(lsn, keys.get_uncommitted_lsn(index));
  }
  return lsn;
}

// Makes the request move to a bulk thread, whose workers are few enough to bound the memory of large replies.
ReadStatus defer_large_read(Request& request) {
  request.is_large = true;
  return ReadStatus::kWouldBlock;
}

// Makes the request move to the archive's workers, so that a slow archive delays no other read.
ReadStatus defer_archive_read(Request& request) {
  request.may_read_archive = true;
  return ReadStatus::kWouldBlock;
}

// Returns this thread's empty ReadSet.
store::ReadSet& get_scratch_keys() {
  thread_local store::ReadSet keys;
  if (keys.get_byte_count() > kMaxRetainedReadSetBytes) std::exchange(keys, {});
  keys.clear();
  return keys;
}

}  // namespace

ReadStatus Reader::attempt_read(Request& request, const StateSnapshot& state, store::IoMode mode) const {
  if (request.kind == Request::Kind::kLoadPayloads) return load_payloads(request, state, mode);
  if (request.kind == Request::Kind::kWatch) {
    // Later reads see at least this LSN, so any write that they miss aborts the EXEC.
    request.watches.front()->lsn = database_.get_visible_lsn();
    resp::Writer(request.reply).write_ok();
    return ReadStatus::kDone;
  }

  ReadState& read = *request.read;
  read.wait.reset();
  // A scan's snapshot was readable at its first page, and no other node has it.
  if (is_scan_continuation(read) && !read.after_position) return read_scan(request, state, mode);
  if (!state.serving->is_readable) {
    return redirect_read(request, *state.serving, "this node is starting or catching up and serves no reads");
  }
  // Otherwise: INCR gets UNKNOWN, the client's next GET misses it, and it commits afterwards.
  if (database_.get_visible_lsn() < read.undecided_position.lsn &&
      state.serving->history.check_position(read.undecided_position) != consensus::History::Validity::kVoid) {
    if (state.serving->is_primary)
      return start_wait(request, state, {.visible_lsn = read.undecided_position.lsn});
    return redirect_read(request, *state.serving, "an earlier write of this connection is undecided");
  }
  if (read.min_position != Position{}) {
    if (const auto status = await_position(request, state, read.min_position)) {
      if (*status == ReadStatus::kDone) request.outcome = Outcome::kVoidPosition;
      return *status;
    }
  }
  if (read.after_position) {
    if (const auto status = await_client_position(request, state, *read.after_position)) return *status;
  }
  if (read.log_read) return read_log(request, state, mode);
  if (read.history) return read_history(request, state, mode);
  if (read.position_time_us) return read_position_at_time(request, state, mode);
  return read.scan ? read_scan(request, state, mode) : read_keys(request, state, mode);
}

bool Reader::is_wait_over(const ReadState& read, const StateSnapshot& state) const {
  const ReadState::Wait& wait = *read.wait;
  return wait.state_version != state.version || database_.get_visible_lsn() >= wait.visible_lsn ||
         (wait.is_for_barrier && published_state_.get_completed_ticket() >= read.barrier_ticket);
}

void Reader::expire_read(Request& request, const StateSnapshot& state) const {
  const ReadState::Wait& wait = *request.read->wait;
  if (wait.is_for_new_records && request.read->log_read->is_block_unlimited) {
    redirect_read(request, *state.serving, "this node stopped waiting before a transaction arrived");
  } else if (wait.is_for_new_records) {
    resp::Writer(request.reply).write_array_header(0);
    request.position = request.read->log_read->position;
  } else {
    redirect_read(request, *state.serving,
                  wait.is_for_barrier
                      ? "this node could not confirm within read_timeout that it is the primary"
                      : "this node's committed state was not fresh enough within read_timeout");
  }
}

bool Reader::needs_latest_state(const Request& request) {
  const ReadState& read = *request.read;
  return !read.after_position && !read.log_read && !is_scan_continuation(read) &&
         !is_transfer_lookup(request);
}

// On a `replayed` standby, a read of keys awaits only the writes of those keys.
bool Reader::has_latest_position(const Request& request, const consensus::ServingState& state) {
  return needs_latest_state(request) && (!is_replayed_standby(state) || request.has_position_step());
}

bool Reader::needs_barrier(const Request& request, const consensus::ServingState& state) {
  return state.is_primary && needs_latest_state(request);
}

std::optional<ReadStatus> Reader::await_position(Request& request, const StateSnapshot& state,
                                                 Position position) const {
  using Validity = consensus::History::Validity;
  const consensus::History& history = state.serving->history;
  const Validity validity = history.check_position(position);
  const bool is_beyond_primary_log = state.serving->is_primary && validity == Validity::kValid &&
                                     position.lsn > database_.get_replayed_lsn();
  if (validity == Validity::kVoid || is_beyond_primary_log) return refuse_position(request, position);
  // An epoch that `history` does not know yet may have voided `position` and reused its LSN.
  const Position visible = database_.get_visible_position();
  if (validity == Validity::kFuture || visible.epoch > history.get_last_epoch()) {
    return start_wait(request, state, {});
  }
  if (visible.lsn < position.lsn && !is_mutated("read_before_position"))
    return start_wait(request, state, {.visible_lsn = position.lsn});
  return std::nullopt;
}

// A barrier proves that no later epoch had confirmed anything when the request arrived. It may have completed
// in an epoch that `state` does not know yet.
std::optional<ReadStatus> Reader::await_client_position(Request& request, const StateSnapshot& state,
                                                        Position position) const {
  if (state.serving->is_primary && position.epoch > state.serving->history.get_last_epoch()) {
    if (published_state_.get_completed_ticket() < request.read->barrier_ticket)
      return start_wait(request, state, {.is_for_barrier = true});
    if (published_state_.is_current(state)) return refuse_position(request, position);
  }
  return await_position(request, state, position);
}

// If this returns true, the state that is read afterwards is as fresh as the client asked.
bool Reader::has_latest_state(const ReadState& read, const consensus::ServingState& state) const {
  if (read.after_position) return true;
  if (!state.is_primary) return read.allows_standby;
  return (published_state_.get_completed_ticket() >= read.barrier_ticket ||
          is_mutated("read_before_barrier")) &&
         database_.get_visible_lsn() >= state.history.get_last_start_lsn();
}

ReadStatus Reader::await_latest_state(Request& request, const StateSnapshot& state) const {
  const consensus::ServingState& serving = *state.serving;
  if (!serving.is_primary) {
    return redirect_read(request, serving, "this node is not the primary, and no primary is known");
  }
  const Lsn start_lsn = serving.history.get_last_start_lsn();
  if (database_.get_visible_lsn() < start_lsn) return start_wait(request, state, {.visible_lsn = start_lsn});
  return start_wait(request, state, {.is_for_barrier = true});
}

// A standby acknowledges log before it replays it, and a clause at a lower level, or an earlier epoch's rule,
// counts that. The end of its log bounds its acknowledgements at every level.
Lsn Reader::get_max_acked_lsn(const consensus::ServingState& state) const {
  const bool counts_all_levels = is_replayed_standby(state) && !is_mutated("bound_reads_by_replayed_log");
  return std::max(state.inherited_lsn, counts_all_levels ? log_.get_end_lsn() : database_.get_replayed_lsn());
}

// This standby's acknowledgement may already have confirmed a write that it does not know to be committed, or
// has not replayed since its restart. Only the write that the first attempt met is awaited, or a hot key
// could never be read. A new epoch may void that write.
std::optional<ReadStatus> Reader::await_replayed_write(Request& request, const StateSnapshot& state,
                                                       Lsn visible_lsn, Lsn write_lsn) {
  const consensus::ServingState& serving = *state.serving;
  const consensus::History& history = serving.history;
  if (serving.is_primary) return std::nullopt;
  // At another level, the node may still have acknowledged earlier epochs at `replayed`.
  if (serving.ack_level != AckLevel::kReplayed) write_lsn = std::min(write_lsn, history.get_last_start_lsn());
  std::optional<Position>& first_write = request.read->replayed_write;
  if (!first_write) first_write = {history.get_last_epoch(), write_lsn};
  const Lsn awaited_lsn = std::min({write_lsn, first_write->lsn, history.get_cut_lsn(first_write->epoch)});
  if (visible_lsn >= awaited_lsn) return std::nullopt;
  return start_wait(request, state, {.visible_lsn = awaited_lsn});
}

ReadStatus Reader::read_keys(Request& request, const StateSnapshot& state, store::IoMode mode) const {
  const bool is_latest = has_latest_state(*request.read, *state.serving);
  if (!is_latest && !is_transfer_lookup(request)) return await_latest_state(request, state);

  // Until then, the tail does not show which keys the acknowledged log changes.
  const Lsn acked_lsn = get_max_acked_lsn(*state.serving);
  const bool is_acked_log_replayed = database_.get_replayed_lsn() >= acked_lsn;
  const bool can_be_large = mode == store::IoMode::kBlocking && request.is_on_bulk_worker;
  store::ReadSet large_keys;  // No thread retains its memory.
  store::ReadSet& keys = can_be_large ? large_keys : get_scratch_keys();
  request.add_keys(keys);
  keys.set_max_value_bytes(can_be_large ? kMaxReplyBytes : kMaxSmallRequestBytes);
  const Result<store::LoadStatus> status = database_.read(keys, mode);
  if (status == store::LoadStatus::kTooLarge)
    return can_be_large ? fail_read(request, format_reply_limit_error()) : defer_large_read(request);
  if (status == store::LoadStatus::kWouldBlock) return ReadStatus::kWouldBlock;
  if (!status) return redirect_read(request, *state.serving, status.error().message);
  if (!is_latest && !keys.get_version(0).value) return await_latest_state(request, state);
  if (!is_transfer_lookup(request) || !keys.get_version(0).value) {
    if (may_miss_replayed_writes(state)) return redirect_stale_read(request, state);
    // Every write changes the position.
    const bool is_limited_to_keys = is_acked_log_replayed && !request.has_position_step();
    const Lsn write_lsn = is_limited_to_keys ? find_uncommitted_lsn(keys) : get_max_acked_lsn(*state.serving);
    if (const auto wait = await_replayed_write(request, state, keys.get_position().lsn, write_lsn);
        wait && !is_mutated("read_before_replayed_write"))
      return *wait;
  }
  if (!execute_steps(request, keys)) return fail_read(request, format_reply_limit_error());
  return load_payloads(request, state, mode);
}

ReadStatus Reader::load_payloads(Request& request, const StateSnapshot& state, store::IoMode mode) const {
  std::size_t remaining_bytes = kMaxSmallRequestBytes;
  const bool is_too_large = mode == store::IoMode::kBlocking && !request.is_on_bulk_worker &&
                            request.count_reply_bytes() > kMaxSmallRequestBytes;
  for (Step& step : request.steps) {
    const ledger::RowReply* const row = step.reply.get_missing_payload();
    if (row == nullptr) continue;
    const auto expand_bytes = [&](std::optional<std::string> bytes) -> Result<std::optional<std::string>> {
      if (!bytes || !row->payload_hash || !row->payload_hash->is_compressed()) return bytes;
      return ledger::expand_payload(*bytes, *row->payload_hash, dictionaries_.make_finder(mode));
    };
    if (mode == store::IoMode::kNonBlocking) {
      std::optional<std::string> bytes;
      request.is_large |= row->get_payload_size() > remaining_bytes;
      if (row->get_payload_size() <= remaining_bytes)
        bytes = expand_bytes(database_.read_cached_payload(row->reference)).value_or(std::nullopt);
      if (!bytes) return ReadStatus::kWouldBlock;
      remaining_bytes -= bytes->size();
      step.reply.set_payload(std::move(bytes));
      continue;
    }
    if (is_too_large) return defer_large_read(request);
    const CommittedLog log(log_, archived_log_, request.may_read_archive);
    auto bytes = log.read_payload(database_, row->reference).and_then(expand_bytes);
    if (log.needs_archive()) return defer_archive_read(request);
    // A transaction that has committed must not be repeated, so only this step of it fails.
    const bool can_repeat = request.kind != Request::Kind::kLoadPayloads || !request.is_exec;
    if (!bytes && can_repeat) return report_missing_log(request, state, {bytes.error().message});
    if (bytes && !*bytes) {
      const auto expiry = database_.read_payload_expiry(mode);
      request.expiry_position = expiry ? expiry->value().position : database_.get_visible_position();
    }
    step.reply.set_payload(std::move(bytes));
  }
  return ReadStatus::kDone;
}

std::optional<ReadStatus> Reader::await_whole_state(Request& request, const StateSnapshot& state) const {
  if (!has_latest_state(*request.read, *state.serving)) return await_latest_state(request, state);
  if (may_miss_replayed_writes(state)) return redirect_stale_read(request, state);
  const Lsn acked_lsn = get_max_acked_lsn(*state.serving);
  return await_replayed_write(request, state, database_.get_visible_lsn(), acked_lsn);
}

ReadStatus Reader::read_history(Request& request, const StateSnapshot& state, store::IoMode mode) const {
  const ledger::HistoryQuery& query = *request.read->history;
  for (const std::optional<Position>& position : {query.after, query.until}) {
    if (const auto status = position ? await_client_position(request, state, *position) : std::nullopt)
      return *status;
  }
  if (const auto status = query.until ? std::nullopt : await_whole_state(request, state)) return *status;
  if (mode == store::IoMode::kNonBlocking) return ReadStatus::kWouldBlock;
  resp::Writer writer(request.reply, request.version);
  const Result<Position> position = ledger::answer_history_query(database_, query, writer);
  if (!position && position.error().code != ErrorCode::kOther)
    return redirect_read(request, *state.serving, position.error().message);
  if (!position) return fail_read(request, position.error().message);
  request.position = *position;
  return ReadStatus::kDone;
}

ReadStatus Reader::read_position_at_time(Request& request, const StateSnapshot& state,
                                         store::IoMode mode) const {
  if (mode == store::IoMode::kNonBlocking) return ReadStatus::kWouldBlock;
  const consensus::ServingState& serving = *state.serving;
  const std::int64_t time_us = *request.read->position_time_us;
  const Lsn visible_lsn = database_.get_visible_lsn();
  const CommittedLog log(log_, archived_log_, request.may_read_archive);
  const auto position = find_position_at_time(log, time_us, visible_lsn);
  if (log.needs_archive()) return defer_archive_read(request);
  if (!position) return fail_log_read(request, state, position.error());
  if (*position) {
    request.position = **position;
    resp::Writer(request.reply).write_position(request.position);
    return ReadStatus::kDone;
  }
  if (!serving.is_primary) return redirect_read(request, serving, "this node's log does not reach that time");
  // No other node could answer either, so a gateway must not hold the request.
  if (time_us - kMaxAwaitedLogTimeUs > published_state_.estimate_log_time_us(request.read->attempt_time))
    return fail_read(request, fmt::format("TRYAGAIN log time has not passed {} yet", time_us));
  published_state_.request_frame();
  return start_wait(request, state, {.visible_lsn = visible_lsn + 1});
}

ReadStatus Reader::read_scan(Request& request, const StateSnapshot& state, store::IoMode mode) const {
  if (!is_scan_continuation(*request.read)) {
    if (const auto status = await_whole_state(request, state)) return *status;
  }
  if (mode == store::IoMode::kNonBlocking) return ReadStatus::kWouldBlock;
  write_scan_page(request, *state.serving);
  return ReadStatus::kDone;
}

void Reader::write_scan_page(Request& request, const consensus::ServingState& state) const {
  const ledger::ScanRequest& scan = *request.read->scan;
  const TimePoint now = std::chrono::steady_clock::now();
  const std::optional<ScanCursors::Continuation> start =
      scan.cursor == 0 ? ScanCursors::Continuation{scan.space, database_.create_snapshot(scan.space)}
                       : scan_cursors_.find_cursor(scan.cursor, now);
  if (!start || start->space != scan.space) {
    return request.refuse(
        Outcome::kUnknownCursor,
        fmt::format("ERR cursor {} has expired or is not from this node; start again at 0", scan.cursor));
  }
  const store::Snapshot& snapshot = *start->snapshot;
  if (request.read->after_position.value_or(Position{}).lsn > snapshot.get_position().lsn) {
    return request.refuse(
        Outcome::kFailed,
        fmt::format("ERR cursor {} reads the snapshot at {}, which is older than AFTER asks", scan.cursor,
                    format_position(snapshot.get_position())));
  }

  const auto page = ledger::read_scan_page(snapshot, scan, start->start_name, request.version);
  if (!page) return refuse_scan_page(request, state, page.error());
  std::optional<std::uint64_t> next_cursor = 0;
  if (page->next_name) {
    next_cursor = scan_cursors_.add_cursor(scan.cursor, {scan.space, start->snapshot, *page->next_name}, now);
  } else {
    scan_cursors_.finish_scan(*start);
  }
  if (!next_cursor) return request.refuse(Outcome::kBusy, "BUSY too many scans are open");
  resp::Writer writer(request.reply, request.version);
  ledger::write_scan_page(writer, *page, *next_cursor);
  request.position = page->position;
}

// Invariant: any committed state from `request.position` on is fresh enough for the request, so a gateway may
// send it to a standby, which may have more of the log or an intact copy.
ReadStatus Reader::report_missing_log(Request& request, const StateSnapshot& state,
                                      const Error& error) const {
  const Position position = std::max(request.position, database_.get_visible_position());
  if (error.code == ErrorCode::kNotFound) {
    fail_read(request, error.message);
  } else {
    redirect_read(request, *state.serving, error.message);
  }
  request.lacks_log = true;
  if (request.is_forwarded) request.position = position;
  return ReadStatus::kDone;
}

ReadStatus Reader::fail_log_read(Request& request, const StateSnapshot& state, const Error& error) const {
  if (error.code == ErrorCode::kOther) return fail_read(request, error.message);
  const std::optional<ReadState::LogRead>& log_read = request.read->log_read;
  if (error.code == ErrorCode::kIo && log_read &&
      last_unreadable_lsn_.exchange(log_read->position.lsn) != log_read->position.lsn)
    spdlog::error("LOG.READ {} failed: {}", format_position(log_read->position), error.message);
  return report_missing_log(request, state, error);
}

ReadStatus Reader::read_log(Request& request, const StateSnapshot& state, store::IoMode mode) const {
  const ReadState::LogRead& log_read = *request.read->log_read;
  if (const auto status = await_client_position(request, state, log_read.position)) return *status;
  if (const auto status =
          log_read.until ? await_client_position(request, state, *log_read.until) : std::nullopt)
    return *status;
  // Otherwise: a primary that is cut off with its gateway reports the end of a log that its successor has
  // extended. A full page is the same in every later state.
  const bool can_end_log = !request.read->needs_latest_log || has_latest_state(*request.read, *state.serving);
  const Lsn acked_lsn = get_max_acked_lsn(*state.serving);
  const Lsn visible_lsn = database_.get_visible_lsn();
  LogPage page{.last_position = log_read.position};
  page.is_full = log_read.until && log_read.until->lsn <= log_read.position.lsn;
  if (visible_lsn > log_read.position.lsn && !page.is_full) {
    if (mode == store::IoMode::kNonBlocking) return ReadStatus::kWouldBlock;
    const auto expiry = database_.read_payload_expiry(mode);
    if (!expiry) return redirect_read(request, *state.serving, expiry.error().message);
    const CommittedLog log(log_, archived_log_, request.may_read_archive);
    auto result = read_log_page(log, log_read, visible_lsn, expiry->value().lsn, request.version,
                                dictionaries_.make_finder(mode));
    if (log.needs_archive()) return defer_archive_read(request);
    if (!result && !can_end_log) return await_latest_state(request, state);  // See report_missing_log.
    if (!result) {
      request.read->retained_lsn = log.find_retained_lsn(log_read.position.lsn);
      return fail_log_read(request, state, result.error());
    }
    page = std::move(*result);
    if (page.has_expired_payload) request.expiry_position = expiry->value().position;
  }
  if (!page.is_full && !can_end_log) return await_latest_state(request, state);
  // An empty page would tell the consumer that it has seen every commit.
  const bool is_at_end = page.record_count == 0 && !page.is_full;
  if (is_at_end && !get_stale_reason(state).empty()) return redirect_stale_read(request, state);
  if (is_at_end && state.serving->is_stalled)
    return redirect_read(request, *state.serving,
                         "this node is behind, and its log or replay does not advance");
  if (!page.is_full && !is_mutated("end_log_page_before_replayed_write")) {
    if (const auto wait = await_replayed_write(request, state, visible_lsn, acked_lsn)) return *wait;
  }
  if (is_at_end && log_read.block_timeout) {
    return start_wait(request, state, {.visible_lsn = visible_lsn + 1, .is_for_new_records = true});
  }
  request.reply.reserve(resp::count_number_bytes(static_cast<std::int64_t>(page.record_count)) +
                        page.records.size());
  resp::Writer(request.reply).write_array_header(page.record_count);
  request.reply += page.records;
  request.position = page.last_position;
  return ReadStatus::kDone;
}

}  // namespace sitelog::execution
