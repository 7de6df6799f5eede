#include "store/record.h"

#include "base/prefetch.h"
#include "log/format/payload_table.h"
#include "store/model/coding.h"

namespace sitelog::store {
namespace {

// Releases before 0.4.0 also wrote it for records with payloads, each of which followed its change.
constexpr std::uint8_t kVersionWithoutTable = 1;
constexpr std::uint8_t kVersionWithTable = 2;
constexpr std::uint8_t kSpaceMask = 0x0F;
constexpr std::uint8_t kValueFlag = 0x10;
constexpr std::uint8_t kPayloadFlag = 0x20;

std::size_t compute_string_size(std::string_view bytes) {
  return compute_varint_size(bytes.size()) + bytes.size();
}

char* write_string(char* output, std::string_view bytes) {
  return write_bytes(write_varint(output, bytes.size()), bytes);
}

bool has_payload(const Change& change) { return !change.payload.bytes.empty(); }

bool decode_change(ByteReader& reader, std::optional<log::PayloadTable>& table, Change& change) {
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
    if (!table) {
      change.payload.checksum = reader.read_fixed64();
      change.payload.bytes = reader.read_bytes(reader.read_varint());
    } else if (table->has_payload()) {
      const log::RecordPayload payload = table->take_payload();
      change.payload = {payload.bytes, payload.checksum};
    }
    if (change.payload.bytes.empty() || change.payload.bytes.size() > kMaxPayloadBytes) return false;
  }
  return !reader.has_failed() && change.key.name.size() <= kMaxKeyBytes;
}

struct RecordLayout {
  std::size_t byte_count = sizeof(kVersionWithTable);
  std::size_t payload_bytes = 0;
  std::uint32_t payload_count = 0;

  std::size_t get_table_bytes() const {
    return payload_count == 0
               ? 0
               : payload_count * log::PayloadTable::kEntryBytes + log::PayloadTable::kCountBytes;
  }
};

RecordLayout compute_layout(std::span<const Change> changes) {
  RecordLayout layout;
  for (const Change& change : changes) {
    layout.byte_count += 1 + compute_string_size(change.key.name);
    if (change.value) layout.byte_count += compute_string_size(*change.value);
    layout.payload_bytes += change.payload.bytes.size();
    layout.payload_count += has_payload(change) ? 1 : 0;
  }
  layout.byte_count += layout.payload_bytes + layout.get_table_bytes();
  return layout;
}

// Calls `write_payload(destination, bytes)` for each payload.
template <class PayloadWriter>
void write_record(std::span<Change> changes, const RecordLayout& layout, char* output,
                  const PayloadWriter& write_payload) {
  char* entry_output = output + layout.byte_count - layout.get_table_bytes();
  char* payload_output = entry_output - layout.payload_bytes;
  *output++ = layout.payload_count == 0 ? kVersionWithoutTable : kVersionWithTable;
  for (Change& change : changes) {
    const Payload payload = change.payload;
    *output++ = static_cast<char>(static_cast<std::uint8_t>(change.key.space) |
                                  (change.value ? kValueFlag : 0) | (has_payload(change) ? kPayloadFlag : 0));
    output = write_string(output, change.key.name);
    if (change.value) output = write_string(output, *change.value);
    if (payload.bytes.empty()) continue;
    change.payload.bytes = {payload_output, payload.bytes.size()};
    write_payload(payload_output, payload.bytes);
    payload_output += payload.bytes.size();
    entry_output = log::PayloadTable::write_entry(entry_output, {payload.bytes, payload.checksum});
  }
  if (layout.payload_count != 0) log::PayloadTable::write_count(entry_output, layout.payload_count);
}

// Between deferred payloads, only a record's table and the content of the next one are written, which is no
// pattern that the hardware follows. This assumes that the next records have the size of `record`.
[[gnu::always_inline]] inline void hint_later_record(std::span<const char> record) {
  constexpr std::size_t kDistanceRecordCount = 3;
  constexpr std::size_t kHintedLineCount = 4;
  const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(record.data()) - kCacheLineBytes / 2 +
                               kDistanceRecordCount * (log::kRecordPrefixBytes + record.size());
  for (std::size_t index = 0; index < kHintedLineCount; ++index) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    prefetch_line<true>(reinterpret_cast<const void*>(start + index * kCacheLineBytes));
  }
}

}  // namespace

std::size_t compute_record_size(std::span<const Change> changes) {
  return compute_layout(changes).byte_count;
}

void encode_record(std::span<Change> changes, char* output) {
  write_record(changes, compute_layout(changes), output, write_bytes);
}

[[gnu::flatten]] log::FrameBuilder::RecordBuffer append_record(std::span<Change> changes,
                                                               log::FrameBuilder& frame,
                                                               const PayloadSource& payload_source) {
  const RecordLayout layout = compute_layout(changes);
  const log::FrameBuilder::RecordBuffer record =
      frame.allocate_record(layout.byte_count, /*has_payload_table=*/layout.payload_count != 0);
  if (layout.payload_bytes >= kMinDeferredPayloadBytes) {
    hint_later_record(record.bytes);
  } else {
    prefetch_for_appending(record.bytes.data(), record.bytes.size());
  }
  write_record(changes, layout, record.bytes.data(), [&](char* destination, std::string_view payload) {
    if (payload.size() < kMinDeferredPayloadBytes || !payload_source.contains(payload)) {
      write_bytes(destination, payload);
    } else {
      std::shared_ptr<char[]>& owner = *payload_source.buffer;
      frame.defer_payload(destination, payload,
                          payload_source.is_movable ? std::move(owner) : std::shared_ptr(owner));
    }
  });
  return record;
}

Result<> decode_record(std::string_view record, std::vector<Change>& changes) {
  changes.clear();
  const std::uint8_t version = ByteReader(record).read_byte();
  if (version != kVersionWithoutTable && version != kVersionWithTable) {
    return make_error(ErrorCode::kUnsupportedVersion, "record has format version {}; expected at most {}",
                      version, kVersionWithTable);
  }
  std::optional<log::PayloadTable> table;
  std::string_view content = record.substr(sizeof version);
  if (version == kVersionWithTable) {
    table = log::PayloadTable::parse(content);
    if (!table) return make_error("record of {} bytes has a malformed payload table", record.size());
    content = table->get_content();
  }
  for (ByteReader reader(content); !reader.get_remainder().empty();) {
    const std::size_t offset = reader.get_remainder().data() - record.data();
    if (!decode_change(reader, table, changes.emplace_back()))
      return make_error("record of {} bytes has a malformed change at offset {}", record.size(), offset);
  }
  if (table && table->has_payload())
    return make_error("record of {} bytes has a payload that no change uses", record.size());
  return {};
}

}  // namespace sitelog::store
