#include "net/pooled_handshake.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <memory>

namespace sitelog::net {
namespace {

TEST(PooledHandshakeTest, StepThatThePoolDropsReleasesItsHandler) {
  asio::io_context io_context;
  Stream stream(Stream::Socket(io_context, asio::ip::tcp::v4()), nullptr, Stream::Side::kServer);
  const auto handshake = std::make_shared<PooledHandshake>();
  {
    asio::thread_pool pool(0);
    handshake->start(stream, pool, [handshake](const asio::error_code&) {});
    ASSERT_EQ(handshake.use_count(), 2);
  }
  EXPECT_EQ(handshake.use_count(), 1);
}

}  // namespace
}  // namespace sitelog::net
