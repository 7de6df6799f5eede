// Combines an ordered scan with newer rows.
#pragma once

#include "store/model/storage.h"

namespace sitelog::store {

// Visits, in ascending order, the present rows of `cursor` and those rows of `scan_base(visitor)` whose key
// `cursor` lacks. Cursor::get_row returns the current row, which may be a deletion, or null at the end.
// Cursor::advance returns a Result<>.
template <class Cursor, class BaseScan>
Result<> scan_overlay(Cursor& cursor, const BaseScan& scan_base, const RowVisitor& visit) {
  Result<> cursor_result;
  bool should_continue = true;
  const auto emit_cursor_row = [&] {
    const Row& row = *cursor.get_row();
    should_continue = (!row.version.value || visit(row)) && (cursor_result = cursor.advance());
  };
  SITELOG_RETURN_IF_ERROR(scan_base([&](const Row& base_row) {
    while (should_continue && cursor.get_row() != nullptr) {
      const auto order = cursor.get_row()->key.name <=> base_row.key.name;
      if (std::is_gt(order)) break;
      emit_cursor_row();
      if (std::is_eq(order)) return should_continue;
    }
    return should_continue = should_continue && visit(base_row);
  }));
  while (should_continue && cursor.get_row() != nullptr) emit_cursor_row();
  return cursor_result;
}

}  // namespace sitelog::store
