// Finds the accounts of the commands that name only a transfer, before their prefetch.
#pragma once

#include <span>

#include "ledger/command.h"
#include "store/database.h"

namespace sitelog::ledger {

// Reads the committed transfers that `commands` refer to, and adds their accounts to the commands' keys. Any
// thread. It is only an optimization: execute_command does the same for a transfer that was not found, and
// then asks for another prefetch.
void resolve_accounts(const store::Database& database, std::span<Command* const> commands,
                      store::IoMode mode);

}  // namespace sitelog::ledger
