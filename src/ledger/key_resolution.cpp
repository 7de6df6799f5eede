#include "ledger/key_resolution.h"

namespace sitelog::ledger {

std::vector<Command*> resolve_accounts(const store::Database& database, std::span<Command* const> commands,
                                       store::IoMode mode) {
  std::vector<Command*> unread_commands;
  if (commands.empty()) return unread_commands;
  store::ReadSet keys;
  for (const Command* command : commands) keys.add_key(command->get_key(command->get_referenced_index()));
  keys.set_max_value_bytes(store::kMaxValueBytes + commands.size() * sizeof(TransferBuffer));
  const bool has_failed = !database.read(keys, mode);
  for (store::ReadSet::Index index = 0; index < commands.size(); ++index) {
    if (has_failed || !keys.is_loaded(index)) {
      unread_commands.push_back(commands[index]);
      continue;
    }
    commands[index]->adopt_accounts(keys.get_version(index).value);
  }
  return unread_commands;
}

}  // namespace sitelog::ledger
