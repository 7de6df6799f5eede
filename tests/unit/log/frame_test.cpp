#include "log/frame.h"

#include <absl/strings/str_replace.h>

#include <set>

#include "base/encoding.h"
#include "log/format/payload_table.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

Result<Frame> parse_string(std::string bytes) { return parse_first_frame(SharedBytes(std::move(bytes))); }

// Overwrites a header field and restores the header's checksum, as a faulty or newer writer would.
template <class Value>
std::string replace_field(const Frame& frame, std::size_t offset, Value value) {
  std::string bytes(frame.get_bytes().get_view());
  bytes.replace(offset, sizeof value, view_bytes(value));
  const auto checksum = static_cast<std::uint32_t>(compute_checksum(bytes.substr(0, 52)));
  return bytes.replace(52, sizeof checksum, view_bytes(checksum));
}

TEST(FrameTest, RoundTripsHeaderAndRecordAddresses) {
  const FrameHeader header{Epoch{7}, Lsn{1000}, 1234567, Lsn{900}, {Lsn{1}, Lsn{2}, Lsn{3}}, 0xC1A1};
  const std::vector<std::string> expected_records = {"first", "", std::string(5000, 'x'), "last"};
  FrameBuilder builder(/*buffer_bytes=*/256);  // The frame moves to a larger buffer.
  builder.start_frame(header.lsn, header.acked_lsns.size());
  std::vector<Lsn> end_lsns;
  for (const std::string& record : expected_records) end_lsns.push_back(builder.append_record(record));
  const SharedBytes bytes = builder.seal(header).get_bytes();

  const Frame frame = get_or_throw(parse_first_frame(bytes));
  EXPECT_EQ(frame.get_bytes().data(), bytes.data());
  EXPECT_EQ(frame.get_header(), header);
  EXPECT_EQ(frame.get_end_lsn(), end_lsns.back());
  std::size_t index = 0;
  for (const Record record : frame) {
    EXPECT_EQ(record.bytes, expected_records.at(index));
    EXPECT_EQ(record.end_lsn, end_lsns.at(index++));
    EXPECT_EQ(bytes.get_view().substr(record.lsn - header.lsn, record.bytes.size()), record.bytes);
  }
  EXPECT_EQ(index, expected_records.size());
}

TEST(FrameTest, AcceptsFrameWithoutRecords) {
  FrameBuilder builder;
  builder.start_frame(Lsn{}, kMaxMemberCount);
  const Frame frame = builder.seal({.acked_lsns = AckedLsns(kMaxMemberCount)});
  EXPECT_EQ(frame.begin(), frame.end());
  EXPECT_EQ(get_or_throw(parse_first_frame(frame.get_bytes())).get_end_lsn(), frame.get_end_lsn());
}

void append_record_with_payloads(FrameBuilder& builder, const std::vector<std::string>& payloads) {
  std::string record = "content";
  for (const std::string& payload : payloads) record += payload;
  const std::size_t table_bytes = payloads.size() * PayloadTable::kEntryBytes + PayloadTable::kCountBytes;
  char* output =
      builder.allocate_record(record.size() + table_bytes, /*has_payload_table=*/true).bytes.data();
  output = std::ranges::copy(record, output).out;
  for (const std::string& payload : payloads)
    output = PayloadTable::write_entry(output, {payload, compute_checksum(payload)});
  PayloadTable::write_count(output, static_cast<std::uint32_t>(payloads.size()));
}

Frame make_frame_with_payloads() {
  FrameBuilder builder;
  builder.start_frame(Lsn{5}, 1);
  append_record_with_payloads(builder, {"first", std::string(300, 'p')});
  builder.append_record("no payload");
  append_record_with_payloads(builder, {"last"});
  return builder.seal({.lsn = Lsn{5}, .acked_lsns = {Lsn{1}}, .claim_id = 9});
}

TEST(FrameTest, HeaderDependsOnPayloadChecksumsButNotOnPayloadBytes) {
  const auto seal_payload = [](std::string_view payload, std::uint64_t checksum) {
    FrameBuilder builder;
    builder.start_frame(Lsn{}, 0);
    char* output =
        builder.allocate_record(payload.size() + PayloadTable::kEntryBytes + PayloadTable::kCountBytes, true)
            .bytes.data();
    output = PayloadTable::write_entry(std::ranges::copy(payload, output).out, {payload, checksum});
    PayloadTable::write_count(output, 1);
    return std::string(builder.seal({}).get_bytes().get_view().substr(0, kFramePrefixBytes));
  };
  EXPECT_EQ(seal_payload("aaa", 1), seal_payload("bbb", 1));
  EXPECT_NE(seal_payload("aaa", 1), seal_payload("aaa", 2));
}

TEST(FrameTest, BodyChecksumIsThatOfTheBodyWithoutPayloads) {
  for (const int record_count : {1, 2000}) {  // The second exceeds the hasher's buffer.
    FrameBuilder builder;
    builder.start_frame(Lsn{}, 0);
    const std::string payload = "payload bytes";
    for (int index = 0; index < record_count; ++index) append_record_with_payloads(builder, {payload});
    const std::string bytes = join_frames({builder.seal({})});
    EXPECT_EQ(load_value<std::uint64_t>(&bytes[40]),
              compute_checksum(absl::StrReplaceAll(bytes.substr(56), {{payload, ""}})));
  }
}

TEST(FrameTest, CutKeepsTheVersionAndTheAddressesOfEarlierRecords) {
  FrameBuilder builder;
  builder.start_frame(Lsn{5}, 0);
  builder.append_record("first");
  builder.append_record("second");
  for (const Frame& frame : {make_frame_with_payloads(), make_legacy_frame(builder.seal({.lsn = Lsn{5}}))}) {
    const Record first = *frame.begin();
    const Frame cut = get_or_throw(parse_first_frame(cut_frame(frame, first.end_lsn + 3).get_bytes()));
    EXPECT_EQ(cut.get_header(), frame.get_header());
    EXPECT_EQ(cut.get_record_count(), 1);
    EXPECT_EQ((*cut.begin()).bytes, first.bytes);
    EXPECT_EQ(cut.get_end_lsn(), first.end_lsn);
    EXPECT_EQ(join_frames({cut_frame(frame, frame.get_end_lsn())}), join_frames({frame}));
  }
}

// Catches: skip_payload_checksums
TEST(FrameTest, RejectsEveryFlippedBitAndEveryTruncation) {
  const std::string bytes = join_frames({make_frame_with_payloads()});
  ASSERT_TRUE(parse_string(bytes));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_FALSE(parse_string(bytes.substr(0, index))) << "size=" << index;
    for (unsigned bit_index = 0; bit_index < 8; ++bit_index) {
      std::string damaged = bytes;
      damaged[index] = static_cast<char>(damaged[index] ^ (1U << bit_index));
      EXPECT_FALSE(parse_string(damaged)) << "index=" << index << " bit_index=" << bit_index;
    }
  }
}

TEST(FrameTest, RejectsInvalidFieldsThatHaveValidChecksum) {
  const Frame frame = make_frame(Lsn{5}, 100);
  const auto get_error = [&](std::size_t offset, auto value) {
    return get_error_message(parse_string(replace_field(frame, offset, value)));
  };
  EXPECT_THAT(get_error(2, std::uint8_t{3}), HasSubstr("version=3"));
  EXPECT_THAT(get_error(3, std::uint8_t{6}), HasSubstr("member_count=6"));
  EXPECT_THAT(get_error(4, std::uint32_t{0}), HasSubstr("frame_bytes=0"));
  EXPECT_THAT(get_error(4, std::uint32_t{kMaxFrameBytes + 1}), HasSubstr("out of range"));
  EXPECT_THAT(get_error(16, ~std::uint64_t{0}), HasSubstr("out of range"));
  EXPECT_THAT(get_error(48, std::uint32_t{0}), HasSubstr("record_count=0"));
  EXPECT_THAT(get_error(48, std::uint32_t{2}), HasSubstr("record_count=2"));
}

TEST(FrameBuilderTest, ReusesBuffersButNeverOneWithLiveFrame) {
  FrameBuilder builder(/*buffer_bytes=*/1000);
  const auto build_frame = [&](char fill) {
    builder.start_frame(Lsn{}, 0);
    std::ranges::fill(builder.allocate_record(432).bytes, fill);
    return builder.seal({});
  };
  const Frame live_frame = build_frame('a');
  std::set<const char*> addresses;
  for (int index = 0; index < 100; ++index) addresses.insert(build_frame('b').get_bytes().data());
  EXPECT_EQ(addresses.size(), 5);  // One beside live_frame, and two buffers that alternate.
  EXPECT_EQ((*live_frame.begin()).bytes, std::string(432, 'a'));
}

}  // namespace
}  // namespace sitelog::log
