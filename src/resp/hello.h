// The arguments of HELLO, which nodes and monitors both accept.
#pragma once

#include <optional>
#include <string_view>

#include "base/result.h"
#include "resp/request_parser.h"
#include "resp/writer.h"

namespace sitelog::resp {

// The views point into the parsed arguments.
struct HelloRequest {
  struct Credentials {
    std::string_view user;
    std::string_view password;
  };

  std::optional<Version> version;
  std::optional<Credentials> credentials;
  std::optional<std::string_view> client_name;
};

// `arguments` includes the command's name. An error's message is the line to reply with.
Result<HelloRequest> parse_hello(Arguments arguments);

}  // namespace sitelog::resp
