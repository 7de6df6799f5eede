#include "http/router.h"

#include <fmt/format.h>
#include <httplib.h>

#include <vector>

namespace sitelog::http {
namespace {

constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
    "frame-ancestors 'none'";

class MemoryStream final : public httplib::Stream {
 public:
  explicit MemoryStream(std::string_view input) : input_(input) {}
  std::string take_output() { return std::move(output_); }

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* bytes, std::size_t size) override {
    const std::size_t byte_count = input_.copy(bytes, size);
    input_.remove_prefix(byte_count);
    return static_cast<ssize_t>(byte_count);
  }
  ssize_t write(const char* bytes, std::size_t size) override {
    output_.append(bytes, size);
    return static_cast<ssize_t>(size);
  }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return 0; }

 private:
  std::string_view input_;
  std::string output_;
};

}  // namespace

// cpp-httplib parses and formats. Its own listener is unused, because that spends a thread on each
// connection and bounds neither a request's size nor its duration (journal/decisions/visibility.md).
class Router::Processor final : private httplib::Server {
 public:
  Processor(Routes routes, std::stop_token stop_token)
      : routes_(std::move(routes)), stop_token_(std::move(stop_token)) {
    set_default_headers({{"Cache-Control", "no-store"},
                         {"Allow", "GET, HEAD"},
                         {"X-Content-Type-Options", "nosniff"},
                         {"Content-Security-Policy", kContentSecurityPolicy}});
    set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& output) {
      const Response response = run_handler(request);
      output.status = response.status;
      output.set_content(response.body, response.content_type);
      return HandlerResponse::Handled;
    });
  }

  std::string answer_request(std::string_view request_head) {
    // No route needs a header field. cpp-httplib would match Range with a recursive std::regex, which can
    // overflow the stack, and ranges and compression let a short request cost much time or memory.
    const std::string request = fmt::format("{}\n\r\n", request_head.substr(0, request_head.find('\n')));
    MemoryStream stream(request);
    bool is_closed = false;
    process_request(stream, /*close_connection=*/true, is_closed, /*setup_request=*/nullptr);
    return stream.take_output();
  }

 private:
  Response run_handler(const httplib::Request& request) const {
    if (request.method != "GET" && request.method != "HEAD") return {405, "the method must be GET or HEAD\n"};
    if (const auto route = routes_.find(request.path); route != routes_.end())
      return route->second(stop_token_);
    std::vector<std::string_view> paths;
    for (const auto& [path, handler] : routes_) paths.emplace_back(path);
    return {404, fmt::format("unknown path; expected one of: {}\n", fmt::join(paths, " "))};
  }

  const Routes routes_;
  const std::stop_token stop_token_;
};

Router::Router(Routes routes, std::stop_token stop_token)
    : processor_(std::make_unique<Processor>(std::move(routes), std::move(stop_token))) {}

Router::~Router() = default;

std::string Router::answer_request(std::string_view request_head) {
  return processor_->answer_request(request_head);
}

}  // namespace sitelog::http
