#include "log/reader/frame_cache.h"

#include <gtest/gtest.h>

#include "log_fixture.h"

namespace sitelog::log {
namespace {

TEST(FrameCacheTest, BoundsTheCountOfFlushedFrames) {
  FrameCache cache(Lsn{}, kGiB);
  FrameBuilder builder;
  const auto append_frames = [&](std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      builder.start_frame(cache.get_end_lsn(), 0);
      cache.append(builder.seal({.epoch = Epoch{1}, .lsn = cache.get_end_lsn()}));
    }
  };
  append_frames(1);
  const Lsn second_lsn = cache.get_end_lsn();
  append_frames(FrameCache::kMaxFrameCount);
  cache.mark_flushed(Lsn{});
  EXPECT_TRUE(cache.find_frame(Lsn{})) << "it is not flushed";
  cache.mark_flushed(cache.get_end_lsn());
  EXPECT_FALSE(cache.find_frame(Lsn{}));
  EXPECT_TRUE(cache.find_frame(second_lsn));
}

}  // namespace
}  // namespace sitelog::log
