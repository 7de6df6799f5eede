#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/types.h"

namespace sitelog::frontend {

// Level-triggered epoll with a wake-up call. A readable socket costs one read, whereas Asio's edge-triggered
// reactor adds a read that fails or an epoll_ctl (journal/decisions/client-path.md). Only wake is
// thread-safe.
class Poller {
 public:
  using Tag = std::uint64_t;  // An event has it in `data.u64`.
  static constexpr Tag kWakeTag = UINT64_MAX;

  Poller();  // Throws if the process has no free descriptors.
  ~Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;

  // It is readable while an event is ready.
  int get_descriptor() const { return epoll_descriptor_; }

  // Closing a descriptor removes it. Returns false if the kernel refuses.
  [[nodiscard]] bool add_descriptor(int descriptor, std::uint32_t events, Tag tag);
  void set_events(int descriptor, std::uint32_t events, Tag tag);
  void remove_descriptor(int descriptor);

  // Blocks until a descriptor is ready, `deadline` passes, or wake is called; a wake since the last return
  // counts. The result is valid until the next call, and a wake-up appears in it with kWakeTag.
  std::span<const epoll_event> wait_for_events(TimePoint deadline);

  // Makes a system call only if the thread is blocked in wait_for_events.
  void wake();

 private:
  enum class State : std::uint8_t { kRunning, kBlocked, kWoken };

  int epoll_descriptor_;
  int event_descriptor_;
  std::atomic<State> state_ = State::kRunning;
  std::array<epoll_event, 256> events_{};
};

}  // namespace sitelog::frontend
