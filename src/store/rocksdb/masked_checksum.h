#pragma once

#include <rocksdb/file_checksum.h>

#include <bit>

#include "base/encoding.h"

namespace sitelog::store {

// CRC32C, masked as RocksDB stores it in blob files and in MANIFEST.
inline std::uint32_t compute_masked_checksum(std::string_view bytes) {
  const auto generator = rocksdb::GetFileChecksumGenCrc32cFactory()->CreateFileChecksumGenerator({});
  generator->Update(bytes.data(), bytes.size());
  generator->Finalize();
  return std::rotr(__builtin_bswap32(load_value<std::uint32_t>(generator->GetChecksum().data())), 15) +
         0xa282ead8;
}

}  // namespace sitelog::store
