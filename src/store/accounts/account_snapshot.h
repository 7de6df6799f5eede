#pragma once

#include <memory>

#include "store/accounts/account_table.h"

namespace sitelog::store {

// Answers lookups of accounts from an AccountTable where it can, and everything else from `base`.
class AccountSnapshot final : public StorageSnapshot {
 public:
  // `base` is the state at `lsn`. `table` must outlive the snapshot.
  AccountSnapshot(AccountTable& table, std::shared_ptr<const StorageSnapshot> base, Lsn lsn)
      : table_(table), base_(std::move(base)), lsn_(lsn) {}

  Result<> get_versions(std::span<const Key> keys, IoMode mode, const VersionVisitor& visit) const override;
  Result<> scan_range(KeySpace space, const KeyRange& range, const RowVisitor& visit) const override {
    return base_->scan_range(space, range, visit);
  }
  std::shared_ptr<const StorageSnapshot> select_space(KeySpace space) const override {
    return std::make_shared<const AccountSnapshot>(table_, base_->select_space(space), lsn_);
  }
  std::size_t get_memory_bytes() const override { return base_->get_memory_bytes(); }

 private:
  AccountTable& table_;
  const std::shared_ptr<const StorageSnapshot> base_;
  const Lsn lsn_;
};

}  // namespace sitelog::store
