#include "frontend/interpreter.h"

#include <algorithm>

#include "execution/dictionary_cache.h"
#include "execution/error_lines.h"
#include "frontend/limits.h"
#include "frontend/link_protocol.h"
#include "ledger/arguments.h"
#include "resp/text.h"

namespace sitelog::frontend {
namespace {

using CommandKind = SessionCommand::Kind;
using execution::ReadState;
using Outcome = Request::Outcome;
using Output = Interpreter::Output;

constexpr std::size_t kDefaultLogReadCount = 100;
constexpr std::int64_t kMaxBlockMs = 365LL * 24 * 3600 * 1000;  // Also the meaning of BLOCK 0.
// The memory of a key beyond its name: its view in the command and its slot in a ReadSet.
constexpr std::size_t kKeyOverheadBytes = 128;
// The memory of a further leg while it executes. It exceeds a leg's framing in a reply, so that the limit of
// a MULTI queue also keeps the transaction's entry in LOG.READ below kMaxReplyBytes.
constexpr std::size_t kLegOverheadBytes = 64;

Output answer_error(std::string& reply, std::string_view error_line, Outcome outcome = Outcome::kFailed) {
  resp::Writer(reply).write_error(error_line);
  return {.outcome = outcome};
}

Output answer_status(std::string& reply, std::string_view status) {
  resp::Writer(reply).write_simple_string(status);
  return {};
}

std::size_t count_step_bytes(const Step& step) {
  const std::size_t further_leg_count = std::max<std::size_t>(step.command.legs.size(), 1) - 1;
  return sizeof(Step) + step.byte_count + step.command.get_key_count() * kKeyOverheadBytes +
         further_leg_count * kLegOverheadBytes;
}

// Copies the arguments out of the input buffer, which the next read overwrites.
Result<> parse_step(const ledger::CommandSpec& spec, resp::Arguments arguments, const ServerContext& context,
                    Step& step) {
  const auto copies = step.copy_arguments(arguments);
  Result<ledger::Command> command =
      context.is_gateway ? ledger::validate_command(spec, copies) : ledger::parse_command(spec, copies);
  if (!command) return tl::unexpected(std::move(command.error()));
  step.command = std::move(*command);
  return {};
}

Step make_constant_step(std::string_view reply) {
  Step step{Step::Kind::kConstant, reply.size(), std::make_shared_for_overwrite<char[]>(reply.size())};
  reply.copy(step.bytes.get(), reply.size());
  return step;
}

Result<std::int64_t> parse_log_read_number(std::string_view name, std::string_view text,
                                           std::int64_t minimum) {
  const std::optional<std::int64_t> number = resp::parse_integer(text);
  if (number && *number >= minimum) return *number;
  return make_error("ERR {} must be an integer of at least {}, got {}", name, minimum,
                    resp::quote_text(text));
}

Result<ReadState::LogRead> parse_log_read(resp::Arguments arguments) {
  const Result<Position> position = ledger::parse_position_argument(arguments[1]);
  SITELOG_RETURN_IF_ERROR(position);
  ReadState::LogRead log_read{*position, kDefaultLogReadCount};
  ledger::OptionParser options(arguments.subspan(2),
                               "LOG.READ position [COUNT n] [BLOCK ms] [UNTIL position] [NOPAYLOAD]");
  options.take_value("COUNT", [&](std::string_view text) {
    return parse_log_read_number("COUNT", text, 1).map([&](std::int64_t count) {
      log_read.record_count = static_cast<std::size_t>(count);
    });
  });
  options.take_value("BLOCK", [&](std::string_view text) {
    return parse_log_read_number("BLOCK", text, 0).map([&](std::int64_t block_ms) {
      log_read.is_block_unlimited = block_ms == 0;
      log_read.block_timeout =
          std::chrono::milliseconds(block_ms == 0 ? kMaxBlockMs : std::min(block_ms, kMaxBlockMs));
    });
  });
  options.take_position("UNTIL", log_read.until);
  options.take_flag("NOPAYLOAD", log_read.omits_payloads);
  return options.parse_options().map([&] { return log_read; });
}

}  // namespace

Interpreter::Interpreter(const ServerContext& context, ConnectionInfo info)
    : context_(&context), settings_{std::move(info)} {
  reset_settings(settings_, *context_);
}

Interpreter::~Interpreter() { context_->connections.remove_connection(settings_.info.id); }

void Interpreter::remove_previous_users() {
  // After RESET, the unparsed input may have another AUTH and write of the previous user.
  if (settings_.info.authenticated_users.size() < 2 || !settings_.role) return;
  settings_.info.authenticated_users = {settings_.info.user};
  context_->connections.put_connection(settings_.info);
}

Output Interpreter::interpret_command(const Input& input) {
  const std::string_view name = input.arguments.front();
  const ledger::CommandSpec* spec = ledger::find_command_spec(name);
  if (spec != nullptr && settings_.role >= config::Role::kRead) return interpret_data_command(*spec, input);

  const SessionCommand* command = find_session_command(name);
  const bool is_public =
      command != nullptr && (command->kind == CommandKind::kHandshake ||
                             command->kind == CommandKind::kQuit || command->kind == CommandKind::kReset);
  if (!settings_.role && !is_public) return reject_command(input, "NOAUTH Authentication required.");
  if (settings_.role == config::Role::kDiscover &&
      (spec != nullptr || (command != nullptr && command->kind >= CommandKind::kMulti))) {
    return reject_command(input, fmt::format("NOPERM {} needs the read role, which user {} does not have",
                                             resp::quote_text(name), resp::quote_text(settings_.info.user)));
  }
  if (command == nullptr) return reject_command(input, "ERR unknown command " + resp::quote_text(name));
  if (!command->matches_arity(input.arguments.size())) {
    return reject_command(
        input, fmt::format("ERR wrong number of arguments for {} command", resp::quote_text(name)));
  }
  return multi_ ? interpret_in_multi(*command, input) : interpret_session_command(*command, input);
}

void Interpreter::start_forwarded_request(const ForwardedClient& client) {
  multi_.reset();
  take_watches();
  settings_.version = client.version;
  settings_.allows_standby_reads = client.allows_standby_reads;
  settings_.info.user = client.user;
  settings_.role = client.role;
}

Output Interpreter::interpret_forwarded_command(const Input& input) {
  const std::string_view name = input.arguments.front();
  if (ledger::find_command_spec(name) != nullptr) return interpret_command(input);
  if (multi_ && name == link::kConstantCommand && input.arguments.size() == 2)
    return queue_step(make_constant_step(input.arguments[1]), input);
  const SessionCommand* command = find_session_command(name);
  if (command != nullptr && command->kind < CommandKind::kMulti)
    return reject_command(input, fmt::format("ERR a gateway cannot forward {}", command->name));
  return interpret_command(input);
}

Output Interpreter::reject_request(resp::Arguments arguments, std::string& reply,
                                   std::string_view error_line) {
  has_refused_watch_ |= arguments.empty() || resp::matches_keyword(arguments.front(), "WATCH");
  if (multi_) *multi_ = {.has_error = true};
  return answer_error(reply, error_line);
}

Result<> Interpreter::parse_permitted_step(const ledger::CommandSpec& spec, const Input& input,
                                           Step& step) const {
  SITELOG_RETURN_IF_ERROR(parse_step(spec, input.arguments, *context_, step));
  // Otherwise: a standby of the previous release acknowledges a record that it cannot replay.
  if (step.command.min_level > input.state.feature_level && !context_->is_gateway) {
    return make_error(
        "ERR this {} command needs feature level {}, but the cluster is at level {} until `sitelog upgrade "
        "finalize`",
        spec.name, step.command.min_level, input.state.feature_level);
  }
  const bool needs_admin = step.command.is_forced || step.command.kind == ledger::CommandKind::kSetDictionary;
  if (!needs_admin || settings_.role >= config::Role::kAdmin) return {};
  return make_error("NOPERM {} needs the admin role, which user {} does not have",
                    step.command.is_forced ? "FORCE" : spec.name, resp::quote_text(settings_.info.user));
}

Output Interpreter::interpret_data_command(const ledger::CommandSpec& spec, const Input& input) {
  if (spec.is_write && settings_.role < config::Role::kWrite) {
    return reject_command(input, fmt::format("NOPERM {} needs the write role, which user {} does not have",
                                             spec.name, resp::quote_text(settings_.info.user)));
  }
  if (multi_) {
    Step step;
    const Result<> parsed = parse_permitted_step(spec, input, step);
    return parsed ? queue_step(std::move(step), input) : reject_command(input, parsed.error().message);
  }
  if (spec.kind == ledger::CommandKind::kCheck) return answer_error(input.reply, "ERR CHECK without MULTI");
  if (spec.kind == ledger::CommandKind::kAccountGet && input.arguments.size() > 2)
    return interpret_history(ledger::parse_past_account(input.arguments), input);
  if (auto refusal = refuse_admission(spec.is_write, input)) return std::move(*refusal);
  auto request = make_request(spec.is_write ? Request::Kind::kWrite : Request::Kind::kRead);
  Step& step = request->steps.emplace_back();
  if (const Result<> parsed = parse_permitted_step(spec, input, step); !parsed) {
    return answer_error(input.reply, parsed.error().message);
  }
  if (context_->dictionaries != nullptr) {
    if (const auto* dictionary = context_->dictionaries->get_current())
      dictionary->compress_payload(step.command);
  }
  request->byte_count += count_step_bytes(step) - sizeof(Step);
  return {std::move(request)};
}

Output Interpreter::interpret_session_command(const SessionCommand& command, const Input& input) {
  switch (command.kind) {
    case CommandKind::kMulti:
      multi_ = std::make_unique<Multi>();
      return answer_status(input.reply, "OK");
    case CommandKind::kExec:
    case CommandKind::kDiscard:
      return answer_error(input.reply, fmt::format("ERR {} without MULTI", command.name));
    case CommandKind::kWatch:
      return interpret_watch(input);
    case CommandKind::kUnwatch:
      take_watches();
      return answer_status(input.reply, "OK");
    case CommandKind::kReset:
      multi_.reset();
      take_watches();
      reset_settings(settings_, *context_);
      return answer_status(input.reply, "RESET");
    case CommandKind::kPosition:
      return {make_request(Request::Kind::kPosition)};
    case CommandKind::kAfter:
      return interpret_after(input);
    case CommandKind::kAccountScan:
      return interpret_scan(store::KeySpace::kAccount, input);
    case CommandKind::kScan:
      return interpret_scan(store::KeySpace::kKeyValue, input);
    case CommandKind::kAccountHistory:
      return interpret_history(ledger::parse_statement(input.arguments), input);
    case CommandKind::kLogPosition:
      return interpret_log_position(input);
    case CommandKind::kLogRead:
      return interpret_log_read(input);
    default:
      return run_connection_command(command, input);
  }
}

Output Interpreter::interpret_in_multi(const SessionCommand& command, const Input& input) {
  switch (command.kind) {
    case CommandKind::kExec:
      return interpret_exec(input);
    case CommandKind::kDiscard:
      multi_.reset();
      take_watches();
      return answer_status(input.reply, "OK");
    case CommandKind::kMulti:
      return answer_error(input.reply, "ERR MULTI calls can not be nested");
    case CommandKind::kWatch:
      return reject_command(input, "ERR WATCH inside MULTI is not allowed");
    case CommandKind::kQuit:
    case CommandKind::kReset:
      return interpret_session_command(command, input);
    case CommandKind::kPosition:
      return queue_step({Step::Kind::kPosition}, input);
    case CommandKind::kUnwatch:
      return queue_step(make_constant_step("+OK\r\n"), input);
    case CommandKind::kQuery: {
      std::string reply;
      command.run({input.arguments, settings_, *context_, input.state, reply});
      return queue_step(make_constant_step(reply), input);
    }
    default:
      return reject_command(input, fmt::format("ERR {} is not allowed inside MULTI", command.name));
  }
}

Output Interpreter::interpret_after(const Input& input) {
  const Result<Position> position = ledger::parse_position_argument(input.arguments[1]);
  if (!position) return answer_error(input.reply, position.error().message);
  const Input inner{input.arguments.subspan(2), input.state, input.is_overloaded, input.reply};
  const std::string_view name = inner.arguments.front();
  const ledger::CommandSpec* spec = ledger::find_command_spec(name);
  const SessionCommand* command = spec == nullptr ? find_session_command(name) : nullptr;
  const bool is_read =
      spec != nullptr ? !spec->is_write : command != nullptr && command->kind > CommandKind::kAfter;
  if (!is_read)
    return answer_error(input.reply, "ERR AFTER needs a read command, got " + resp::quote_text(name));
  Output output = interpret_command(inner);
  if (output.request) output.request->read->after_position = *position;
  return output;
}

Output Interpreter::interpret_scan(store::KeySpace space, const Input& input) {
  if (auto refusal = refuse_admission(/*is_write=*/false, input)) return std::move(*refusal);
  Result<ledger::ScanRequest> scan = ledger::parse_scan(space, input.arguments);
  if (!scan) return answer_error(input.reply, scan.error().message);
  auto request = make_request(Request::Kind::kScan);
  request->byte_count += scan->min_name.size() + (scan->pattern ? scan->pattern->size() : 0) +
                         (scan->max_name ? scan->max_name->size() : 0);
  request->read->scan = std::move(*scan);
  return {std::move(request)};
}

Output Interpreter::interpret_history(Result<ledger::HistoryQuery> query, const Input& input) {
  if (auto refusal = refuse_admission(/*is_write=*/false, input)) return std::move(*refusal);
  if (!query) return answer_error(input.reply, query.error().message);
  auto request = make_request(Request::Kind::kScan);
  request->read->after_position = query->until;  // The answer is then final, so any node may give it.
  request->read->history = std::move(*query);
  return {std::move(request)};
}

Output Interpreter::interpret_log_position(const Input& input) {
  if (auto refusal = refuse_admission(/*is_write=*/false, input)) return std::move(*refusal);
  std::int64_t time_us = 0;
  if (const Result<> parsed = ledger::parse_integer("unix_us", input.arguments[1], 0, time_us); !parsed)
    return answer_error(input.reply, parsed.error().message);
  auto request = make_request(Request::Kind::kScan);
  request->read->after_position = Position{};  // Every answer is final, so any node may give it.
  request->read->position_time_us = time_us;
  return {std::move(request)};
}

Output Interpreter::interpret_log_read(const Input& input) {
  if (auto refusal = refuse_admission(/*is_write=*/false, input)) return std::move(*refusal);
  const Result<ReadState::LogRead> log_read = parse_log_read(input.arguments);
  if (!log_read) return answer_error(input.reply, log_read.error().message);
  auto request = make_request(Request::Kind::kLogRead);
  request->read->log_read = *log_read;
  return {std::move(request)};
}

// Never refused for overload: a pipelined EXEC would then run without its guard.
Output Interpreter::interpret_watch(const Input& input) {
  const resp::Arguments keys = input.arguments.subspan(1);
  std::size_t byte_count = 0;
  for (const std::string_view key : keys) byte_count += key.size() + kKeyOverheadBytes;
  const bool has_long_key =
      std::ranges::any_of(keys, [](auto key) { return key.size() > store::kMaxKeyBytes; });
  if (has_long_key || watched_bytes_ + byte_count > kMaxWatchedKeyBytes) {
    return reject_command(input, fmt::format("ERR WATCH is limited to {} bytes for a key and {} in all",
                                             store::kMaxKeyBytes, kMaxWatchedKeyBytes));
  }
  watches_.push_back(std::make_shared<Watch>(Watch{{keys.begin(), keys.end()}}));
  watched_bytes_ += byte_count;
  auto request = make_request(Request::Kind::kWatch);
  request->watches = {watches_.back()};
  request->byte_count += byte_count;
  return {std::move(request)};
}

Output Interpreter::interpret_exec(const Input& input) {
  const std::size_t byte_count = get_buffered_bytes();
  const std::unique_ptr<Multi> multi = std::move(multi_);
  const bool has_error = multi->has_error || has_refused_watch_;
  auto watches = take_watches();
  if (has_error) {
    return answer_error(input.reply, "EXECABORT Transaction discarded because of previous errors.");
  }
  const bool needs_executor = multi->needs_executor || !watches.empty();
  if (auto refusal = refuse_admission(needs_executor, input)) return std::move(*refusal);
  auto request = make_request(needs_executor ? Request::Kind::kWrite : Request::Kind::kRead);
  request->is_exec = true;
  request->steps = std::move(multi->steps);
  request->watches = std::move(watches);
  request->byte_count += byte_count;
  return {std::move(request)};
}

Output Interpreter::run_connection_command(const SessionCommand& command, const Input& input) {
  command.run({input.arguments, settings_, *context_, input.state, input.reply});
  return {};
}

Output Interpreter::queue_step(Step step, const Input& input) {
  if (multi_->has_error) return answer_status(input.reply, "QUEUED");
  // Otherwise: commands with many short options pass this limit, exceed link::kMaxRequestFrameBytes, and make
  // the primary close the links of all the gateway's clients.
  std::size_t wire_bytes = 0;
  for (const std::string_view argument : input.arguments)
    wire_bytes += resp::count_bulk_string_bytes(argument.size());
  multi_->byte_count += std::max(count_step_bytes(step), wire_bytes);
  if (multi_->byte_count > kMaxQueuedCommandBytes) {
    return reject_command(input, fmt::format("ERR the transaction exceeds the limit of {} bytes of memory",
                                             kMaxQueuedCommandBytes));
  }
  multi_->needs_executor |= step.command.is_write || step.command.kind == ledger::CommandKind::kCheck;
  multi_->steps.push_back(std::move(step));
  return answer_status(input.reply, "QUEUED");
}

std::optional<Output> Interpreter::refuse_admission(bool is_write, const Input& input) const {
  if (is_write && !input.state.is_primary) {
    return answer_error(input.reply, execution::format_read_only_error(input.state), Outcome::kReadOnly);
  }
  if (input.is_overloaded) return answer_error(input.reply, execution::kRequestMemoryError, Outcome::kBusy);
  return std::nullopt;
}

std::unique_ptr<Request> Interpreter::make_request(Request::Kind kind) const {
  auto request = std::make_unique_for_overwrite<Request>();
  request->kind = kind;
  request->stage = Request::Stage::kQueued;
  request->version = settings_.version;
  request->byte_count = sizeof(Request);
  if (kind != Request::Kind::kWrite && kind != Request::Kind::kWatch) {
    request->read = std::make_unique<ReadState>();
    request->read->allows_standby = settings_.allows_standby_reads;
    request->byte_count += sizeof(ReadState);
  }
  return request;
}

std::vector<std::shared_ptr<Watch>> Interpreter::take_watches() {
  watched_bytes_ = 0;
  has_refused_watch_ = false;
  return std::exchange(watches_, {});
}

}  // namespace sitelog::frontend
