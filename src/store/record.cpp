#include "store/record.h"

#include "store/model/coding.h"

namespace sitelog::store {
namespace {

constexpr std::uint8_t kRecordVersion = 1;
constexpr std::uint8_t kSpaceMask = 0x0F;
constexpr std::uint8_t kValueFlag = 0x10;
constexpr std::uint8_t kPayloadFlag = 0x20;

std::size_t compute_string_size(std::string_view bytes) {
  return compute_varint_size(bytes.size()) + bytes.size();
}

char* write_string(char* output, std::string_view bytes) {
  return write_bytes(write_varint(output, bytes.size()), bytes);
}

bool decode_change(ByteReader& reader, Change& change) {
  const std::uint8_t tag = reader.read_byte();
  const unsigned flags = tag & ~kSpaceMask;
  if ((tag & kSpaceMask) >= kKeySpaceCount) return false;
  if (flags != 0 && flags != kValueFlag && flags != (kValueFlag | kPayloadFlag)) return false;

  change.key = {static_cast<KeySpace>(tag & kSpaceMask), reader.read_bytes(reader.read_varint())};
  if ((flags & kValueFlag) != 0) {
    change.value = reader.read_bytes(reader.read_varint());
    if (change.value->size() > kMaxValueBytes) return false;
  }
  if ((flags & kPayloadFlag) != 0) {
    change.payload.checksum = reader.read_fixed64();
    change.payload.bytes = reader.read_bytes(reader.read_varint());
    if (change.payload.bytes.empty() || change.payload.bytes.size() > kMaxPayloadBytes) return false;
  }
  return !reader.has_failed() && change.key.name.size() <= kMaxKeyBytes;
}

}  // namespace

std::size_t compute_record_size(std::span<const Change> changes) {
  std::size_t byte_count = sizeof(kRecordVersion);
  for (const Change& change : changes) {
    byte_count += 1 + compute_string_size(change.key.name);
    if (change.value) byte_count += compute_string_size(*change.value);
    if (!change.payload.bytes.empty()) {
      byte_count += sizeof(change.payload.checksum) + compute_string_size(change.payload.bytes);
    }
  }
  return byte_count;
}

void encode_record(std::span<Change> changes, char* output) {
  *output++ = kRecordVersion;
  for (Change& change : changes) {
    const std::size_t payload_size = change.payload.bytes.size();
    *output++ = static_cast<char>(static_cast<std::uint8_t>(change.key.space) |
                                  (change.value ? kValueFlag : 0) | (payload_size != 0 ? kPayloadFlag : 0));
    output = write_string(output, change.key.name);
    if (change.value) output = write_string(output, *change.value);
    if (payload_size != 0) {
      output = write_string(write_fixed64(output, change.payload.checksum), change.payload.bytes);
      change.payload.bytes = {output - payload_size, payload_size};
    }
  }
}

Result<> decode_record(std::string_view record, std::vector<Change>& changes) {
  changes.clear();
  ByteReader reader(record);
  if (const std::uint8_t version = reader.read_byte(); version != kRecordVersion) {
    return make_error("record has format version {}; expected {}", version, kRecordVersion);
  }
  while (!reader.get_remainder().empty()) {
    const std::size_t offset = record.size() - reader.get_remainder().size();
    if (!decode_change(reader, changes.emplace_back())) {
      return make_error("record of {} bytes has a malformed change at offset {}", record.size(), offset);
    }
  }
  return {};
}

}  // namespace sitelog::store
