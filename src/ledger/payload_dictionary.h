// Compression of payloads with zstd and a dictionary that the log holds. See
// journal/decisions/payload-compression.md.
//
//   compressed payload = dictionary_id:u32 dictionary_lsn:varint zstd_frame
//
// Invariant: a payload is compressed only with a dictionary that is committed on the node that executes it.
// So every state that has the payload also has the dictionary, whose row is never deleted and never gets
// another value.
#pragma once

#include <zstd.h>

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "ledger/command.h"

namespace sitelog::ledger {

inline constexpr std::size_t kMaxDictionaryBytes = 128 * kKiB;
// Its value is the name of the meta row with the dictionary for new payloads, or empty.
inline constexpr store::Key kCurrentDictionaryKey{store::KeySpace::kMeta, "payload_dictionary"};

// The name of the meta row that holds `dictionary`. It follows from the content.
std::string make_dictionary_name(std::string_view dictionary);

struct DictionaryReference {
  std::string name;
  Lsn lsn;  // The end of a record that wrote the row, for a reader that has the log but no store.
};

// Immutable and thread-safe.
class PayloadDictionary {
 public:
  // `bytes` is the output of `zstd --train`, or any text that resembles the payloads. `lsn` is that of its
  // row.
  static Result<PayloadDictionary> create(std::string_view bytes, Lsn lsn);

  // Overwrites the payload of `command`, whose buffer must not be shared yet, if that saves an eighth.
  void compress_payload(Command& command) const;
  // `stored_bytes` is the zstd frame. Fails unless the result has the size and the hash of `hash`.
  Result<std::string> decompress_payload(std::string_view stored_bytes, const PayloadHash& hash) const;

 private:
  std::string header_;
  std::shared_ptr<ZSTD_CDict> compression_tables_;
  std::shared_ptr<ZSTD_DDict> decompression_tables_;
};

// The dictionary must outlive the call that uses the finder.
using DictionaryFinder = std::function<Result<const PayloadDictionary*>(const DictionaryReference&)>;

// Returns the payload as its client sent it. `hash` is that of its row, and says that it is compressed.
Result<std::string> expand_payload(std::string_view stored_bytes, const PayloadHash& hash,
                                   const DictionaryFinder& find_dictionary);

}  // namespace sitelog::ledger
