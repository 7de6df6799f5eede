#include "gateway/gateway.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <asio/signal_set.hpp>

#include "base/descriptor_budget.h"
#include "base/system.h"
#include "base/text.h"
#include "frontend/limits.h"
#include "frontend/listener.h"
#include "gateway/io_thread.h"
#include "net/periodic_timer.h"
#include "net/pooled_handshake.h"
#include "net/thread_pool.h"

namespace sitelog::gateway {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxAutomaticThreadCount = 4;
constexpr Duration kMemberFetchInterval = 1s;
constexpr Duration kRevocationCheckInterval = 250ms;
constexpr Duration kDrainCheckInterval = 20ms;
// Closing a socket with unread input sends a reset, which discards the replies that the client has not read.
constexpr Duration kFinalReadTimeout = 1s;

config::GatewayConfig resolve_settings(const config::Config& config) {
  config::GatewayConfig settings = config.gateway.value_or(config::GatewayConfig{});
  if (settings.thread_count == 0)
    settings.thread_count =
        static_cast<unsigned>(std::clamp(count_usable_cores() / 2, 1, kMaxAutomaticThreadCount));
  return settings;
}

}  // namespace

// Everything but the I/O threads and the computation of TLS handshakes runs on the thread that calls run.
class Gateway::Process {
 public:
  Process(const config::Config& config, const std::string& listen_address)
      : settings_(resolve_settings(config)),
        connections_([this] {
          for (const auto& thread : threads_) thread->wake();
        }),
        server_{.process_name = std::string(config::kGatewayName),
                .connections = connections_,
                .max_connection_count = limit_client_connection_count(settings_.max_connection_count,
                                                                      "gateway.max_connection_count"),
                .is_authentication_required = !config.users.empty(),
                .is_gateway = true},
        dialer_(io_context_, config, listen_address),
        listener_(io_context_, listen_address, config.tls, server_,
                  std::bind_front(&Process::admit_connection, this)),
        handshake_pool_(net::start_thread_pool("gateway-tls", config.tls ? settings_.thread_count : 1,
                                               /*is_background=*/true)),
        member_timer_(io_context_, kMemberFetchInterval,
                      [this] { dialer_.fetch_members(std::bind_front(&Process::set_members, this)); }) {
    // Otherwise: while no node answers, only the threads that have seen a password admit it.
    const auto on_logins = [this](const CredentialCache::Credentials& credentials) {
      for (const auto& thread : threads_) thread->adopt_credentials(credentials);
    };
    threads_.push_back(std::make_unique<IoThread>(server_, settings_, dialer_, cluster_id_,
                                                  /*bulk_thread=*/nullptr, on_logins));
    for (unsigned count = 0; count < settings_.thread_count; ++count)
      threads_.push_back(std::make_unique<IoThread>(server_, settings_, dialer_, cluster_id_,
                                                    threads_.front().get(), on_logins));
    std::vector<std::string> addresses;
    for (const config::NodeConfig& node : config.nodes) addresses.push_back(node.client_address);
    set_members(addresses);
    if (config.tls)
      revocation_timer_.emplace(io_context_, kRevocationCheckInterval, [this] { close_revoked_links(); });
    spdlog::info("listening on {} with {} threads", listen_address, settings_.thread_count);
  }

  ~Process() {
    for (const auto& thread : threads_) thread->stop();
    handshake_pool_->stop();
    handshake_pool_->join();
  }

  void run() {
    asio::signal_set signals(io_context_, SIGINT, SIGTERM);
    signals.async_wait([&](const asio::error_code& error, int) {
      if (error) return;
      start_drain();
      signals.async_wait([this](const asio::error_code&, int) { io_context_.stop(); });
    });
    io_context_.run();
  }

  void request_drain() {
    asio::post(io_context_, [this] { start_drain(); });
  }

  GatewayStatus get_status() const {
    GatewayStatus status{.primary_epoch = Epoch{UINT64_MAX}, .is_writable = true, .standby_count = SIZE_MAX};
    listener_.add_metrics(status.metrics);
    for (const auto& thread : threads_) {
      const IoThread::Report report = thread->get_report();
      status.metrics += report.metrics;
      status.primary_epoch =
          std::min(status.primary_epoch,
                   report.primary_status ? std::optional(report.primary_status->epoch) : std::nullopt);
      status.is_writable &= report.primary_status && report.primary_status->is_writable != 0;
      status.standby_count = std::min(status.standby_count, report.standby_count);
      // During a failover no gateway has a primary, and each can still hold a new client's requests.
      if (!report.last_primary_time) {
        status.health_problem = "it has not found the primary yet";
      } else if (get_time() > *report.last_primary_time + settings_.hold_timeout) {
        status.health_problem =
            fmt::format("it has had no primary for more than {}", format_duration(settings_.hold_timeout));
      }
    }
    if (is_draining_) status.health_problem = "it is draining";
    return status;
  }

 private:
  struct Handshake {
    net::Stream stream;
    frontend::ConnectionInfo info;
    asio::steady_timer timer;
    net::PooledHandshake steps;
  };

  void set_members(const std::vector<std::string>& addresses) {
    for (const auto& thread : threads_) thread->set_members(addresses);
  }

  // Otherwise: pings keep the links to a process with a leaked key open, and it gets each client's password.
  void close_revoked_links() {
    dialer_.refresh_certificates();
    for (const auto& thread : threads_) thread->close_revoked_links();
  }

  void admit_connection(net::Stream stream, frontend::ConnectionInfo info) {
    if (!stream.is_tls()) return assign_connection(std::move(stream), std::move(info));
    const auto handshake = std::make_shared<Handshake>(
        Handshake{std::move(stream), std::move(info),
                  asio::steady_timer(io_context_, frontend::kAuthenticationTimeout)});
    // Unlike a close, a shutdown is safe while the pool uses the socket.
    handshake->timer.async_wait([weak_handshake = std::weak_ptr(handshake)](const asio::error_code& error) {
      if (const auto late = weak_handshake.lock(); late && !error)
        shutdown(late->stream.get_descriptor(), SHUT_RDWR);
    });
    handshake->steps.start(handshake->stream, *handshake_pool_,
                           [this, handshake](const asio::error_code& error) {
                             if (error) return connections_.remove_connection(handshake->info.id);
                             assign_connection(std::move(handshake->stream), std::move(handshake->info));
                           });
  }

  void assign_connection(net::Stream stream, frontend::ConnectionInfo info) {
    threads_[1 + next_thread_index_++ % settings_.thread_count]->add_connection(std::move(stream),
                                                                                std::move(info));
  }

  void start_drain() {
    if (is_draining_.exchange(true)) return;
    spdlog::info("draining {} connections", connections_.get_connection_count());
    listener_.close_port();
    for (const auto& thread : threads_) thread->start_drain();
    busy_time_ = get_time();
    drain_timer_.emplace(
        io_context_, kDrainCheckInterval, [this, deadline = busy_time_ + settings_.hold_timeout] {
          const TimePoint now = get_time();
          if (!std::ranges::all_of(threads_,
                                   [](const auto& thread) { return thread->get_report().is_drained; }))
            busy_time_ = now;
          if (connections_.get_connection_count() == 0 ||
              now >= std::min(busy_time_, deadline) + kFinalReadTimeout)
            io_context_.stop();
        });
  }

  const config::GatewayConfig settings_;
  frontend::ConnectionRegistry connections_;
  const frontend::ServerContext server_;
  asio::io_context io_context_{1};  // Outlives the streams that it created.
  Dialer dialer_;
  std::atomic<std::uint64_t> cluster_id_ = 0;
  frontend::Listener listener_;
  const std::unique_ptr<asio::thread_pool> handshake_pool_;
  std::vector<std::unique_ptr<IoThread>> threads_;  // The first is the bulk thread.
  net::PeriodicTimer member_timer_;
  std::optional<net::PeriodicTimer> revocation_timer_;
  std::optional<net::PeriodicTimer> drain_timer_;
  std::size_t next_thread_index_ = 0;
  std::atomic<bool> is_draining_ = false;
  TimePoint busy_time_;  // During a drain: when a session last had replies to send.
};

Gateway::Gateway(const config::Config& config, const std::string& listen_address)
    : process_(std::make_unique<Process>(config, listen_address)) {}

Gateway::~Gateway() = default;

void Gateway::run() { process_->run(); }

void Gateway::request_drain() { process_->request_drain(); }

GatewayStatus Gateway::get_status() const { return process_->get_status(); }

}  // namespace sitelog::gateway
