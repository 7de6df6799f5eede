#include "execution/sliced_write.h"

#include <algorithm>

#include "ledger/execute.h"

namespace sitelog::execution {
namespace {

ledger::Command make_slice(const ledger::Command& command, std::uint32_t begin_index,
                           std::uint32_t end_index) {
  ledger::Command slice{.kind = command.kind, .is_write = true};
  slice.keys.assign(command.keys.begin() + begin_index, command.keys.begin() + end_index);
  if (command.kind == ledger::CommandKind::kSet)
    slice.values.assign(command.values.begin() + begin_index, command.values.begin() + end_index);
  return slice;
}

}  // namespace

bool SlicedWrite::start_write(Request& request) {
  if (request.is_exec || request.slicing != Request::Slicing::kNone) return false;
  const ledger::CommandKind kind = request.steps.front().command.kind;
  if (kind != ledger::CommandKind::kSet && kind != ledger::CommandKind::kDelete) return false;
  transaction_.abort();  // The previous write may have been refused.
  executed_key_count_ = 0;
  deleted_count_ = 0;
  return hold_request(request);
}

bool SlicedWrite::hold_request(Request& request) {
  if (request.is_lone_ledger_write() && !clients_.contains(request.client)) return false;
  requests_.push_back(&request);
  clients_.insert(request.client);
  return true;
}

void SlicedWrite::run_slice(WriteQueue& queue, TimePoint now) {
  Request& request = *requests_.front();
  // Otherwise a write whose slices take longer than max_queue_delay would get BUSY at every attempt.
  request.queue_time = now;
  Step& step = request.steps.front();
  const std::uint32_t begin_index = executed_key_count_;
  executed_key_count_ = std::min(begin_index + kSliceKeyCount, request.key_count);
  ledger::Command slice = make_slice(step.command, begin_index, executed_key_count_);
  std::optional<ledger::Reply> reply =
      ledger::execute_command(slice, *request.keys, request.first_key_index + begin_index, transaction_);
  if (!reply) {
    request.slicing = Request::Slicing::kStale;
    return restore_requests(queue);
  }
  if (auto* count = std::get_if<std::int64_t>(&reply->value)) *count = deleted_count_ += *count;
  if (executed_key_count_ < request.key_count) return;
  step.reply.value = std::move(reply->value);
  request.slicing = Request::Slicing::kPrepared;
  restore_requests(queue);
}

void SlicedWrite::restore_requests(WriteQueue& queue) {
  queue.insert(queue.begin(), requests_.begin(), requests_.end());
  requests_.clear();
  clients_.clear();
}

}  // namespace sitelog::execution
