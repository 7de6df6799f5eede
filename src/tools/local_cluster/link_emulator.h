// A single-threaded TCP proxy that applies a LinkTable. docs/local-cluster.md describes the model.
#pragma once

#include <asio/basic_socket_acceptor.hpp>
#include <asio/io_context.hpp>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "tools/local_cluster/link_connection.h"

namespace sitelog::local_cluster {

// Only stop(), set_links() and add_traffic_to() may be called while another thread is in run().
class LinkEmulator {
 public:
  using Endpoint = asio::generic::stream_protocol::endpoint;

  // Emulators with the same `bottlenecks` share their caps.
  explicit LinkEmulator(BottleneckTable& bottlenecks) : bottlenecks_(bottlenecks) {}

  // Listens for `route` and returns the port, which the kernel picks if `route.listen_port` is 0.
  int add_tcp_route(const Route& route);
  void add_unix_route(const Route& route, const std::filesystem::path& socket_path);

  // Applies `table` to existing and future connections. Blocks until run() has done so.
  void set_links(const LinkTable& table);

  // As set_links, before run() or on the emulator's thread.
  void apply_links(const LinkTable& table);

  // Adds the bytes that this emulator has carried to `traffic`. Blocks until run() has done so.
  void add_traffic_to(TrafficTable& traffic);

  // Forwards traffic until stop(). With `may_spin`, the thread polls instead of sleeping while traffic is
  // heavy, because an idle virtual CPU wakes up late. See journal/decisions/link-emulator.md.
  void run(bool may_spin);
  void stop() { io_context_.stop(); }

 private:
  struct Listener {
    asio::basic_socket_acceptor<asio::generic::stream_protocol> acceptor;
    asio::steady_timer retry_timer;
    asio::ip::tcp::endpoint target;
    LinkModel& forward_model;
    LinkModel& reverse_model;
    std::size_t next_flow_index;
  };

  Endpoint add_route(const Route& route, const Endpoint& endpoint);
  LinkModel& get_model(const std::string& sender, const std::string& receiver);
  void accept_connection(Listener& listener);

  BottleneckTable& bottlenecks_;
  // Declared before io_context_, whose handlers own the connections that refer to them.
  SocketReader reader_;
  std::map<std::pair<std::string, std::string>, LinkModel> models_;  // By sender and receiver.
  asio::io_context io_context_{1};
  std::list<Listener> listeners_;
};

asio::ip::tcp::endpoint make_loopback_endpoint(int port);

}  // namespace sitelog::local_cluster
