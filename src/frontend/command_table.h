// The commands that are not the ledger's (ledger/command.h).
#pragma once

#include <cstdint>
#include <string_view>

#include "frontend/connection_commands.h"

namespace sitelog::frontend {

struct SessionCommand {
  enum class Kind : std::uint8_t {
    kHandshake,  // `run` is allowed before authentication.
    kSetting,    // `run` changes the connection's settings.
    kQuery,      // `run` changes nothing, and is allowed inside MULTI.
    kQuit,
    kReset,
    kMulti,  // This kind and the later ones concern data.
    kExec,
    kDiscard,
    kWatch,
    kUnwatch,
    kPosition,
    kAfter,
    kAccountScan,
    kScan,
    kAccountHistory,
    kLogPosition,
    kLogRead,
  };

  std::string_view name;  // Uppercase.
  int arity = 0;          // As in ledger::CommandSpec.
  Kind kind = Kind::kQuery;
  void (*run)(const CommandCall& call) = nullptr;

  bool matches_arity(std::size_t argument_count) const {
    return arity >= 0 ? std::cmp_equal(argument_count, arity)
                      : std::cmp_greater_equal(argument_count, -arity);
  }
};

// Ignores letter case. Returns nullptr for any other command.
const SessionCommand* find_session_command(std::string_view name);

}  // namespace sitelog::frontend
