#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "execution/published_state.h"
#include "frontend/interpreter.h"
#include "frontend/link_protocol.h"
#include "frontend/session_metrics.h"

namespace sitelog::frontend {

// Decodes what a gateway sends to a node on one link (link_protocol.h). It answers pings, logins and fences,
// and turns the other frames into requests that carry their conditions for the executor. No I/O, no clock.
// Not thread-safe.
//
// Invariant: a Fence has taken effect before any later frame of its link becomes a request.
class LinkEndpoint {
 public:
  // Runs each client's requests in order. A client's index is below link::kMaxClientCount.
  class Host {
   public:
    virtual ~Host() = default;

    // The host must set `request->is_session_killed` to the flag of the link's connection.
    virtual void add_request(const link::Request& header, std::unique_ptr<Request> request) = 0;
    // The request was not accepted. `reply` is its error.
    virtual void add_refusal(std::uint32_t client_index, Request::Outcome outcome, link::Verdict verdict,
                             std::string_view reply) = 0;
    virtual void cancel_reads(std::uint32_t client_index) = 0;
    virtual bool is_overloaded() const = 0;
    virtual const execution::StateSnapshot& get_state() const = 0;
    virtual SessionMetrics& get_counters() = 0;
  };

  // `user` is the gateway's own, and `level` the link's. This object must outlive its requests.
  LinkEndpoint(Host& host, const ServerContext& server, std::string user, FeatureLevel level);

  FeatureLevel get_level() const { return level_; }

  // Handles the complete frames, and returns the rest of `input`. After an error, close the connection.
  Result<std::span<char>> handle_frames(std::span<char> input, std::string& output);
  // Appends a Status if the node's state has changed since the last one.
  void report_state_change(std::string& output);
  // Unset until the first Ping.
  std::optional<std::uint64_t> get_reported_state_version() const { return reported_state_version_; }

 private:
  struct Credential {
    std::string user;
    config::Role role{};
  };

  Result<> handle_frame(link::Frame frame, std::string& output);
  Result<> handle_login(const link::Login& login, std::string_view body, std::string& output);
  Result<> handle_request(const link::Request& header, std::span<char> body);
  // Returns the result of the last command, whose immediate reply is then in reply_.
  Result<Interpreter::Output> interpret_commands(const link::Request& header, std::span<char> body);
  void write_status(std::string& output, std::uint64_t ping_number);

  Host& host_;
  const ServerContext& server_;
  const std::string user_;
  const FeatureLevel level_;
  Interpreter interpreter_;
  resp::RequestParser parser_;
  std::string reply_;
  absl::flat_hash_map<std::uint64_t, Credential> credentials_;
  // By client index; see execution::WriteOrder. Only the core thread uses the values, whose addresses are
  // stable.
  std::deque<std::uint64_t> executed_numbers_;
  std::optional<std::uint64_t> reported_state_version_;
};

}  // namespace sitelog::frontend
