#include "frontend/command_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "ledger/command.h"
#include "resp/text.h"

namespace sitelog::frontend {
namespace {

using Kind = SessionCommand::Kind;
using resp::matches_keyword;

void run_command(const CommandCall& call);

constexpr auto kSessionCommands = std::to_array<SessionCommand>({
    {"AFTER", -3, Kind::kAfter},
    {"POSITION", 1, Kind::kPosition},
    {"MULTI", 1, Kind::kMulti},
    {"EXEC", 1, Kind::kExec},
    {"DISCARD", 1, Kind::kDiscard},
    {"WATCH", -2, Kind::kWatch},
    {"UNWATCH", 1, Kind::kUnwatch},
    {"ACCOUNT.SCAN", -2, Kind::kAccountScan},
    {"SCAN", -2, Kind::kScan},
    {"ACCOUNT.HISTORY", -2, Kind::kAccountHistory},
    {"LOG.POSITION", 2, Kind::kLogPosition},
    {"LOG.READ", -2, Kind::kLogRead},
    {"PING", -1, Kind::kQuery, run_ping},
    {"ECHO", 2, Kind::kQuery, run_echo},
    {"INFO", -1, Kind::kQuery, run_info},
    {"ROLE", 1, Kind::kQuery, run_role},
    {"COMMAND", -1, Kind::kQuery, run_command},
    {"SELECT", 2, Kind::kQuery, run_select},
    {"CLIENT", -2, Kind::kSetting, run_client},
    {"READONLY", 1, Kind::kSetting, run_readonly},
    {"READWRITE", 1, Kind::kSetting, run_readwrite},
    {"HELLO", -1, Kind::kHandshake, run_hello},
    {"AUTH", -2, Kind::kHandshake, run_auth},
    {"QUIT", -1, Kind::kQuit, run_quit},
    {"RESET", 1, Kind::kReset},
});

struct CommandDescription {
  std::string_view name;
  int arity = 0;
  std::string_view flag;
  int last_key = 0;  // 0 if the command has no keys; otherwise the first key is argument 1.
  int key_step = 0;
};

std::vector<CommandDescription> describe_commands() {
  std::vector<CommandDescription> descriptions;
  for (const ledger::CommandSpec& spec : ledger::get_command_specs()) {
    descriptions.push_back(
        {spec.name, spec.arity, spec.is_write ? "write" : "readonly", spec.last_key, spec.key_step});
  }
  for (const SessionCommand& command : kSessionCommands) {
    const bool is_watch = command.kind == Kind::kWatch;
    descriptions.push_back({command.name, command.arity, command.kind >= Kind::kAfter ? "readonly" : "fast",
                            is_watch ? -1 : 0, is_watch ? 1 : 0});
  }
  return descriptions;
}

// The ten elements of Redis 7; the last four (categories, tips, key specifications, subcommands) are empty.
void write_description(resp::Writer& writer, const CommandDescription& description) {
  writer.write_array_header(10);
  writer.write_bulk_string(absl::AsciiStrToLower(std::string(description.name)));
  writer.write_integer(description.arity);
  writer.write_set_header(1);
  writer.write_simple_string(description.flag);
  writer.write_integer(description.last_key == 0 ? 0 : 1);
  writer.write_integer(description.last_key);
  writer.write_integer(description.key_step);
  for (int count = 0; count < 4; ++count) writer.write_array_header(0);
}

void run_command(const CommandCall& call) {
  static const std::vector<CommandDescription> descriptions = describe_commands();
  const resp::Arguments arguments = call.arguments;
  const std::string_view subcommand = arguments.size() > 1 ? arguments[1] : "INFO";
  resp::Writer writer = call.get_writer();
  if (matches_keyword(subcommand, "COUNT")) return writer.write_integer(std::ssize(descriptions));
  if (matches_keyword(subcommand, "INFO") && arguments.size() <= 2) {
    writer.write_array_header(descriptions.size());
    for (const CommandDescription& description : descriptions) write_description(writer, description);
  } else if (matches_keyword(subcommand, "INFO")) {
    writer.write_array_header(arguments.size() - 2);
    for (const std::string_view name : arguments.subspan(2)) {
      const auto description = std::ranges::find_if(
          descriptions, [&](const auto& entry) { return matches_keyword(name, entry.name); });
      description == descriptions.end() ? writer.write_null() : write_description(writer, *description);
    }
  } else {
    // After this error for COMMAND DOCS, redis-cli takes its completions from COMMAND.
    writer.write_error(
        fmt::format("ERR unknown subcommand {}; COMMAND has COUNT and INFO", resp::quote_text(subcommand)));
  }
}

}  // namespace

const SessionCommand* find_session_command(std::string_view name) {
  const auto command = std::ranges::find_if(
      kSessionCommands, [&](const SessionCommand& entry) { return matches_keyword(name, entry.name); });
  return command == kSessionCommands.end() ? nullptr : &*command;
}

}  // namespace sitelog::frontend
