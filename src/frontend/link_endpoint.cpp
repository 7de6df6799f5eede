#include "frontend/link_endpoint.h"

#include "base/mutation.h"
#include "frontend/link_reply.h"

namespace sitelog::frontend {
namespace {

// The gateway has applied the limits of a client's request.
constexpr resp::RequestLimits kForwardedLimits{.max_argument_bytes = link::kMaxRequestFrameBytes,
                                               .max_request_bytes = link::kMaxRequestFrameBytes};

}  // namespace

LinkEndpoint::LinkEndpoint(Host& host, const ServerContext& server, std::string user, FeatureLevel level)
    : host_(host),
      server_(server),
      user_(std::move(user)),
      level_(level),
      interpreter_(server),
      parser_(kForwardedLimits) {}

Result<std::span<char>> LinkEndpoint::handle_frames(std::span<char> input, std::string& output) {
  while (true) {
    const Result<std::optional<link::Frame>> frame = link::take_frame(input, link::kMaxRequestFrameBytes);
    if (!frame) return tl::unexpected(frame.error());
    if (!*frame) return input;
    SITELOG_RETURN_IF_ERROR(handle_frame(**frame, output));
  }
}

Result<> LinkEndpoint::handle_frame(link::Frame frame, std::string& output) {
  switch (frame.type) {
    case link::FrameType::kRequest:
      if (const auto header = frame.take_message<link::Request>())
        return handle_request(*header, frame.bytes);
      break;
    case link::FrameType::kPing:
      if (const auto ping = frame.take_message<link::Ping>()) {
        write_status(output, ping->number);
        return {};
      }
      break;
    case link::FrameType::kLogin:
      if (const auto login = frame.take_message<link::Login>())
        return handle_login(*login, frame.get_body(), output);
      break;
    case link::FrameType::kFence:
      if (const auto fence = frame.take_message<link::Fence>()) {
        // Otherwise: a SET waits in the old link's socket, the client gets UNKNOWN for it and sends another
        // SET on this link, and the first then overwrites the second.
        if (!is_mutated("ignore_link_fence"))
          server_.connections.kill_connection(fence->connection_id, user_);
        link::write_frame(output, *fence);
        return {};
      }
      break;
    case link::FrameType::kCancel:
      if (const auto cancel = frame.take_message<link::Cancel>()) {
        host_.cancel_reads(cancel->client_index);
        return {};
      }
      break;
    default:
      break;
  }
  return make_error("malformed frame of type {}", static_cast<std::uint32_t>(frame.type));
}

Result<> LinkEndpoint::handle_login(const link::Login& login, std::string_view body, std::string& output) {
  if (login.user_byte_count > body.size()) return make_error("a login's user name exceeds its frame");
  const std::string_view user = body.substr(0, login.user_byte_count);
  const auto accepted = server_.authenticate_user(user, body.substr(user.size()));
  link::LoginResult result{login.credential_index};
  if (accepted) {
    credentials_[login.credential_index] = {std::string(user), accepted->role};
    result = {login.credential_index, 1, static_cast<std::uint32_t>(accepted->role)};
  } else {
    ++host_.get_counters().authentication_failure_count;
  }
  if (credentials_.size() > link::kMaxCredentialCount)
    return make_error("more than {} credentials", link::kMaxCredentialCount);
  link::write_frame(output, result);
  return {};
}

Result<> LinkEndpoint::handle_request(const link::Request& header, std::span<char> body) {
  if (header.client_index >= link::kMaxClientCount)
    return make_error("client_index {} is not below {}", header.client_index, link::kMaxClientCount);
  ++host_.get_counters().command_count;

  Interpreter::ForwardedClient settings{
      .version = header.is_resp3 != 0 ? resp::Version::kResp3 : resp::Version::kResp2,
      .allows_standby_reads = header.allows_standby != 0};
  if (server_.is_authentication_required) {
    const auto credential = credentials_.find(header.credential_index);
    if (credential == credentials_.end()) {
      host_.add_refusal(header.client_index, Request::Outcome::kFailed, link::Verdict::kUnauthenticated,
                        "-NOAUTH the node does not accept this connection's password\r\n");
      return {};
    }
    settings.user = credential->second.user;
    settings.role = credential->second.role;
  }
  interpreter_.start_forwarded_request(settings);
  Result<Interpreter::Output> output = interpret_commands(header, body);
  if (!output) return tl::unexpected(output.error());
  if (!output->request) {
    host_.add_refusal(header.client_index, output->outcome,
                      classify_refusal(output->outcome, *host_.get_state().serving), reply_);
    return {};
  }

  Request& request = *output->request;
  request.is_forwarded = true;
  request.max_reply_bytes = header.max_reply_bytes;
  if (request.kind == Request::Kind::kWrite) {
    if (header.client_index >= executed_numbers_.size()) executed_numbers_.resize(header.client_index + 1);
    request.order = {header.epoch, header.number, header.previous_number,
                     &executed_numbers_[header.client_index], header.must_decide != 0};
  } else if (request.read) {
    request.read->min_position = header.min_position;
    request.read->needs_latest_log = level_ >= link::kResultLevel && header.allows_standby == 0;
  }
  host_.add_request(header, std::move(output->request));
  return {};
}

Result<Interpreter::Output> LinkEndpoint::interpret_commands(const link::Request& header,
                                                             std::span<char> body) {
  const std::size_t watch_bytes = header.watch_count * sizeof(Lsn);
  if (watch_bytes >= body.size()) return make_error("a request has no command");
  Interpreter::Output output;
  for (std::span<char> commands = body.subspan(watch_bytes); !commands.empty();) {
    const resp::ParseResult parsed = parser_.parse_request(commands);
    if (parsed.status != resp::ParseStatus::kRequest)
      return make_error("a request's commands are not complete RESP");
    commands = commands.subspan(parsed.consumed_bytes);
    reply_.clear();
    output = interpreter_.interpret_forwarded_command(
        {parser_.get_arguments(), *host_.get_state().serving, host_.is_overloaded(), reply_});
  }
  if (output.request && output.request->is_exec) {
    const auto& watches = output.request->watches;
    if (watches.size() != header.watch_count)
      return make_error("a request has {} WATCH commands and watch_count {}", watches.size(),
                        header.watch_count);
    for (std::size_t index = 0; index < watches.size(); ++index)
      watches[index]->lsn = load_value<Lsn>(body.data() + index * sizeof(Lsn));
  }
  return output;
}

void LinkEndpoint::write_status(std::string& output, std::uint64_t ping_number) {
  const execution::StateSnapshot& state = host_.get_state();
  const consensus::ServingState& serving = *state.serving;
  if (!reported_state_version_ && level_ >= link::kResultLevel)
    link::write_frame(output, link::Level{level_});
  reported_state_version_ = state.version;
  link::write_frame(output,
                    link::Status{.ping_number = ping_number,
                                 .state_version = state.version,
                                 .cluster_id = serving.history.get_cluster_id(),
                                 .epoch = serving.history.get_last_epoch(),
                                 .visible_position = server_.get_visible_position(),
                                 .is_primary = serving.is_primary,
                                 .is_writable = serving.is_primary && serving.write_refusal.empty(),
                                 .is_readable = serving.is_readable,
                                 .is_current = serving.stale_reason.empty() && !serving.is_stalled &&
                                               !state.is_core_blocked},
                    serving.primary_client_address);
}

void LinkEndpoint::report_state_change(std::string& output) {
  if (reported_state_version_ && *reported_state_version_ != host_.get_state().version)
    write_status(output, 0);
}

}  // namespace sitelog::frontend
