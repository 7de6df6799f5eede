#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "ledger/payload_dictionary.h"
#include "store/database.h"

namespace sitelog::execution {

// The committed payload dictionaries of one Database. Thread-safe. It keeps each that it has loaded; only an
// administrator can add one.
class DictionaryCache {
 public:
  explicit DictionaryCache(const store::Database& database) : database_(database) {}

  // Fails with IoMode::kNonBlocking unless the dictionary is in memory.
  ledger::DictionaryFinder make_finder(store::IoMode mode) {
    return [this, mode](const ledger::DictionaryReference& reference) {
      return find_dictionary(reference, mode);
    };
  }

  // For new payloads, as of the last successful refresh_current; null if there is none.
  const ledger::PayloadDictionary* get_current() const { return current_; }
  // Blocks. Call it on one thread at a time.
  Result<> refresh_current();

 private:
  Result<const ledger::PayloadDictionary*> find_dictionary(const ledger::DictionaryReference& reference,
                                                           store::IoMode mode);
  Result<store::Version> read_row(store::ReadSet& keys, std::string_view name, store::IoMode mode) const;

  const store::Database& database_;
  std::atomic<const ledger::PayloadDictionary*> current_ = nullptr;
  std::mutex mutex_;
  std::map<Lsn, ledger::PayloadDictionary> dictionaries_;  // By the LSN of their record. Guarded by mutex_.
};

}  // namespace sitelog::execution
