#include "frontend/poller.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/check.h"

namespace sitelog::frontend {
namespace {

int compute_timeout_ms(TimePoint deadline) {
  if (deadline == TimePoint::max()) return -1;
  const TimePoint now = std::chrono::steady_clock::now();
  if (deadline <= now) return 0;
  const Duration timeout = std::min<Duration>(deadline - now, std::chrono::hours(1));
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
}

}  // namespace

// The event descriptor is edge-triggered, so each write reports an event and it never has to be read.
Poller::Poller()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      event_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!add_descriptor(event_descriptor_, EPOLLIN | EPOLLET, kWakeTag)) {
    throw std::system_error(errno, std::system_category(), "cannot create an epoll instance");
  }
}

Poller::~Poller() {
  close(event_descriptor_);
  close(epoll_descriptor_);
}

bool Poller::add_descriptor(int descriptor, std::uint32_t events, Tag tag) {
  epoll_event event{.events = events, .data = {.u64 = tag}};
  return epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Poller::set_events(int descriptor, std::uint32_t events, Tag tag) {
  epoll_event event{.events = events, .data = {.u64 = tag}};
  const int result = epoll_ctl(epoll_descriptor_, EPOLL_CTL_MOD, descriptor, &event);
  SITELOG_CHECK(result == 0, "epoll_ctl failed: descriptor={} errno={}", descriptor, errno);
}

void Poller::remove_descriptor(int descriptor) {
  const int result = epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, nullptr);
  SITELOG_CHECK(result == 0, "epoll_ctl failed: descriptor={} errno={}", descriptor, errno);
}

std::span<const epoll_event> Poller::wait_for_events(TimePoint deadline) {
  const bool is_woken = state_.exchange(State::kBlocked) == State::kWoken;
  if (is_woken) state_.exchange(State::kRunning);
  const int event_count = epoll_wait(epoll_descriptor_, events_.data(), static_cast<int>(events_.size()),
                                     is_woken ? 0 : compute_timeout_ms(deadline));
  SITELOG_CHECK(event_count >= 0 || errno == EINTR, "epoll_wait failed: errno={}", errno);
  // An exchange, so that the caller sees everything that was published before a wake that it consumes.
  state_.exchange(State::kRunning);
  return std::span(events_).first(static_cast<std::size_t>(std::max(event_count, 0)));
}

void Poller::wake() {
  if (state_.exchange(State::kWoken) == State::kBlocked) eventfd_write(event_descriptor_, 1);
}

}  // namespace sitelog::frontend
