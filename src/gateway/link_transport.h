#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "frontend/link_protocol.h"

namespace sitelog::gateway {

using ConnectionIds = std::array<std::uint64_t, frontend::link::kLaneCount>;  // By lane.

// The I/O that NodeLinks needs. A link delivers its bytes in order. What was sent on a closed link may still
// arrive, at any later time.
class LinkTransport {
 public:
  virtual ~LinkTransport() = default;

  // Opens one link for each lane, and later calls NodeLinks::finish_dial.
  virtual void dial_node(std::uint32_t node_index, const std::string& address) = 0;
  // The other functions require that the node's links are open.
  virtual void close_links(std::uint32_t node_index) = 0;
  // Frames are appended to this.
  virtual std::string& get_output(std::uint32_t node_index, std::size_t lane) = 0;
  // Passes what has arrived to NodeLinks::handle_input. Calls NodeLinks::abandon_node if that fails, or if
  // the link has ended.
  virtual void receive_frames(std::uint32_t node_index, std::size_t lane) = 0;
};

}  // namespace sitelog::gateway
