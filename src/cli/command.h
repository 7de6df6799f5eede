// Each *_command.cpp file registers its subcommands with a namespace-scope CommandRegistration.
#pragma once

#include <CLI/CLI.hpp>
#include <map>

namespace sitelog::cli {

// Adds subcommands to `application`. A callback reports failure by throwing: std::exception prints its
// message and exits with status 1, and CLI::RuntimeError exits silently with its status.
using AddCommands = void (*)(CLI::App& application);

// Ordered by position in --help.
inline std::multimap<int, AddCommands>& get_command_registry() {
  static std::multimap<int, AddCommands> registry;
  return registry;
}

struct CommandRegistration {
  CommandRegistration(int help_order, AddCommands add_commands) noexcept {
    get_command_registry().emplace(help_order, add_commands);
  }
};

}  // namespace sitelog::cli
