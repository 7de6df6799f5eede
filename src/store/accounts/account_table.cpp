#include "store/accounts/account_table.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/encoding.h"
#include "base/prefetch.h"
#include "base/text.h"
#include "store/model/stored_format.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kHintedItemCount = 32;
constexpr std::uint64_t kMinHugePageTableBytes = 64 * kMiB;
constexpr std::uint64_t kMaxPageCount = 1U << 31;

std::uint32_t count_pages(std::uint64_t byte_count) {
  return std::clamp<std::uint64_t>(byte_count / sizeof(AccountPage), 1, kMaxPageCount);
}

std::string_view get_name(const Key& key) { return key.name; }
std::string_view get_name(const Row& row) { return row.key.name; }

class EntryBuffer {
 public:
  // Returns an empty view for a deletion, and for a row that no page accepts.
  std::string_view encode_entry(const Row& row) {
    const std::string_view name = row.key.name;
    if (!row.version.value || name.size() + row.version.value->size() > AccountPage::kMaxEntryBytes)
      return {};
    bytes_[0] = static_cast<char>(name.size());
    const std::string_view entry(bytes_.data(), write_version(write_bytes(&bytes_[1], name), row.version));
    return entry.size() <= AccountPage::kMaxEntryBytes ? entry : std::string_view();
  }

  std::string_view copy_entry(std::string_view entry) {
    return {bytes_.data(), write_bytes(bytes_.data(), entry)};
  }

 private:
  std::array<char, 1 + AccountPage::kMaxEntryBytes + kMaxVersionHeaderBytes> bytes_{};
};

Version decode_entry(std::string_view entry) { return decode_version(AccountPage::get_row(entry)).value(); }

}  // namespace

AccountTable::AccountTable(std::uint64_t max_bytes, std::uint64_t hash_seed)
    : hash_seed_(hash_seed),
      max_directory_size_(std::bit_ceil(std::uint64_t{2} * count_pages(max_bytes))),
      max_page_count_(
          count_pages(max_bytes - std::min(max_bytes, max_directory_size_ * sizeof(std::uint32_t)))),
      directory_(
          map_memory(max_directory_size_ * sizeof(std::uint32_t), max_bytes >= kMinHugePageTableBytes)),
      pages_(map_memory(max_page_count_ * sizeof(AccountPage), max_bytes >= kMinHugePageTableBytes)) {}

template <class Item, class Visitor>
void AccountTable::visit_with_hints(std::span<const Item> items, const Visitor& visit) const {
  std::array<std::uint64_t, kHintedItemCount> buffer{};
  for (std::size_t begin = 0; begin < items.size(); begin += buffer.size()) {
    const auto hashes = std::span(buffer).first(std::min(buffer.size(), items.size() - begin));
    for (std::size_t index = 0; index < hashes.size(); ++index)
      hashes[index] = hash_name(get_name(items[begin + index]));
    const std::uint64_t mask = directory_size_ - 1;
    for (const std::uint64_t hash : hashes) __builtin_prefetch(&get_directory()[hash & mask]);
    for (const std::uint64_t hash : hashes) __builtin_prefetch(&find_page(hash), /*rw=*/1);
    for (const std::uint64_t hash : hashes) {
      if (const PageLock lock = try_lock_page(hash)) lock.mutex()->hint_entry(hash);
    }
    for (std::size_t index = 0; index < hashes.size(); ++index) visit(begin + index, hashes[index]);
  }
}

void AccountTable::get_versions(std::span<const Key> keys, Lsn snapshot_lsn,
                                const StorageSnapshot::VersionVisitor& visit) {
  const bool is_loaded = is_loaded_;  // Read before the searches, which may precede the last added row.
  EntryBuffer buffer;
  visit_with_hints(keys, [&](std::size_t key_index, std::uint64_t hash) {
    PageLock lock = try_lock_page(hash);
    if (!lock) return;
    AccountPage& page = *lock.mutex();
    Version version;
    if (const auto index = page.find_entry(keys[key_index].name, hash)) {
      page.mark_referenced(*index);
      version = decode_entry(buffer.copy_entry(page.get_entry(*index)));
    } else if (!is_loaded || page.get_dropped_lsn() != Lsn{}) {
      return;
    }
    lock.unlock();
    if (version.position.lsn <= snapshot_lsn) visit(key_index, version);
  });
}

void AccountTable::update_rows(std::span<const Row> rows) {
  EntryBuffer buffer;
  visit_with_hints(rows, [&](std::size_t row_index, std::uint64_t hash) {
    // Sorted rows point all over the tail.
    if (row_index + kHintedItemCount < rows.size()) {
      const Row& later_row = rows[row_index + kHintedItemCount];
      prefetch_for_reading(std::span(later_row.key.name));
      if (later_row.version.value) prefetch_for_reading(std::span(*later_row.version.value));
    }
    const Row& row = rows[row_index];
    const std::string_view entry = buffer.encode_entry(row);
    PageLock lock = lock_page(hash);
    AccountPage& page = *lock.mutex();
    if (const auto index = page.find_entry(row.key.name, hash)) {
      if (!entry.empty() && page.try_replace_entry(*index, entry)) return;
      page.erase_entry(*index);
    }
    if (entry.empty() && row.version.value) has_oversized_row_ = true;
    if (entry.empty()) return page.record_drop(row.version.position.lsn);
    insert_entry(lock, entry, hash, Eviction::kAllowed);
  });
}

std::size_t AccountTable::add_stored_rows(std::span<const Row> rows, Lsn snapshot_lsn, Eviction eviction) {
  EntryBuffer buffer;
  std::size_t refused_count = 0;
  visit_with_hints(rows, [&](std::size_t row_index, std::uint64_t hash) {
    const Row& row = rows[row_index];
    const std::string_view entry = buffer.encode_entry(row);
    PageLock lock = lock_page(hash);
    if (lock.mutex()->find_entry(row.key.name, hash)) return;
    const bool may_be_stale = lock.mutex()->get_dropped_lsn() > snapshot_lsn;
    if (!may_be_stale && !entry.empty() && insert_entry(lock, entry, hash, eviction)) return;
    lock.mutex()->record_drop(row.version.position.lsn);
    ++refused_count;
  });
  return refused_count;
}

std::uint64_t AccountTable::get_used_bytes() const {
  return page_count_ * sizeof(AccountPage) + directory_size_ * sizeof(std::uint32_t);
}

std::uint64_t AccountTable::hash_name(std::string_view name) const {
  return compute_checksum(name, hash_seed_);
}

std::atomic<std::uint32_t>* AccountTable::get_directory() const {
  return reinterpret_cast<std::atomic<std::uint32_t>*>(directory_.get());
}

AccountPage& AccountTable::get_page(std::uint32_t index) const {
  return reinterpret_cast<AccountPage*>(pages_.get())[index];
}

// A split holds the locks of both pages, so the result is certain only if the caller holds its lock.
AccountPage& AccountTable::find_page(std::uint64_t hash) const {
  return get_page(get_directory()[hash & (directory_size_ - 1)]);
}

AccountTable::PageLock AccountTable::try_lock_page(std::uint64_t hash) const {
  while (true) {
    PageLock lock(find_page(hash), std::try_to_lock);
    if (!lock || lock.mutex() == &find_page(hash)) return lock;
  }
}

AccountTable::PageLock AccountTable::lock_page(std::uint64_t hash) const {
  while (true) {
    PageLock lock(find_page(hash));
    if (lock.mutex() == &find_page(hash)) return lock;
  }
}

bool AccountTable::insert_entry(PageLock& lock, std::string_view entry, std::uint64_t hash,
                                Eviction eviction) {
  while (!lock.mutex()->try_append_entry(entry, hash)) {
    if (try_split_page(lock, hash)) continue;
    if (eviction == Eviction::kForbidden) return false;
    AccountPage& page = *lock.mutex();
    const AccountPage::Index index = page.choose_victim();
    page.record_drop(decode_entry(page.get_entry(index)).position.lsn);
    page.erase_entry(index);
  }
  return true;
}

bool AccountTable::try_split_page(PageLock& lock, std::uint64_t hash) {
  const std::uint64_t bit = std::uint64_t{1} << lock.mutex()->get_depth();
  std::uint32_t sibling_index = page_count_;
  do {
    if (bit == max_directory_size_ || sibling_index == max_page_count_) return false;
  } while (!page_count_.compare_exchange_weak(sibling_index, sibling_index + 1));
  if (sibling_index + 1 == max_page_count_) {
    spdlog::warn(
        "the account table is full at {}, so some accounts need disk reads; raise storage.memory_bytes",
        format_rounded_byte_count(get_used_bytes()));
  }
  PageLock sibling_lock(*new (&get_page(sibling_index)) AccountPage);
  lock.mutex()->split_into(*sibling_lock.mutex(), [&](std::string_view name) { return hash_name(name); });

  const std::lock_guard directory_lock(directory_mutex_);
  std::atomic<std::uint32_t>* const directory = get_directory();
  if (bit == directory_size_) {
    for (std::uint64_t index = 0; index < bit; ++index)
      directory[bit + index].store(directory[index], std::memory_order_release);
    directory_size_ = 2 * bit;
  }
  for (std::uint64_t index = (hash & (bit - 1)) | bit; index < directory_size_; index += 2 * bit)
    directory[index].store(sibling_index, std::memory_order_release);
  if ((hash & bit) != 0) lock.swap(sibling_lock);
  return true;
}

}  // namespace sitelog::store
