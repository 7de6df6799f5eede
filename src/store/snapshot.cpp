#include "store/snapshot.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "store/model/row_overlay.h"

namespace sitelog::store {
namespace {

struct SpanCursor {
  const Row* get_row() const { return rows.empty() ? nullptr : rows.data(); }
  Result<> advance() {
    rows = rows.subspan(1);
    return {};
  }

  std::span<const Row> rows;
};

}  // namespace

Snapshot::Snapshot(Position position, std::shared_ptr<const StorageSnapshot> base,
                   std::vector<Row> recent_rows)
    : position_(position), base_(std::move(base)), recent_rows_(std::move(recent_rows)) {
  std::size_t byte_count = 0;
  for (const Row& row : recent_rows_)
    byte_count += row.key.name.size() + row.version.value.value_or("").size();
  bytes_.reserve(byte_count);
  const auto copy = [&](std::string_view& view) {
    const std::size_t offset = bytes_.size();
    view = std::string_view(bytes_.append(view)).substr(offset);
  };
  for (Row& row : recent_rows_) {
    copy(row.key.name);
    if (row.version.value) copy(*row.version.value);
  }
}

Result<> Snapshot::scan(Key start, const RowVisitor& visit) const {
  SpanCursor recent{{std::ranges::lower_bound(recent_rows_, start, {}, &Row::key),
                     std::ranges::upper_bound(recent_rows_, start.space, {},
                                              [](const Row& row) { return row.key.space; })}};
  return scan_overlay(
      recent, [&](const RowVisitor& visit_stored) { return base_->scan(start, visit_stored); }, visit);
}

Result<StateDigest> compute_digest(const Snapshot& snapshot, const RowVisitor& visit) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  XXH3_128bits_reset(state.get());
  StateDigest digest{.position = snapshot.get_position()};
  bool is_cancelled = false;
  const RowVisitor hash_row = [&](const Row& row) {
    const auto& [value, position, payload] = row.version;
    const std::array<std::uint64_t, 8> fields{static_cast<std::uint64_t>(row.key.space),
                                              row.key.name.size(),
                                              value->size(),
                                              get_number(position.epoch),
                                              position.lsn.get_offset(),
                                              payload.address.get_offset(),
                                              payload.size,
                                              payload.checksum};
    XXH3_128bits_update(state.get(), fields.data(), sizeof(fields));
    XXH3_128bits_update(state.get(), row.key.name.data(), row.key.name.size());
    XXH3_128bits_update(state.get(), value->data(), value->size());
    ++digest.row_count;
    is_cancelled = !visit(row);
    return !is_cancelled;
  };
  for (std::size_t space = 0; space < kKeySpaceCount; ++space) {
    if (auto result = snapshot.scan({static_cast<KeySpace>(space), ""}, hash_row); !result) {
      return tl::unexpected(result.error());
    }
    if (is_cancelled) return make_error("the digest was cancelled after {} rows", digest.row_count);
  }
  const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
  digest.hash = fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
  return digest;
}

}  // namespace sitelog::store
