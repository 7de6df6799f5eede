#include "store/rocksdb/long_key_blocks.h"

#include <rocksdb/slice.h>

#include <algorithm>
#include <utility>

namespace sitelog::store {
namespace {

constexpr std::uint64_t kMinBlockBytesPerKeyByte = 32;

class Policy final : public rocksdb::FlushBlockPolicy {
 public:
  Policy(const rocksdb::BlockBasedTableOptions& options, const rocksdb::BlockBuilder& builder)
      : options_(options), builder_(builder) {}

  // Only RocksDB's own policy can read the size of the block after prefix compression.
  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    const std::uint64_t block_bytes = std::max(options_.block_size, kMinBlockBytesPerKeyByte * key.size());
    if (std::exchange(block_bytes_, block_bytes) != block_bytes) {
      size_policy_.reset(rocksdb::FlushBlockBySizePolicyFactory::NewFlushBlockPolicy(
          block_bytes, options_.block_size_deviation, builder_));
    }
    return size_policy_->Update(key, value);
  }

 private:
  const rocksdb::BlockBasedTableOptions options_;
  const rocksdb::BlockBuilder& builder_;
  std::uint64_t block_bytes_ = 0;
  std::unique_ptr<rocksdb::FlushBlockPolicy> size_policy_;  // For `block_bytes_`.
};

class Factory final : public rocksdb::FlushBlockBySizePolicyFactory {
 public:
  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(const rocksdb::BlockBasedTableOptions& options,
                                                 const rocksdb::BlockBuilder& builder) const override {
    return new Policy(options, builder);
  }
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_long_key_block_policy() {
  return std::make_shared<Factory>();
}

}  // namespace sitelog::store
