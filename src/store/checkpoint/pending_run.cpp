#include "store/checkpoint/pending_run.h"

#include <limits>
#include <numeric>

#include "base/check.h"
#include "base/prefetch.h"
#include "store/model/stored_format.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kHintDistance = 8;
constexpr std::size_t kRowsPerFilterWord = 4;
// The unused part of the last huge page is not counted, so it must be a small share.
constexpr std::size_t kMinHugePageRunBytes = 8 * kMiB;

static_assert(kMaxKeyBytes <= std::numeric_limits<std::uint16_t>::max());

std::size_t compute_max_bytes(const Row& row) {
  return PendingRow::kHeaderBytes + row.key.name.size() + kMaxVersionHeaderBytes +
         row.version.value.value_or("").size();
}

template <class Item, class Measure>
std::size_t sum_bytes(std::span<const Item> rows, const Measure& measure) {
  return std::transform_reduce(rows.begin(), rows.end(), std::size_t{0}, std::plus(), measure);
}

}  // namespace

Version PendingRow::decode_version() const {
  const std::string_view value = get_stored_value();
  return value.empty() ? Version{} : store::decode_version(value).value();
}

PendingRun::PendingRun(std::size_t row_count, std::size_t max_byte_count)
    : filter_(row_count / kRowsPerFilterWord + 1),
      memory_(map_memory(max_byte_count, /*use_huge_pages=*/max_byte_count >= kMinHugePageRunBytes)) {
  SITELOG_CHECK(max_byte_count <= std::numeric_limits<std::uint32_t>::max(), "a run has {} bytes",
                max_byte_count);
  offsets_.reserve(row_count);
}

PendingRun::PendingRun(std::span<const Row> rows)
    : PendingRun(rows.size(), sum_bytes(rows, compute_max_bytes)) {
  for (std::size_t index = 0; index < rows.size(); ++index) {
    // Sorted rows point all over the tail.
    if (index + kHintDistance < rows.size()) {
      const Row& later_row = rows[index + kHintDistance];
      prefetch_for_reading(std::span(later_row.key.name));
      prefetch_for_reading(std::span<const char>(later_row.version.value.value_or("")));
    }
    const auto& [key, version] = rows[index];
    char* const begin = memory_.get() + used_bytes_;
    char* const value = write_bytes(begin + PendingRow::kHeaderBytes, key.name);
    char* const end = version.value ? write_version(value, version) : value;
    write_bytes(write_bytes(begin, view_bytes(static_cast<std::uint32_t>(end - value))),
                view_bytes(static_cast<std::uint16_t>(key.name.size())));
    index_row(key.name, end - begin);
  }
}

PendingRun::PendingRun(std::span<const PendingRow> rows)
    : PendingRun(rows.size(), sum_bytes(rows, [](PendingRow row) { return row.get_bytes().size(); })) {
  for (const PendingRow row : rows) {
    write_bytes(memory_.get() + used_bytes_, row.get_bytes());
    index_row(row.get_name(), row.get_bytes().size());
  }
}

void PendingRun::index_row(std::string_view name, std::size_t byte_count) {
  const std::uint64_t hash = hash_name(name);
  filter_[get_filter_index(hash)] |= get_filter_mask(hash);
  offsets_.push_back(static_cast<std::uint32_t>(std::exchange(used_bytes_, used_bytes_ + byte_count)));
}

std::size_t PendingRun::get_memory_bytes() const {
  return used_bytes_ + std::span(offsets_).size_bytes() + std::span(filter_).size_bytes();
}

std::size_t PendingRun::find_lower_bound(std::string_view name) const {
  const auto get_name = [&](std::uint32_t offset) { return PendingRow(memory_.get() + offset).get_name(); };
  return std::ranges::lower_bound(offsets_, name, {}, get_name) - offsets_.begin();
}

std::optional<PendingRow> find_pending_row(const PendingRuns& runs, std::string_view name) {
  if (runs.empty()) return std::nullopt;
  const std::uint64_t hash = PendingRun::hash_name(name);
  for (auto entry = runs.rbegin(); entry != runs.rend(); ++entry) {
    const PendingRun& run = **entry;
    if (!run.may_contain_hash(hash)) continue;
    const std::size_t index = run.find_lower_bound(name);
    if (index < run.get_row_count() && run.get_row(index).get_name() == name) return run.get_row(index);
  }
  return std::nullopt;
}

}  // namespace sitelog::store
