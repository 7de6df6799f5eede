#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "tools/bench/connection.h"

namespace sitelog::bench {

struct Topology {
  std::int64_t epoch = -1;
  std::string primary_address;
  std::vector<std::string> standby_addresses;  // Sorted. Excludes standbys that are down.
  bool operator==(const Topology&) const = default;
};

// Polls every monitor with Sentinel commands, on its own thread, and keeps the answer with the highest epoch,
// so an isolated or paused monitor does no harm. Thread-safe.
class Discovery {
 public:
  // `credentials` must outlive this object.
  Discovery(const std::vector<std::string>& monitor_addresses, std::vector<std::string> gateway_addresses,
            const Credentials& credentials);
  ~Discovery();

  // Changes whenever the topology does; 0 until a primary is known.
  std::uint64_t get_generation() const { return generation_; }
  Topology get_topology() const;
  // Returns the gateways, or else the primary.
  std::vector<std::string> get_write_addresses() const;
  std::uint64_t get_failover_count() const { return failover_count_; }  // Observed changes of epoch.
  std::string get_last_error() const;

  // Makes the next poll immediate. Call it repeatedly while the primary does not answer.
  void request_poll() { is_poll_requested_.store(true, std::memory_order_relaxed); }

 private:
  class MonitorClient;

  void poll_monitors();
  void update_topology(const MonitorClient& source, Topology topology);

  const std::vector<std::string> gateway_addresses_;
  const Credentials& credentials_;
  asio::io_context io_context_{1};
  asio::steady_timer timer_{io_context_};
  std::vector<std::unique_ptr<MonitorClient>> monitors_;
  TimePoint next_poll_time_;
  std::atomic<bool> is_poll_requested_ = false;
  std::atomic<std::uint64_t> generation_ = 0;
  std::atomic<std::uint64_t> failover_count_ = 0;

  mutable std::mutex mutex_;  // Guards the four members below.
  Topology topology_;
  const MonitorClient* source_ = nullptr;  // Of topology_.
  TimePoint update_time_;
  std::string last_error_ = "no monitor answered";

  std::thread thread_;
};

}  // namespace sitelog::bench
