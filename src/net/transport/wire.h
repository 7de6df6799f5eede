// The peer protocol's framing. A frame is a FrameHeader and a body. Integers are little-endian.
//
// To open a session, the dialer sends kHello on each connection, waits for every kHelloReply, and then
// sends kKeepalive on each. That frame proves to the acceptor that its replies have arrived.
#pragma once

#include <bit>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/types.h"
#include "net/transport/handshake.h"

namespace sitelog::net {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kMaxHelloBytes = 1 * kKiB;

// Timeouts are counted in ticks. A pause of this process is a single tick, so it expires none of them.
inline constexpr std::chrono::milliseconds kTickInterval{100};
// It is below TCP's first SYN retransmission (1 s), so the time to reconnect after a cut does not depend on
// the kernel's exponential backoff.
inline constexpr unsigned kConnectTimeoutTicks = 7;
// For each later step of a dial attempt. See journal/decisions/dial-timeouts.md.
inline constexpr unsigned kMinStepTimeoutTicks = 7;
inline constexpr unsigned kMaxStepTimeoutTicks = 28;
// A session's first connection waits this long for the handshakes of all the others.
inline constexpr unsigned kAcceptTimeoutTicks = 100;

enum class FrameKind : std::uint32_t {
  kHello = 0x474f4c53,  // "SLOG"
  kHelloReply = 1,
  kKeepalive = 2,
  kMessage = 3,
  kBulk = 4,
  kRpcRequest = 5,
  kRpcResponse = 6,
  kCompressedBulk = 7,  // The size of the bulk as a u32, and an LZ4 block.
};

struct FrameHeader {
  FrameKind kind;
  std::uint32_t body_size;
};

template <class Header>
std::string_view encode_header(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

// `bytes` must have at least sizeof(Header) bytes.
template <class Header>
Header decode_header(const char* bytes) {
  Header header{};
  std::memcpy(&header, bytes, sizeof(header));
  return header;
}

}  // namespace sitelog::net
