#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "execution/request.h"
#include "frontend/command_table.h"

namespace sitelog::frontend {

using execution::Request;
using execution::Step;
using execution::Watch;

// Turns one connection's commands into Requests, and keeps its settings, its MULTI queue and its watches.
// Performs no I/O. Not thread-safe.
class Interpreter {
 public:
  // The request may instead be answered at once: then `reply` has been extended and the result is null.
  struct Input {
    resp::Arguments arguments;
    const consensus::ServingState& state;
    bool is_overloaded = false;  // Refuses every request that needs memory.
    std::string& reply;
  };
  struct Output {
    std::unique_ptr<Request> request;
    Request::Outcome outcome = Request::Outcome::kSucceeded;  // Of an immediate reply.
  };

  struct ForwardedClient {
    resp::Version version = resp::Version::kResp2;
    bool allows_standby_reads = false;
    std::string_view user;
    config::Role role = config::Role::kAdmin;
  };

  // For the requests that a gateway forwards. It has no connection of its own.
  explicit Interpreter(const ServerContext& context) : context_(&context) {}
  // Registers the connection until the interpreter is destroyed.
  Interpreter(const ServerContext& context, ConnectionInfo info);
  ~Interpreter();
  Interpreter(const Interpreter&) = delete;
  Interpreter& operator=(const Interpreter&) = delete;

  Output interpret_command(const Input& input);

  // Forgets the previous request. The next commands run with the settings of `client`.
  void start_forwarded_request(const ForwardedClient& client);
  // Refuses the commands that change a connection's settings, and accepts link::kConstantCommand.
  Output interpret_forwarded_command(const Input& input);

  // Writes the error of a request that was not accepted. The next EXEC then fails if the request is inside
  // MULTI or may be a WATCH. `arguments` is empty if the command name is unknown.
  Output reject_request(resp::Arguments arguments, std::string& reply, std::string_view error_line);

  // `context` must have the same ConnectionRegistry.
  void set_context(const ServerContext& context) { context_ = &context; }
  const ConnectionSettings& get_settings() const { return settings_; }
  std::vector<std::uint64_t> take_killed_ids() { return std::exchange(settings_.killed_ids, {}); }
  std::span<const Step> get_queued_steps() const {
    return multi_ ? std::span<const Step>(multi_->steps.data(), multi_->steps.size())
                  : std::span<const Step>();
  }
  // Call it while no write is unfinished. Only the current user can then kill the connection.
  void remove_previous_users();
  std::size_t get_buffered_bytes() const { return (multi_ ? multi_->byte_count : 0) + watched_bytes_; }

 private:
  struct Multi {
    absl::InlinedVector<Step, 1> steps;
    std::size_t byte_count = 0;
    bool needs_executor = false;
    bool has_error = false;
  };

  Output reject_command(const Input& input, std::string_view error_line) {
    return reject_request(input.arguments, input.reply, error_line);
  }
  Result<> parse_permitted_step(const ledger::CommandSpec& spec, const Input& input, Step& step) const;
  Output interpret_data_command(const ledger::CommandSpec& spec, const Input& input);
  Output interpret_session_command(const SessionCommand& command, const Input& input);
  Output interpret_in_multi(const SessionCommand& command, const Input& input);
  Output interpret_after(const Input& input);
  Output interpret_scan(store::KeySpace space, const Input& input);
  Output interpret_history(Result<ledger::HistoryQuery> query, const Input& input);
  Output interpret_log_position(const Input& input);
  Output interpret_log_read(const Input& input);
  Output interpret_watch(const Input& input);
  Output interpret_exec(const Input& input);
  Output run_connection_command(const SessionCommand& command, const Input& input);
  Output queue_step(Step step, const Input& input);
  // Returns the refusal, if a request of this kind cannot be admitted now.
  std::optional<Output> refuse_admission(bool is_write, const Input& input) const;
  std::unique_ptr<Request> make_request(Request::Kind kind) const;
  std::vector<std::shared_ptr<Watch>> take_watches();

  const ServerContext* context_;
  ConnectionSettings settings_;
  std::unique_ptr<Multi> multi_;
  std::vector<std::shared_ptr<Watch>> watches_;
  std::size_t watched_bytes_ = 0;
  bool has_refused_watch_ = false;  // A pipelined EXEC must not run without its guard.
};

}  // namespace sitelog::frontend
