#include "node/client/gateway_link.h"

#include "node/client/io_thread.h"
#include "node/client/link_reply.h"

namespace sitelog::node {
namespace {

namespace link = frontend::link;

// The gateway has applied the limits of a client's request.
constexpr resp::RequestLimits kForwardedLimits{.max_argument_bytes = link::kMaxRequestFrameBytes,
                                               .max_request_bytes = link::kMaxRequestFrameBytes};

}  // namespace

GatewayLink::GatewayLink(IoThread& thread, Session& session)
    : thread_(&thread),
      session_(session),
      interpreter_(thread.get_context().server),
      parser_(kForwardedLimits) {}

Result<std::span<char>> GatewayLink::handle_frames(std::span<char> input, std::string& output) {
  while (true) {
    const Result<std::optional<link::Frame>> frame = link::take_frame(input, link::kMaxRequestFrameBytes);
    if (!frame) return tl::unexpected(frame.error());
    if (!*frame) return input;
    SITELOG_RETURN_IF_ERROR(handle_frame(**frame, output));
  }
}

Result<> GatewayLink::handle_frame(link::Frame frame, std::string& output) {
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
        thread_->get_context().server.connections.kill_connection(fence->connection_id,
                                                                  session_.get_info().user);
        link::write_frame(output, *fence);
        return {};
      }
      break;
    case link::FrameType::kCancel:
      if (const auto cancel = frame.take_message<link::Cancel>()) {
        if (cancel->client_index >= clients_.size() || !clients_[cancel->client_index].pipeline) return {};
        clients_[cancel->client_index].pipeline->stop_blocking();
        schedule_client(cancel->client_index);
        return {};
      }
      break;
    default:
      break;
  }
  return make_error("malformed frame of type {}", static_cast<std::uint32_t>(frame.type));
}

Result<> GatewayLink::handle_login(const link::Login& login, std::string_view body, std::string& output) {
  if (login.user_byte_count > body.size()) return make_error("a login's user name exceeds its frame");
  const std::string_view user = body.substr(0, login.user_byte_count);
  const auto accepted = thread_->get_context().server.authenticate_user(user, body.substr(user.size()));
  link::LoginResult result{login.credential_index};
  if (accepted) {
    credentials_[login.credential_index] = {std::string(user), accepted->role};
    result = {login.credential_index, 1, static_cast<std::uint32_t>(accepted->role)};
  } else {
    ++thread_->get_counters().authentication_failure_count;
  }
  if (credentials_.size() > link::kMaxCredentialCount)
    return make_error("more than {} credentials", link::kMaxCredentialCount);
  link::write_frame(output, result);
  return {};
}

Result<> GatewayLink::handle_request(const link::Request& header, std::span<char> body) {
  if (header.client_index >= link::kMaxClientCount)
    return make_error("client_index {} is not below {}", header.client_index, link::kMaxClientCount);
  if (header.client_index >= clients_.size()) clients_.resize(header.client_index + 1);
  Client& client = clients_[header.client_index];
  if (!client.pipeline) {
    client.pipeline = std::make_unique<Pipeline>(*thread_, session_, header.client_index);
    ++pipeline_count_;
  }
  Pipeline& pipeline = *client.pipeline;
  schedule_client(header.client_index);
  ++thread_->get_counters().command_count;

  frontend::Interpreter::ForwardedClient settings{
      .version = header.is_resp3 != 0 ? resp::Version::kResp3 : resp::Version::kResp2,
      .allows_standby_reads = header.allows_standby != 0};
  if (thread_->get_context().server.is_authentication_required) {
    const auto credential = credentials_.find(header.credential_index);
    if (credential == credentials_.end()) {
      reply_ = "-NOAUTH the node does not accept this connection's password\r\n";
      add_refusal(pipeline, link::Verdict::kUnauthenticated);
      return {};
    }
    settings.user = credential->second.user;
    settings.role = credential->second.role;
  }
  interpreter_.start_forwarded_request(settings);
  Result<frontend::Interpreter::Output> output = interpret_commands(header, body);
  if (!output) return tl::unexpected(output.error());
  if (!output->request) {
    thread_->count_outcome(output->outcome);
    add_refusal(pipeline, classify_refusal(output->outcome, *thread_->get_state().serving));
    return {};
  }

  Request& request = *output->request;
  request.max_reply_bytes = header.max_reply_bytes;
  if (request.kind == Request::Kind::kWrite) {
    request.order = {header.epoch, header.number, header.previous_number, &client.executed_number};
    pipeline.get_window().set_backlog(header.backlog_bytes -
                                      std::min<std::size_t>(header.backlog_bytes, request.byte_count));
    pipeline.raise_position(header.min_position);
  } else if (request.read) {
    request.read->min_position = header.min_position;
  }
  pipeline.add_request(std::move(output->request));
  pipeline.start_new_write();
  return {};
}

Result<frontend::Interpreter::Output> GatewayLink::interpret_commands(const link::Request& header,
                                                                      std::span<char> body) {
  const std::size_t watch_bytes = header.watch_count * sizeof(Lsn);
  if (watch_bytes >= body.size()) return make_error("a request has no command");
  frontend::Interpreter::Output output;
  for (std::span<char> commands = body.subspan(watch_bytes); !commands.empty();) {
    const resp::ParseResult parsed = parser_.parse_request(commands);
    if (parsed.status != resp::ParseStatus::kRequest)
      return make_error("a request's commands are not complete RESP");
    commands = commands.subspan(parsed.consumed_bytes);
    reply_.clear();
    output = interpreter_.interpret_forwarded_command(
        {parser_.get_arguments(), *thread_->get_state().serving, thread_->is_overloaded(), reply_});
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

void GatewayLink::add_refusal(Pipeline& pipeline, link::Verdict verdict) {
  std::string frame;
  link::write_frame(frame,
                    link::Reply{.client_index = *pipeline.get_client_index(),
                                .window_bytes = pipeline.get_window_bytes(),
                                .verdict = verdict},
                    reply_);
  pipeline.add_reply(frame);
}

void GatewayLink::write_status(std::string& output, std::uint64_t ping_number) {
  const StateSnapshot& state = thread_->get_state();
  const consensus::ServingState& serving = *state.serving;
  reported_state_version_ = state.version;
  link::write_frame(output,
                    link::Status{.ping_number = ping_number,
                                 .state_version = state.version,
                                 .cluster_id = serving.history.get_cluster_id(),
                                 .epoch = serving.history.get_last_epoch(),
                                 .visible_position = thread_->get_context().database.get_visible_position(),
                                 .is_primary = serving.is_primary,
                                 .is_writable = serving.is_primary && serving.write_refusal.empty(),
                                 .is_readable = serving.is_readable,
                                 .is_current = serving.stale_reason.empty() && !serving.is_stalled &&
                                               !state.is_core_blocked},
                    serving.primary_client_address);
}

void GatewayLink::schedule_client(std::uint32_t client_index) {
  if (!std::exchange(clients_[client_index].is_scheduled, true)) scheduled_indexes_.push_back(client_index);
}

void GatewayLink::dispatch_writes() {
  for (const std::uint32_t index : scheduled_indexes_) clients_[index].pipeline->dispatch_writes();
}

bool GatewayLink::advance_requests(std::string& output, std::size_t max_output_size) {
  if (reported_state_version_ && *reported_state_version_ != thread_->get_state().version)
    write_status(output, 0);
  schedule_ready_reads();
  // A client that has filled the output goes last in the next turn, so that it cannot starve the others.
  std::vector<std::uint32_t> served_indexes;
  current_indexes_.swap(scheduled_indexes_);
  for (const std::uint32_t index : current_indexes_) {
    Client& client = clients_[index];
    const std::size_t old_output_size = output.size();
    client.is_scheduled = client.pipeline->advance_requests(output, max_output_size);
    if (client.is_scheduled)
      (output.size() > old_output_size ? served_indexes : scheduled_indexes_).push_back(index);
    client.pipeline->start_new_write();
    update_client(index);
  }
  current_indexes_.clear();
  scheduled_indexes_.insert(scheduled_indexes_.end(), served_indexes.begin(), served_indexes.end());
  return !scheduled_indexes_.empty();
}

void GatewayLink::schedule_ready_reads() {
  const auto is_over = [&](const WaitSummary& waits) {
    return waits.is_any_over(thread_->get_context(), thread_->get_state(), thread_->get_time());
  };
  if (!is_over(waits_)) return;
  waits_ = {};
  for (const std::uint32_t index : waiting_indexes_) {
    if (clients_[index].is_scheduled) continue;
    const WaitSummary waits = WaitSummary::summarize_read(*clients_[index].pipeline->get_waiting_read());
    is_over(waits) ? schedule_client(index) : waits_.add_waits(waits);
  }
}

void GatewayLink::discard_requests() {
  if (!std::exchange(is_discarding_, true)) {
    for (std::uint32_t index = 0; index < clients_.size(); ++index) {
      if (clients_[index].pipeline) schedule_client(index);
    }
  }
  for (const std::uint32_t index : std::exchange(scheduled_indexes_, {})) {
    clients_[index].is_scheduled = false;
    clients_[index].pipeline->discard_requests();
    update_client(index);
  }
}

bool GatewayLink::drop_largest_replies() {
  const auto largest =
      std::ranges::max_element(clients_, {}, [](const Client& client) { return client.usage.buffer_bytes; });
  if (largest == clients_.end() || !largest->pipeline || !largest->pipeline->drop_large_replies())
    return false;
  const auto index = static_cast<std::uint32_t>(largest - clients_.begin());
  schedule_client(index);
  update_client(index);
  return true;
}

void GatewayLink::update_client(std::uint32_t client_index) {
  Client& client = clients_[client_index];
  const ReadState* read = client.is_scheduled ? nullptr : client.pipeline->get_waiting_read();
  if (read != nullptr) {
    waiting_indexes_.insert(client_index);
    waits_.add_waits(WaitSummary::summarize_read(*read));
  } else if (!waiting_indexes_.empty()) {
    waiting_indexes_.erase(client_index);
  }
  const Pipeline::Usage usage = client.pipeline->get_usage();
  usage_.replace_part(std::exchange(client.usage, usage), usage);
  if (!client.pipeline->is_empty()) return;
  client.pipeline.reset();
  --pipeline_count_;
}

WaitSummary GatewayLink::get_waits() const {
  WaitSummary waits = waits_;
  if (reported_state_version_) waits.add_waits({.state_version = *reported_state_version_});
  return waits;
}

}  // namespace sitelog::node
