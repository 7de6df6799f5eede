// The commands that touch no data, and so are answered as soon as they are parsed.
#pragma once

#include <optional>
#include <span>

#include "consensus/replica/serving_state.h"
#include "frontend/server_context.h"
#include "resp/request_parser.h"
#include "resp/writer.h"

namespace sitelog::frontend {

// Changes as commands are parsed. Each request copies what it needs, so a later command cannot affect it.
struct ConnectionSettings {
  ConnectionInfo info;
  resp::Version version = resp::Version::kResp2;
  std::optional<config::Role> role;  // Unset before authentication.
  bool allows_standby_reads = false;
  bool should_close = false;
  unsigned authentication_failure_count = 0;
};

struct CommandCall {
  resp::Arguments arguments;  // Their count matches the command's arity.
  ConnectionSettings& settings;
  const ServerContext& context;
  const consensus::ServingState& state;
  std::string& output;

  resp::Writer get_writer() const { return resp::Writer(output, settings.version); }
};

// Restores the settings of a new connection, except for its identity and its failure count.
void reset_settings(ConnectionSettings& settings, const ServerContext& context);

void run_auth(const CommandCall& call);
void run_client(const CommandCall& call);
void run_echo(const CommandCall& call);
void run_hello(const CommandCall& call);
void run_info(const CommandCall& call);
void run_ping(const CommandCall& call);
void run_quit(const CommandCall& call);
void run_readonly(const CommandCall& call);
void run_readwrite(const CommandCall& call);
void run_role(const CommandCall& call);
void run_select(const CommandCall& call);

}  // namespace sitelog::frontend
