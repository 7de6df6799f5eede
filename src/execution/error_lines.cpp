#include "execution/error_lines.h"

#include "execution/limits.h"

namespace sitelog::execution {

std::string format_read_only_error(const consensus::ServingState& state) {
  if (state.primary_client_address.empty()) return "READONLY this node is not the primary";
  return "READONLY this node is not the primary; the primary is " + state.primary_client_address;
}

std::string format_load_error(const Result<store::LoadStatus>& status) {
  if (!status) return "TRYAGAIN cannot read the database: " + status.error().message;
  return fmt::format(
      "ERR the values that the request reads exceed the limit of {} bytes; the request had no effect",
      store::ReadSet::kMaxValueByteCount);
}

std::string format_reply_limit_error() {
  return fmt::format("ERR the reply exceeds the limit of {} bytes; the request had no effect",
                     kMaxReplyBytes);
}

std::string format_reply_rate_error() {
  return fmt::format("BUSY transactions with replies above {} bytes exceed the limit of {} bytes per second",
                     kMaxUnpacedReplyBytes, kLargeReplyBytesPerSecond);
}

}  // namespace sitelog::execution
