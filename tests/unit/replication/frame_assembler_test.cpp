#include "replication/frame_assembler.h"

#include <gmock/gmock.h>

namespace sitelog::replication {
namespace {

log::Frame make_empty_frame(Lsn lsn) {
  log::FrameBuilder builder;
  builder.start_frame(lsn, /*member_count=*/0);
  return builder.seal({.lsn = lsn});
}

TEST(FrameAssemblerTest, RequiresContiguousLsns) {
  FrameAssembler assembler(Lsn{});
  for (const Lsn lsn : {Lsn{0}, Lsn{64}, Lsn{129}}) assembler.append_bytes(make_empty_frame(lsn).get_bytes());
  EXPECT_TRUE(get_or_throw(assembler.take_frame()));
  EXPECT_TRUE(get_or_throw(assembler.take_frame()));
  const auto third_frame = assembler.take_frame();
  ASSERT_FALSE(third_frame);
  EXPECT_THAT(third_frame.error().message, testing::HasSubstr("lsn=129, expected 128"));
}

}  // namespace
}  // namespace sitelog::replication
