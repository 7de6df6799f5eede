#include "execution/request.h"

#include <algorithm>

#include "execution/prepared_write.h"

namespace sitelog::execution {

absl::InlinedVector<std::string_view, 8> Step::copy_arguments(std::span<const std::string_view> arguments) {
  byte_count = 0;
  for (const std::string_view argument : arguments) byte_count += argument.size();
  bytes = std::make_shared_for_overwrite<char[]>(byte_count);
  absl::InlinedVector<std::string_view, 8> copies;
  char* next_byte = bytes.get();
  for (const std::string_view argument : arguments) {
    copies.emplace_back(next_byte, argument.size());
    next_byte += argument.copy(next_byte, argument.size());  // GCC 12's ranges::copy copies byte by byte.
  }
  return copies;
}

std::size_t Step::count_reply_bytes() const {
  if (kind == Kind::kCommand) return reply.get_byte_count();
  return kind == Kind::kConstant ? byte_count : resp::kMaxPositionBytes;
}

void Request::add_keys(store::ReadSet& read_set) {
  first_key_index = read_set.get_key_count();
  for (const auto& watch : watches) {
    for (const std::string& name : watch->keys)
      read_set.add_key({store::KeySpace::kKeyValue, name}, store::ReadSet::Need::kPresence);
  }
  for (const Step& step : steps) {
    if (step.kind == Step::Kind::kCommand) step.command.add_keys(read_set);
  }
  key_count = read_set.get_key_count() - first_key_index;
}

void Request::adopt_result() {
  const std::shared_ptr<PreparedWrite> write = std::move(prepared);
  if (!write) return;
  write->arguments.reset();  // The batch may outlive this request.
  if (write->position == Position{}) return;
  position = write->position;
  is_executed = is_logged = true;
  steps.front().reply = {ledger::PositionReply{}, ledger::Effect::kLogged, store::kPendingPosition};
}

bool Request::is_loaded(const store::ReadSet& read_set) const {
  for (store::ReadSet::Index offset = 0; offset < key_count; ++offset) {
    if (!read_set.is_loaded(first_key_index + offset)) return false;
  }
  return true;
}

bool Request::has_missing_payload() const {
  const bool needs_reply = outcome == Outcome::kSucceeded ||
                           (outcome == Outcome::kUnknown && is_executed && is_forwarded && is_exec);
  return needs_reply && std::ranges::any_of(steps, [](const Step& step) {
           return step.reply.get_missing_payload() != nullptr;
         });
}

bool Request::has_position_step() const {
  return std::ranges::any_of(steps, [](const Step& step) { return step.kind == Step::Kind::kPosition; });
}

std::int64_t Request::get_earliest_deadline_us() const {
  std::int64_t deadline_us = ledger::kNoDeadline;
  for (const Step& step : steps) deadline_us = std::min(deadline_us, step.command.deadline_us);
  return deadline_us;
}

bool Request::needs_log_time() const {
  return std::ranges::any_of(steps, [](const Step& step) {
    const ledger::Command& command = step.command;
    return command.is_write &&
           (!command.is_key_value_command() || command.deadline_us != ledger::kNoDeadline);
  });
}

void Request::list_unresolved_commands(std::vector<ledger::Command*>& commands) {
  for (Step& step : steps) {
    if (step.command.refers_to_transfer() && step.command.legs.empty()) commands.push_back(&step.command);
  }
}

bool Request::is_lone_ledger_write() const {
  if (is_exec) return false;
  const ledger::Command& command = steps.front().command;
  return command.is_write && !command.is_key_value_command() &&
         command.kind != ledger::CommandKind::kTransferResolve &&
         command.kind != ledger::CommandKind::kSetDictionary;
}

std::size_t Request::count_reply_bytes() const {
  if (!reply.empty()) return reply.size();
  std::size_t reply_bytes = is_exec ? resp::count_number_bytes(std::ssize(steps)) : 0;
  for (const Step& step : steps) reply_bytes += step.count_reply_bytes();
  return reply_bytes;
}

std::size_t Request::count_reply_memory_bytes() const {
  std::size_t memory_bytes = reply.empty() ? 0 : reply.capacity();
  for (const Step& step : steps) memory_bytes += step.reply.get_memory_bytes();
  return memory_bytes;
}

void Request::refuse(Outcome refusal, std::string_view error_line) {
  outcome = refusal;
  position = {};
  reply.clear();
  resp::Writer(reply).write_error(error_line);
}

void Request::mark_unconfirmed(std::string_view error_line) {
  unconfirmed_position = position;
  unconfirmed_outcome = outcome;
  refuse(Outcome::kUnknown, error_line);
}

void Request::restore_result() {
  position = unconfirmed_position;
  outcome = unconfirmed_outcome;
  reply.clear();
}

// A repetition reads later versions too, such as the last change of an account that it created. Payloads are
// loaded after the commit, so a reply can show an expiry that is later than the record.
Position Request::get_transaction_position(Position session_position) const {
  if (is_logged) return std::max(position, expiry_position);
  if (!is_immutable) return session_position;
  Position deciding_position = expiry_position;
  for (const Step& step : steps) deciding_position = std::max(deciding_position, step.reply.position);
  return deciding_position;
}

void Request::write_reply(std::string& output, Position session_position) const {
  if (!reply.empty()) {
    output += reply;
    return;
  }
  resp::Writer writer(output, version);
  if (kind == Kind::kPosition) return writer.write_position(session_position);
  if (outcome == Outcome::kAborted) return writer.write_null_array();
  if (is_exec) writer.write_array_header(steps.size());
  const Position transaction_position =
      is_exec ? get_transaction_position(session_position) : session_position;
  for (const Step& step : steps) {
    switch (step.kind) {
      case Step::Kind::kCommand:
        ledger::write_reply(writer, step.reply, position);
        break;
      case Step::Kind::kPosition:
        writer.write_position(transaction_position);
        break;
      case Step::Kind::kConstant:
        output.append(step.bytes.get(), step.byte_count);
        break;
    }
  }
}

}  // namespace sitelog::execution
