#pragma once

#include <rocksdb/db.h>

#include "base/result.h"

namespace sitelog::store {

// Requests one merge of all transfers while their oldest sorted run is below 1 MiB and the merge is small and
// fits in `spare_bytes`. With a larger oldest run, kUnlimitedNewRunPercent is over 40 TiB. Call it
// periodically.
Result<> update_transfer_merges(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                std::uint64_t spare_bytes);

}  // namespace sitelog::store
