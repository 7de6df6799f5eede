#include "ledger/change_feed.h"
#include "ledger/scan.h"
#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using testing::ElementsAre;

class ScanAndFeedTest : public LedgerFixture {
 protected:
  // Returns every page. Writes between the pages, which the snapshot must hide.
  std::vector<std::string> scan_pages(store::KeySpace space, const std::vector<std::string_view>& arguments) {
    const auto request = parse_scan(space, arguments);
    if (!request) return {request.error().message};
    const auto snapshot = ledger_.get_database().create_snapshot(space);
    std::vector<std::string> pages;
    for (std::optional<std::string> start_name = ""; start_name;) {
      const ScanPage page =
          get_or_throw(read_scan_page(*snapshot, *request, *start_name, resp::Version::kResp2));
      start_name = page.next_name;
      std::string bytes;
      resp::Writer writer(bytes);
      write_scan_page(writer, page, start_name ? 7 : 0);
      pages.push_back(format_reply(bytes));
      run_transaction({"SET kz 1", "TRANSFER between a b 1"});
    }
    return pages;
  }
};

TEST_F(ScanAndFeedTest, AccountPagesShowOneSnapshot) {
  run_transaction({"ACCOUNT.CREATE b OVERDRAFT 2", "ACCOUNT.CREATE a BALANCE 5", "SET k v"});
  const std::string position = get_last_position();
  EXPECT_THAT(
      scan_pages(store::KeySpace::kAccount, {"ACCOUNT.SCAN", "0", "COUNT", "1"}),
      ElementsAre(
          fmt::format("[7 {0} [[id a balance 5 overdraft 0 position {0} version 0 reserved 0]]]", position),
          fmt::format("[0 {0} [[id b balance 0 overdraft 2 position {0} version 0 reserved 0]]]", position)));
}

TEST_F(ScanAndFeedTest, KeyPagesApplyThePattern) {
  run_line("MSET a 1 k1 1 k2 1 k3 1");
  EXPECT_THAT(scan_pages(store::KeySpace::kKeyValue, {"SCAN", "0", "match", "k*", "count", "2"}),
              ElementsAre("[7 [k1]]", "[0 [k2 k3]]"));
}

TEST_F(ScanAndFeedTest, RejectsInvalidScans) {
  const std::vector<std::string_view> cases[] = {
      {"SCAN"}, {"SCAN", "-1"}, {"SCAN", "0", "COUNT"}, {"SCAN", "0", "COUNT", "0"}, {"SCAN", "0", "X", "1"}};
  for (const auto& arguments : cases) {
    EXPECT_THAT(scan_pages(store::KeySpace::kKeyValue, arguments), ElementsAre(testing::StartsWith("ERR ")));
  }
}

TEST_F(ScanAndFeedTest, FeedShowsEachKindOfChange) {
  run_line("SET old 1");
  run_transaction({"ACCOUNT.CREATE a BALANCE 5", "TRANSFER t a a 5 memo", "SET k v", "DEL old"});
  const log::Frame frame = ledger_.get_log().read_cached_frames(Lsn{}, kMiB).back();
  std::string bytes;
  resp::Writer writer(bytes);
  ASSERT_TRUE(write_log_transaction(writer, (*frame.begin()).bytes, {Epoch{1}, Lsn{9}}, 123, Lsn{}));
  EXPECT_EQ(format_reply(bytes),
            "[position 1-9 time 123 changes [[type account id a balance 5 overdraft 0 version 0 reserved 0] "
            "[type transfer id t status committed debit a credit a amount 5 payload memo] "
            "[type set key k value v] [type del key old]]]");
  EXPECT_FALSE(write_log_transaction(writer, "\x07", {}, 0, Lsn{}));
}

}  // namespace
}  // namespace sitelog::ledger
