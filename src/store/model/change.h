// Keys, versions and after-images: the vocabulary of the store.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"

namespace sitelog::store {

inline constexpr std::size_t kMaxKeyBytes = 64 * kKiB - 1;
// Leaves room for a caller's own encoding around a client's 1 MiB value.
inline constexpr std::size_t kMaxValueBytes = 2 * kMiB;
inline constexpr std::size_t kMaxPayloadBytes = 1 * kMiB;
inline constexpr std::size_t kMaxTransactionBytes = 16 * kMiB;

// The numbers are part of the record format.
enum class KeySpace : std::uint8_t {
  kMeta = 0,
  kAccount = 1,
  kTransfer = 2,
  kKeyValue = 3,
  kReservationEnd = 4,
  kReturnedAmount = 5,
  kDeadline = 6,
  kHistory = 7,
};
inline constexpr std::size_t kKeySpaceCount = 8;

struct Key {
  KeySpace space = KeySpace::kMeta;
  std::string_view name;
  auto operator<=>(const Key&) const = default;
};

// Its value is an LSN: payloads at lower addresses have expired. See Transaction::expire_payloads.
inline constexpr Key kPayloadExpiryKey{KeySpace::kMeta, "payload_expiry"};
std::string encode_payload_expiry(Lsn lsn);
Lsn decode_payload_expiry(std::optional<std::string_view> value);  // Lsn{} for an absent key.

// An immutable attachment of a value. Empty bytes mean "no payload".
struct Payload {
  std::string_view bytes;
  std::uint64_t checksum = 0;
};

// An immutable buffer that a frame may share, so that the core thread need not copy the payloads in it.
struct PayloadSource {
  std::shared_ptr<char[]>* buffer = nullptr;
  std::size_t byte_count = 0;
  // The frame may take `*buffer`, which saves an atomic increment on a cache line of another core.
  bool is_movable = false;

  bool contains(std::string_view bytes) const {
    return buffer != nullptr && std::less_equal<const char*>()(buffer->get(), bytes.data()) &&
           std::less_equal<const char*>()(bytes.data() + bytes.size(), buffer->get() + byte_count);
  }
};

// Computes the checksum. Call it on an I/O thread, so that the core thread does not read the bytes.
Payload make_payload(std::string_view bytes);

// Identifies a payload on every replica, whichever representation holds it.
struct PayloadReference {
  Lsn address;             // Of the payload's first byte in the log.
  std::uint32_t size = 0;  // 0 means "no payload".
  std::uint64_t checksum = 0;

  bool matches(const Payload& payload) const {
    return size == payload.bytes.size() && (size == 0 || checksum == payload.checksum);
  }
  bool operator==(const PayloadReference&) const = default;
};

// One after-image in a log record.
struct Change {
  Key key;
  std::optional<std::string_view> value;  // Unset for a deletion.
  Payload payload;
};

// The position of a version that the open transaction wrote. Transaction::commit returns the real one.
inline constexpr Position kPendingPosition{Epoch{}, Lsn::max()};

// The state of one key.
struct Version {
  std::optional<std::string_view> value;  // Unset if the key is absent.
  // Of the record that wrote the value. For an absent key: of its deletion if that is recent, else 0-0.
  Position position;
  PayloadReference payload;
};

}  // namespace sitelog::store
