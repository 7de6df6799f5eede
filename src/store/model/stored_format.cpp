#include "store/model/stored_format.h"

#include "store/model/coding.h"

namespace sitelog::store {
namespace {

// Covers every encoding in the store. It is stored once, in the state.
constexpr std::uint64_t kStoreVersion = 2;
constexpr std::uint64_t kStoreVersionWithArchive = 3;  // Only if the log has been archived.
constexpr std::uint64_t kStoreVersionWithoutLogTime = 1;

}  // namespace

char* write_version(char* output, const Version& version) {
  char* end = write_varint(output, get_number(version.position.epoch));
  end = write_varint(end, version.position.lsn.get_offset());
  end = write_varint(end, version.payload.size);
  if (version.payload.size != 0) {
    end = write_varint(end, version.position.lsn - version.payload.address);
    end = write_fixed64(end, version.payload.checksum);
  }
  return write_bytes(end, *version.value);
}

std::string_view encode_version(const Version& version, std::string& buffer) {
  if (const std::size_t max_size = kMaxVersionHeaderBytes + version.value->size(); buffer.size() < max_size)
    buffer.resize(max_size);
  return {buffer.data(), write_version(buffer.data(), version)};
}

Result<Version> decode_version(std::string_view bytes) {
  ByteReader reader(bytes);
  Version version;
  version.position.epoch = Epoch{reader.read_varint()};
  version.position.lsn = Lsn{reader.read_varint()};
  version.payload.size = static_cast<std::uint32_t>(reader.read_varint());
  if (version.payload.size != 0) {
    version.payload.address = Lsn{version.position.lsn.get_offset() - reader.read_varint()};
    version.payload.checksum = reader.read_fixed64();
  }
  if (reader.has_failed())
    return make_error(ErrorCode::kCorruption, "a stored row of {} bytes is malformed", bytes.size());
  version.value = reader.get_remainder();
  return version;
}

std::string encode_state(const StorageState& state) {
  std::string bytes;
  const bool has_archive = state.archive != ArchiveCoverage{};
  append_varint(bytes, has_archive ? kStoreVersionWithArchive : kStoreVersion);
  append_varint(bytes, get_number(state.position.epoch));
  append_varint(bytes, state.position.lsn.get_offset());
  append_varint(bytes, state.payload_expiry_lsn.get_offset());
  append_varint(bytes, static_cast<std::uint64_t>(state.log_time_us));
  append_varint(bytes, state.claim_id);
  if (has_archive) append_archive_coverage(bytes, state.archive);
  for (const LsnRange& range : state.log_payload_ranges) {
    append_varint(bytes, range.begin.get_offset());
    append_varint(bytes, range.end.get_offset());
  }
  return bytes;
}

Result<StorageState> decode_state(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::uint64_t version = reader.read_varint();
  if (version < kStoreVersionWithoutLogTime || version > kStoreVersionWithArchive) {
    return make_error(ErrorCode::kUnsupportedVersion, "the store has format version {}; expected at most {}",
                      version, kStoreVersionWithArchive);
  }
  StorageState state;
  state.position.epoch = Epoch{reader.read_varint()};
  state.position.lsn = Lsn{reader.read_varint()};
  state.payload_expiry_lsn = Lsn{reader.read_varint()};
  if (version != kStoreVersionWithoutLogTime) {
    state.log_time_us = static_cast<std::int64_t>(reader.read_varint());
    state.claim_id = reader.read_varint();
  }
  if (version == kStoreVersionWithArchive) state.archive = read_archive_coverage(reader);
  while (!reader.get_remainder().empty()) {
    state.log_payload_ranges.push_back({Lsn{reader.read_varint()}, Lsn{reader.read_varint()}});
  }
  if (reader.has_failed())
    return make_error(ErrorCode::kCorruption, "the stored state of {} bytes is malformed", bytes.size());
  return state;
}

std::string encode_payload_key(Lsn address) {
  std::string key(sizeof(std::uint64_t), '\0');
  write_fixed64(key.data(), __builtin_bswap64(address.get_offset()));
  return key;
}

std::optional<Lsn> decode_payload_key(std::string_view key) {
  if (key.size() != sizeof(std::uint64_t)) return std::nullopt;
  return Lsn{__builtin_bswap64(ByteReader(key).read_fixed64())};
}

}  // namespace sitelog::store
