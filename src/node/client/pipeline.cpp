#include "node/client/pipeline.h"

#include <algorithm>

#include "base/text.h"
#include "frontend/link_reply.h"
#include "node/client/io_thread.h"
#include "node/client/limits.h"
#include "node/client/session.h"

namespace sitelog::node {
namespace {

using Kind = Request::Kind;
using Stage = Request::Stage;

constexpr std::size_t kMaxWorkerReadCount = 64;
constexpr std::size_t kMaxTurnRequestCount = 256;
constexpr std::size_t kMaxInlineKeyCount = 1024;
constexpr Duration kMaxRedirectDuration = std::chrono::milliseconds(300);
constexpr Duration kMaxStandbyPageDuration = std::chrono::seconds(2);

store::ReadSet::Index count_keys(const Request& request) {
  std::size_t key_count = 0;
  for (const auto& watch : request.watches) key_count += watch->keys.size();
  for (const Step& step : request.steps) key_count += step.command.get_key_count();
  return static_cast<store::ReadSet::Index>(key_count);
}

bool is_referenced(const std::unique_ptr<Request>& request) {
  return request->stage != Stage::kQueued && request->stage != Stage::kDone;
}

// No overload refuses these, so only the closing of connections can limit their memory.
bool is_charged_as_buffer(const Request& request) {
  return request.kind == Kind::kReply || request.kind == Kind::kWatch;
}

// A stock client asks the monitors again only after it has lost its connection.
bool needs_another_node(const Request& request) {
  using enum Request::Outcome;
  return request.outcome == kNoQuorum || request.outcome == kUnknown || request.outcome == kRedirected;
}

// A node whose core thread is blocked learns of no failover, so it cannot replace TRYAGAIN with REDIRECT.
bool should_close_connection(const Request& request, const StateSnapshot& state) {
  return needs_another_node(request) &&
         (state.serving->is_isolated ||
          (state.is_core_blocked && request.outcome == Request::Outcome::kRedirected &&
           !request.names_primary));
}

// True for a read that a standby refuses however fresh it is.
bool needs_primary(const ReadState& read) {
  return !read.allows_standby && !read.after_position && !read.log_read;
}

Duration get_hold_timeout(const config::Config& config) {
  return config.gateway ? config.gateway->hold_timeout : config::GatewayConfig{}.hold_timeout;
}

}  // namespace

void Pipeline::add_request(std::unique_ptr<Request> request) {
  request->client = std::bit_cast<execution::ClientHandle>(this);
  request->is_session_killed = session_.get_info().is_killed.get();
  request->arrival_time = thread_->get_time();
  if (request->read) request->read->barrier_ticket = thread_->get_context().published_state.get_next_ticket();
  byte_count_ += request->byte_count;
  Request& added = *requests_.emplace_back(std::move(request));
  if (is_charged_as_buffer(added)) {
    set_buffer_bytes(added, added.byte_count);
  } else {
    refusable_bytes_ += added.byte_count;
  }
  added.key_count = count_keys(added);
  added.is_large = added.byte_count > kMaxSmallRequestBytes ||
                   added.key_count > execution::kMaxSmallRequestKeyCount || added.kind == Kind::kScan ||
                   added.kind == Kind::kLogRead;
  if (added.is_large) large_end_index_ = requests_.size();
  if (added.kind == Kind::kWrite) {
    window_.add_write(added.byte_count, thread_->get_context().write_admission, thread_->get_time());
  } else if (added.kind == Kind::kPosition) {
    complete_position(added);
  } else if (added.read && Reader::needs_barrier(added, *thread_->get_state().serving)) {
    thread_->request_barrier(added.read->barrier_ticket);
  }
}

void Pipeline::start_new_write() {
  for (; started_count_ < requests_.size(); ++started_count_) {
    Request& request = *requests_[started_count_];
    complete_position(request);
    if (request.stage == Stage::kDone) continue;
    if (request.stage != Stage::kQueued || request.kind != Kind::kWrite) return;
    thread_->prefetch_write(request);
  }
}

void Pipeline::add_reply(std::string_view reply) {
  if (requests_.empty() || requests_.back()->kind != Kind::kReply) {
    requests_.emplace_back(std::make_unique<Request>())->byte_count = sizeof(Request);
    byte_count_ += sizeof(Request);
  }
  Request& request = *requests_.back();
  request.reply += reply;
  request.byte_count += reply.size();
  byte_count_ += reply.size();
  set_buffer_bytes(request, sizeof(Request) + request.reply.capacity());
}

void Pipeline::charge_reply(Request& request) {
  if (!is_charged_as_buffer(request)) set_buffer_bytes(request, request.count_reply_memory_bytes());
}

void Pipeline::set_buffer_bytes(Request& request, std::size_t byte_count) {
  buffer_bytes_ += byte_count - std::exchange(request.buffer_byte_count, byte_count);
}

bool Pipeline::advance_requests(std::string& output, std::size_t max_output_size) {
  bool is_paused = false;
  check_worker_deadline();
  for (std::size_t count = 0; !requests_.empty(); ++count) {
    Request& request = *requests_.front();
    complete_position(request);
    refuse_large_read(request);
    const bool is_runnable_read = request.stage == Stage::kQueued && request.kind != Kind::kWrite;
    if ((!is_runnable_read && request.stage != Stage::kDone) || defer_large_request()) break;
    is_paused = count == kMaxTurnRequestCount ||
                ((is_runnable_read || request.is_large) && output.size() > max_output_size);
    if (is_paused || (is_runnable_read && !run_first_read())) break;
    finish_request(request, output);
  }
  if (requests_.empty() && !abandoned_reads_.empty()) {  // The gateway may give the index to another client.
    position_ = {};
    has_own_position_ = false;
    can_block_ = true;
  }
  dispatch_writes();
  return is_paused;
}

// Invariant: a gateway's read is answered even if this node's disk or an archive hangs. The gateway cannot
// withdraw it, and cannot tell a LOG.READ that blocks from one that hangs.
void Pipeline::check_worker_deadline() {
  drop_returned_reads();
  if (!worker_read_) return;
  if (requests_.empty() || requests_.front()->stage != Stage::kOnWorker) return worker_read_.reset();
  const StateSnapshot& state = thread_->get_state();
  Duration timeout = get_hold_timeout(thread_->get_context().config);
  if (worker_read_->is_blocking && !state.serving->is_primary) timeout = kMaxStandbyPageDuration;
  // A write that takes the whole timeout makes the gateway close the links of all its clients.
  if (worker_read_->is_write) timeout /= 2;
  worker_read_->waits = {.deadline = worker_read_->start_time + timeout, .state_version = state.version};
  if (thread_->get_time() < worker_read_->waits.deadline) return;
  bool is_write = std::exchange(worker_read_, std::nullopt)->is_write;
  for (std::unique_ptr<Request>& request : requests_) {
    if (request->stage != Stage::kOnWorker) break;
    auto refusal = std::make_unique<Request>();
    refusal->kind = Kind::kRead;
    refusal->is_executed = std::exchange(is_write, false);  // The rest are reads.
    if (refusal->is_executed) window_.remove_write(request->byte_count);
    refusal->refuse(
        Request::Outcome::kRedirected,
        fmt::format("TRYAGAIN this node's storage did not answer within {}", format_duration(timeout)));
    abandoned_reads_.push_back(std::exchange(request, std::move(refusal)));
  }
}

void Pipeline::drop_returned_reads() {
  std::erase_if(abandoned_reads_, [this](const std::unique_ptr<Request>& request) {
    if (request->stage == Stage::kOnWorker) return false;
    release_bytes(*request);
    return true;
  });
}

void Pipeline::complete_position(Request& request) const {
  if (request.kind == Kind::kPosition) request.stage = has_own_position_ ? Stage::kDone : Stage::kQueued;
}

bool Pipeline::defer_large_request() {
  Request& request = *requests_.front();
  request.is_large = request.is_large || request.count_reply_bytes() > kMaxSmallRequestBytes;
  if (!request.is_large) return false;
  large_end_index_ = std::max<std::size_t>(large_end_index_, 1);
  return thread_->get_role() != ThreadRole::kBulk && !client_index_;
}

void Pipeline::refuse_large_read(Request& request) const {
  if (!client_index_ || !request.is_large || !request.read || request.stage != Stage::kQueued ||
      thread_->get_role() == ThreadRole::kBulk)
    return;
  request.refuse(Request::Outcome::kTooLarge, execution::kReplyWindowError);
  request.stage = Stage::kDone;
}

void Pipeline::finish_request(Request& request, std::string& output) {
  if (request.read && !request.lacks_log && request.max_reply_bytes != 0 &&
      request.count_reply_bytes() > request.max_reply_bytes)
    request.refuse(Request::Outcome::kTooLarge, execution::kReplyWindowError);
  position_ = std::max({position_, request.position, request.expiry_position});
  has_own_position_ |= request.position != Position{} &&
                       (request.is_logged || (request.read && Reader::has_latest_position(
                                                                  request, *thread_->get_state().serving)));
  if (request.outcome == Request::Outcome::kUnknown && !client_index_) {
    undecided_position_ = std::max(undecided_position_, request.unconfirmed_position);
    has_own_position_ = false;
  }
  if (request.is_large) output.reserve(output.size() + request.count_reply_bytes());
  thread_->count_reply(request);
  if (request.is_logged && request.outcome == Request::Outcome::kSucceeded) {
    const TimePoint now = thread_->get_time();
    window_.record_write(request.byte_count, now - request.arrival_time, now, thread_->get_write_sample());
  }
  if (client_index_) {
    // Later reads show at least this position, so any write that they miss aborts the EXEC.
    const Position position =
        request.kind == Kind::kWatch ? thread_->get_context().database.get_visible_position() : position_;
    const frontend::link::Reply header{.position = position,
                                       .client_index = *client_index_,
                                       .window_bytes = get_window_bytes(),
                                       .is_latest_position = has_own_position_};
    if (request.kind == Kind::kReply) {
      output += request.reply;
    } else {
      frontend::write_link_reply(output, header, request, *thread_->get_state().serving, link_level_);
    }
  } else {
    request.write_reply(output, position_);
  }
  if (!client_index_ && (track_redirects(request) || should_close_connection(request, thread_->get_state())))
    session_.start_closing();
  pop_request();
}

// A client can connect just after this node's demotion, while a monitor still names it.
bool Pipeline::track_redirects(const Request& request) {
  if (!request.read || request.kind == Kind::kPosition) return false;
  if (!request.names_primary || !needs_primary(*request.read)) {
    first_redirect_time_.reset();
    return false;
  }
  if (!first_redirect_time_) first_redirect_time_ = thread_->get_time();
  return request.arrival_time - *first_redirect_time_ >= kMaxRedirectDuration;
}

// The gateway resends a read, and treats the outcome of an executed write as unknown.
bool Pipeline::drop_large_replies() {
  const std::size_t old_buffer_bytes = buffer_bytes_;
  for (const std::unique_ptr<Request>& request : requests_) {
    if (request->stage != Stage::kDone || is_charged_as_buffer(*request) ||
        request->buffer_byte_count <= kMaxSmallRequestBytes)
      continue;
    request->steps.clear();
    std::string().swap(request->reply);
    request->refuse(Request::Outcome::kBusy, "BUSY too many reply bytes are unsent");
    charge_reply(*request);
  }
  return buffer_bytes_ < old_buffer_bytes;
}

void Pipeline::discard_requests() {
  worker_read_.reset();
  drop_returned_reads();
  while (!requests_.empty() && !is_referenced(requests_.front())) pop_request();
}

Pipeline::Usage Pipeline::get_usage() const {
  return {refusable_bytes_, buffer_bytes_, window_.is_deep(thread_->get_time()) ? 1 : 0};
}

// A shallow client may send up to the threshold and its credit, beyond which its backlog makes it deep.
std::uint32_t Pipeline::get_window_bytes() const {
  const WriteAdmission& admission = thread_->get_context().write_admission;
  return static_cast<std::uint32_t>(std::min(
      kMaxConnectionRequestBytes, window_.is_deep(thread_->get_time())
                                      ? admission.get_connection_window_bytes()
                                      : admission.get_deep_threshold_bytes() + window_.get_credit_bytes()));
}

bool Pipeline::has_referenced_request() const { return std::ranges::any_of(requests_, is_referenced); }

std::optional<WaitSummary> Pipeline::get_waits() const {
  if (worker_read_) return worker_read_->waits;
  const ReadState* read = get_waiting_read();
  return read != nullptr ? std::optional(WaitSummary::summarize_read(*read)) : std::nullopt;
}

const ReadState* Pipeline::get_waiting_read() const {
  if (requests_.empty() || requests_.front()->stage != Stage::kQueued) return nullptr;
  const ReadState* read = requests_.front()->read.get();
  return read != nullptr && read->wait ? read : nullptr;
}

void Pipeline::prepare_read(Request& request) const {
  if (!request.read) return;
  request.read->undecided_position = undecided_position_;
  request.read->attempt_time = thread_->get_time();
}

bool Pipeline::run_first_read() {
  Request& request = *requests_.front();
  prepare_read(request);
  if (request.kind == Kind::kPosition) {  // It reads no keys, and so only the node's position.
    request.kind = Kind::kRead;
    request.steps.push_back({Step::Kind::kPosition});
  }
  const Reader& reader = thread_->get_context().reader;
  const StateSnapshot& state = thread_->get_state();
  if (get_waiting_read() == nullptr || reader.is_wait_over(*request.read, state)) {
    // A worker loads many keys even from memory, so that this thread's other sessions get their turns.
    const bool is_for_worker = request.key_count > kMaxInlineKeyCount;
    const ReadStatus status = is_for_worker
                                  ? ReadStatus::kWouldBlock
                                  : reader.attempt_read(request, state, store::IoMode::kNonBlocking);
    if (status == ReadStatus::kDone) return true;
    if (status == ReadStatus::kWouldBlock) {
      refuse_large_read(request);
      if (request.stage == Stage::kDone) return true;
      if (!defer_large_request()) start_worker_reads();
      return false;
    }
  }

  ReadState& read = *request.read;
  if (!read.first_wait_time) read.first_wait_time = thread_->get_time();
  read.wait->deadline = compute_deadline(request);
  if (thread_->get_time() < read.wait->deadline) {
    if (read.wait->is_for_barrier) thread_->request_barrier(read.barrier_ticket);
    return false;
  }
  if (!read.wait->is_for_new_records) last_timeout_time_ = thread_->get_time();
  reader.expire_read(request, state);
  return true;
}

// The time that a read spent behind earlier requests does not count, unless one of them timed out: otherwise
// n pipelined reads on a stalled node would take n timeouts.
TimePoint Pipeline::compute_deadline(const Request& request) const {
  const ReadState& read = *request.read;
  if (read.wait->is_for_new_records) {
    return *read.first_wait_time + (can_block_ ? *read.log_read->block_timeout : Duration::zero());
  }
  const bool follows_timeout = request.arrival_time < last_timeout_time_;
  return (follows_timeout ? request.arrival_time : *read.first_wait_time) +
         thread_->get_context().config.timeouts.read_timeout;
}

// The reads that follow the first go along, so that a cold pipeline does not cost two wake-ups for each.
void Pipeline::start_worker_reads() {
  std::vector<Request*> reads{requests_.front().get()};
  while (reads.size() < std::min(kMaxWorkerReadCount, requests_.size()) &&
         requests_[reads.size()]->kind == Kind::kRead && !requests_[reads.size()]->is_large) {
    prepare_read(*reads.emplace_back(requests_[reads.size()].get()));
  }
  if (const Request& first = *reads.front(); client_index_) {
    const bool is_blocking =
        first.kind == Kind::kLogRead && first.read->log_read->block_timeout && !first.may_read_archive;
    worker_read_ = {thread_->get_time(), is_blocking, first.kind == Kind::kLoadPayloads};
  }
  thread_->read_on_worker(std::move(reads));
  check_worker_deadline();
}

void Pipeline::dispatch_writes() {
  for (; dispatched_count_ < started_count_; ++dispatched_count_) {
    Request& request = *requests_[dispatched_count_];
    if (request.stage == Stage::kDone) continue;
    if (request.stage != Stage::kQueued || request.kind != Kind::kWrite) return;
    thread_->execute_write(request);
  }
}

void Pipeline::release_bytes(const Request& request) {
  byte_count_ -= request.byte_count;
  buffer_bytes_ -= request.buffer_byte_count;
  if (!is_charged_as_buffer(request)) refusable_bytes_ -= request.byte_count;
}

void Pipeline::pop_request() {
  const Request& request = *requests_.front();
  release_bytes(request);
  if (request.kind == Kind::kWrite || request.kind == Kind::kLoadPayloads)
    window_.remove_write(request.byte_count);
  requests_.pop_front();
  if (started_count_ > 0) --started_count_;
  if (dispatched_count_ > 0) --dispatched_count_;
  if (large_end_index_ > 0) --large_end_index_;
}

}  // namespace sitelog::node
