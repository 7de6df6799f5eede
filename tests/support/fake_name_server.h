#pragma once

#include <linux/filter.h>

#include <asio/ip/tcp.hpp>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/check.h"
#include "net/name_lookup.h"

namespace sitelog::test_support {

// Answers every host name lookup of this process while it exists. An unknown host does not exist.
class FakeNameServer {
 public:
  FakeNameServer() {
    net::set_lookup_function([state = state_](const std::string& host, asio::error_code& error) {
      std::unique_lock lock(state->mutex);
      ++state->lookup_counts[host];
      state->condition.wait(lock, [&] { return !state->blocked_hosts.contains(host); });
      const net::HostAddresses& addresses = state->addresses[host];
      error = state->error ? state->error : addresses.empty() ? asio::error::host_not_found : error;
      return error ? net::HostAddresses() : addresses;
    });
  }
  FakeNameServer(const FakeNameServer&) = delete;
  FakeNameServer& operator=(const FakeNameServer&) = delete;
  ~FakeNameServer() {
    release_lookups();
    net::set_lookup_function(nullptr);
  }

  void set_addresses(const std::string& host, const std::vector<std::string>& addresses) {
    const std::lock_guard lock(state_->mutex);
    state_->addresses[host].clear();
    for (const std::string& text : addresses) state_->addresses[host].push_back(asio::ip::make_address(text));
  }
  // Every later lookup fails with `error`.
  void set_error(const asio::error_code& error) {
    const std::lock_guard lock(state_->mutex);
    state_->error = error;
  }
  void block_lookups(const std::string& host) {
    const std::lock_guard lock(state_->mutex);
    state_->blocked_hosts.insert(host);
  }
  void release_lookups() {
    const std::lock_guard lock(state_->mutex);
    state_->blocked_hosts.clear();
    state_->condition.notify_all();
  }
  int get_lookup_count(const std::string& host) const {
    const std::lock_guard lock(state_->mutex);
    return state_->lookup_counts[host];
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable condition;
    std::map<std::string, net::HostAddresses> addresses;
    std::map<std::string, int> lookup_counts;
    std::set<std::string> blocked_hosts;
    asio::error_code error;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Returns a listener that drops every packet, so that a connect to it neither succeeds nor fails.
inline asio::ip::tcp::acceptor open_silent_listener(asio::io_context& io_context,
                                                    const std::string& ip_address, std::uint16_t port) {
  asio::ip::tcp::acceptor acceptor(io_context, {asio::ip::make_address(ip_address), port});
  sock_filter drop_packet{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog filter{1, &drop_packet};
  SITELOG_CHECK(
      setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) == 0,
      "cannot attach the filter: errno={}", errno);
  return acceptor;
}

}  // namespace sitelog::test_support
