#include "tools/local_cluster/link_process.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <thread>

#include "base/system.h"
#include "tools/local_cluster/link_emulator.h"
#include "tools/local_cluster/text_file.h"

namespace sitelog::local_cluster {
namespace {

constexpr int kMinSpinCoreCount = 16;
constexpr int kCoresPerThread = 4;
constexpr int kLinkNiceValue = -10;

// Each emulated peer of the primary gets a thread, so that no copy of the log waits for another's system
// calls.
std::size_t choose_thread_count(const Layout& layout) {
  const std::vector<ProcessSpec> nodes = layout.select_kind(ProcessKind::kNode);
  const auto peer_count = std::count_if(nodes.begin() + 1, nodes.end(), [&](const ProcessSpec& node) {
    return layout.topology.has_intra_site_links || node.site != nodes.front().site;
  });
  return std::max(1, std::min(static_cast<int>(peer_count), count_usable_cores() / kCoresPerThread));
}

// Both routes between two processes get the same result, and consecutive peers of one process get different
// ones.
std::size_t choose_thread_index(const Layout& layout, const Route& route, std::size_t thread_count) {
  const auto find_index = [&](const std::string& name) {
    return std::ranges::find(layout.processes, name, &ProcessSpec::name) - layout.processes.begin();
  };
  return (find_index(route.source) + find_index(route.target)) % thread_count;
}

LinkTable load_links(const Directory& directory) {
  return nlohmann::json::parse(read_text_file(directory.get_links_path()).value());
}

}  // namespace

void run_link_process(const Directory& directory, const Layout& layout) {
  raise_descriptor_limit();
  // A real link does not wait for a CPU. The nice value takes effect only with CAP_SYS_NICE.
  setpriority(PRIO_PROCESS, 0, kLinkNiceValue);
  // Socket paths are relative, because an absolute one may exceed the 108 bytes of sun_path.
  std::filesystem::current_path(directory.get_run_directory());
  BottleneckTable bottlenecks;
  std::deque<LinkEmulator> emulators;
  const std::size_t thread_count = choose_thread_count(layout);
  while (emulators.size() < thread_count)
    emulators.emplace_back(bottlenecks).apply_links(load_links(directory));
  for (const Route& route : layout.routes) {
    LinkEmulator& emulator = emulators[choose_thread_index(layout, route, thread_count)];
    if (route.listen_port != 0) {
      emulator.add_tcp_route(route);
    } else {
      emulator.add_unix_route(route, get_etcd_socket_path(route.source, route.target_port));
    }
  }
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (LinkEmulator& emulator : emulators) {
    threads.emplace_back([&emulator](const std::stop_token& stop_token) {
      const std::stop_callback stop_emulator(stop_token, [&] { emulator.stop(); });
      emulator.run(count_usable_cores() >= kMinSpinCoreCount);
    });
  }
  spdlog::info("emulating {} routes on {} threads", layout.routes.size(), thread_count);

  asio::io_context io_context;
  asio::ip::tcp::acceptor acceptor(io_context, make_loopback_endpoint(layout.get_link_process().client_port));
  for (;;) {
    asio::ip::tcp::iostream stream(acceptor.accept());
    const LinkTable table = load_links(directory);
    TrafficTable traffic;
    for (LinkEmulator& emulator : emulators) {
      emulator.set_links(table);
      emulator.add_traffic_to(traffic);
    }
    spdlog::info("loaded {}", directory.get_links_path().string());
    stream << nlohmann::json(traffic).dump() + "\n" << std::flush;
  }
}

std::optional<TrafficTable> request_link_reload(const Layout& layout) {
  asio::ip::tcp::iostream stream;
  stream.expires_after(std::chrono::seconds(10));
  stream.connect(make_loopback_endpoint(layout.get_link_process().client_port));
  std::string line;
  if (!std::getline(stream, line).good()) return std::nullopt;
  return nlohmann::json::parse(line).get<TrafficTable>();
}

}  // namespace sitelog::local_cluster
