#pragma once

#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>

namespace sitelog::http {

struct Response {
  int status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// For a health check. An empty `problem` is a success.
inline Response make_check_response(const std::string& problem) {
  return problem.empty() ? Response{200, "ok\n"} : Response{503, problem + '\n'};
}

// A handler that waits returns as soon as a stop is requested.
using Handler = std::function<Response(const std::stop_token&)>;
using Routes = std::map<std::string, Handler>;  // By path.

// Turns the bytes of a GET or HEAD request into the bytes of its response. Not thread-safe.
class Router {
 public:
  Router(Routes routes, std::stop_token stop_token);
  ~Router();

  // `request_head` ends with the empty line. The response always has "Connection: close".
  std::string answer_request(std::string_view request_head);

 private:
  class Processor;
  const std::unique_ptr<Processor> processor_;
};

}  // namespace sitelog::http
