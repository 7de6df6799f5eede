#include "resp/hello.h"

#include "resp/text.h"

namespace sitelog::resp {

Result<HelloRequest> parse_hello(Arguments arguments) {
  HelloRequest request;
  if (arguments.size() == 1) return request;
  if (arguments[1] != "2" && arguments[1] != "3")
    return make_error("NOPROTO unsupported protocol version {}", quote_text(arguments[1]));
  request.version = arguments[1] == "3" ? Version::kResp3 : Version::kResp2;
  for (Arguments options = arguments.subspan(2); !options.empty();) {
    if (matches_keyword(options[0], "AUTH") && options.size() >= 3) {
      request.credentials = {options[1], options[2]};
      options = options.subspan(3);
    } else if (matches_keyword(options[0], "SETNAME") && options.size() >= 2) {
      request.client_name = options[1];
      options = options.subspan(2);
    } else {
      // The argument is not quoted, because it may be a misplaced password.
      return make_error("ERR syntax error; expected HELLO [2|3 [AUTH user password] [SETNAME name]]");
    }
  }
  return request;
}

}  // namespace sitelog::resp
