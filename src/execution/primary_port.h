#pragma once

#include <cstdint>

#include "log/frame.h"

namespace sitelog::execution {

// What the executor needs from the replication protocol. Core thread only, and only while the last
// published ServingState has `is_primary` set.
class PrimaryPort {
 public:
  virtual ~PrimaryPort() = default;

  // Returns the header of the next frame: epoch, LSN, time, commit LSN and acknowledged LSNs.
  virtual log::FrameHeader make_frame_header() = 0;

  // Sends `frame` to the local disk and to every standby. It must start at the end of the log.
  virtual void append_frame(log::Frame frame) = 0;

  // Returns how many bytes of log may be appended now. A nonzero budget admits one transaction of any size.
  // After it returns 0, ClientService::resume_writes is called when it may have grown.
  virtual std::uint64_t get_write_budget() = 0;

  // Returns the least time that the network needs between frames that are not full.
  virtual Duration get_frame_interval() = 0;

  // Starts a read barrier and returns its sequence number, which increases. ClientService::complete_barrier
  // is called with this or a higher number once the epoch is known not to have been fenced before this call.
  virtual std::uint64_t start_barrier() = 0;
};

}  // namespace sitelog::execution
