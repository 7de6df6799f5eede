#include "tools/bench/connection.h"

#include <cstring>

#include "config/address.h"
#include "resp/writer.h"

namespace sitelog::bench {
namespace {

constexpr std::size_t kInitialInputBytes = 4 * kKiB;
constexpr std::size_t kMaxReadBytes = 64 * kKiB;  // The buffer grows beyond this only for one large reply.
constexpr std::size_t kMaxReplyBytes = 64 * kMiB;

}  // namespace

std::shared_ptr<Connection> Connection::open(asio::io_context& io_context, const std::string& address,
                                             const Credentials& credentials, Listener& listener) {
  auto connection = std::make_shared<Connection>(io_context, credentials, listener);
  connection->connect_socket(io_context, address);
  return connection;
}

Connection::Connection(asio::io_context& io_context, const Credentials& credentials, Listener& listener)
    : credentials_(credentials),
      listener_(&listener),
      executor_(io_context.get_executor()),
      poller_(asio::use_service<SocketPoller>(io_context)) {}

void Connection::connect_socket(asio::io_context& io_context, const std::string& address) {
  connector_ = net::Connector::start(
      io_context, address, [this, self = shared_from_this(), address](net::Connector::Outcome outcome) {
        connector_.reset();
        if (!outcome) return report_failure(outcome.error().reason);
        stream_.emplace(std::move(*outcome), credentials_.tls.get(), net::Stream::Side::kClient);
        stream_->require_host(config::parse_listen_address(address)->host);
        stream_->is_tls() ? start_handshake() : start_session();
      });
}

void Connection::start_handshake() {
  handshake_.start(*stream_, *credentials_.handshake_pool,
                   [this, self = shared_from_this()](const asio::error_code& error) {
                     error || listener_ == nullptr ? report_failure(error.message()) : start_session();
                   });
}

// The reply to the first command shows that the server has accepted the connection.
void Connection::start_session() {
  resp::Writer writer(output_);
  if (credentials_.user_name.empty()) {
    writer.write_string_array({"PING"});
  } else {
    writer.write_string_array({"AUTH", credentials_.user_name, credentials_.password});
  }
  input_.resize(kInitialInputBytes);
  stream_->detach_socket();
  flush_output();
  if (stream_->has_buffered_input()) read_input();
}

void Connection::flush_output() {
  if (listener_ == nullptr) return;
  asio::error_code error;
  while (written_bytes_ < output_.size() && !error) {
    written_bytes_ += stream_->write_some(asio::buffer(output_) + written_bytes_, error);
  }
  is_write_blocked_ = static_cast<bool>(error);
  if (!error) {
    output_.clear();
    written_bytes_ = 0;
  } else if (error != asio::error::would_block) {
    return post_failure(error.message());
  }
  update_events();
}

void Connection::stop_reading() {
  is_reading_ = false;
  update_events();
}

void Connection::update_events() {
  const std::uint32_t events =
      listener_ == nullptr ? 0 : (is_reading_ ? EPOLLIN : 0U) | (is_write_blocked_ ? EPOLLOUT : 0U);
  if (std::exchange(awaited_events_, events) == events) return;
  if (!poller_.set_events(stream_->get_descriptor(), events, events == 0 ? nullptr : shared_from_this()))
    post_failure(std::system_category().message(errno));
}

void Connection::handle_events(std::uint32_t events) {
  if (is_reading_ && (events & ~std::uint32_t{EPOLLOUT}) != 0) read_input();
  if (!is_write_blocked_) return;
  flush_output();
  if (is_writable()) listener_->handle_writable();
}

void Connection::read_input() {
  do {
    asio::error_code error;
    input_bytes_ += stream_->read_some(asio::buffer(input_) + input_bytes_, error);
    if (error == asio::error::would_block) return;
    if (error) return report_failure(error.message());
    dispatch_replies();
  } while (listener_ != nullptr && is_reading_ && stream_->has_buffered_input());
}

void Connection::dispatch_replies() {
  const TimePoint arrival_time = std::chrono::steady_clock::now();
  const bool was_full = input_bytes_ == input_.size();
  std::string_view rest(input_.data(), input_bytes_);
  while (listener_ != nullptr && !rest.empty()) {
    const auto reply_bytes = resp::parse_reply(rest, tokens_);
    if (!reply_bytes) return report_failure(reply_bytes.error().message);
    if (*reply_bytes == 0) break;
    rest.remove_prefix(*reply_bytes);
    if (std::exchange(is_accepted_, true)) {
      listener_->handle_reply(tokens_, arrival_time);
    } else if (tokens_[0].type == resp::ReplyType::kError) {
      return report_failure(tokens_[0].text);
    } else {
      listener_->handle_writable();
    }
  }
  if (rest.size() >= kMaxReplyBytes)
    return report_failure(fmt::format("a reply exceeds {} bytes", kMaxReplyBytes));
  std::memmove(input_.data(), rest.data(), rest.size());
  input_bytes_ = rest.size();
  if (input_bytes_ == input_.size() || (was_full && input_.size() < kMaxReadBytes))
    input_.resize(2 * input_.size());
}

void Connection::post_failure(std::string reason) {
  asio::post(executor_,
             [self = shared_from_this(), text = std::move(reason)] { self->report_failure(text); });
}

void Connection::report_failure(std::string_view reason) {
  Listener* const listener = listener_;
  if (listener == nullptr) return;
  close();
  listener->handle_disconnect(reason);
}

void Connection::close() {
  listener_ = nullptr;
  is_accepted_ = false;
  handshake_.wait_for_pool();
  update_events();
  if (stream_) stream_->close();
  if (connector_) std::exchange(connector_, nullptr)->cancel();
}

}  // namespace sitelog::bench
