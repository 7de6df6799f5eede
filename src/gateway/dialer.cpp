#include "gateway/dialer.h"

#include <spdlog/spdlog.h>

#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

#include "config/address.h"
#include "frontend/link_opening.h"
#include "net/authenticator.h"
#include "net/connector.h"
#include "resp/reply_parser.h"
#include "resp/writer.h"

namespace sitelog::gateway {
namespace {

constexpr Duration kExchangeTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxExchangeReplyBytes = 64 * kKiB;

std::string format_login_command(const config::Config& config) {
  if (config.users.empty()) return {};
  Error error{R"(a gateway needs a [[user]] with role = "discover", and its password file)"};
  for (const config::UserConfig& user : config.users) {
    if (user.role != config::Role::kDiscover) continue;
    const Result<std::string> password = net::read_password(user);
    if (!password) {
      error = password.error();
      continue;
    }
    std::string command;
    resp::Writer(command).write_string_array({"AUTH", user.name, *password});
    return command;
  }
  throw ErrorException(error);
}

// Each instance in a monitor's reply has the field "ip", and then "port".
std::vector<std::string> find_addresses(const std::vector<resp::ReplyToken>& tokens) {
  std::vector<std::string> addresses;
  for (std::size_t index = 0; index + 3 < tokens.size(); ++index) {
    if (tokens[index].text != "ip" || tokens[index + 2].text != "port") continue;
    const std::string_view host = tokens[index + 1].text;
    addresses.push_back(host.find(':') == std::string_view::npos
                            ? fmt::format("{}:{}", host, tokens[index + 3].text)
                            : fmt::format("[{}]:{}", host, tokens[index + 3].text));
  }
  return addresses;
}

}  // namespace

// One new connection, which logs in, sends some commands and reads their replies.
class Dialer::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  // Gets the tokens of all replies, and may take the stream. An error reply is an error.
  using Handler =
      std::function<void(const Result<std::vector<resp::ReplyToken>>&, std::unique_ptr<net::Stream>&)>;

  Exchange(const Dialer& dialer, const std::string& commands, std::size_t command_count, Handler handler)
      : dialer_(dialer),
        output_(dialer.login_command_ + commands),
        reply_count_(command_count + (dialer.login_command_.empty() ? 0 : 1)),
        handler_(std::move(handler)),
        timer_(dialer.io_context_, kExchangeTimeout) {}

  void start(const std::string& address);

 private:
  // Returns a completion handler that runs `step` unless the exchange has failed.
  template <class Step>
  auto bind_step(Step step) {
    return [self = shared_from_this(), step](const asio::error_code& error, const auto&... results) {
      if (error) self->finish(make_error("{}", error.message()));
      if (self->handler_) step(results...);
    };
  }

  void start_handshake(net::Stream::Socket socket, const std::string& address);
  void read_replies();

  void finish(const Result<std::vector<resp::ReplyToken>>& result) {
    if (!handler_) return;
    std::exchange(handler_, nullptr)(result, stream_);
    timer_.cancel();
    connector_->cancel();
    if (stream_) stream_->close();
  }

  const Dialer& dialer_;
  const std::string output_;
  const std::size_t reply_count_;
  Handler handler_;  // Null once it has run.
  std::shared_ptr<net::Connector> connector_;
  asio::steady_timer timer_;
  std::unique_ptr<net::Stream> stream_;
  std::string input_;
  std::array<char, 4 * kKiB> buffer_{};
};

// A lookup that outlasts the timeout continues, and a later exchange uses its result.
void Dialer::Exchange::start(const std::string& address) {
  timer_.async_wait([self = shared_from_this()](const asio::error_code&) {
    self->finish(make_error("the {} timed out",
                            self->connector_->get_connect_start_time() ? "connection" : "name lookup"));
  });
  connector_ =
      net::Connector::start(dialer_.io_context_, address, [this, address](net::Connector::Outcome outcome) {
        outcome ? start_handshake(std::move(*outcome), address)
                : finish(make_error("{}", outcome.error().reason));
      });
}

void Dialer::Exchange::start_handshake(net::Stream::Socket socket, const std::string& address) {
  stream_ = std::make_unique<net::Stream>(std::move(socket), dialer_.tls_.get(), net::Stream::Side::kClient);
  stream_->require_host(config::parse_address(address)->host);
  stream_->async_handshake(bind_step([this] {
    asio::async_write(*stream_, asio::buffer(output_), bind_step([this](std::size_t) { read_replies(); }));
  }));
}

void Dialer::Exchange::read_replies() {
  std::vector<resp::ReplyToken> all_tokens;
  std::vector<resp::ReplyToken> tokens;
  std::string_view rest = input_;
  for (std::size_t count = 0; count < reply_count_; ++count) {
    const Result<std::size_t> byte_count = resp::parse_reply(rest, tokens);
    if (!byte_count) return finish(tl::unexpected(byte_count.error()));
    if (*byte_count == 0) {
      if (input_.size() > kMaxExchangeReplyBytes)
        return finish(make_error("the reply exceeds {} bytes", kMaxExchangeReplyBytes));
      return stream_->async_read_some(asio::buffer(buffer_), bind_step([this](std::size_t read_count) {
                                        input_.append(buffer_.data(), read_count);
                                        read_replies();
                                      }));
    }
    if (tokens.front().type == resp::ReplyType::kError) return finish(make_error("{}", tokens.front().text));
    all_tokens.insert(all_tokens.end(), tokens.begin(), tokens.end());
    rest.remove_prefix(*byte_count);
  }
  finish(all_tokens);
}

Dialer::Dialer(asio::io_context& io_context, const config::Config& config, std::string listen_address)
    : io_context_(io_context),
      config_(config),
      listen_address_(std::move(listen_address)),
      tls_(get_or_throw(net::TlsContext::create(config.tls, net::TlsMode::kClient))),
      login_command_(format_login_command(config)) {}

void Dialer::open_links(std::string address, std::function<void(std::shared_ptr<OpenLinks>)> handler) {
  struct Attempt {
    std::string address;
    std::function<void(std::shared_ptr<OpenLinks>)> handler;
    std::shared_ptr<OpenLinks> links = std::make_shared<OpenLinks>();
    std::size_t finished_count = 0;
    std::string error;
  };
  asio::post(io_context_, [this, attempt = std::make_shared<Attempt>(
                                     Attempt{std::move(address), std::move(handler)})] {
    for (std::size_t lane = 0; lane < frontend::link::kLaneCount; ++lane) {
      const std::string command = frontend::link::format_opening(
          {static_cast<frontend::link::Lane>(lane), get_release(), listen_address_});
      const auto on_reply = [this, attempt, lane](const auto& tokens, std::unique_ptr<net::Stream>& stream) {
        if (tokens) {
          asio::error_code ignored;  // A close must also drop the writes that the kernel has not delivered.
          stream->get_socket().set_option(asio::socket_base::linger(true, 0), ignored);
          stream->detach_socket();
          attempt->links->at(lane) = {std::move(stream), static_cast<std::uint64_t>(tokens->back().number)};
        } else {
          attempt->error = tokens.error().message;
        }
        if (++attempt->finished_count < frontend::link::kLaneCount) return;
        report_outcome(attempt->address, attempt->error);
        attempt->handler(attempt->error.empty() ? std::move(attempt->links) : nullptr);
      };
      std::make_shared<Exchange>(*this, command, 1, on_reply)->start(attempt->address);
    }
  });
}

void Dialer::fetch_members(std::function<void(std::vector<std::string>)> handler) {
  const std::string& address =
      config_.monitors[next_monitor_index_++ % config_.monitors.size()].client_address;
  std::string commands;
  resp::Writer(commands).write_string_array({"SENTINEL", "MASTER", "sitelog"});
  resp::Writer(commands).write_string_array({"SENTINEL", "REPLICAS", "sitelog"});
  const auto on_reply = [this, address, on_members = std::move(handler)](const auto& tokens,
                                                                         const auto& /*stream*/) {
    report_outcome(address, tokens ? "" : tokens.error().message);
    if (tokens) on_members(find_addresses(*tokens));
  };
  std::make_shared<Exchange>(*this, commands, 2, on_reply)->start(address);
}

void Dialer::report_outcome(const std::string& address, const std::string& error) {
  if (std::exchange(errors_by_address_[address], error) == error) return;
  error.empty() ? spdlog::info("connected to {} again", address)
                : spdlog::warn("cannot use {}: {}", address, error);
}

}  // namespace sitelog::gateway
