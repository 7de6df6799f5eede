#include "net/name_lookup.h"

#include <pthread.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "base/threads.h"

namespace sitelog::net {
namespace {

HostAddresses query_system_resolver(const std::string& host, asio::error_code& error) {
  using asio::ip::tcp;
  asio::io_context io_context;
  HostAddresses addresses;
  for (const auto& entry : tcp::resolver(io_context).resolve(host, "", tcp::resolver::flags{}, error)) {
    const asio::ip::address address = entry.endpoint().address();
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

// The lookup's thread shares ownership, so the process can exit while a name server is silent.
class Host : public std::enable_shared_from_this<Host> {
 public:
  Host(std::string name, LookupFunction lookup_function)
      : name_(std::move(name)), lookup_function_(std::move(lookup_function)) {}

  LookupFallback join_lookup(std::function<void(Result<HostAddresses>)> on_finished) {
    const std::lock_guard lock(mutex_);
    if (!start_time_) {
      Result<std::jthread> thread = try_start_thread([self = shared_from_this()] { self->run_lookup(); });
      if (!thread) {
        if (on_finished)
          on_finished(last_addresses_.empty() ? tl::unexpected(thread.error())
                                              : Result<HostAddresses>(last_addresses_));
        return {};
      }
      thread->detach();
      start_time_ = std::chrono::steady_clock::now();
    }
    if (on_finished) handlers_.push_back(std::move(on_finished));
    if (last_addresses_.empty()) return {};
    return {last_addresses_, *start_time_ + kMaxRefreshWait};
  }

 private:
  void run_lookup() {
    pthread_setname_np(pthread_self(), "lookup");
    asio::error_code error;
    HostAddresses addresses = lookup_function_(name_, error);
    std::unique_lock lock(mutex_);
    // Any other error says nothing about the name: the name servers may have been lost with their site.
    if (!error || error == asio::error::host_not_found || error == asio::error::no_data)
      last_addresses_ = std::move(addresses);
    Result<HostAddresses> result = last_addresses_;
    if (result->empty()) result = make_error("cannot resolve \"{}\": {}", name_, error.message());
    const auto handlers = std::exchange(handlers_, {});
    start_time_.reset();
    lock.unlock();
    for (const auto& handler : handlers) handler(result);
  }

  const std::string name_;
  const LookupFunction lookup_function_;
  std::mutex mutex_;                     // Guards the fields below.
  std::optional<TimePoint> start_time_;  // Of the lookup in progress.
  std::vector<std::function<void(Result<HostAddresses>)>> handlers_;
  HostAddresses last_addresses_;
};

// Names come only from the configuration, the cluster record and the administrator, which bounds `hosts`.
struct HostTable {
  std::mutex mutex;
  LookupFunction lookup_function = query_system_resolver;
  std::map<std::string, std::shared_ptr<Host>> hosts;
};

HostTable& get_host_table() {
  static HostTable table;
  return table;
}

}  // namespace

LookupFallback start_lookup(const std::string& host, std::function<void(Result<HostAddresses>)> on_finished) {
  asio::error_code error;
  if (const asio::ip::address address = asio::ip::make_address(host, error); !error) {
    if (on_finished) on_finished(HostAddresses{address});
    return {};
  }
  HostTable& table = get_host_table();
  const std::lock_guard lock(table.mutex);
  std::shared_ptr<Host>& entry = table.hosts[host];
  if (!entry) entry = std::make_shared<Host>(host, table.lookup_function);
  return entry->join_lookup(std::move(on_finished));
}

void set_lookup_function(LookupFunction function) {
  HostTable& table = get_host_table();
  const std::lock_guard lock(table.mutex);
  table.lookup_function = function ? std::move(function) : query_system_resolver;
  table.hosts.clear();
}

}  // namespace sitelog::net
