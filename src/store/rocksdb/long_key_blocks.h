#pragma once

#include <rocksdb/flush_block_policy.h>

#include <memory>

namespace sitelog::store {

// Ends a data block as RocksDB's default does, but not before it holds many times the bytes of its next key.
// That key can become the block's entry in each index, so the indexes stay small beside the data.
std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_long_key_block_policy();

}  // namespace sitelog::store
