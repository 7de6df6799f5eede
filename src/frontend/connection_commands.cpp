#include "frontend/connection_commands.h"

#include <unistd.h>

#include <algorithm>

#include "base/feature_level.h"
#include "config/address.h"
#include "frontend/limits.h"
#include "net/authenticator.h"
#include "resp/hello.h"
#include "resp/text.h"

namespace sitelog::frontend {
namespace {

using resp::matches_keyword;
using resp::quote_text;

// Clients choose their handshake by this number. It is the first Redis version with every command used here.
constexpr std::string_view kRedisVersion = "7.2.0";
constexpr std::size_t kMaxLabelBytes = 256;

// Writes the error if it fails.
bool authenticate_connection(const CommandCall& call, std::string_view user, std::string_view password) {
  ConnectionSettings& settings = call.settings;
  if (!call.context.is_authentication_required) {
    call.get_writer().write_error("ERR AUTH called without any password configured for the default user");
    return false;
  }
  const std::optional<Login> login = call.context.authenticate_user(user, password);
  if (!login) {
    settings.should_close = ++settings.authentication_failure_count >= kMaxAuthenticationFailureCount;
    call.get_writer().write_error("WRONGPASS invalid username-password pair or user is disabled.");
    return false;
  }
  settings.role = login->role;
  settings.credential_index = login->credential_index;
  settings.info.user = user;
  settings.info.authenticated_users.emplace(user);
  call.context.connections.put_connection(settings.info);
  return true;
}

// Labels appear in CLIENT LIST, whose fields are separated by spaces. Writes the error if it fails.
bool set_label(const CommandCall& call, std::string& label, std::string_view text) {
  if (text.size() > kMaxLabelBytes ||
      !std::ranges::all_of(text, [](char byte) { return byte > ' ' && byte <= '~'; })) {
    call.get_writer().write_error(fmt::format("ERR {} must be at most {} printable characters without spaces",
                                              quote_text(text), kMaxLabelBytes));
    return false;
  }
  label = text;
  call.context.connections.put_connection(call.settings.info);
  return true;
}

void run_client_kill(const CommandCall& call) {
  std::vector<std::uint64_t> ids;
  for (const std::string_view argument : call.arguments.subspan(3)) {
    const std::optional<std::int64_t> id = resp::parse_integer(argument);
    if (!id || *id < 1) {
      return call.get_writer().write_error(
          fmt::format("ERR a connection id must be a positive integer, got {}", quote_text(argument)));
    }
    ids.push_back(static_cast<std::uint64_t>(*id));
  }
  const ConnectionInfo& caller = call.settings.info;
  std::int64_t killed_count = 0;
  std::erase(ids, caller.id);
  for (const std::uint64_t id : ids)
    killed_count += call.context.connections.kill_connection(id, caller.user) ? 1 : 0;
  std::erase_if(ids, [&](std::uint64_t id) { return !call.context.connections.is_closing(id); });
  if (call.context.is_gateway) call.settings.killed_ids = std::move(ids);
  call.get_writer().write_integer(killed_count);
}

void write_hello_reply(const CommandCall& call) {
  resp::Writer writer = call.get_writer();
  const auto write_field = [&](std::string_view name, std::string_view value) {
    writer.write_bulk_string(name);
    writer.write_bulk_string(value);
  };
  writer.write_map_header(7);
  write_field("server", "sitelog");
  write_field("version", kRedisVersion);
  writer.write_bulk_string("proto");
  writer.write_integer(static_cast<int>(call.settings.version));
  writer.write_bulk_string("id");
  writer.write_integer(static_cast<std::int64_t>(call.settings.info.id));
  write_field("mode", "standalone");
  write_field("role", call.state.is_primary ? "master" : "replica");
  writer.write_bulk_string("modules");
  writer.write_array_header(0);
}

config::Address get_primary_address(const consensus::ServingState& state) {
  return config::parse_address(state.primary_client_address).value_or(config::Address{"?", 0});
}

bool is_following_primary(const consensus::ServingState& state) {
  return state.is_readable && !state.primary_client_address.empty() && state.stale_reason.empty();
}

std::string format_server_section(const CommandCall& call) {
  const Duration uptime = std::chrono::steady_clock::now() - call.context.start_time;
  return fmt::format(
      "redis_version:{}\r\nredis_mode:standalone\r\nsitelog_version:{}\r\nnode_name:{}\r\nsite:{}\r\n"
      "process_id:{}\r\nuptime_in_seconds:{}\r\n",
      kRedisVersion, get_release().name, call.context.process_name, call.context.site, getpid(),
      std::chrono::floor<std::chrono::seconds>(uptime).count());
}

std::string format_replication_section(const CommandCall& call) {
  const consensus::ServingState& state = call.state;
  const config::Address primary = get_primary_address(state);
  const std::string role =
      state.is_primary
          ? "role:master\r\n"
          : fmt::format("role:slave\r\nmaster_host:{}\r\nmaster_port:{}\r\nmaster_link_status:{}\r\n",
                        primary.host, primary.port, is_following_primary(state) ? "up" : "down");
  const Position position = call.context.get_visible_position();
  return fmt::format("{}epoch:{}\r\nposition:{}\r\nreadable:{:d}\r\nwritable:{:d}\r\n", role,
                     call.context.is_gateway ? position.epoch : state.history.get_last_epoch(),
                     format_position(position), state.is_readable,
                     state.is_primary && state.write_refusal.empty());
}

}  // namespace

std::optional<resp::HelloRequest::Credentials> find_credentials(resp::Arguments arguments) {
  if (matches_keyword(arguments[0], "HELLO"))
    return resp::parse_hello(arguments).value_or(resp::HelloRequest{}).credentials;
  if (!matches_keyword(arguments[0], "AUTH") || arguments.size() < 2 || arguments.size() > 3)
    return std::nullopt;
  return {{arguments.size() == 3 ? arguments[1] : net::kDefaultUserName, arguments.back()}};
}

void reset_settings(ConnectionSettings& settings, const ServerContext& context) {
  settings.version = resp::Version::kResp2;
  settings.allows_standby_reads = false;
  settings.role = context.is_authentication_required ? std::nullopt : std::optional(config::Role::kAdmin);
  settings.info.user = settings.role ? net::kDefaultUserName : "";
  if (settings.role) settings.info.authenticated_users.insert(settings.info.user);
  settings.info.name.clear();
  context.connections.put_connection(settings.info);
}

void run_auth(const CommandCall& call) {
  const auto credentials = find_credentials(call.arguments);
  if (!credentials) return call.get_writer().write_error("ERR expected AUTH [username] password");
  if (authenticate_connection(call, credentials->user, credentials->password)) call.get_writer().write_ok();
}

void run_hello(const CommandCall& call) {
  const Result<resp::HelloRequest> request = resp::parse_hello(call.arguments);
  if (!request) return call.get_writer().write_error(request.error().message);
  const auto& [version, credentials, name] = *request;
  if (credentials && !authenticate_connection(call, credentials->user, credentials->password)) return;
  if (!call.settings.role) {
    return call.get_writer().write_error(
        "NOAUTH send AUTH first, or HELLO <version> AUTH <username> <password>");
  }
  if (name && !set_label(call, call.settings.info.name, *name)) return;
  if (version) call.settings.version = *version;
  write_hello_reply(call);
}

void run_client(const CommandCall& call) {
  const resp::Arguments arguments = call.arguments;
  const auto is_subcommand = [&](std::string_view name, std::size_t argument_count) {
    return matches_keyword(arguments[1], name) && arguments.size() == argument_count;
  };
  ConnectionInfo& info = call.settings.info;
  resp::Writer writer = call.get_writer();
  if (is_subcommand("ID", 2)) return writer.write_integer(static_cast<std::int64_t>(info.id));
  if (is_subcommand("INFO", 2)) return writer.write_verbatim_text(format_connection_info(info));
  if (is_subcommand("GETNAME", 2)) {
    return info.name.empty() ? writer.write_null() : writer.write_bulk_string(info.name);
  }
  if (is_subcommand("LIST", 2)) {
    if (call.settings.role != config::Role::kAdmin) {
      return writer.write_error("NOPERM CLIENT LIST needs the admin role");
    }
    return writer.write_verbatim_text(call.context.connections.format_connections());
  }
  if (arguments.size() > 3 && matches_keyword(arguments[1], "KILL") && matches_keyword(arguments[2], "ID"))
    return run_client_kill(call);

  std::string* label = nullptr;
  if (is_subcommand("SETNAME", 3)) label = &info.name;
  if (is_subcommand("SETINFO", 4) && matches_keyword(arguments[2], "LIB-NAME")) label = &info.library_name;
  if (is_subcommand("SETINFO", 4) && matches_keyword(arguments[2], "LIB-VER")) label = &info.library_version;
  if (label == nullptr) {
    return writer.write_error(
        fmt::format("ERR unknown subcommand or wrong arguments for {}; CLIENT has ID, INFO, LIST, GETNAME, "
                    "SETNAME, SETINFO and KILL ID",
                    quote_text(arguments[1])));
  }
  if (set_label(call, *label, arguments.back())) writer.write_ok();
}

void run_info(const CommandCall& call) {
  std::string text;
  const auto add_section = [&](std::string_view keyword, std::string_view title, std::string_view fields) {
    const auto selects_section = [&](std::string_view argument) {
      return matches_keyword(argument, keyword) || matches_keyword(argument, "ALL") ||
             matches_keyword(argument, "DEFAULT") || matches_keyword(argument, "EVERYTHING");
    };
    if (call.arguments.size() > 1 && std::ranges::none_of(call.arguments.subspan(1), selects_section)) return;
    text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, fields);
  };
  add_section("SERVER", "Server", format_server_section(call));
  add_section(
      "CLIENTS", "Clients",
      fmt::format("connected_clients:{}\r\nmaxclients:{}\r\n",
                  call.context.connections.get_connection_count(), call.context.max_connection_count));
  add_section("PERSISTENCE", "Persistence", "loading:0\r\n");
  add_section("REPLICATION", "Replication", format_replication_section(call));
  add_section("CLUSTER", "Cluster", "cluster_enabled:0\r\n");
  call.get_writer().write_verbatim_text(text);
}

void run_role(const CommandCall& call) {
  resp::Writer writer = call.get_writer();
  const auto offset = static_cast<std::int64_t>(call.context.get_visible_position().lsn.get_offset());
  if (call.state.is_primary) {
    writer.write_array_header(3);
    writer.write_bulk_string("master");
    writer.write_integer(offset);
    return writer.write_array_header(0);  // Monitors list the standbys.
  }
  const config::Address primary = get_primary_address(call.state);
  writer.write_array_header(5);
  writer.write_bulk_string("slave");
  writer.write_bulk_string(primary.host);
  writer.write_integer(primary.port);
  writer.write_bulk_string(is_following_primary(call.state) ? "connected" : "connect");
  writer.write_integer(offset);
}

void run_echo(const CommandCall& call) { call.get_writer().write_bulk_string(call.arguments[1]); }

void run_ping(const CommandCall& call) {
  if (call.arguments.size() > 2) return call.get_writer().write_error("ERR expected PING [message]");
  call.arguments.size() == 2 ? run_echo(call) : call.get_writer().write_simple_string("PONG");
}

void run_quit(const CommandCall& call) {
  call.settings.should_close = true;
  call.get_writer().write_ok();
}

void run_readonly(const CommandCall& call) {
  call.settings.allows_standby_reads = true;
  call.get_writer().write_ok();
}

void run_readwrite(const CommandCall& call) {
  call.settings.allows_standby_reads = false;
  call.get_writer().write_ok();
}

void run_select(const CommandCall& call) {
  if (call.arguments[1] == "0") return call.get_writer().write_ok();
  call.get_writer().write_error(
      fmt::format("ERR DB index is out of range: {} is not 0", quote_text(call.arguments[1])));
}

}  // namespace sitelog::frontend
