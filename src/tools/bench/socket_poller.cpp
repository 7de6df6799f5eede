#include "tools/bench/socket_poller.h"

namespace sitelog::bench {

SocketPoller::SocketPoller(asio::io_context& io_context)
    : asio::io_context::service(io_context), poller_descriptor_(io_context, poller_.get_descriptor()) {
  await_events();
}

bool SocketPoller::set_events(int descriptor, std::uint32_t events, std::shared_ptr<Handler> handler) {
  const auto index = static_cast<std::size_t>(descriptor);
  if (index >= handlers_.size()) handlers_.resize(index + 1);
  if (events == 0) {
    if (std::exchange(handlers_[index], nullptr)) poller_.remove_descriptor(descriptor);
  } else if (handlers_[index]) {
    poller_.set_events(descriptor, events, index);
  } else {
    if (!poller_.add_descriptor(descriptor, events, index)) return false;
    handlers_[index] = std::move(handler);
  }
  return true;
}

void SocketPoller::await_events() {
  poller_descriptor_.async_wait(asio::posix::stream_descriptor::wait_read, [this](asio::error_code error) {
    if (error) return;
    ++batch_count_;
    for (const epoll_event& event : poller_.wait_for_events(TimePoint::min())) {
      // The copy keeps alive a handler that removes itself.
      if (const std::shared_ptr<Handler> handler = handlers_[event.data.u64])
        handler->handle_events(event.events);
    }
    await_events();
  });
}

}  // namespace sitelog::bench
