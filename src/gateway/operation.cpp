#include "gateway/operation.h"

#include <algorithm>

#include "base/check.h"
#include "execution/limits.h"
#include "resp/request_parser.h"

namespace sitelog::gateway {
namespace {

using execution::Request;
using execution::Step;

// A linearizable read without keys.
constexpr std::string_view kProbeCommands =
    "*1\r\n$5\r\nMULTI\r\n*1\r\n$8\r\nPOSITION\r\n*1\r\n$4\r\nEXEC\r\n";

// A transaction that runs on the executor and changes nothing, whatever the key holds.
constexpr std::string_view kBarrierCommands =
    "*1\r\n$5\r\nMULTI\r\n*2\r\n$5\r\nCHECK\r\n$1\r\n-\r\n*1\r\n$4\r\nEXEC\r\n";

// A read beside the writes is not: the second execution would show a later state than the first wrote.
bool is_idempotent(const Step& step) {
  return step.kind != Step::Kind::kCommand || step.command.is_decided_by_id();
}

bool reads_values(const Step& step) {
  return step.kind == Step::Kind::kCommand &&
         (!step.command.is_write || step.command.kind == ledger::CommandKind::kTransferResolve);
}

void classify_read(const Request& request, Operation& operation) {
  const execution::ReadState& read = *request.read;
  const bool is_transfer_lookup = request.kind == Request::Kind::kRead && !request.is_exec &&
                                  request.steps.front().command.kind == ledger::CommandKind::kTransferGet;
  operation.kind =
      request.kind == Request::Kind::kPosition ? Operation::Kind::kPosition : Operation::Kind::kRead;
  // A connection's first POSITION must cover the writes of the client's earlier connections.
  operation.allows_standby = read.allows_standby && operation.kind != Operation::Kind::kPosition;
  operation.is_blocking = read.log_read && read.log_read->block_timeout;
  operation.may_need_old_log = is_transfer_lookup || read.log_read || read.position_time_us;
  operation.is_large |= request.kind == Request::Kind::kScan || read.log_read;
  if (read.scan && read.scan->cursor != 0) {
    operation.target = Operation::Target::kScanNode;
    operation.needs_min_position = false;
  } else if (operation.allows_standby || read.after_position || is_transfer_lookup) {
    // A standby answers a plain lookup only if the transfer exists. That is final, but its payload can
    // expire.
    operation.target = Operation::Target::kStandby;
  }
}

}  // namespace

Operation make_operation(Request& request, std::string commands) {
  std::size_t key_count = 0;
  for (const auto& watch : request.watches) key_count += watch->keys.size();
  for (const Step& step : request.steps) key_count += step.command.get_key_count();
  Operation operation{.stage = Operation::Stage::kQueued,
                      .version = request.version,
                      .is_large = request.byte_count > execution::kMaxSmallRequestBytes ||
                                  key_count > execution::kMaxSmallRequestKeyCount,
                      .byte_count = request.byte_count,
                      .commands = std::move(commands),
                      .watches = std::move(request.watches)};
  operation.reads_values = request.kind == Request::Kind::kScan || request.kind == Request::Kind::kLogRead ||
                           std::ranges::any_of(request.steps, reads_values);
  if (request.kind == Request::Kind::kWrite) {
    operation.kind = Operation::Kind::kWrite;
    operation.is_idempotent = operation.watches.empty() && std::ranges::all_of(request.steps, is_idempotent);
    operation.can_split =
        operation.is_idempotent && std::ranges::count(request.steps, Step::Kind::kCommand, &Step::kind) > 1;
  } else if (request.kind == Request::Kind::kWatch) {
    operation.kind = Operation::Kind::kWatch;
  } else {
    classify_read(request, operation);
  }
  return operation;
}

void convert_to_lookup(Operation& operation) {
  resp::RequestParser parser;
  SITELOG_CHECK(parser.parse_request(operation.commands).status == resp::ParseStatus::kRequest,
                "byte_count={}", operation.commands.size());
  std::string command;
  resp::Writer(command).write_string_array({"TRANSFER.GET", parser.get_arguments().back()});
  operation.commands = std::move(command);
  operation.kind = Operation::Kind::kRead;
  operation.may_have_effect = false;  // It voids only an absent id.
}

void write_request_frame(std::string& output, const link::Request& header, const Operation& operation) {
  const std::size_t offset = link::start_frame(output, header);
  if (header.watch_count > 0) {
    for (const auto& watch : operation.watches) output += view_bytes(watch->lsn);
    resp::Writer writer(output);
    for (const auto& watch : operation.watches) {
      writer.write_array_header(1 + watch->keys.size());
      writer.write_bulk_string("WATCH");
      for (const std::string& key : watch->keys) writer.write_bulk_string(key);
    }
  }
  if (operation.is_barrier) {
    output += kBarrierCommands;
  } else {
    output += operation.is_probe() ? kProbeCommands : operation.commands;
  }
  link::finish_frame(output, offset);
}

}  // namespace sitelog::gateway
