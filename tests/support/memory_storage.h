#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "store/model/storage.h"

namespace sitelog::test_support {

// A deterministic store::Storage in memory. Batches become durable only through flush(). Thread-safe.
class MemoryStorage : public store::Storage {
 public:
  struct Contents;

  MemoryStorage();

  // Loses every batch since the last flush. Destroy the Database first.
  void crash();

  // Replaces the contents with the durable contents of `source`, as restoring a checkpoint does.
  void copy_from(const MemoryStorage& source);

  // While set, write and flush fail as on a full disk.
  void set_write_failure(bool should_fail);

  // While set, each scan of a snapshot fails as on a damaged block.
  void set_scan_failure(bool should_fail) { should_fail_scans_ = should_fail; }

  // While set, every non-blocking read of a snapshot reports that it would block.
  void set_cache_cold(bool is_cold);

  store::StorageState get_applied_state() const override;
  store::StorageState get_durable_state() const override;
  Result<> write(const store::StorageBatch& batch) override;
  Result<> flush() override;
  std::shared_ptr<const store::StorageSnapshot> create_snapshot() const override;
  Result<std::optional<std::string>> read_payload(Lsn address) const override;
  Result<> scan_payloads(Lsn start_address, const store::PayloadVisitor& visit) const override;
  store::DataFiles list_data_files() const override { return {}; }
  // Fails: there is no directory to create. Use flush and copy_from.
  Result<store::StorageState> create_checkpoint(const std::filesystem::path& directory) override;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const Contents> applied_;
  std::shared_ptr<const Contents> durable_;
  bool should_fail_writes_ = false;
  std::atomic<bool> should_fail_scans_ = false;
  std::atomic<bool> is_cache_cold_ = false;
};

}  // namespace sitelog::test_support
