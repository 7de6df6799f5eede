#pragma once

#include <filesystem>
#include <optional>

#include "consensus/messages.pb.h"
#include "env/file_system.h"
#include "store/model/storage.h"

namespace sitelog::node {

// Returns how much is known to be missing from a log that is not open. Changes nothing. `log_end_lsn` is
// nullopt if a read error hides it, and `store_state` is empty if the store is missing or cannot be read.
consensus::StoreReport::LogLoss find_log_loss(env::FileSystem& file_system,
                                              const std::filesystem::path& log_directory,
                                              std::optional<Lsn> log_end_lsn,
                                              const store::StorageState& store_state);

}  // namespace sitelog::node
