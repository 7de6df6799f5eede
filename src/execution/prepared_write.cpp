#include "execution/prepared_write.h"

#include "execution/limits.h"
#include "execution/request.h"

namespace sitelog::execution {
namespace {

constexpr std::size_t kTypicalValueBytes = 96;

struct PreparedBatch {
  std::vector<PreparedWrite> writes;
  std::vector<char> values;
};

// No limit on work or on reply bytes can affect such a request.
bool is_small_command(const Request& request) {
  return !request.is_exec && request.byte_count + resp::kMaxPositionBytes <= kMaxSmallRequestBytes &&
         (request.max_reply_bytes == 0 || request.max_reply_bytes >= resp::kMaxPositionBytes);
}

}  // namespace

void prepare_writes(std::span<Request* const> requests, std::vector<QueuedWrite>& writes) {
  const auto batch = std::make_shared<PreparedBatch>();
  batch->writes.reserve(requests.size());  // So no row moves.
  batch->values.reserve(requests.size() * kTypicalValueBytes);
  for (Request* request : requests) {
    QueuedWrite& queued = writes.emplace_back(request);
    if (!is_small_command(*request)) continue;
    const Step& step = request->steps.front();
    const std::optional<ledger::PreparedBooking> booking =
        ledger::prepare_booking(step.command, batch->values);
    if (!booking) continue;
    queued.prepared = &batch->writes.emplace_back(
        PreparedWrite{.keys = request->keys.get(),
                      .first_key_index = request->first_key_index,
                      .key_count = request->key_count,
                      .thread_index = request->thread_index,
                      .byte_count = static_cast<std::uint32_t>(request->byte_count),
                      .is_session_killed = request->is_session_killed,
                      .order = request->order,
                      .booking = *booking,
                      .arguments = step.bytes,
                      .argument_bytes = step.byte_count});
    request->prepared = {batch, queued.prepared};
  }
  for (PreparedWrite& write : batch->writes) write.values = batch->values.data();
}

}  // namespace sitelog::execution
