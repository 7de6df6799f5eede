// The log record of one transaction. docs/store-format.md gives the layout.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "log/frame.h"
#include "store/model/change.h"

namespace sitelog::store {

std::size_t compute_record_size(std::span<const Change> changes);

// Writes compute_record_size(changes) bytes to `output`, and points each payload at its copy there.
void encode_record(std::span<Change> changes, char* output);

// A shorter payload is cheaper to copy than to share.
inline constexpr std::size_t kMinDeferredPayloadBytes = 256;

// The same into a new record of the open frame. A payload that lies in `payload_source` may be deferred
// (FrameBuilder::defer_payload), and then only the address of its copy is valid.
log::FrameBuilder::RecordBuffer append_record(std::span<Change> changes, log::FrameBuilder& frame,
                                              const PayloadSource& payload_source = {});

// Replaces the contents of `changes` with views into `record`. Accepts arbitrary bytes.
Result<> decode_record(std::string_view record, std::vector<Change>& changes);

// `change.payload` must be a view into `record`, whose first byte is at `record_lsn` in the log.
inline PayloadReference make_payload_reference(const Change& change, const char* record, Lsn record_lsn) {
  const Payload& payload = change.payload;
  if (payload.bytes.empty()) return {};
  return {record_lsn + (payload.bytes.data() - record), static_cast<std::uint32_t>(payload.bytes.size()),
          payload.checksum};
}

}  // namespace sitelog::store
