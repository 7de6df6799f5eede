#include "tools/backup/mirror.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "base/system.h"
#include "base/timing.h"
#include "net/periodic_timer.h"
#include "net/transport/transport.h"
#include "node/asio_copy_host.h"

namespace sitelog::admin {
namespace {

// The replication engine of this process, with a guest's session to each source.
struct Guest final : net::TransportHandler, replication::EngineHost {
  Guest(const ClusterClient& cluster, const std::vector<consensus::Member>& sources)
      : engine(*this, cluster.get_config().replication.window_bytes, make_random_id()),
        transport(get_or_throw(net::Transport::create(io_context, cluster.get_config(),
                                                      {.name = std::string(net::kAdminName)}, *this))) {
    std::vector<net::PeerConfig> peers;
    for (const consensus::Member& member : sources)
      peers.push_back({.name = member.name(), .peer_address = member.peer_address(), .needs_bulk = true});
    transport->set_cluster_id(cluster.get_cluster_id());
    transport->set_peers(peers);
  }

  void send_request(const std::string& peer, const replication::CopyRequest& request) const {
    consensus::PeerMessage message;
    *message.mutable_copy_request() = request;
    transport->send_message(peer, message.SerializeAsString());
  }
  void on_message(const std::string& peer, std::string_view bytes) override {
    if (consensus::PeerMessage message; message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
      client.handle_response(peer, message.copy_response());
  }
  void on_bulk(const std::string& peer, std::size_t flow_index, SharedBytes bytes) override {
    engine.handle_chunk(peer, flow_index, bytes);
  }
  void on_peer_state(const std::string& peer, PeerState state) override {
    client.handle_peer_state(peer, state);
    engine.handle_peer_state(peer, state);
  }
  void on_rpc(const std::string& /*caller*/, SharedBytes /*request*/,
              net::RpcResponder /*respond*/) override {}

  TimePoint read_clock() const override { return get_time(); }
  void set_engine_timer(TimePoint time) override {
    host.set_timer(time - get_time(), [this] { engine.handle_timer(); });
  }
  void send_chunk(const std::string& peer, std::size_t flow_index, const replication::ChunkHeader& header,
                  std::span<const SharedBytes> parts) override {
    transport->send_bulk(peer, flow_index, view_bytes(header), parts);
  }

  // Handles events until `is_done` returns true, for at most kProbeTimeout.
  void wait_until(const std::function<bool()>& is_done) {
    for (const TimePoint deadline = get_time() + kProbeTimeout; !is_done() && get_time() < deadline;)
      io_context.run_one_until(deadline);
  }

  asio::io_context io_context;
  node::AsioCopyHost host{io_context, std::bind_front(&Guest::send_request, this)};
  replication::CopyClient client{host, make_random_id()};
  replication::Engine engine;
  std::unique_ptr<net::Transport> transport;
};

// A poll without a checkpoint lets `source` trim its log before the checkpoint expires.
void release_checkpoint(Guest& guest, const std::string& source, const replication::HistoryId& history_id) {
  replication::CopyRequest request;
  *request.mutable_history_id() = history_id;
  const auto is_answered = std::make_shared<bool>();
  guest.client.send_request(source, request, kProbeTimeout,
                            [=](const auto& /*reply*/) { *is_answered = true; });
  guest.wait_until([=] { return *is_answered; });
}

}  // namespace

MirrorUpdate update_mirror(const ClusterClient& client, const replication::Copier::Options& options,
                           const std::vector<consensus::Member>& sources, std::uint64_t rate_limit,
                           bool is_log_damaged) {
  spdlog::set_level(spdlog::level::warn);  // The transport logs every session.
  Guest guest(client, sources);
  guest.engine.set_rate_limit(rate_limit);
  guest.wait_until(
      [&] { return guest.engine.get_scheduler().get_path(sources.front().name()).is_connected(); });
  replication::CopySources copy_sources{
      .expected_rate = rate_limit != 0 ? rate_limit : client.get_config().replication.catch_up_rate};
  for (const consensus::Member& member : sources) copy_sources.peers.emplace_back().set_name(member.name());
  replication::Copier copier(guest.client, guest.engine, replication::get_posix_copy_disk(), options,
                             copy_sources);
  const absl::Cleanup stop_jobs = [&] { guest.host.stop_jobs(); };

  std::set<std::string> used_sources;
  std::string error;
  const net::PeriodicTimer timer(guest.io_context, kTickInterval, [&] {
    guest.client.handle_tick();
    guest.engine.handle_tick();
    if (!error.empty()) return;
    used_sources.insert(copier.get_source_name());
    copier.handle_tick();
    const std::optional<replication::CopyFailure> failure = copier.take_failure();
    if (!failure) return;
    is_log_damaged |= failure->is_log_damaged;
    if (failure->source.empty() || copy_sources.peers.size() == 1) {
      error = fmt::format(
          "cannot copy {}: {}. Run the command again to resume{}",
          failure->source.empty() ? "to " + options.directory.string() : "from " + failure->source,
          failure->reason,
          is_log_damaged && !options.allows_damaged_log
              ? ", with --allow-damaged-log if no intact copy of that log is left"
              : "");
      return;
    }
    spdlog::warn("cannot copy from {}: {}", failure->source, failure->reason);
    std::erase_if(copy_sources.peers,
                  [&](const replication::CopyPeer& peer) { return peer.name() == failure->source; });
    copier.set_sources(copy_sources);
  });
  while (!copier.is_complete() && error.empty()) guest.io_context.run_one();
  if (!error.empty()) {
    // Otherwise prompt repeats would keep a damaged segment from being trimmed.
    copier.request_stop();
    for (const std::string& name : used_sources) release_checkpoint(guest, name, options.history_id);
    throw std::runtime_error(error);
  }

  const replication::CopyProgress& progress = copier.find_directory()->progress;
  release_checkpoint(guest, progress.source().name(), options.history_id);
  return {*std::ranges::find(sources, progress.source().name(), &consensus::Member::name),
          get_position(progress.manifest()), copier.get_copied_bytes()};
}

}  // namespace sitelog::admin
