// Keeps the log that a forced promotion voids, because it can hold confirmed transfers to reconcile.
#pragma once

#include <filesystem>

#include "env/file_system.h"
#include "log/log.h"

namespace sitelog::node {

// Durably copies each segment of `log` that ends above `cut_lsn`, its faulty range included, to
// `output_directory`. Keeps the copies of an interrupted call, since a truncation may have shortened their
// originals.
Result<> save_void_log(env::FileSystem& file_system, const log::Log& log,
                       const std::filesystem::path& log_directory, Lsn cut_lsn,
                       const std::filesystem::path& output_directory);

}  // namespace sitelog::node
