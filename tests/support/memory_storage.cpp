#include "support/memory_storage.h"

#include <map>

namespace sitelog::test_support {

using store::Key;
using store::StorageState;

struct MemoryStorage::Contents {
  // Shared between copies of the contents, so that a write copies no keys or values.
  struct OwnedRow {
    std::string name;
    std::string value;
    store::Version version;  // Its value is a view of `value`.
  };

  std::map<Key, std::shared_ptr<const OwnedRow>> rows;  // Each key is a view of its row's name.
  std::map<Lsn, std::shared_ptr<const std::string>> payloads;
  StorageState state;

  void apply_row(const store::Row& row) {
    rows.erase(row.key);
    if (!row.version.value) return;
    auto owned = std::make_shared<OwnedRow>(
        OwnedRow{std::string(row.key.name), std::string(*row.version.value), row.version});
    owned->version.value = owned->value;
    rows.emplace(Key{row.key.space, owned->name}, owned);
  }
};

namespace {

class MemorySnapshot final : public store::StorageSnapshot {
 public:
  MemorySnapshot(std::shared_ptr<const MemoryStorage::Contents> contents,
                 const std::atomic<bool>& is_cache_cold, const std::atomic<bool>& should_fail_scans)
      : contents_(std::move(contents)),
        is_cache_cold_(is_cache_cold),
        should_fail_scans_(should_fail_scans) {}

  Result<> get_versions(std::span<const Key> keys, store::IoMode mode,
                        const VersionVisitor& visit) const override {
    if (mode != store::IoMode::kBlocking && is_cache_cold_) return {};
    for (std::size_t index = 0; index < keys.size(); ++index) {
      const auto row = contents_->rows.find(keys[index]);
      visit(index, row == contents_->rows.end() ? store::Version{} : row->second->version);
    }
    return {};
  }

  Result<> scan_range(store::KeySpace space, const store::KeyRange& range,
                      const store::RowVisitor& visit) const override {
    if (should_fail_scans_) return tl::unexpected(Error{"a block is damaged", ErrorCode::kCorruption});
    for (auto row = contents_->rows.lower_bound(Key{space, range.start_name}); row != contents_->rows.end();
         ++row) {
      if (row->first.space != space || !range.ends_after(row->first.name) ||
          !visit({row->first, row->second->version}))
        break;
    }
    return {};
  }

 private:
  std::shared_ptr<const MemoryStorage::Contents> contents_;
  const std::atomic<bool>& is_cache_cold_;
  const std::atomic<bool>& should_fail_scans_;
};

}  // namespace

MemoryStorage::MemoryStorage() : applied_(std::make_shared<const Contents>()), durable_(applied_) {}

void MemoryStorage::crash() {
  const std::lock_guard lock(mutex_);
  applied_ = durable_;
}

void MemoryStorage::copy_from(const MemoryStorage& source) {
  const std::scoped_lock lock(mutex_, source.mutex_);
  applied_ = durable_ = source.durable_;
}

void MemoryStorage::set_write_failure(bool should_fail) {
  const std::lock_guard lock(mutex_);
  should_fail_writes_ = should_fail;
}

void MemoryStorage::set_cache_cold(bool is_cold) { is_cache_cold_ = is_cold; }

StorageState MemoryStorage::get_applied_state() const {
  const std::lock_guard lock(mutex_);
  return applied_->state;
}

StorageState MemoryStorage::get_durable_state() const {
  const std::lock_guard lock(mutex_);
  return durable_->state;
}

Result<> MemoryStorage::write(const store::StorageBatch& batch) {
  const std::lock_guard lock(mutex_);
  if (should_fail_writes_) return make_error("write failed: no space left on device");
  auto contents = std::make_shared<Contents>(*applied_);
  for (const store::Row& row : batch.rows) contents->apply_row(row);
  for (const store::StoredPayload& payload : batch.payloads) {
    contents->payloads[payload.address] = std::make_shared<const std::string>(payload.bytes);
  }
  contents->payloads.erase(contents->payloads.begin(),
                           contents->payloads.lower_bound(batch.state.payload_expiry_lsn));
  contents->state = batch.state;
  applied_ = std::move(contents);
  return {};
}

Result<> MemoryStorage::flush() {
  const std::lock_guard lock(mutex_);
  if (should_fail_writes_) return make_error("flush failed: no space left on device");
  durable_ = applied_;
  return {};
}

std::shared_ptr<const store::StorageSnapshot> MemoryStorage::create_snapshot() const {
  const std::lock_guard lock(mutex_);
  return std::make_shared<const MemorySnapshot>(applied_, is_cache_cold_, should_fail_scans_);
}

Result<std::optional<std::string>> MemoryStorage::read_payload(Lsn address) const {
  const std::lock_guard lock(mutex_);
  const auto payload = applied_->payloads.find(address);
  if (payload == applied_->payloads.end()) return std::nullopt;
  return *payload->second;
}

Result<> MemoryStorage::scan_payloads(Lsn start_address, const store::PayloadVisitor& visit) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [address, bytes] : applied_->payloads) {
    if (address >= start_address && !visit({address, *bytes})) break;
  }
  return {};
}

Result<StorageState> MemoryStorage::create_checkpoint(const std::filesystem::path& directory) {
  return make_error("MemoryStorage cannot create the checkpoint {}", directory.string());
}

}  // namespace sitelog::test_support
