#include <asio/read_until.hpp>
#include <asio/write.hpp>

#include "admin/cluster_client.h"
#include "admin/doctor/doctor.h"
#include "config/address.h"
#include "net/authenticator.h"
#include "net/connector.h"
#include "net/stream.h"
#include "resp/writer.h"

namespace sitelog::admin {
namespace {

// Returns the first line of the reply to `request`, or nullopt if there is none within kProbeTimeout.
std::optional<std::string> exchange_line(const std::string& address, net::TlsContext* tls,
                                         const std::string& request) {
  asio::io_context io_context;
  Result<net::ConnectedSocket> connected = net::connect_blocking(io_context, address, kProbeTimeout);
  if (!connected) return std::nullopt;
  bool has_succeeded = false;
  const auto complete_step = [&](const asio::error_code& error, const auto&...) { has_succeeded = !error; };
  const auto wait_for_step = [&] {
    io_context.restart();
    io_context.run_for(kProbeTimeout);
    return std::exchange(has_succeeded, false);
  };
  net::Stream stream(std::move(connected->socket), tls, net::Stream::Side::kClient);
  if (tls != nullptr) stream.require_host(config::parse_address(address).value().host);
  stream.async_handshake(complete_step);
  if (!wait_for_step()) return std::nullopt;
  asio::async_write(stream, asio::buffer(request), complete_step);
  if (!wait_for_step()) return std::nullopt;
  std::string reply;
  asio::async_read_until(stream, asio::dynamic_buffer(reply, kKiB), "\r\n", complete_step);
  if (!wait_for_step()) return std::nullopt;
  return reply.substr(0, reply.find('\r'));
}

Finding check_password(const config::Config& config, const config::UserConfig& user) {
  const Result<std::string> password = net::read_password(user);
  if (!password) return {Severity::kWarning, user.name, password.error().message};
  const auto tls = net::TlsContext::create(config.tls, net::TlsMode::kClient);
  if (!tls) return {Severity::kFailure, user.name, tls.error().message};
  std::string request;
  resp::Writer(request).write_string_array({"AUTH", user.name, *password});

  const std::vector<config::ProcessConfig> processes = config.list_processes();
  const auto replies = map_in_parallel(processes, [&](const config::ProcessConfig& process) {
    return exchange_line(process.client_address, tls->get(), request).value_or("");
  });
  std::vector<std::string> rejecting_names;
  for (std::size_t index = 0; index < processes.size(); ++index) {
    if (replies[index].starts_with("-WRONGPASS")) rejecting_names.push_back(processes[index].name);
  }
  if (!rejecting_names.empty())
    return {Severity::kFailure, user.name,
            fmt::format("this host's password is rejected by {}", fmt::join(rejecting_names, ", "))};
  const auto accepted_count = std::ranges::count(replies, "+OK");
  return {accepted_count == std::ssize(processes) ? Severity::kOk : Severity::kWarning, user.name,
          fmt::format("{} of {} processes accepted this host's password", accepted_count, processes.size())};
}

}  // namespace

Findings check_passwords(const config::Config& config) {
  return map_in_parallel(config.users,
                         [&](const config::UserConfig& user) { return check_password(config, user); });
}

}  // namespace sitelog::admin
