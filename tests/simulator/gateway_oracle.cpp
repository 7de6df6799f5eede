#include "simulator/gateway_oracle.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

constexpr std::string_view kNullReply = "$-1\r\n";

bool is_refusal(std::string_view reply) {
  return reply.starts_with("-NOQUORUM") || reply.starts_with("-BUSY") || reply.starts_with("-TRYAGAIN");
}

bool is_late(GatewayOracle::Kind kind) {
  return kind == GatewayOracle::Kind::kLateSet || kind == GatewayOracle::Kind::kLateRelease;
}

}  // namespace

// One connection's keys and accounts, after the writes that took effect.
class GatewayOracle::Model {
 public:
  // `position` is that of the write's record, if it has one.
  void apply_write(const Command& command, std::optional<Position> position) {
    const std::string expected_text = get_expected_text(command, position);
    const bool changes_state =
        command.kind == Kind::kSetIfAbsent ? !has_key_ : command.kind != Kind::kDelete || has_key_;
    if (position) {
      if (command.kind == Kind::kCreateAccount) ++account_count_;
      if (command.kind == Kind::kIncrement) counter_ += command.number;
      if (command.kind == Kind::kSetIfAbsent || command.kind == Kind::kDelete) has_key_ = !has_key_;
    }
    if (!command.reply || command.reply->starts_with("-UNKNOWN")) return;
    const std::string& reply = *command.reply;
    if (is_refusal(reply)) {
      CHECK_INVARIANT(!position, "{} took effect, but its client got {}", command.text, reply);
      return;
    }
    CHECK_INVARIANT(position || !changes_state || is_late(command.kind), "{} is lost, but its client got {}",
                    command.text, reply);
    const bool is_transaction = command.kind == Kind::kTransaction || command.kind == Kind::kSplitTransaction;
    CHECK_INVARIANT(
        is_transaction ? reply.ends_with(expected_text) : reply.find(expected_text) != std::string::npos,
        "{} got {}; expected {}", command.text, reply, expected_text);
  }

  // A read sees each earlier write that takes effect, even one that got UNKNOWN.
  void check_read(const Command& command) const {
    if (!command.reply || is_refusal(*command.reply)) return;
    const std::string& reply = *command.reply;
    CHECK_INVARIANT(reply.starts_with('$'), "{} got {}", command.text, reply);
    const std::int64_t value = reply == kNullReply ? 0 : std::stoll(reply.substr(reply.find('\n') + 1));
    CHECK_INVARIANT(value == counter_, "{} got {}; expected {}", command.text, value, counter_);
  }

 private:
  std::string get_expected_text(const Command& command, std::optional<Position> position) const {
    if (command.kind == Kind::kIncrement) return fmt::format(":{}\r\n", counter_ + command.number);
    if (command.kind == Kind::kSetIfAbsent) return std::string(has_key_ ? kNullReply : "+OK\r\n");
    if (command.kind == Kind::kDelete) return has_key_ ? ":1\r\n" : ":0\r\n";
    if (command.kind == Kind::kTransfer && account_count_ < 2) return "-DECLINED";
    if (is_late(command.kind)) return "-EXPIRED";
    return format_position(position.value_or(Position{})) + "\r\n";
  }

  int account_count_ = 0;
  bool has_key_ = false;
  std::int64_t counter_ = 0;
};

std::size_t GatewayOracle::add_connection() {
  connections_.emplace_back();
  return connections_.size() - 1;
}

std::vector<std::string> GatewayOracle::add_command(std::size_t connection_index, Kind kind) {
  Connection& connection = connections_.at(connection_index);
  if (connection.commands.size() < 2) kind = Kind::kCreateAccount;
  const auto make_name = [&](const auto& suffix) { return fmt::format("g{}-{}:", connection_index, suffix); };
  const std::string number = std::to_string(++last_number_);
  std::vector<std::string> arguments;
  switch (kind) {
    case Kind::kCreateAccount:
      arguments = {"ACCOUNT.CREATE", make_name(connection.commands.size()), "BALANCE", "1000000"};
      break;
    case Kind::kTransfer:
    case Kind::kTransaction:
    case Kind::kSplitTransaction:
      arguments = {"TRANSFER", make_name(number), make_name(0), make_name(1), "1"};
      break;
    case Kind::kIncrement:
      arguments = {"INCRBY", make_name("counter"), number};
      break;
    case Kind::kSetIfAbsent:
      arguments = {"SET", make_name("key"), number, "NX"};
      break;
    case Kind::kDelete:
      arguments = {"DEL", make_name("key"), make_name(number)};
      break;
    case Kind::kLateSet:
      arguments = {"BEFORE", "1", "SET", make_name("counter"), number};
      break;
    case Kind::kLateRelease:
      arguments = {"BEFORE", "1", "TRANSFER.RELEASE", make_name(number)};
      break;
    case Kind::kRead:
      arguments = {"GET", make_name("counter")};
      break;
  }
  Command& command = connection.commands.emplace_back(
      Command{kind, last_number_, fmt::to_string(fmt::join(arguments, " "))});
  if (kind != Kind::kRead && !is_late(kind))
    writes_[fmt::to_string(fmt::join(arguments, ""))] = {&connection, &command};
  return arguments;
}

void GatewayOracle::observe_reply(std::size_t connection_index, std::string reply) {
  Connection& connection = connections_.at(connection_index);
  CHECK_INVARIANT(connection.reply_count < connection.commands.size(), "the reply {} has no command", reply);
  connection.commands[connection.reply_count++].reply = std::move(reply);
}

void GatewayOracle::observe_execution(std::string_view command_bytes, Position position) {
  const auto write = writes_.find(command_bytes);
  CHECK_INVARIANT(write != writes_.end(), "no client sent the write {}", command_bytes);
  const auto [connection, command] = write->second;
  command->executions.push_back({position, connection->is_fenced});
}

void GatewayOracle::check_connections(const LogOracle& log) const {
  // After a forced promotion, replies may show writes that the history lacks. Order and fencing still hold.
  const bool are_replies_binding = !log.is_forfeited(Epoch{1});
  for (const Connection& connection : connections_) {
    Model model;
    Position last_position;
    for (const Command& command : connection.commands) {
      std::optional<Position> position;
      for (const Execution& execution : command.executions) {
        if (log.get_history().check_position(execution.position) != consensus::History::Validity::kValid)
          continue;
        CHECK_INVARIANT(!position, "{} took effect twice", command.text);
        CHECK_INVARIANT(execution.position > last_position,
                        "{} took effect at {}, before an earlier write of its connection at {}", command.text,
                        format_position(execution.position), format_position(last_position));
        CHECK_INVARIANT(!execution.is_after_fence, "{} took effect after its connection was fenced",
                        command.text);
        position = last_position = execution.position;
      }
      spdlog::info("{}: record {}, reply {:?}", command.text, position ? format_position(*position) : "none",
                   command.reply.value_or(""));
      if (are_replies_binding)
        command.kind == Kind::kRead ? model.check_read(command) : model.apply_write(command, position);
    }
  }
}

}  // namespace sitelog::simulator
