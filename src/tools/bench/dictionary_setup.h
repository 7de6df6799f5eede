#pragma once

#include "base/result.h"
#include "tools/bench/discovery.h"

namespace sitelog::bench {

// Trains a zstd dictionary on XML messages of `payload_bytes` that no load sends, and makes it the cluster's.
Result<> install_dictionary(const Discovery& discovery, const Credentials& credentials,
                            std::size_t payload_bytes);

}  // namespace sitelog::bench
