// The encodings of values inside RocksDB. docs/store-format.md gives the layouts.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "store/model/coding.h"
#include "store/model/storage.h"

namespace sitelog::store {

inline constexpr std::size_t kMaxVersionHeaderBytes = 5 * kMaxVarintBytes;

// Both require a value, and produce at least one byte. `output` has room for the header and the value.
char* write_version(char* output, const Version& version);
std::string_view encode_version(const Version& version, std::string& buffer);
Result<Version> decode_version(std::string_view bytes);

std::string encode_state(const StorageState& state);
Result<StorageState> decode_state(std::string_view bytes);

// Big-endian, so that keys sort as addresses do.
std::string encode_payload_key(Lsn address);
std::optional<Lsn> decode_payload_key(std::string_view key);  // Nullopt for a key of another length.

}  // namespace sitelog::store
