#include "simulator/simulated_clients.h"

#include "base/check.h"
#include "ledger/command.h"
#include "ledger/execute.h"
#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

using execution::Request;

execution::Step parse_request(const std::vector<std::string>& request) {
  execution::Step step;
  const auto arguments = step.copy_arguments(std::vector<std::string_view>(request.begin(), request.end()));
  step.command = get_or_throw(ledger::parse_command(*ledger::find_command_spec(request.front()), arguments));
  return step;
}

LedgerOracle::Answer get_answer(const Request& request) {
  const ledger::Reply& reply = request.steps.front().reply;
  return {request.is_logged ? request.position : reply.position, std::holds_alternative<Error>(reply.value)};
}

}  // namespace

SimulatedClients::SimulatedClients(World& world, Process& process, node::NodeStorage& storage,
                                   std::optional<consensus::Replica>& replica)
    : world_(world),
      process_(process),
      storage_(storage),
      database_(storage.get_database()),
      log_(storage.get_log()),
      replica_(replica),
      archived_log_(database_,
                    world.archives ? world.archives->list_locations() : std::vector<archive::SiteLocation>{}),
      reader_(database_, log_, published_state_, scan_cursors_, &archived_log_),
      executor_({*this, database_, *this, published_state_, world.scenario.config},
                /*frame_buffer_bytes=*/16 * kKiB) {}

void SimulatedClients::set_serving_state(std::shared_ptr<const consensus::ServingState> state) {
  executor_.set_serving_state(std::move(state));
  published_state_.refresh_snapshot(state_);
}

void SimulatedClients::schedule_run() {
  if (std::exchange(is_run_scheduled_, true)) return;
  process_.schedule_step(world_.random.draw_skewed_duration(1ms), [this] {
    is_run_scheduled_ = false;
    executor_.run(get_time());
  });
}

void SimulatedClients::handle_tick() {
  if (world_.scenario.has_reservations) executor_.handle_tick(get_time());
  if (!executor_.has_waiting_requests()) return;
  executor_.expire_replies(get_time());
  schedule_run();
}

void SimulatedClients::start_job(std::function<void()> job, std::function<void()> on_done,
                                 bool /*is_large*/) {
  job();
  process_.schedule_step(world_.random.draw_skewed_duration(10ms), [on_done, this] {
    on_done();
    executor_.run(get_time());
  });
}

void SimulatedClients::return_requests(std::size_t /*thread_index*/, std::vector<Request*>& requests) {
  for (Request* request : std::exchange(requests, {})) {
    request->adopt_result();
    request->stage = Request::Stage::kDone;
  }
}

void SimulatedClients::append_frame(log::Frame frame) {
  std::map<Position, Call*> executed_calls;
  for (Call& call : calls_) {
    if (!check_logged(call.request) || std::exchange(call.is_execution_reported, true)) continue;
    if (call.is_for_reservation_oracle) {
      world_.reservation_oracle.observe_execution(call.arguments, get_answer(call.request).is_declined,
                                                  frame.get_header().unix_time_us);
    } else {
      executed_calls[call.request.position] = &call;
    }
  }
  for (const auto& [position, call] : executed_calls)
    world_.ledger_oracle.observe_execution(state_.serving->history, call->write.value(),
                                           get_answer(call->request));
  links_.report_executions();
  replica_.value().append_frame(get_time(), std::move(frame));
}

SimulatedClients::Call& SimulatedClients::add_call(Request::Kind kind, std::vector<std::string> arguments) {
  Call& call = calls_.emplace_back();
  call.arguments = std::move(arguments);
  call.request.kind = kind;
  call.request.stage = Request::Stage::kQueued;
  if (kind == Request::Kind::kWrite || kind == Request::Kind::kRead)
    call.request.steps.push_back(parse_request(call.arguments));
  return call;
}

SimulatedClients::Call& SimulatedClients::add_read(Request::Kind kind, std::vector<std::string> arguments) {
  Call& call = add_call(kind, std::move(arguments));
  call.deadline = get_time() + world_.scenario.config.timeouts.read_timeout;
  call.request.read = std::make_unique<execution::ReadState>();
  call.request.read->barrier_ticket = published_state_.get_next_ticket();
  const Position answered_position = world_.ledger_oracle.get_answered_position();
  if (!world_.log_oracle.is_forfeited(answered_position.epoch)) {
    const auto find_acked_lsn = [&](Lsn rule::AckedLsns::*level) {
      return std::min(answered_position.lsn,
                      world_.log_oracle.find_replayed_ack_lsn(process_.get_name(), level));
    };
    call.replayed_lsn = find_acked_lsn(&rule::AckedLsns::replayed_lsn);
    if (state_.serving->ack_level == AckLevel::kReplayed)
      call.flushed_lsn = find_acked_lsn(&rule::AckedLsns::flushed_lsn);
  }
  return call;
}

// A standby that has left the level `replayed` no longer answers for log that it has only flushed.
Lsn SimulatedClients::get_promised_lsn(const Call& call) const {
  return state_.serving->ack_level == AckLevel::kReplayed ? std::max(call.replayed_lsn, call.flushed_lsn)
                                                          : call.replayed_lsn;
}

// Each reply reports the position of the whole state that it shows.
void SimulatedClients::submit_scan_and_log_read() {
  execution::ReadState& scan = *add_read(Request::Kind::kScan, {"ACCOUNT.SCAN"}).request.read;
  scan.allows_standby = true;
  scan.scan = {.space = store::KeySpace::kAccount, .row_count = kAccountCount + 1};
  add_read(Request::Kind::kLogRead, {"LOG.READ"}).request.read->log_read = {
      .position = database_.get_visible_position(), .record_count = SIZE_MAX};
}

// The delay lets newer writes leave the tail, and the epoch change, between a prefetch and its use.
void SimulatedClients::submit_to_executor(std::vector<Request*> requests) {
  const auto keys = std::make_shared<store::ReadSet>();
  for (Request* request : requests) {
    request->add_keys(*keys);
    request->keys = keys;
  }
  get_or_throw(database_.prefetch(*keys, store::IoMode::kBlocking));
  const Duration delay = world_.random.draw_percent(10) ? world_.random.draw_skewed_duration(400ms) : 0ms;
  process_.schedule_step(delay, [this, requests = std::move(requests)] {
    for (Request* request : requests) request->queue_time = get_time();
    executor_.add_requests(requests);
    schedule_run();
  });
}

void SimulatedClients::submit_writes(std::span<const Write> writes) {
  std::vector<Request*> requests;
  for (const Write& write : writes) {
    Call& call = add_call(Request::Kind::kWrite, write.make_request());
    call.write = write;
    requests.push_back(&call.request);
  }
  if (world_.scenario.has_reservations && world_.random.draw_percent(50)) {
    Call& call = add_call(Request::Kind::kWrite,
                          world_.reservation_oracle.make_request(world_.random, database_.get_log_time_us()));
    call.is_for_reservation_oracle = true;
    requests.push_back(&call.request);
  }
  submit_to_executor(std::move(requests));
  if (world_.scenario.payload_retention_bytes != 0 && world_.random.draw_percent(10)) expire_payloads();
}

void SimulatedClients::expire_payloads() {
  const Lsn expiry_lsn{database_.get_applied_position().lsn - Lsn{world_.scenario.payload_retention_bytes}};
  executor_.expire_payloads(expiry_lsn);
  if (expiry_lsn > world_.max_expiry_lsn) ++world_.statistics.expiry_count;
  world_.max_expiry_lsn = std::max(world_.max_expiry_lsn, expiry_lsn);
}

void SimulatedClients::submit_read() {
  Random& random = world_.random;
  const Position answered_position = world_.ledger_oracle.get_answered_position();
  if (random.draw_percent(25) && storage_.has_store()) {
    Call& call = add_call(Request::Kind::kWrite, {"DEL", "missing"});
    call.required_position = answered_position;
    return submit_to_executor({&call.request});
  }
  const std::size_t account_index = random.draw_index(kAccountCount);
  Call& call = add_read(Request::Kind::kRead, {"ACCOUNT.GET", std::to_string(account_index)});
  call.account_index = account_index;
  execution::ReadState& read = *call.request.read;
  read.allows_standby = !state_.serving->is_primary && random.draw_percent(50);
  if (random.draw_percent(state_.serving->is_primary ? 15 : 50)) read.after_position = answered_position;
  if (!read.allows_standby || read.after_position) call.required_position = answered_position;
  if (read.allows_standby && get_promised_lsn(call) != Lsn{}) submit_scan_and_log_read();
}

void SimulatedClients::advance_read(Request& request, TimePoint deadline) {
  const execution::ReadState& read = *request.read;
  if (!read.wait || reader_.is_wait_over(read, state_)) {
    request.may_read_archive = true;
    if (reader_.attempt_read(request, state_, store::IoMode::kBlocking) == execution::ReadStatus::kDone) {
      request.stage = Request::Stage::kDone;
    } else if (read.wait.value().is_for_barrier) {
      executor_.request_barrier(read.barrier_ticket);
      schedule_run();
    }
  } else if (get_time() >= deadline) {
    reader_.expire_read(request, state_);
    request.stage = Request::Stage::kDone;
  }
}

void SimulatedClients::release_replies() {
  links_.send_replies();
  for (auto call = calls_.begin(); call != calls_.end();) {
    if (call->request.read) advance_read(call->request, call->deadline);
    if (call->request.stage == Request::Stage::kDone) {
      check_reply(*call);
      call = calls_.erase(call);
    } else {
      ++call;
    }
  }
}

void SimulatedClients::check_reply(const Call& call) {
  const Request& request = call.request;
  const Epoch epoch = state_.serving->history.get_last_epoch();
  const bool is_excused =
      world_.log_oracle.is_forfeited(epoch) || world_.log_oracle.is_forfeited(call.required_position.epoch);
  if (request.outcome != Request::Outcome::kSucceeded) {
    CHECK_INVARIANT(!request.is_logged || request.outcome == Request::Outcome::kUnknown,
                    "a logged write was refused with {}", request.reply);
    const bool is_trimmed = request.kind == Request::Kind::kLogRead &&
                            request.read->log_read->position.lsn < log_.get_start_lsn() &&
                            request.reply.starts_with("-TRIMMED");
    const bool is_unreadable = request.kind == Request::Kind::kLogRead && world_.statistics.damage_count != 0;
    CHECK_INVARIANT(request.outcome != Request::Outcome::kFailed || is_excused || is_trimmed || is_unreadable,
                    "{} failed with {}", call.arguments.front(), request.reply);
    return;
  }
  CHECK_INVARIANT(is_excused || request.position >= call.required_position,
                  "{} saw {} after {} was confirmed", call.arguments.front(),
                  format_position(request.position), format_position(call.required_position));
  if (call.write) {
    world_.ledger_oracle.observe_answer(epoch, call.write->id, get_answer(request));
    ++world_.statistics.answer_count;
  } else if (call.is_for_reservation_oracle) {
    check_reservation_reply(call, epoch);
  } else if (request.kind == Request::Kind::kRead) {
    check_account_read(call, is_excused);
  } else if (request.read) {
    CHECK_INVARIANT(is_excused || request.position.lsn >= get_promised_lsn(call),
                    "{} saw {}, but this node acknowledged the confirmed LSN {} at replayed",
                    call.arguments.front(), format_position(request.position), get_promised_lsn(call));
  }
}

void SimulatedClients::check_reservation_reply(const Call& call, Epoch epoch) {
  world_.reservation_oracle.observe_answer(epoch, call.arguments, get_answer(call.request));
  if (call.arguments.front() != "TRANSFER.SETTLE") return;
  const auto* error = std::get_if<Error>(&call.request.steps.front().reply.value);
  if (error == nullptr) ++world_.statistics.settlement_count;
  if (error != nullptr && error->message == "DECLINED expired") ++world_.statistics.late_settlement_count;
}

bool SimulatedClients::has_due_reservation() const {
  return world_.scenario.has_reservations && state_.serving->is_primary &&
         simulator::has_due_reservation(database_, published_state_.get_log_time_us());
}

void SimulatedClients::check_account_read(const Call& call, bool is_excused) {
  const Position position = call.request.position;
  const auto* account = std::get_if<ledger::AccountReply>(&call.request.steps.front().reply.value);
  const auto balance = account != nullptr ? std::optional(account->balance) : std::nullopt;
  world_.ledger_oracle.observe_balance(state_.serving->history, position, call.account_index, balance);
  // An older state is a correct answer only if the acknowledged log leaves this balance unchanged.
  if (!is_excused && position.lsn < get_promised_lsn(call)) {
    const consensus::History& history = world_.log_oracle.get_history();
    world_.ledger_oracle.observe_balance(history, history.get_position(get_promised_lsn(call)),
                                         call.account_index, balance);
  }
  ++world_.statistics.read_count;
}

void SimulatedClients::check_write_is_stored(const Write& write, LedgerOracle::Answer answer,
                                             const std::function<bool(Lsn)>& may_be_unreadable) {
  if (write.is_account_creation()) return;
  const std::vector<std::string> arguments{"TRANSFER.GET", std::to_string(write.id)};
  const execution::Step step = parse_request(arguments);
  const ledger::Command& command = step.command;
  store::ReadSet keys;
  const auto first_index = command.add_keys(keys);
  get_or_throw(database_.read(keys, store::IoMode::kBlocking));
  const ledger::Reply reply = ledger::execute_read(command, keys, first_index);
  CHECK_INVARIANT(reply.position == answer.position, "id {} was confirmed at {}, but is stored at {}",
                  write.id, format_position(answer.position), format_position(reply.position));
  if (const ledger::RowReply* row = reply.get_missing_payload()) {
    const store::PayloadReference* const reference = &row->reference;
    const auto payload = execution::CommittedLog(log_, &archived_log_).read_payload(database_, *reference);
    if (!payload && may_be_unreadable(reference->address)) return;
    if (payload && !*payload && reference->address < world_.max_expiry_lsn) return;
    CHECK_INVARIANT(payload && *payload == write.make_request().back(), "id {} has lost its payload: {}",
                    write.id, payload ? "other bytes" : payload.error().message);
  }
}

}  // namespace sitelog::simulator
