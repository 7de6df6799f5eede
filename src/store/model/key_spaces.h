// What distinguishes the key spaces. To add one, extend KeySpace and this table. docs/store-format.md
// describes their rows.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "store/model/change.h"

namespace sitelog::store {

// Chooses the options of a column family.
enum class RowLayout : std::uint8_t {
  kPlain,
  kUpdatedRandomKeys,  // Nearly every lookup finds its key.
  kImmutableRandomKeys,
  kLargeValues,
};

struct KeySpaceInfo {
  KeySpace space;
  std::string_view family_name;  // Part of the store's format.
  RowLayout layout;
  bool has_ids;  // Clients call the name of a row its id, not its key.

  // Such a family holds sorted runs, whose number is limited and whose merges are paced.
  constexpr bool is_tiered() const {
    return layout == RowLayout::kUpdatedRandomKeys || layout == RowLayout::kImmutableRandomKeys;
  }
  constexpr std::size_t get_index() const { return static_cast<std::size_t>(space); }
};

inline constexpr std::array<KeySpaceInfo, kKeySpaceCount> kKeySpaces{{
    {KeySpace::kMeta, "meta", RowLayout::kPlain, /*has_ids=*/false},
    {KeySpace::kAccount, "account", RowLayout::kUpdatedRandomKeys, /*has_ids=*/true},
    {KeySpace::kTransfer, "transfer", RowLayout::kImmutableRandomKeys, /*has_ids=*/true},
    {KeySpace::kKeyValue, "key_value", RowLayout::kLargeValues, /*has_ids=*/false},
    {KeySpace::kReservationEnd, "reservation_end", RowLayout::kImmutableRandomKeys, /*has_ids=*/true},
    {KeySpace::kReturnedAmount, "returned_amount", RowLayout::kPlain, /*has_ids=*/true},
    {KeySpace::kDeadline, "deadline", RowLayout::kPlain, /*has_ids=*/false},
    {KeySpace::kHistory, "history", RowLayout::kImmutableRandomKeys, /*has_ids=*/false},
}};
static_assert(std::ranges::all_of(kKeySpaces, [](const KeySpaceInfo& info) {
  return &info == &kKeySpaces[info.get_index()];
}));

constexpr const KeySpaceInfo& get_key_space_info(KeySpace space) {
  return kKeySpaces[static_cast<std::size_t>(space)];
}

}  // namespace sitelog::store
