#include "simulator/simulated_links.h"

#include "base/check.h"
#include "frontend/link_endpoint.h"
#include "frontend/link_reply.h"
#include "simulator/gateway_oracle.h"
#include "simulator/simulated_clients.h"

namespace sitelog::simulator {

using execution::Request;
namespace link = frontend::link;

class SimulatedLinks::Link final : private frontend::LinkEndpoint::Host {
 public:
  Link(SimulatedLinks& owner, Peer peer)
      : owner_(owner),
        peer_(std::move(peer)),
        registration_(*owner.server_, {.id = peer_.connection_id}),
        endpoint_(*this, *owner.server_, get_info().user, kMaxFeatureLevel) {}

  bool is_open() const { return !is_closed_ && !*get_info().is_killed; }
  bool is_finished() const { return !is_open() && pipelines_.empty(); }
  void close() { is_closed_ = true; }

  void handle_bytes(std::string bytes) {
    SITELOG_CHECK(get_or_throw(endpoint_.handle_frames(bytes, output_)).empty(), "a frame is incomplete");
    if (!new_writes_.empty()) owner_.clients_.submit_to_executor(std::exchange(new_writes_, {}));
  }

  void report_executions() {
    for (auto& [client_index, entries] : pipelines_) {
      for (Entry& entry : entries) {
        if (!entry.request || !check_logged(*entry.request) ||
            std::exchange(entry.is_execution_reported, true))
          continue;
        const execution::Step& step = entry.request->steps.front();
        peer_.oracle->observe_execution({step.bytes.get(), step.byte_count}, entry.request->position);
      }
    }
  }

  void send_replies() {
    endpoint_.report_state_change(output_);
    for (auto& [client_index, entries] : pipelines_) {
      while (!entries.empty() && write_reply(client_index, entries.front())) entries.pop_front();
    }
    std::erase_if(pipelines_, [](const auto& pipeline) { return pipeline.second.empty(); });
    if (!output_.empty() && is_open()) peer_.send_bytes(std::move(output_));
    output_.clear();
  }

 private:
  // A gateway has no write behind a read, so each write can go to the executor when it arrives.
  struct Entry {
    std::unique_ptr<Request> request;  // Null for a refusal.
    std::string refusal_frame;
    TimePoint deadline;
    bool is_execution_reported = false;
  };

  static constexpr std::uint32_t kWindowBytes = 64 * kKiB;

  const frontend::ConnectionInfo& get_info() const { return registration_.get_settings().info; }

  void add_request(const link::Request& header, std::unique_ptr<Request> request) override {
    request->is_session_killed = get_info().is_killed.get();
    request->stage = Request::Stage::kQueued;
    if (request->read) {
      request->read->barrier_ticket = owner_.clients_.get_next_ticket();
    } else {
      new_writes_.push_back(request.get());
    }
    const World& world = owner_.world_;
    pipelines_[header.client_index].push_back(
        {.request = std::move(request),
         .deadline = world.scheduler.get_time() + world.scenario.config.timeouts.read_timeout});
  }
  void add_refusal(std::uint32_t client_index, Request::Outcome /*outcome*/, link::Verdict verdict,
                   std::string_view reply) override {
    link::write_frame(
        pipelines_[client_index].emplace_back().refusal_frame,
        link::Reply{.client_index = client_index, .window_bytes = kWindowBytes, .verdict = verdict}, reply);
  }
  void cancel_reads(std::uint32_t /*client_index*/) override {}  // No simulated read blocks.
  bool is_overloaded() const override {
    return owner_.world_.are_faults_enabled && owner_.world_.random.draw_percent(2);
  }
  const execution::StateSnapshot& get_state() const override { return owner_.clients_.get_state(); }
  frontend::SessionMetrics& get_counters() override { return counters_; }

  // Returns false if the request is not done.
  bool write_reply(std::uint32_t client_index, Entry& entry) {
    if (!entry.request) {
      output_ += entry.refusal_frame;
      return true;
    }
    Request& request = *entry.request;
    if (request.read) owner_.clients_.advance_read(request, entry.deadline);
    if (request.stage != Request::Stage::kDone) return false;
    frontend::write_link_reply(
        output_, {.position = request.position, .client_index = client_index, .window_bytes = kWindowBytes},
        request, *get_state().serving, endpoint_.get_level());
    return true;
  }

  SimulatedLinks& owner_;
  const Peer peer_;
  const frontend::Interpreter registration_;  // Keeps the connection in the registry, where a fence finds it.
  frontend::LinkEndpoint endpoint_;
  frontend::SessionMetrics counters_;
  std::map<std::uint32_t, std::deque<Entry>> pipelines_;  // By client index.
  std::vector<Request*> new_writes_;
  std::string output_;
  bool is_closed_ = false;
};

SimulatedLinks::SimulatedLinks(World& world, SimulatedClients& clients)
    : world_(world),
      clients_(clients),
      connections_(std::make_unique<frontend::ConnectionRegistry>([] {})),
      server_(std::make_unique<frontend::ServerContext>(frontend::ServerContext{
          .connections = *connections_,
          .get_visible_position = [&clients] { return clients.get_visible_position(); }})) {}

SimulatedLinks::~SimulatedLinks() = default;

void SimulatedLinks::open_link(Peer peer) {
  std::unique_ptr<Link>& opened = links_[peer.connection_id];
  opened = std::make_unique<Link>(*this, std::move(peer));
}

bool SimulatedLinks::handle_bytes(std::uint64_t connection_id, std::string bytes) {
  const auto entry = links_.find(connection_id);
  if (entry == links_.end() || !entry->second->is_open()) return false;
  entry->second->handle_bytes(std::move(bytes));
  return true;
}

void SimulatedLinks::close_link(std::uint64_t connection_id) {
  if (const auto entry = links_.find(connection_id); entry != links_.end()) entry->second->close();
}

bool check_logged(execution::Request& request) {
  if (request.prepared && request.prepared->position != Position{}) request.adopt_result();
  return request.is_logged;
}

void SimulatedLinks::report_executions() {
  for (const auto& [connection_id, served] : links_) served->report_executions();
}

void SimulatedLinks::send_replies() {
  for (const auto& [connection_id, served] : links_) served->send_replies();
  std::erase_if(links_, [](const auto& entry) { return entry.second->is_finished(); });
}

}  // namespace sitelog::simulator
