// What a node tells a gateway about each request.
#include <absl/strings/str_split.h>

#include "fake_node.h"
#include "frontend/link_opening.h"
#include "resp/writer.h"

namespace sitelog::node {
namespace {

namespace link = frontend::link;
using link::Verdict;
using testing::HasSubstr;
using testing::StartsWith;

struct LinkReply : link::Reply {
  std::string body;
};

// A gateway's end of a link on the bulk lane, with one client.
class TestLink {
 public:
  explicit TestLink(FakeNode& node, FeatureLevel level = link::kResultLevel) : client_(node.connect()) {
    client_.send_bytes(
        link::format_opening({link::Lane::kBulk, {"test", FeatureLevel::kInitial, level}, "a:1"}));
    EXPECT_THAT(client_.receive_reply(), testing::MatchesRegex("[0-9]+"));
  }

  void send_request(const std::vector<std::string>& lines, link::Request header = {}) {
    std::string commands;
    for (const std::string& line : lines) {
      const std::vector<std::string> words = absl::StrSplit(line, ' ');
      resp::Writer(commands).write_string_array(std::vector<std::string_view>(words.begin(), words.end()));
    }
    header.epoch = Epoch{1};
    header.number = ++last_number_;
    std::string frame;
    link::write_frame(frame, header, commands);
    client_.send_bytes(frame);
  }

  LinkReply receive_reply() {
    for (std::string bytes;;) {
      bytes += client_.receive_until("\r\n");
      std::span<char> input(bytes);
      if (auto frame = get_or_throw(link::take_frame(input, kMiB))) {
        const link::Reply header = frame->take_message<link::Reply>().value();
        return {header, std::string(frame->get_body())};
      }
    }
  }

  LinkReply call(const std::vector<std::string>& lines, const link::Request& header = {}) {
    send_request(lines, header);
    return receive_reply();
  }

  bool has_reply() { return client_.has_reply(); }

 private:
  TestClient client_;
  std::uint64_t last_number_ = 0;
};

class LinkReplyTest : public testing::Test {
 protected:
  Position get_end_position() { return {Epoch{1}, node_.get_log().get_end_lsn()}; }

  FakeNode node_{FakeNode::make_config(), {.keep_payloads_in_log = true}};
  TestClient client_ = node_.connect();
  TestLink link_{node_};
};

// Catches: log_split_transaction
TEST_F(LinkReplyTest, TransactionThatMustDecideItsIdsLogsAllOrNone) {
  client_.call("TRANSFER.RESERVE r a b 1 DEADLINE 1000");
  for (const std::string undecided : {"TRANSFER.SETTLE absent", "BEFORE 1 TRANSFER.RELEASE absent",
                                      "BEFORE 1 ACCOUNT.CREATE late", "BEFORE 1 TRANSFER.RESOLVE absent"}) {
    EXPECT_EQ(link_.call({"MULTI", undecided, "TRANSFER t a b 1", "EXEC"}, {.must_decide = 1}).verdict,
              Verdict::kWouldSplit)
        << undecided;
  }
  EXPECT_EQ(node_.get_record_count(), 1U);
  EXPECT_EQ(
      link_.call({"MULTI", "TRANSFER.SETTLE r", "TRANSFER t a b 1", "EXEC"}, {.must_decide = 1}).verdict,
      Verdict::kAnswered);
  EXPECT_EQ(link_.call({"MULTI", "TRANSFER.SETTLE absent", "TRANSFER u a b 1", "EXEC"}).verdict,
            Verdict::kAnswered);
  EXPECT_EQ(node_.get_record_count(), 3U);
}

TEST_F(LinkReplyTest, WriteBehindALateWriteWithAnIdWaitsForItsReply) {
  link_.send_request({"BEFORE 1 TRANSFER.RELEASE r"});
  link_.send_request({"TRANSFER t a b 1"}, {.previous_number = 1});
  EXPECT_THAT(link_.receive_reply().body, StartsWith("-EXPIRED"));
  EXPECT_EQ(link_.receive_reply().verdict, Verdict::kOutOfOrder);
}

TEST_F(LinkReplyTest, RepeatedTransactionHasTheReplyOfItsFirstExecution) {
  const std::vector<std::string> transaction{"MULTI", "ACCOUNT.CREATE a", "TRANSFER t a b 1", "POSITION",
                                             "EXEC"};
  const LinkReply first = link_.call(transaction);
  client_.call("ACCOUNT.UPDATE a OVERDRAFT 5");
  const LinkReply second = link_.call(transaction, {.min_position = get_end_position()});
  EXPECT_EQ(second.body, first.body);
  EXPECT_FALSE(first.is_immutable);
  EXPECT_TRUE(second.is_immutable);
  EXPECT_THAT(client_.call_pipeline(transaction).back(),
              testing::EndsWith(format_position(first.position) + "]"));
}

TEST_F(LinkReplyTest, UnconfirmedWritesCarryTheirReplies) {
  client_.call("TRANSFER t a b 1 document");
  node_.hold_commits();
  link_.send_request({"MULTI", "INCR key", "TRANSFER.GET t", "EXEC"});
  link_.send_request({"DEL absent"});
  link_.send_request({"MULTI", "CHECK key 7", "INCR key", "EXEC"});
  link_.send_request({"INCR key"});
  node_.wait_for_records(3);
  node_.become_standby();
  const LinkReply transaction = link_.receive_reply();
  EXPECT_EQ(transaction.verdict, Verdict::kUnconfirmed);
  EXPECT_THAT(transaction.body, testing::AllOf(StartsWith("*2\r\n:1\r\n"), HasSubstr("document")));
  for (const std::string_view body : {":0\r\n", "*-1\r\n"}) {
    const LinkReply unlogged = link_.receive_reply();
    EXPECT_EQ(unlogged.verdict, Verdict::kUnlogged);
    EXPECT_EQ(unlogged.position, transaction.position);
    EXPECT_EQ(unlogged.body, body);
  }
}

TEST_F(LinkReplyTest, RefusalSaysWhetherTheIdIsInAnUnconfirmedRecord) {
  node_.hold_commits();
  client_.send_lines({"TRANSFER t a b 1"});
  node_.wait_for_records(1);
  node_.update_state([](auto& state) { state.write_refusal = "the sites are cut"; });
  EXPECT_EQ(link_.call({"TRANSFER t a b 1"}).verdict, Verdict::kRefusedRetry);
  EXPECT_EQ(link_.call({"TRANSFER u a b 1"}).verdict, Verdict::kRefused);
  EXPECT_EQ(TestLink(node_, FeatureLevel::kInitial).call({"TRANSFER t a b 1"}).verdict, Verdict::kRefused);
}

TEST_F(LinkReplyTest, ExpiredCoversEveryEarlierRecord) {
  client_.call("SET key first");
  const Position position = get_end_position();
  EXPECT_EQ(link_.call({"BEFORE 1 SET key first"}).position, position);
}

TEST_F(LinkReplyTest, OnlyTheEndOfTheLogNeedsABarrier) {
  client_.call("SET key 1");
  node_.hold_barriers();
  EXPECT_THAT(link_.call({"LOG.READ 0-0 COUNT 1"}).body, StartsWith("*1"));
  const std::string last_page = "LOG.READ " + format_position(get_end_position());
  EXPECT_EQ(link_.call({last_page}, {.allows_standby = 1}).body, "*0\r\n");
  link_.send_request({last_page});
  node_.wait_for_barriers(1);
  EXPECT_FALSE(link_.has_reply());
  node_.complete_barriers();
  EXPECT_EQ(link_.receive_reply().position, get_end_position());

  node_.become_standby();
  EXPECT_EQ(link_.call({last_page}).verdict, Verdict::kMisrouted);
}

TEST_F(LinkReplyTest, MissingLogIsOnlyThisNodesVerdict) {
  for (int index = 0; index < 4; ++index) {
    client_.call(fmt::format("TRANSFER t{} a b 1 {}", index, std::string(700 * kKiB, 'p')));
    node_.apply_log();
  }
  node_.get_file_system().flip_bit(node_.get_log().list_segments().front().path, 32 * kKiB);
  for (const std::string line : {"LOG.READ 0-0", "TRANSFER.GET t0", "TRANSFER.RESOLVE t0"}) {
    const LinkReply reply = link_.call({line});
    EXPECT_EQ(reply.verdict, Verdict::kUnreadable) << line;
    EXPECT_EQ(reply.position, get_end_position()) << line;
    EXPECT_THAT(reply.body, StartsWith("-TRYAGAIN"));
  }

  get_or_throw(node_.get_log().trim(get_end_position().lsn, [](Lsn, Lsn) { return false; }));
  const LinkReply reply = link_.call({"LOG.READ 0-0"});
  EXPECT_EQ(reply.verdict, Verdict::kTrimmed);
  EXPECT_THAT(reply.body, StartsWith(fmt::format("{}-TRIMMED", view_bytes(node_.get_log().get_start_lsn()))));

  const LinkReply old_reply = TestLink(node_, FeatureLevel::kInitial).call({"LOG.READ 0-0"});
  EXPECT_EQ(old_reply.verdict, Verdict::kFailed);
  EXPECT_THAT(old_reply.body, StartsWith("-TRIMMED"));
}

TEST(LinkDeadlineTest, RequestsThatWaitForAHungDiskAreAnswered) {
  config::Config config = FakeNode::make_config();
  config.gateway = {.hold_timeout = std::chrono::milliseconds(200)};
  FakeNode node(config);
  node.connect().call("TRANSFER t a b 1 document");
  for (int count = 0; count < 3; ++count) {
    node.connect().call("SET key " + std::string(700 * kKiB, 'v'));
    node.apply_log();
  }
  get_or_throw(node.get_log().trim(node.get_log().get_end_lsn(), [](Lsn, Lsn) { return false; }));
  TestLink gateway(node);
  // The visitor holds the lock that each read of a stored payload needs.
  get_or_throw(node.get_storage().scan_payloads(Lsn{}, [&](const auto& /*payload*/) {
    EXPECT_EQ(gateway.call({"TRANSFER.GET t"}).verdict, Verdict::kRefused);
    EXPECT_EQ(gateway.call({"TRANSFER.RESOLVE t"}).verdict, Verdict::kUnknown);
    return false;
  }));
  wait_until([&] { return gateway.call({"TRANSFER.GET t"}).verdict == Verdict::kAnswered; });
}

}  // namespace
}  // namespace sitelog::node
