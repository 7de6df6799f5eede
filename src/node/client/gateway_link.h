#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <vector>

#include "frontend/interpreter.h"
#include "frontend/link_protocol.h"
#include "node/client/pipeline.h"
#include "node/client/wait_summary.h"

namespace sitelog::node {

// The node's end of a link (frontend/link_protocol.h). Each of the gateway's clients has its own Pipeline
// while it has requests, so order, admission and blocking work as on a direct connection. Belongs to one
// Session. Not thread-safe.
class GatewayLink {
 public:
  GatewayLink(IoThread& thread, Session& session);

  void set_thread(IoThread& thread) { thread_ = &thread; }  // Requires is_empty().

  // Handles the complete frames, and returns the rest of `input`. After an error, close the connection.
  Result<std::span<char>> handle_frames(std::span<char> input, std::string& output);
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
    Pipeline::Usage usage;
    bool is_scheduled = false;
    std::uint64_t executed_number = 0;  // See execution::WriteOrder. The core thread uses it.
  };
  struct Credential {
    std::string user;
    config::Role role{};
  };

  Result<> handle_frame(frontend::link::Frame frame, std::string& output);
  Result<> handle_login(const frontend::link::Login& login, std::string_view body, std::string& output);
  Result<> handle_request(const frontend::link::Request& header, std::span<char> body);
  // Returns the result of the last command, whose immediate reply is then in reply_.
  Result<frontend::Interpreter::Output> interpret_commands(const frontend::link::Request& header,
                                                           std::span<char> body);
  void add_refusal(Pipeline& pipeline, frontend::link::Verdict verdict);
  void write_status(std::string& output, std::uint64_t ping_number);
  void schedule_ready_reads();
  void update_client(std::uint32_t client_index);

  IoThread* thread_;
  Session& session_;
  frontend::Interpreter interpreter_;
  resp::RequestParser parser_;
  std::string reply_;
  absl::flat_hash_map<std::uint64_t, Credential> credentials_;
  std::deque<Client> clients_;  // By index. Their addresses are stable.
  std::vector<std::uint32_t> scheduled_indexes_;
  std::vector<std::uint32_t> current_indexes_;
  absl::flat_hash_set<std::uint32_t> waiting_indexes_;
  WaitSummary waits_;
  Pipeline::Usage usage_;
  std::size_t pipeline_count_ = 0;
  std::optional<std::uint64_t> reported_state_version_;  // Unset until the first Ping.
  bool is_discarding_ = false;
};

}  // namespace sitelog::node
