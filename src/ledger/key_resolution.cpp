#include "ledger/key_resolution.h"

namespace sitelog::ledger {

void resolve_accounts(const store::Database& database, std::span<Command* const> commands,
                      store::IoMode mode) {
  if (commands.empty()) return;
  store::ReadSet keys;
  for (const Command* command : commands) keys.add_key(command->get_key(command->get_referenced_index()));
  keys.set_max_value_bytes(store::kMaxValueBytes + commands.size() * sizeof(TransferBuffer));
  if (!database.read(keys, mode)) return;  // The prefetch reports the error.
  for (store::ReadSet::Index index = 0; index < commands.size(); ++index) {
    if (keys.is_loaded(index)) commands[index]->adopt_accounts(keys.get_version(index).value);
  }
}

}  // namespace sitelog::ledger
