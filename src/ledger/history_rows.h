// The rows of KeySpace::kHistory, which are immutable. docs/store-format.md gives the byte layout.
//
// An account with history has two series, each numbered from 1 without gaps and in log order. The account
// holds their lengths, so a write reads no history. They are separate so that a statement skips no row.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "ledger/values.h"

namespace sitelog::ledger {

// The numbers are part of the format.
enum class HistorySeries : std::uint8_t {
  kEntry = 0,  // A HistoryEntry for each side of a leg.
  kState = 1,  // The encoded Account after each other change. The first is from the start of its history.
};

struct HistoryKey {
  std::string_view account;
  HistorySeries series = HistorySeries::kEntry;
  std::uint64_t sequence = 0;
};

struct HistoryEntry {
  std::int64_t time_us = 0;
  std::string_view id;
  std::uint64_t leg_number = 0;  // From 1.
  std::string_view counterparty;
  std::int64_t amount = 0;  // Negative for a debit.
  // The account's, after this entry.
  std::int64_t balance = 0;
  std::int64_t reserved = 0;
};

using HistoryBuffer = std::array<char, 2 * kMaxIdBytes + 72>;

// The encoders' results point into `buffer`. The decoders accept arbitrary bytes, and point into them.
std::string_view encode_history_key(const HistoryKey& key, HistoryBuffer& buffer);
std::optional<HistoryKey> decode_history_key(std::string_view name);
std::string_view encode_history_entry(const HistoryEntry& entry, HistoryBuffer& buffer);
std::optional<HistoryEntry> decode_history_entry(std::string_view value);

}  // namespace sitelog::ledger
