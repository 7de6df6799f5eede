// Verifies the files of an open store on the disk, past RocksDB's caches and descriptors.
#pragma once

#include <stop_token>

#include "store/rocksdb/file_verification.h"

namespace sitelog::store {

// Verifies one entry of Storage::list_data_files. A file that has become obsolete meanwhile passes, because a
// compaction may have removed or shortened it.
Result<> verify_live_file(const Storage& storage, const DataFiles::value_type& file, const ScrubHooks& hooks);

// Verifies MANIFEST and every table and blob file of `storage`. Blocks. Calls `on_progress` before each read.
Result<> verify_open_store(
    const Storage& storage, const ReadErrorHandler& on_read_error, const std::stop_token& stop_token,
    const std::function<void()>& on_progress = [] {});

}  // namespace sitelog::store
