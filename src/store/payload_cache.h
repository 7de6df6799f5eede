#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "store/model/change.h"

namespace rocksdb {
class Cache;
}

namespace sitelog::store {

// The most recently read payloads. The log is read with O_DIRECT, so the kernel caches none of them. An entry
// is keyed by its whole PayloadReference and is never stale. Thread-safe. See journal/decisions/read-path.md.
class PayloadCache {
 public:
  explicit PayloadCache(std::uint64_t max_bytes);

  std::optional<std::string> find_payload(const PayloadReference& payload) const;
  // `bytes` must match `payload`. A large payload is not kept.
  void insert_payload(const PayloadReference& payload, const std::string& bytes);

 private:
  const std::shared_ptr<rocksdb::Cache> cache_;
};

}  // namespace sitelog::store
