#include "ledger/history_rows.h"

#include "ledger/value_coding.h"

namespace sitelog::ledger {
namespace {

constexpr std::uint8_t kFormatVersion = 1;

}  // namespace

std::string_view encode_history_key(const HistoryKey& key, HistoryBuffer& buffer) {
  char* end = write_string(buffer.data(), key.account);
  end = write_varint(end, static_cast<std::uint8_t>(key.series));
  return {buffer.data(), write_big_endian(end, key.sequence)};
}

std::optional<HistoryKey> decode_history_key(std::string_view name) {
  ByteReader reader(name);
  const HistoryKey key{read_string(reader), HistorySeries{reader.read_byte()}, read_big_endian(reader)};
  return is_fully_read(reader) && key.series <= HistorySeries::kState ? std::optional(key) : std::nullopt;
}

std::string_view encode_history_entry(const HistoryEntry& entry, HistoryBuffer& buffer) {
  static_assert(sizeof(HistoryBuffer) >= 1 + 2 * kMaxIdBytes + 7 * kMaxVarintBytes);
  char* end = write_varint(buffer.data(), kFormatVersion);
  end = write_signed(end, entry.time_us);
  end = write_string(end, entry.id);
  end = write_varint(end, entry.leg_number);
  end = write_string(end, entry.counterparty);
  end = write_signed(end, entry.amount);
  end = write_signed(end, entry.balance);
  return {buffer.data(), write_signed(end, entry.reserved)};
}

std::optional<HistoryEntry> decode_history_entry(std::string_view value) {
  ByteReader reader(value);
  if (reader.read_byte() != kFormatVersion) return std::nullopt;
  const HistoryEntry entry{.time_us = read_signed(reader),
                           .id = read_string(reader),
                           .leg_number = reader.read_varint(),
                           .counterparty = read_string(reader),
                           .amount = read_signed(reader),
                           .balance = read_signed(reader),
                           .reserved = read_signed(reader)};
  return is_fully_read(reader) ? std::optional(entry) : std::nullopt;
}

}  // namespace sitelog::ledger
