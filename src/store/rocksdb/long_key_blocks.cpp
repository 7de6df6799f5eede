#include "store/rocksdb/long_key_blocks.h"

#include <rocksdb/slice.h>

namespace sitelog::store {
namespace {

constexpr std::size_t kMinBlockBytesPerKeyByte = 32;

class Policy final : public rocksdb::FlushBlockPolicy {
 public:
  explicit Policy(rocksdb::FlushBlockPolicy* size_policy) : size_policy_(size_policy) {}

  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    const bool is_full =
        block_bytes_ >= kMinBlockBytesPerKeyByte * key.size() && size_policy_->Update(key, value);
    block_bytes_ = (is_full ? 0 : block_bytes_) + key.size() + value.size();
    return is_full;
  }

 private:
  const std::unique_ptr<rocksdb::FlushBlockPolicy> size_policy_;
  std::size_t block_bytes_ = 0;  // Before prefix compression.
};

class Factory final : public rocksdb::FlushBlockBySizePolicyFactory {
 public:
  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(const rocksdb::BlockBasedTableOptions& options,
                                                 const rocksdb::BlockBuilder& builder) const override {
    return new Policy(FlushBlockBySizePolicyFactory::NewFlushBlockPolicy(options, builder));
  }
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_long_key_block_policy() {
  return std::make_shared<Factory>();
}

}  // namespace sitelog::store
