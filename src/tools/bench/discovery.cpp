#include "tools/bench/discovery.h"

#include <algorithm>

#include "resp/text.h"
#include "resp/writer.h"

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFastPollInterval = 2ms;
constexpr Duration kSlowPollInterval = 100ms;
// Within one epoch, monitors may disagree on which standbys are down. Follow one until it falls silent.
constexpr Duration kSourceTimeout = 500ms;

std::string get_address(Reply fields) {
  const std::string_view host = find_field(fields, "ip")[0].text;
  const std::string_view port = find_field(fields, "port")[0].text;
  if (host.empty()) return {};
  return host.find(':') == std::string_view::npos ? fmt::format("{}:{}", host, port)
                                                  : fmt::format("[{}]:{}", host, port);
}

std::vector<std::string> get_standby_addresses(Reply reply) {
  std::vector<std::string> addresses;
  for (Reply standbys = reply.subspan(1); !standbys.empty();) {
    const Reply fields = take_value(standbys);
    if (find_field(fields, "flags")[0].text.find("_down") == std::string_view::npos) {
      addresses.push_back(get_address(fields));
    }
  }
  std::ranges::sort(addresses);
  return addresses;
}

}  // namespace

class Discovery::MonitorClient final : public Connection::Listener {
 public:
  MonitorClient(Discovery& discovery, std::string address)
      : discovery_(discovery), address_(std::move(address)) {}

  void poll_monitor() {
    if (!connection_) {
      connection_ = Connection::open(discovery_.io_context_, address_, discovery_.credentials_, *this);
    } else if (connection_->is_writable() && remaining_reply_count_ == 0) {
      resp::Writer writer(connection_->get_output());
      writer.write_string_array({"SENTINEL", "MASTER", "sitelog"});
      writer.write_string_array({"SENTINEL", "REPLICAS", "sitelog"});
      connection_->flush_output();
      remaining_reply_count_ = 2;
    }
  }

 private:
  void handle_writable() override { poll_monitor(); }

  void handle_reply(Reply reply, TimePoint /*arrival_time*/) override {
    if (reply[0].type == resp::ReplyType::kError) record_error(reply[0].text);
    if (--remaining_reply_count_ == 1) {
      topology_ = {resp::parse_integer(find_field(reply, "config-epoch")[0].text).value_or(0),
                   get_address(reply)};
    } else if (!topology_.primary_address.empty()) {
      topology_.standby_addresses = get_standby_addresses(reply);
      discovery_.update_topology(*this, topology_);
    }
  }

  void handle_disconnect(std::string_view reason) override {
    record_error(reason);
    connection_.reset();
    remaining_reply_count_ = 0;
  }

  void record_error(std::string_view error) {
    const std::scoped_lock lock(discovery_.mutex_);
    discovery_.last_error_ = fmt::format("monitor at {}: {}", address_, error);
  }

  Discovery& discovery_;
  std::string address_;
  std::shared_ptr<Connection> connection_;
  int remaining_reply_count_ = 0;
  Topology topology_;
};

Discovery::Discovery(const std::vector<std::string>& monitor_addresses,
                     std::vector<std::string> gateway_addresses, const Credentials& credentials)
    : gateway_addresses_(std::move(gateway_addresses)), credentials_(credentials) {
  for (const std::string& address : monitor_addresses) {
    monitors_.push_back(std::make_unique<MonitorClient>(*this, address));
  }
  poll_monitors();
  thread_ = std::thread([this] { io_context_.run(); });
}

Discovery::~Discovery() {
  io_context_.stop();
  thread_.join();
}

void Discovery::poll_monitors() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (is_poll_requested_.exchange(false) || now >= next_poll_time_) {
    next_poll_time_ = now + kSlowPollInterval;
    for (const auto& monitor : monitors_) monitor->poll_monitor();
  }
  timer_.expires_after(kFastPollInterval);
  timer_.async_wait([this](asio::error_code /*error*/) { poll_monitors(); });
}

void Discovery::update_topology(const MonitorClient& source, Topology topology) {
  const TimePoint now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  const bool is_other_source = &source != source_ && now < update_time_ + kSourceTimeout;
  if (topology.epoch < topology_.epoch || (topology.epoch == topology_.epoch && is_other_source)) return;
  if (topology.epoch > topology_.epoch && source_ != nullptr) ++failover_count_;
  source_ = &source;
  update_time_ = now;
  if (topology == topology_) return;
  topology_ = std::move(topology);
  ++generation_;
}

Topology Discovery::get_topology() const {
  const std::scoped_lock lock(mutex_);
  return topology_;
}

std::vector<std::string> Discovery::get_write_addresses() const {
  return gateway_addresses_.empty() ? std::vector{get_topology().primary_address} : gateway_addresses_;
}

std::string Discovery::get_last_error() const {
  const std::scoped_lock lock(mutex_);
  return last_error_;
}

}  // namespace sitelog::bench
