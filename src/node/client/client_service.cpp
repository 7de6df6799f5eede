#include "node/client/client_service.h"

#include <pthread.h>

#include "base/descriptor_budget.h"
#include "base/system.h"
#include "config/resource_share.h"
#include "frontend/listener.h"
#include "net/authenticator.h"
#include "net/periodic_timer.h"
#include "net/thread_pool.h"
#include "node/client/core_watchdog.h"
#include "node/client/executor_driver.h"
#include "node/client/io_thread.h"

namespace sitelog::node {
namespace {

// Workers mostly wait for the disk, so this is a queue depth rather than a core count.
constexpr unsigned kReadThreadCount = 16;
constexpr unsigned kMaxAutomaticThreadCount = 8;
constexpr unsigned kMaxAutomaticWriteThreadCount = 12;
constexpr unsigned kMaxHandshakeThreadCount = 16;
constexpr Duration kMaxBurstGap = std::chrono::milliseconds(500);
constexpr unsigned kArchiveThreadCount = 16;
constexpr Duration kMaxBurstDuration = std::chrono::seconds(10);
constexpr Duration kDictionaryRefreshInterval = std::chrono::milliseconds(500);
constexpr Duration kScanExpiryInterval = std::chrono::seconds(5);

ThreadGroups make_thread_groups(const config::Config& config, unsigned core_count) {
  // Leaves a third of the host's cores to the core thread, the log and the store.
  const unsigned host_core_count = get_resource_limits().core_count;
  const unsigned automatic_count =
      std::clamp(std::min(core_count, host_core_count * 2 / 3), 1U, kMaxAutomaticThreadCount);
  const unsigned configured_count = config.clients.io_thread_count;
  const unsigned min_count = std::max(1U, configured_count);
  const unsigned max_count = configured_count == 0 ? automatic_count : configured_count;
  // Only one of the nodes that share a host is the primary, and TLS on many connections needs these threads.
  const unsigned automatic_write_count =
      std::clamp(std::min(2 * core_count, host_core_count * 2 / 3), 1U, kMaxAutomaticWriteThreadCount);
  const unsigned max_write_count = configured_count == 0 ? automatic_write_count : configured_count;
  const unsigned bulk_count = (automatic_count + 2) / 3;
  const unsigned handshake_count = config.tls ? (automatic_count + 1) / 2 : 0;
  // All clients reconnect to one node after a failover, so it may then use the other nodes' share of the
  // cores.
  const unsigned urgent_handshake_count =
      config.tls ? std::min(host_core_count, kMaxHandshakeThreadCount) : 0;
  return {{ThreadGroup(min_count, max_write_count), ThreadGroup(min_count, max_count),
           ThreadGroup(bulk_count, bulk_count),
           ThreadGroup(handshake_count, handshake_count, urgent_handshake_count - handshake_count)}};
}

std::vector<std::unique_ptr<IoThread>> start_io_threads(ThreadGroups& groups, const ClientContext& context,
                                                        ExecutorDriver& executor) {
  using enum ThreadRole;
  std::vector<std::unique_ptr<IoThread>> io_threads;
  for (const ThreadRole role : {kWrite, kRead, kBulk, kHandshake}) {
    for (unsigned count = 0; count < groups[role].get_thread_count(); ++count) {
      const auto index = static_cast<std::uint32_t>(io_threads.size());
      groups[role].add_thread(*io_threads.emplace_back(
          std::make_unique<IoThread>(index, count, role, groups, context, executor)));
    }
  }
  return io_threads;
}

}  // namespace

struct ClientService::Components {
  Components(const config::Config& config, const config::NodeConfig& node, asio::io_context& core_context,
             store::Database& database, log::Log& log, execution::PrimaryPort& primary_port,
             const execution::ArchivedLog* archived_log)
      : core_count(config::compute_resource_share(config, node).core_count),
        authenticator(get_or_throw(net::Authenticator::load(config.users))),
        connections([this] {
          for (const auto& io_thread : io_threads) io_thread->notify_state_changed();
        }),
        reader(database, log, published_state, scan_cursors, archived_log),
        write_admission(config.replication.guaranteed_rate),
        prefetch_pool(net::start_thread_pool("prefetch", config.clients.prefetch_thread_count,
                                             /*is_background=*/false)),
        read_pool(net::start_thread_pool("read-worker", kReadThreadCount, /*is_background=*/false)),
        bulk_pool(net::start_thread_pool("bulk-worker",
                                         std::clamp(core_count / 2, 2U, kMaxAutomaticThreadCount),
                                         /*is_background=*/true)),
        archive_pool(net::start_thread_pool("archive-read", config.archives.empty() ? 0 : kArchiveThreadCount,
                                            /*is_background=*/true)),
        groups(make_thread_groups(config, core_count)),
        context{config,
                {.process_name = node.name,
                 .site = node.site,
                 .connections = connections,
                 .max_connection_count = limit_client_connection_count(config.clients.max_connection_count),
                 .is_authentication_required = authenticator.is_required(),
                 .authenticate_user =
                     [this](std::string_view user, std::string_view password) {
                       const std::optional<config::Role> role =
                           authenticator.authenticate_user(user, password);
                       return role ? std::optional(frontend::Login{*role}) : std::nullopt;
                     },
                 .get_visible_position = [&database] { return database.get_visible_position(); },
                 .dictionaries = &reader.get_dictionaries()},
                database,
                published_state,
                reader,
                write_admission,
                *prefetch_pool,
                *read_pool,
                *bulk_pool,
                config.archives.empty() ? *read_pool : *archive_pool},
        executor(std::make_shared<ExecutorDriver>(ExecutorDriver::Dependencies{
            core_context, *prefetch_pool, *bulk_pool, database, primary_port, published_state, config,
            [this](std::size_t index, std::vector<Request*>& requests) {
              io_threads[index]->return_requests(requests);
            },
            [this] {
              for (const auto& io_thread : io_threads) io_thread->notify_barrier_completed();
            }})),
        io_threads(start_io_threads(groups, context, *executor)),
        listener(listener_context, node.client_address, config.tls, context.server,
                 [this](net::Stream stream, frontend::ConnectionInfo info) {
                   assign_connection(std::move(stream), std::move(info));
                 }),
        scan_expiry_timer(listener_context, kScanExpiryInterval,
                          [this] { scan_cursors.expire_scans(std::chrono::steady_clock::now()); }),
        dictionary_timer(listener_context, kDictionaryRefreshInterval, [this] { refresh_dictionary(); }),
        core_watchdog(listener_context, core_context,
                      [this](bool is_blocked) {
                        published_state.set_core_blocked(is_blocked);
                        for (const auto& io_thread : io_threads) io_thread->notify_state_changed();
                      }),
        listener_thread([this] {
          pthread_setname_np(pthread_self(), "client-accept");
          listener_context.run();
        }) {}

  // Every thread stops before anything is destroyed, because each refers to requests that the sessions own.
  ~Components() {
    listener_context.stop();
    listener_thread.join();
    for (const auto& io_thread : io_threads) io_thread->stop();
    for (asio::thread_pool* pool :
         {prefetch_pool.get(), read_pool.get(), bulk_pool.get(), archive_pool.get()}) {
      pool->stop();
      pool->join();
    }
  }

  // Returns whether the connection belongs to a burst that began without steady writes, as after a failover.
  bool record_arrival(TimePoint now) {
    if (now - std::exchange(last_arrival_time, now) > kMaxBurstGap) burst_end_time = {};
    if (!write_admission.has_steady_writes(now)) burst_end_time = now + kMaxBurstDuration;
    return now < burst_end_time;
  }

  // Also on a standby, so that it compresses from the start of its epoch. An error keeps the last dictionary.
  void refresh_dictionary() {
    execution::StateSnapshot state;
    published_state.refresh_snapshot(state);
    if (!state.serving->is_readable || is_refreshing_dictionary.exchange(true)) return;
    asio::post(*read_pool, [this] {
      std::ignore = reader.get_dictionaries().refresh_current();
      is_refreshing_dictionary = false;
    });
  }

  // After a promotion, every client arrives at once with the writes that it could not send.
  void expect_backlog(TimePoint now) {
    groups[ThreadRole::kWrite].expect_backlog(now);
    write_admission.expect_backlog(now);
  }

  void assign_connection(net::Stream stream, frontend::ConnectionInfo info) {
    ThreadGroup& group = groups[stream.is_tls() ? ThreadRole::kHandshake : ThreadRole::kRead];
    // Handshakes get all their threads only while the load itself waits for them.
    const bool is_urgent = stream.is_tls() && record_arrival(info.accept_time);
    const unsigned index =
        group.get_balancer().add_session(is_urgent ? group.get_thread_count() : group.get_used_count());
    group.get_thread(index).add_connection(std::move(stream), std::move(info));
  }

  const unsigned core_count;
  const net::Authenticator authenticator;
  PublishedState published_state;
  ScanCursors scan_cursors;
  frontend::ConnectionRegistry connections;
  const Reader reader;
  WriteAdmission write_admission;
  const std::unique_ptr<asio::thread_pool> prefetch_pool;
  const std::unique_ptr<asio::thread_pool> read_pool;
  const std::unique_ptr<asio::thread_pool> bulk_pool;
  const std::unique_ptr<asio::thread_pool> archive_pool;
  ThreadGroups groups;
  const ClientContext context;
  const std::shared_ptr<ExecutorDriver> executor;
  asio::io_context listener_context;  // Outlives the streams that it accepted.
  const std::vector<std::unique_ptr<IoThread>> io_threads;
  bool is_primary = false;  // The core thread's.
  TimePoint last_arrival_time;
  TimePoint burst_end_time;
  frontend::Listener listener;
  net::PeriodicTimer scan_expiry_timer;
  std::atomic<bool> is_refreshing_dictionary = false;
  net::PeriodicTimer dictionary_timer;
  CoreWatchdog core_watchdog;
  std::thread listener_thread;
};

ClientService::ClientService(const config::Config& config, const config::NodeConfig& node,
                             asio::io_context& core_context, store::Database& database, log::Log& log,
                             execution::PrimaryPort& primary_port, const execution::ArchivedLog* archived_log)
    : components_(std::make_unique<Components>(config, node, core_context, database, log, primary_port,
                                               archived_log)) {}

ClientService::~ClientService() = default;

void ClientService::set_serving_state(std::shared_ptr<const consensus::ServingState> state) {
  if (!std::exchange(components_->is_primary, state->is_primary) && state->is_primary)
    components_->expect_backlog(get_time());
  components_->executor->get_executor().set_serving_state(std::move(state));
  for (const auto& io_thread : components_->io_threads) io_thread->notify_state_changed();
}

void ClientService::set_commit_progress(consensus::CommitProgress progress) {
  components_->executor->get_executor().set_confirmed_lsn(progress.confirmed_lsn);
  notify_visible_lsn();
}

void ClientService::complete_barrier(std::uint64_t sequence) {
  components_->executor->get_executor().complete_barrier(sequence);
}

void ClientService::resume_writes() { components_->executor->schedule_run(); }

void ClientService::notify_visible_lsn() {
  // Either a waiter that has just registered sees the caller's progress, or this call sees the waiter.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const Lsn visible_lsn = components_->context.database.get_visible_lsn();
  for (const auto& io_thread : components_->io_threads) io_thread->notify_visible_lsn(visible_lsn);
  components_->executor->notify_tail_space();
}

void ClientService::handle_tick(TimePoint now) { components_->executor->get_executor().handle_tick(now); }

void ClientService::expire_payloads(Lsn lsn) { components_->executor->get_executor().expire_payloads(lsn); }

void ClientService::log_meta_key(const store::Key& key, std::string value) {
  components_->executor->get_executor().log_meta_key(key, std::move(value));
}

void ClientService::stop_client_writes() { components_->executor->get_executor().stop_client_writes(); }

std::map<std::string, Release> ClientService::list_gateways() const {
  return components_->connections.list_gateways();
}

ClientMetrics ClientService::get_metrics() const {
  ClientMetrics metrics;
  components_->listener.add_metrics(metrics);
  for (const auto& io_thread : components_->io_threads) io_thread->add_metrics(metrics);
  return metrics;
}

}  // namespace sitelog::node
