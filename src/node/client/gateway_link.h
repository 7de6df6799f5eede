#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <vector>

#include "frontend/link_endpoint.h"
#include "node/client/pipeline.h"
#include "node/client/wait_summary.h"

namespace sitelog::node {

// The node's end of a link (frontend/link_protocol.h). Each of the gateway's clients has its own Pipeline
// while it has requests, so order, admission and blocking work as on a direct connection. Belongs to one
// Session. Not thread-safe.
class GatewayLink final : private frontend::LinkEndpoint::Host {
 public:
  GatewayLink(IoThread& thread, Session& session, FeatureLevel level);

  void set_thread(IoThread& thread) { thread_ = &thread; }  // Requires is_empty().

  // Handles the complete frames, and returns the rest of `input`. After an error, close the connection.
  Result<std::span<char>> handle_frames(std::span<char> input, std::string& output) {
    return endpoint_.handle_frames(input, output);
  }
  // Call it when the stage of one of the client's requests has changed.
  void schedule_client(std::uint32_t client_index);

  // These three are those of Pipeline, for every scheduled client.
  void dispatch_writes();
  bool advance_requests(std::string& output, std::size_t max_output_size);
  void discard_requests();

  // Frees the replies of the client that holds the most memory. Returns false if that frees nothing.
  bool drop_largest_replies();

  bool is_empty() const { return pipeline_count_ == 0; }
  const Pipeline::Usage& get_usage() const { return usage_; }
  WaitSummary get_waits() const;

 private:
  struct Client {
    std::unique_ptr<Pipeline> pipeline;
    execution::ConnectionWindow idle_window;  // Keeps the burst credit while there is no pipeline.
    Pipeline::Usage usage;
    bool is_scheduled = false;
  };

  // LinkEndpoint::Host.
  void add_request(const frontend::link::Request& header, std::unique_ptr<Request> request) override;
  void add_refusal(std::uint32_t client_index, Request::Outcome outcome, frontend::link::Verdict verdict,
                   std::string_view reply) override;
  void cancel_reads(std::uint32_t client_index) override;
  bool is_overloaded() const override;
  const StateSnapshot& get_state() const override;
  frontend::SessionMetrics& get_counters() override;

  // Creates the client's pipeline if it has none, and schedules the client.
  Pipeline& open_pipeline(std::uint32_t client_index);
  void schedule_ready_reads();
  void update_client(std::uint32_t client_index);

  IoThread* thread_;
  Session& session_;
  frontend::LinkEndpoint endpoint_;
  std::vector<Client> clients_;  // By index.
  std::vector<std::uint32_t> scheduled_indexes_;
  std::vector<std::uint32_t> current_indexes_;
  absl::flat_hash_set<std::uint32_t> waiting_indexes_;
  WaitSummary waits_;
  Pipeline::Usage usage_;
  std::size_t pipeline_count_ = 0;
  bool is_discarding_ = false;
};

}  // namespace sitelog::node
