#include "tools/bench/disturber.h"

#include <list>

#include "base/scheduling.h"
#include "base/system.h"

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kUnreadRequestCount = 60;
constexpr std::size_t kMaxKeyCount = 262'143;
constexpr std::uint32_t kMaxLegCount = 7'500;
constexpr std::size_t kPipelineDepth = 10'000;
constexpr unsigned kRequestsPerWrite = 64;
constexpr std::uint32_t kConnectionsPerThread = 2'500;
constexpr std::uint32_t kMaxThreadCount = 4;
constexpr Duration kPollInterval = 100ms;
constexpr std::chrono::seconds kSetupTimeout = 30s;

// Sends commands over one connection, and keeps the first error or else the last reply.
class SetupClient final : public Connection::Listener {
 public:
  SetupClient(const RunContext& context, std::string commands, std::uint64_t command_count)
      : commands_(std::move(commands)),
        remaining_reply_count_(command_count),
        connection_(Connection::open(io_context_, context.discovery.get_write_addresses().front(),
                                     context.credentials, *this)) {}

  Result<std::string> run_commands() {
    while (!result_ && io_context_.run_one_for(kSetupTimeout) > 0) continue;
    connection_->close();
    return result_.value_or(make_error("the primary did not answer for {} s", kSetupTimeout.count()));
  }

 private:
  void handle_writable() override {
    connection_->get_output() = std::exchange(commands_, {});
    connection_->flush_output();
  }

  void handle_reply(Reply reply, TimePoint /*arrival_time*/) override {
    if (reply[0].type == resp::ReplyType::kError) return handle_disconnect(reply[0].text);
    if (--remaining_reply_count_ == 0) result_.emplace(reply[0].text);
  }

  void handle_disconnect(std::string_view reason) override {
    result_ = make_error("{}", reason);
    connection_->close();
  }

  asio::io_context io_context_{1};
  std::string commands_;
  std::uint64_t remaining_reply_count_;
  std::shared_ptr<Connection> connection_;
  std::optional<Result<std::string>> result_;
};

// Appends `command` with the keys of the indexes from `begin_index` to `end_index`, and MSET's values.
void encode_keys(std::string_view command, std::size_t begin_index, std::size_t end_index, Workload& workload,
                 resp::Writer& writer) {
  const bool has_values = command == "MSET";
  writer.write_array_header(1 + (end_index - begin_index) * (has_values ? 2 : 1));
  writer.write_bulk_string(command);
  for (std::size_t index = begin_index; index < end_index; ++index) {
    writer.write_bulk_string(workload.make_account_name(index));
    if (has_values) writer.write_bulk_string("1");
  }
}

}  // namespace

// The clients of one thread.
class Disturber::ClientGroup {
 public:
  ClientGroup(const Disturber& disturber, std::uint64_t run_id, std::uint32_t connection_count)
      : disturber_(disturber), kind_(disturber.disturbance_.kind), workload_(disturber.options_, run_id) {
    while (clients_.size() < connection_count) clients_.emplace_back(*this);
  }

  void run_clients(TimePoint end_time, const std::stop_token& stop_token) {
    const RunContext& context = disturber_.context_;
    const auto work_guard = asio::make_work_guard(io_context_);
    while (get_time() < end_time && !stop_token.stop_requested()) {
      const std::string address = context.discovery.get_write_addresses().front();
      for (Client& client : clients_)
        if (!client.connection)
          client.connection = Connection::open(io_context_, address, context.credentials, client);
      io_context_.run_until(std::min(end_time, get_time() + kPollInterval));
    }
    for (const Client& client : clients_)
      if (client.connection) client.connection->close();
  }

  void add_results_to(DisturbanceReport& report, Histogram& latency) const {
    report.accepted_count += accepted_count_;
    report.request_count += request_count_;
    for (const auto& [code, count] : error_counts_) report.error_counts[code] += count;
    latency.add_histogram(latency_);
  }

 private:
  struct Client final : Connection::Listener {
    explicit Client(ClientGroup& owner) : group(owner) {}

    void handle_writable() override {
      if (!std::exchange(is_accepted, true)) ++group.accepted_count_;
      group.send_requests(*this);
    }

    void handle_reply(Reply reply, TimePoint arrival_time) override {
      if (const std::string_view code = get_error_code(reply); !code.empty()) {
        ++group.error_counts_[std::string(code)];
      } else if (!send_times.empty()) {
        group.latency_.record_duration(arrival_time - send_times.front());
      }
      if (!send_times.empty()) send_times.pop_front();
      group.send_requests(*this);
    }

    void handle_disconnect(std::string_view /*reason*/) override {
      ++group.error_counts_["DISCONNECTED"];
      connection.reset();
      send_times.clear();
      is_accepted = false;
    }

    ClientGroup& group;
    std::shared_ptr<Connection> connection;
    std::deque<TimePoint> send_times;  // Of the requests in flight.
    bool is_accepted = false;
  };

  void send_requests(Client& client) {
    if (kind_ == DisturbanceKind::kConnect) return;
    Connection& connection = *client.connection;
    const std::size_t max_in_flight = kind_ == DisturbanceKind::kPipeline ? kPipelineDepth : 1;
    while (connection.is_writable() && client.send_times.size() < max_in_flight) {
      resp::Writer writer(connection.get_output());
      const unsigned request_count = encode_requests(writer);
      request_count_ += request_count;
      client.send_times.insert(client.send_times.end(), request_count, get_time());
      connection.flush_output();
    }
    if (kind_ == DisturbanceKind::kUnreadGet || kind_ == DisturbanceKind::kUnreadLog)
      connection.stop_reading();
  }

  // Returns the number of requests.
  unsigned encode_requests(resp::Writer& writer) {
    switch (kind_) {
      case DisturbanceKind::kUnreadGet:
        for (unsigned index = 0; index < kUnreadRequestCount; ++index)
          writer.write_string_array({"GET", workload_.make_account_name(0)});
        return kUnreadRequestCount;
      case DisturbanceKind::kUnreadLog:
        for (unsigned index = 0; index < kUnreadRequestCount; ++index)
          writer.write_string_array({"LOG.READ", disturber_.log_position_, "COUNT", "10000"});
        return kUnreadRequestCount;
      case DisturbanceKind::kLargeDel:
      case DisturbanceKind::kLargeMget:
        encode_keys(kind_ == DisturbanceKind::kLargeDel ? "DEL" : "MGET", 0, kMaxKeyCount, workload_, writer);
        return 1;
      case DisturbanceKind::kLargeMsetDel:
        encode_keys("MSET", 0, kMaxKeyCount / 2, workload_, writer);
        encode_keys("MSET", kMaxKeyCount / 2, kMaxKeyCount - 1, workload_, writer);
        encode_keys("DEL", 0, kMaxKeyCount, workload_, writer);
        return 3;
      case DisturbanceKind::kLargeBatch:
        return workload_.encode_write(request_count_, writer);
      case DisturbanceKind::kPipeline:
        for (unsigned index = 0; index < kRequestsPerWrite; ++index)
          workload_.encode_write(request_count_ + index, writer);
        return kRequestsPerWrite;
      case DisturbanceKind::kConnect:
        break;
    }
    return 0;
  }

  const Disturber& disturber_;
  const DisturbanceKind kind_;
  Workload workload_;
  asio::io_context io_context_{1};
  std::list<Client> clients_;
  std::uint64_t accepted_count_ = 0;
  std::uint64_t request_count_ = 0;
  std::map<std::string, std::uint64_t> error_counts_;
  Histogram latency_;
};

Disturber::Disturber(const RunContext& context, Disturbance disturbance, std::size_t index)
    : context_(context), disturbance_(disturbance), index_(index), options_(context.options) {
  options_.workload =
      disturbance.kind == DisturbanceKind::kLargeBatch ? WorkloadKind::kBatch : WorkloadKind::kTransfer;
  options_.leg_count = kMaxLegCount;
  options_.account_count = std::uint64_t{2} * kMaxLegCount;
  options_.skew = Skew::kUniform;
  options_.account_prefix = fmt::format("{:010x}-{}", context.run_id >> 24, index);
}

Disturber::~Disturber() = default;

Result<> Disturber::prepare_data() {
  Workload workload(options_, context_.run_id);
  std::string commands;
  resp::Writer writer(commands);
  const bool has_transfers =
      disturbance_.kind == DisturbanceKind::kLargeBatch || disturbance_.kind == DisturbanceKind::kPipeline;
  const std::uint64_t account_count = has_transfers ? options_.account_count : 0;
  for (std::uint64_t index = 0; index < account_count; ++index)
    workload.encode_account_creation(index, writer);
  const std::string value(disturbance_.kind == DisturbanceKind::kUnreadGet ? kMiB : 1, 'x');
  writer.write_string_array({"SET", workload.make_account_name(0), value});
  writer.write_string_array({"POSITION"});
  const auto position = SetupClient(context_, std::move(commands), account_count + 2).run_commands();
  if (!position) return make_error("cannot prepare --disturb: {}", position.error().message);
  log_position_ = *position;
  return {};
}

void Disturber::start_clients(TimePoint start_time, TimePoint end_time) {
  const std::uint32_t connection_count = disturbance_.connection_count;
  const std::uint32_t thread_count =
      std::min(kMaxThreadCount, 1 + (connection_count - 1) / kConnectionsPerThread);
  Random run_ids(context_.run_id, ~index_);
  for (std::uint32_t index = 0; index < thread_count; ++index) {
    ClientGroup& group = *groups_.emplace_back(
        std::make_unique<ClientGroup>(*this, run_ids.draw_bits(), (connection_count + index) / thread_count));
    threads_.emplace_back([&group, start_time, end_time](const std::stop_token& stop_token) {
      lower_thread_priority();  // These clients must not delay the measured ones by taking their cores.
      if (sleep_unless_stopped(start_time - get_time(), stop_token)) group.run_clients(end_time, stop_token);
    });
  }
}

DisturbanceReport Disturber::stop_clients() {
  threads_.clear();
  DisturbanceReport report{.disturbance = disturbance_};
  Histogram latency;
  for (const auto& group : groups_) group->add_results_to(report, latency);
  groups_.clear();
  report.success_count = latency.get_count();
  report.latency = latency.compute_summary();
  return report;
}

}  // namespace sitelog::bench
