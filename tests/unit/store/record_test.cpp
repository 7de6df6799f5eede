#include "store/record.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <random>

#include "store/model/stored_format.h"

namespace sitelog::store {
namespace {

using namespace std::string_view_literals;

std::string encode_changes(std::vector<Change> changes) {
  std::string record(compute_record_size(changes), '\0');
  encode_record(changes, record.data());
  return record;
}

TEST(RecordTest, MatchesTheDocumentedLayout) {
  const std::string record = encode_changes({{{KeySpace::kTransfer, "id"}, "v", {"pay", 0x0807060504030201}},
                                             {{KeySpace::kKeyValue, "k"}, std::nullopt, {}}});
  EXPECT_EQ(record, "\x02\x32\x02id\x01v\x03\x01kpay\x01\x02\x03\x04\x05\x06\x07\x08\x03\0\0\0\x01\0\0\0"sv);
  EXPECT_EQ(encode_changes({{{KeySpace::kKeyValue, "k"}, std::nullopt, {}}}), "\x01\x03\x01k");
}

TEST(RecordTest, DecodesThePayloadsOfEarlierReleases) {
  std::vector<Change> changes;
  ASSERT_TRUE(decode_record("\x01\x32\x02id\x01v\x01\x02\x03\x04\x05\x06\x07\x08\x03pay\x03\x01k", changes));
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[0].payload.bytes, "pay");
  EXPECT_EQ(changes[0].payload.checksum, 0x0807060504030201);
  EXPECT_EQ(changes[1].key.name, "k");
}

TEST(RecordTest, DeferringPayloadsChangesNoByteOfAFrame) {
  constexpr std::size_t kSourceBytes = 4 * kMinDeferredPayloadBytes;
  auto source = std::make_shared<char[]>(kSourceBytes);
  std::generate_n(source.get(), kSourceBytes, std::minstd_rand());
  // Each record is a list of payloads, each of which is an offset and a size in `source`.
  using Records = std::vector<std::vector<std::pair<std::uint16_t, std::uint16_t>>>;
  EXPECT_TRUE(rc::check([&](const Records& records) {
    const auto build_frame = [&](log::FrameBuilder& builder, const PayloadSource& payload_source) {
      builder.start_frame(Lsn{}, 0);
      for (const auto& ranges : records) {
        std::vector<Change> changes;
        for (const auto& [offset, size] : ranges) {
          const auto payload =
              std::string_view(source.get(), kSourceBytes).substr(offset % kSourceBytes, size % kSourceBytes);
          changes.push_back({{KeySpace::kTransfer, "id"}, "v", make_payload(payload)});
        }
        append_record(changes, builder, payload_source);
      }
      return builder.seal({});
    };
    // The frames outgrow these buffers, and some payloads lie beyond the declared source.
    log::FrameBuilder builder(/*buffer_bytes=*/16 * kKiB);
    const log::Frame first = build_frame(builder, {&source, kSourceBytes - 100});
    const log::Frame second = build_frame(builder, {&source, kSourceBytes});
    const log::Frame expected = build_frame(builder, {});
    RC_ASSERT(second.get_bytes().get_view() == expected.get_bytes().get_view());
    RC_ASSERT(first.get_bytes().get_view() == expected.get_bytes().get_view());
    RC_ASSERT(source.use_count() == 1);
  }));
}

TEST(RecordTest, DecodesWhatItEncodes) {
  using Fields = std::tuple<std::uint8_t, std::string, bool, std::string, std::string>;
  EXPECT_TRUE(rc::check([](const std::vector<Fields>& rows) {
    std::vector<Change> expected;
    for (const auto& [space, name, is_deletion, value, payload] : rows) {
      const Key key{static_cast<KeySpace>(space % kKeySpaceCount), name};
      expected.push_back(is_deletion ? Change{key} : Change{key, value, make_payload(payload)});
    }
    const std::string record = encode_changes(expected);
    std::vector<Change> actual;
    RC_ASSERT(decode_record(record, actual).has_value());
    RC_ASSERT(std::ranges::equal(actual, expected, [](const Change& left, const Change& right) {
      return left.key == right.key && left.value == right.value &&
             left.payload.bytes == right.payload.bytes && left.payload.checksum == right.payload.checksum;
    }));
  }));
}

TEST(RecordTest, RejectsTruncatedChangesUnknownTagsAndOtherVersions) {
  const std::string record =
      encode_changes({{{KeySpace::kTransfer, "id"}, "value", make_payload("payload")}});
  std::vector<Change> changes;
  for (std::size_t size = 2; size < record.size(); ++size) {
    EXPECT_FALSE(decode_record(record.substr(0, size), changes)) << "size=" << size;
  }
  for (const char* malformed : {"", "\x02", "\x03", "\x01\x08\x01k", "\x01\x43\x01k", "\x01\x23\x01k",
                                "\x01\x03\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\x01"}) {
    EXPECT_FALSE(decode_record(malformed, changes));
  }
}

}  // namespace
}  // namespace sitelog::store
