#pragma once

#include <filesystem>
#include <optional>

#include "consensus/messages.pb.h"
#include "env/file_system.h"
#include "store/model/storage.h"

namespace sitelog::node {

// Bounds of the position at which a node's data ends. Others may rely on that data only up to `min_position`,
// and proceed without it only if they have the log up to `max_position`.
struct DataEnd {
  Position min_position;
  Position max_position;
  std::optional<Position> retained_position;  // As in ResetGuard::Options.
  consensus::StoreReport::LogLoss log_loss = consensus::StoreReport::NO_KNOWN_LOSS;
};

// For a node whose data does not open. `is_cut` means that it waits to cut its log at an unreadable block.
DataEnd read_data_end(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                      const store::StorageState& store_state, Epoch saved_epoch, bool is_cut);

}  // namespace sitelog::node
