#include "store/transaction.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/prefetch.h"
#include "store/database.h"
#include "store/model/coding.h"
#include "store/record.h"
#include "store/tail/tail.h"
#include "store/write_tracker.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kMaxLinearSearchWriteCount = 16;
// More than the encoding adds to a change. It also bounds the count of writes in a transaction.
constexpr std::size_t kChangeOverheadBytes = 24;

constexpr std::size_t kWriteTableGrowthFactor = 8;

}  // namespace

Transaction::Transaction(Database& database)
    : tail_(*database.tail_), write_trackers_(database.write_trackers_) {}

void Transaction::hint_slots(const ReadSet& keys, ReadSet::Index first_index, ReadSet::Index count) {
  prefetch_for_reading(std::span(keys.slots_).subspan(first_index, count));
}

void Transaction::hint_keys(const ReadSet& keys, ReadSet::Index first_index, ReadSet::Index count) const {
  for (const ReadSet::Slot& slot : std::span(keys.slots_).subspan(first_index, count)) {
    tail_.hint(slot.hash);
    prefetch_line(keys.keys_.data() + slot.key_offset + slot.key_size);  // The keys are adjacent.
    if (slot.state != ReadSet::State::kPresent) continue;
    prefetch_for_reading(std::span(&keys.versions_[slot.version_index], 1));
  }
  if (count > 0) prefetch_line(keys.get_key(first_index).name.data());
}

void Transaction::hint_versions(const ReadSet& keys, ReadSet::Index first_index, ReadSet::Index count) const {
  for (const ReadSet::Slot& slot : std::span(keys.slots_).subspan(first_index, count)) {
    if (slot.state != ReadSet::State::kAbsent) tail_.hint_entries(slot.hash);
    if (slot.state == ReadSet::State::kPresent)
      prefetch_line(keys.values_.data() + keys.versions_[slot.version_index].value_offset);
  }
}

std::optional<Version> Transaction::get(const ReadSet& keys, ReadSet::Index index) {
  Version version;
  return load_version(keys, index, version) ? std::optional(version) : std::nullopt;
}

bool Transaction::load_version(const ReadSet& keys, ReadSet::Index index, Version& version) {
  if (++load_count_ % kHintBatchSize == 0) hint_following_keys(keys, index);
  const std::size_t write_index = find_write(keys.get_key(index), keys.slots_[index].hash);
  if (write_index == kNoWrite) return load_published_version(keys, index, version);
  const Change& change = changes_[write_index];
  version = {change.value, kPendingPosition, {}};
  if (const Payload& payload = change.payload; !payload.bytes.empty()) {
    version.payload = {Lsn::max(), static_cast<std::uint32_t>(payload.bytes.size()), payload.checksum};
  }
  return true;
}

bool Transaction::load_published_version(const ReadSet& keys, ReadSet::Index index, Version& version) {
  const ReadSet::Slot& slot = keys.slots_[index];
  if (Tail::is_indexed_late(slot.space)) tail_.index_pending_entries();
  if (const TailEntry* entry = tail_.find_newest(keys.get_key(index), slot.hash)) {
    entry->load_version(version);
  } else if (slot.state >= ReadSet::State::kAbsent &&
             tail_.get_evicted_lsn(slot.space) <= keys.position_.lsn) {
    // Every write to this space since the prefetched state is still in the tail, and none is to this key.
    keys.load_version(index, version);
  } else {
    return false;
  }
  if (dependency_ < version.position) dependency_ = version.position;
  return true;
}

std::optional<bool> Transaction::has_changed_since(const ReadSet& keys, ReadSet::Index index, Lsn lsn) {
  Version version;
  if (!load_published_version(keys, index, version)) return std::nullopt;
  if (version.position != Position{}) return version.position.lsn > lsn;
  return tail_.get_evicted_lsn() > lsn && tail_.get_max_deletion_lsn(keys.get_key(index)) > lsn;
}

void Transaction::put(Key key, std::string_view value, Payload payload) {
  put_value(key, hash_key(key), copy_bytes(value), payload);
}

void Transaction::put(const ReadSet& keys, ReadSet::Index index, std::string_view value, Payload payload) {
  put_allocated(keys, index, copy_bytes(value), payload);
}

void Transaction::put_allocated(const ReadSet& keys, ReadSet::Index index, std::string_view value,
                                const Payload& payload) {
  put_value(keys.get_key(index), keys.slots_[index].hash, value, payload);
}

void Transaction::put_value(Key key, std::uint64_t hash, std::string_view value, const Payload& payload) {
  Change* const change = add_write(key, hash, value.size(), payload.bytes.size());
  if (change == nullptr) return;
  change->value.emplace(value);
  change->payload = payload;
}

void Transaction::remove(Key key) { remove_key(key, hash_key(key)); }

void Transaction::remove(const ReadSet& keys, ReadSet::Index index) {
  remove_key(keys.get_key(index), keys.slots_[index].hash);
}

void Transaction::remove_key(Key key, std::uint64_t hash) {
  Change* const change = add_write(key, hash, 0, 0);
  if (change == nullptr) return;
  change->value.reset();
  change->payload = {};
}

bool Transaction::expire_payloads(const ReadSet& keys, ReadSet::Index index, Lsn lsn) {
  SITELOG_CHECK(keys.get_key(index) == kPayloadExpiryKey, "key index={} is not kPayloadExpiryKey", index);
  const std::optional<Version> version = get(keys, index);
  if (!version) return false;
  if (decode_payload_expiry(version->value) < lsn) put(kPayloadExpiryKey, encode_payload_expiry(lsn));
  return true;
}

Payload Transaction::get_pending_payload(Key key) const {
  const std::size_t write_index = find_write(key, hash_key(key));
  return write_index == kNoWrite ? Payload{} : changes_[write_index].payload;
}

std::string_view Transaction::copy_bytes(std::string_view bytes) {
  char* const copy = allocate_bytes(bytes.size());
  write_bytes(copy, bytes);
  return {copy, bytes.size()};
}

Change* Transaction::add_write(Key key, std::uint64_t hash, std::size_t value_bytes,
                               std::size_t payload_bytes) {
  // A replaced write still counts, because its bytes stay in bytes_.
  byte_count_ += kChangeOverheadBytes + key.name.size() + value_bytes + payload_bytes;
  if (key.name.size() > kMaxKeyBytes || value_bytes > kMaxValueBytes || payload_bytes > kMaxPayloadBytes ||
      byte_count_ > kMaxTransactionBytes) {
    report_limit(key.name.size(), value_bytes, payload_bytes);
  }
  if (limit_error_) return nullptr;

  if (const std::size_t write_index = find_write(key, hash); write_index != kNoWrite)
    return &changes_[write_index];
  Change& change = changes_.emplace_back();
  change.key.space = key.space;
  change.key.name = copy_bytes(key.name);
  hashes_.push_back(hash);
  hash_bits_ |= std::uint64_t{1} << hash % 64;
  if (changes_.size() > kMaxLinearSearchWriteCount) index_writes();
  return &change;
}

[[gnu::noinline]] void Transaction::report_limit(std::size_t key_bytes, std::size_t value_bytes,
                                                 std::size_t payload_bytes) {
  const auto check_limit = [this](std::string_view name, std::size_t byte_count, std::size_t max_bytes) {
    if (byte_count <= max_bytes || limit_error_) return;
    limit_error_ =
        Error{fmt::format("{} of {} bytes exceeds the limit of {} bytes", name, byte_count, max_bytes)};
  };
  check_limit("key", key_bytes, kMaxKeyBytes);
  check_limit("value", value_bytes, kMaxValueBytes);
  check_limit("payload", payload_bytes, kMaxPayloadBytes);
  check_limit("transaction", byte_count_, kMaxTransactionBytes);
}

[[gnu::noinline]] void Transaction::index_writes() {
  std::size_t index = hashes_.size() - 1;
  if (2 * hashes_.size() > write_table_.size()) {
    write_table_.assign(std::bit_ceil(kWriteTableGrowthFactor * index), 0);
    index = 0;
  }
  const std::size_t mask = write_table_.size() - 1;
  for (; index < hashes_.size(); ++index) {
    std::uint64_t probe = hashes_[index];
    while (write_table_[probe & mask] != 0) ++probe;
    write_table_[probe & mask] = static_cast<std::uint32_t>(index + 1);
  }
}

std::size_t Transaction::find_write(Key key, std::uint64_t hash) const {
  if ((hash_bits_ >> hash % 64 & 1) == 0) return kNoWrite;
  if (hashes_.size() <= kMaxLinearSearchWriteCount) {
    for (std::size_t index = 0; index < hashes_.size(); ++index) {
      if (hashes_[index] == hash && changes_[index].key == key) return index;
    }
    return kNoWrite;
  }
  for (std::uint64_t probe = hash;; ++probe) {
    const std::uint32_t slot = write_table_[probe & (write_table_.size() - 1)];
    if (slot == 0) return kNoWrite;
    if (hashes_[slot - 1] == hash && changes_[slot - 1].key == key) return slot - 1;
  }
}

// The executor hints only the first keys of a request. A large one hints its own, in two steps as well.
[[gnu::noinline]] void Transaction::hint_following_keys(const ReadSet& keys, ReadSet::Index index) const {
  const std::size_t count = std::min<std::size_t>(keys.get_key_count() - index, 2 * kHintBatchSize);
  for (std::size_t offset = 0; offset < count; ++offset) {
    const std::uint64_t hash = keys.slots_[index + offset].hash;
    if (offset >= kHintBatchSize) {
      tail_.hint(hash);
      continue;
    }
    tail_.hint_entries(hash);
    if (!write_table_.empty()) prefetch_line(&write_table_[hash & (write_table_.size() - 1)]);
  }
}

[[gnu::noinline]] void Transaction::hint_inserts(std::size_t first_index) const {
  for (std::size_t offset = 0; offset < std::min(hashes_.size() - first_index, 2 * kHintBatchSize);
       ++offset) {
    const std::uint64_t hash = hashes_[first_index + offset];
    offset < kHintBatchSize ? tail_.hint_entries(hash) : tail_.hint(hash);
  }
}

// Flattened for the same reason as ledger::execute_transfer.
[[gnu::flatten]] Result<Position> Transaction::commit(log::FrameBuilder& frame,
                                                      const PayloadSource& payload_source) {
  const std::optional<Epoch> epoch = tail_.get_executing_epoch();
  SITELOG_CHECK(epoch && has_writes(), "is_executing={} has_writes={}", epoch.has_value(), has_writes());
  if (limit_error_) {
    Error error = std::move(*limit_error_);
    abort();
    return tl::unexpected(std::move(error));
  }
  const log::FrameBuilder::RecordBuffer record = append_record(changes_, frame, payload_source);

  const Position position{*epoch, record.end_lsn};
  for (std::size_t index = 0; index < changes_.size(); ++index) {
    if ((index + 1) % kHintBatchSize == 0) hint_inserts(index);
    const Change& change = changes_[index];
    const Version version{change.value, position,
                          make_payload_reference(change, record.bytes.data(), record.lsn)};
    tail_.insert(change.key, hashes_[index], version);
    for (WriteTracker* tracker : write_trackers_) tracker->record_write(change.key, hashes_[index], version);
  }
  abort();
  return position;
}

void Transaction::abort() {
  changes_.clear();
  hashes_.clear();
  hash_bits_ = 0;
  write_table_.clear();
  load_count_ = 0;
  bytes_.release();
  byte_count_ = 0;
  limit_error_.reset();
  dependency_ = {};
}

}  // namespace sitelog::store
