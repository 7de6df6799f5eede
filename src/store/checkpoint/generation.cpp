#include "store/checkpoint/generation.h"

#include <algorithm>

#include "store/checkpoint/run_merger.h"
#include "store/model/stored_format.h"

namespace sitelog::store {
namespace {

// Under a heavy load a generation has fewer batches than this, so no row is copied twice.
constexpr std::size_t kMaxRunCount = 32;
// A compaction copies the large values of an ingested file to blob files, which is cheap for this many.
constexpr std::uint64_t kMaxIngestedBlobValueBytes = 4 * kMiB;

// Merges the newest runs, back to the first one that is larger than all later ones together.
void merge_newest_runs(PendingRuns& runs) {
  auto first = runs.end();
  std::size_t row_count = 0;
  while (first != runs.begin() &&
         (runs.end() - first < std::ptrdiff_t{kMaxRunCount / 4} || first[-1]->get_row_count() <= row_count))
    row_count += (*--first)->get_row_count();
  *first = std::make_shared<const PendingRun>(merge_runs({first, runs.end()}));
  runs.erase(first + 1, runs.end());
}

void add_run(PendingRuns& runs, std::span<const Row> rows) {
  if (rows.empty()) return;
  runs.push_back(std::make_shared<const PendingRun>(rows));
  if (runs.size() > kMaxRunCount) merge_newest_runs(runs);
}

std::uint64_t sum_memory_bytes(const PendingRuns& runs) {
  std::uint64_t byte_count = 0;
  for (const auto& run : runs) byte_count += run->get_memory_bytes();
  return byte_count;
}

}  // namespace

void Generation::add_batch(const StorageBatch& batch) {
  if (batch_count_++ == 0) first_log_time_us_ = batch.state.log_time_us;
  end_state_ = batch.state;
  added_row_count_ += batch.rows.size();
  for (std::size_t space = 0; space < kKeySpaceCount; ++space)
    add_run(row_runs_[space], get_space_rows(batch, static_cast<KeySpace>(space)));
  for (const Row& row : get_space_rows(batch, KeySpace::kKeyValue)) {
    const std::size_t value_size = row.version.value.value_or("").size();
    if (value_size >= kMinBlobValueBytes) added_blob_value_bytes_ += value_size;
  }

  std::vector<std::string> keys;
  std::vector<Row> payload_rows;
  keys.reserve(batch.payloads.size());
  for (const StoredPayload& payload : batch.payloads)
    payload_rows.push_back(
        {{.name = keys.emplace_back(encode_payload_key(payload.address))}, {payload.bytes}});
  add_run(payload_runs_, payload_rows);
}

std::uint64_t Generation::get_memory_bytes() const {
  std::uint64_t byte_count = sum_memory_bytes(payload_runs_);
  for (const PendingRuns& runs : row_runs_) byte_count += sum_memory_bytes(runs);
  return byte_count;
}

bool Generation::needs_blob_files() const {
  return !payload_runs_.empty() ||
         added_blob_value_bytes_ > std::max(kMaxIngestedBlobValueBytes, get_memory_bytes() / 2);
}

}  // namespace sitelog::store
