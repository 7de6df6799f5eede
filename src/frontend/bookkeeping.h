#pragma once

#include <cstdint>

namespace sitelog::frontend {

// What a SessionLoop has recorded about one of its sessions. `Usage` has at least `buffer_bytes`.
template <class Usage>
struct Bookkeeping {
  std::uint32_t index = 0;  // In the loop. It is reused once the session has left.
  std::uint32_t awaited_events = 0;
  bool is_scheduled = false;
  bool is_waiting = false;
  bool has_deadline = false;
  Usage usage;
};

}  // namespace sitelog::frontend
