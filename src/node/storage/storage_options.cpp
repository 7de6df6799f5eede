#include "node/storage/storage_options.h"

#include <algorithm>

#include "base/resource_limits.h"

namespace sitelog::node {
namespace {

constexpr std::uint64_t kReservedBytes = 1 * kGiB;
constexpr std::uint64_t kMinAutomaticBytes = 128 * kMiB;
constexpr std::uint64_t kMaxTailBytes = 256 * kMiB;
constexpr std::uint64_t kMaxPayloadCacheBytes = 512 * kMiB;

std::uint64_t get_memory_bytes(const config::StorageConfig& config) {
  return config.memory_bytes.value_or(choose_memory_bytes(get_resource_limits().memory_bytes));
}

store::DatabaseOptions make_database_options(const config::StorageConfig& config) {
  const std::uint64_t memory_bytes = get_memory_bytes(config);
  return {.tail_bytes = std::min(memory_bytes / 8, kMaxTailBytes),
          .payload_cache_bytes = std::min(memory_bytes / 16, kMaxPayloadCacheBytes),
          .keep_payloads_in_log = config.payload_storage == config::PayloadStorage::kLog};
}

}  // namespace

std::uint64_t choose_memory_bytes(std::uint64_t usable_bytes) {
  const std::uint64_t spare_mebibytes = (usable_bytes - std::min(usable_bytes, kReservedBytes)) / kMiB;
  return std::max(spare_mebibytes * 2 / 3 * kMiB, kMinAutomaticBytes);
}

NodeStorage::Options make_storage_options(const config::StorageConfig& config,
                                          const std::filesystem::path& data_directory) {
  return {.directory = data_directory,
          .log = {.segment_bytes = config.segment_bytes},
          .database = make_database_options(config)};
}

store::RocksDbOptions make_store_options(const config::StorageConfig& config,
                                         const std::filesystem::path& data_directory) {
  const store::DatabaseOptions database = make_database_options(config);
  // The tail's index and the rows of a batch add half of the tail's size.
  const std::uint64_t database_bytes = database.tail_bytes / 2 * 3 + database.payload_cache_bytes;
  return {.directory = data_directory / "store",
          .memory_bytes = get_memory_bytes(config) - database_bytes,
          .max_replay_bytes = config.max_replay_bytes,
          .min_free_bytes = config.min_free_bytes,
          .use_direct_reads = config.direct_reads};
}

}  // namespace sitelog::node
