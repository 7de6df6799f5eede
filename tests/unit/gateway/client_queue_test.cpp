#include "gateway/client_queue.h"

#include <gmock/gmock.h>

#include "frontend/connection_registry.h"
#include "frontend/interpreter.h"

namespace sitelog::gateway {
namespace {

using namespace std::chrono_literals;
using link::Verdict;
using testing::HasSubstr;

Position make_position(std::uint64_t epoch, std::uint64_t lsn) { return {Epoch{epoch}, Lsn{lsn}}; }

class ClientQueueTest : public testing::Test, private QueueHost {
 protected:
  static constexpr std::size_t kWriteBytes = execution::WriteAdmission::kMinDeepBytes / 10 + 1;

  struct Attempt {
    Route route;
    link::Request header;
    std::string frame;
  };

  void set_node(std::uint32_t node_index, std::uint64_t epoch, bool is_primary, bool is_current = true) {
    routes_.set_status(node_index,
                       {.state_version = epoch,
                        .epoch = Epoch{epoch},
                        .is_primary = is_primary,
                        .is_writable = is_primary,
                        .is_readable = 1,
                        .is_current = is_current},
                       link::kResultLevel);
  }
  void set_primary(std::uint32_t node_index, std::uint64_t epoch) { set_node(node_index, epoch, true); }

  // Returns how many requests the queue sends.
  std::size_t send_operations() {
    const std::size_t old_count = attempts_.size();
    queue_.send_operations(now_, /*can_read=*/true);
    return attempts_.size() - old_count;
  }

  // Parses the command as a session does, and sends what can be sent.
  void add_command(const std::vector<std::string_view>& words) {
    std::string reply;
    std::string command;
    resp::Writer(command).write_string_array(words);
    const auto output = interpreter_.interpret_command({words, serving_state_, false, reply});
    if (output.request) queue_.add_operation(make_operation(*output.request, command));
    send_operations();
  }

  // Answers the oldest attempt in flight, lets any delay pass, and sends what can be sent.
  void answer_attempt(const link::Reply& reply, std::string_view body = "+OK\r\n") {
    queue_.handle_reply(reply, body, now_);
    now_ += 300ms;
    send_operations();
  }

  std::string take_replies() {
    std::string output;
    queue_.take_replies(output);
    return output;
  }

  RouteTable routes_;
  FenceList fences_;
  ClientQueue queue_{*this, /*client_index=*/0};
  TimePoint now_;
  std::vector<Attempt> attempts_;

 private:
  const RouteTable& get_routes() const override { return routes_; }
  const FenceList& get_fences() const override { return fences_; }
  Duration get_hold_timeout() const override { return 10s; }
  GatewayMetrics& get_counters() override { return counters_; }
  std::uint64_t send_request(const Route& route, link::Request header, const Operation& operation) override {
    write_request_frame(attempts_.emplace_back(Attempt{route, header}).frame, header, operation);
    return attempts_.size();
  }
  void send_cancel(const Route& /*route*/, std::uint32_t /*client_index*/) override {}

  GatewayMetrics counters_;
  const consensus::ServingState serving_state_{.is_primary = true, .is_readable = true};
  frontend::ConnectionRegistry connections_{[] {}};
  const frontend::ServerContext server_{.connections = connections_};
  frontend::Interpreter interpreter_{server_, {.id = 1}};
};

// Node 0 is the primary of epoch 1, and nodes 1 and 2 are its standbys.
class ClientQueueClusterTest : public ClientQueueTest {
 protected:
  ClientQueueClusterTest() {
    for (std::uint32_t index = 0; index < 3; ++index) set_node(index, /*epoch=*/1, /*is_primary=*/index == 0);
  }

  std::uint32_t get_last_node() const { return attempts_.back().route.node_index; }

  void confirm_write(Position position) {
    add_command({"SET", "key", "1"});
    answer_attempt({.position = position, .is_latest_position = 1});
    take_replies();
  }
};

TEST_F(ClientQueueTest, WindowOfTheOldPrimaryDoesNotApplyToTheNewOne) {
  set_primary(/*node_index=*/0, /*epoch=*/1);
  for (int count = 0; count < 100; ++count) {
    queue_.add_operation({.kind = Operation::Kind::kWrite,
                          .stage = Operation::Stage::kQueued,
                          .is_idempotent = true,
                          .byte_count = kWriteBytes});
  }
  EXPECT_EQ(send_operations(), 10U);
  queue_.handle_reply({.window_bytes = 4 * kMiB, .verdict = link::Verdict::kAnswered}, "+1-1\r\n", {});
  EXPECT_EQ(send_operations(), 90U);

  queue_.handle_link_loss({});
  routes_.remove_node(0);
  set_primary(/*node_index=*/1, /*epoch=*/2);
  EXPECT_EQ(send_operations(), 10U);
}

TEST_F(ClientQueueClusterTest, TransferLookupOnAStandbyCarriesTheConnectionsPosition) {
  confirm_write(make_position(1, 50));
  add_command({"TRANSFER.GET", "t"});
  EXPECT_EQ(get_last_node(), 1U);
  EXPECT_EQ(attempts_.back().header.min_position, make_position(1, 50));
}

TEST_F(ClientQueueClusterTest, WriteForANodeOfLevel1CarriesTheConnectionsPosition) {
  confirm_write(make_position(1, 50));
  routes_.set_status(0, *routes_.get_status(0), FeatureLevel::kInitial);
  add_command({"DEL", "absent"});
  EXPECT_EQ(attempts_.back().header.min_position, make_position(1, 50));
}

TEST_F(ClientQueueClusterTest, FirstPositionComesFromThePrimaryDespiteReadOnly) {
  add_command({"READONLY"});
  add_command({"POSITION"});
  EXPECT_EQ(get_last_node(), 0U);
  EXPECT_FALSE(attempts_.back().header.allows_standby);
}

TEST_F(ClientQueueClusterTest, PositionIsCheckedOnceInEachEpoch) {
  confirm_write(make_position(1, 50));
  set_primary(/*node_index=*/0, /*epoch=*/2);
  add_command({"POSITION"});
  answer_attempt({.position = make_position(2, 90), .is_latest_position = 1});
  add_command({"POSITION"});
  EXPECT_EQ(take_replies(), "$4\r\n1-50\r\n$4\r\n1-50\r\n");

  set_primary(/*node_index=*/0, /*epoch=*/3);  // A forced promotion.
  add_command({"POSITION"});
  answer_attempt({.verdict = Verdict::kVoidPosition});
  answer_attempt({.position = make_position(1, 40)});
  answer_attempt({.position = make_position(1, 40), .is_latest_position = 1});
  EXPECT_EQ(take_replies(), "$4\r\n1-40\r\n");
}

TEST_F(ClientQueueClusterTest, VoidPositionDoesNotEraseThatOfAPipelinedWrite) {
  confirm_write(make_position(1, 50));
  for (std::uint32_t index = 0; index < 3; ++index) set_node(index, /*epoch=*/2, /*is_primary=*/index == 0);
  add_command({"READONLY"});
  add_command({"SET", "key", "2"});
  add_command({"GET", "key"});
  answer_attempt({.position = make_position(2, 45), .is_latest_position = 1});
  answer_attempt({.verdict = Verdict::kVoidPosition});
  EXPECT_THAT(attempts_.back().frame, HasSubstr("GET"));
  EXPECT_EQ(attempts_.back().header.min_position, make_position(2, 45));
}

TEST_F(ClientQueueClusterTest, WithoutAPrimaryEachStandbyIsAsked) {
  routes_.remove_node(0);
  add_command({"AFTER", "1-50", "GET", "key"});
  const std::uint32_t first_index = get_last_node();
  answer_attempt({.verdict = Verdict::kMisrouted});
  ASSERT_NE(queue_.get_route(), nullptr);
  EXPECT_NE(get_last_node(), first_index);
}

TEST_F(ClientQueueClusterTest, ProbeThatThePrimaryRejectsEndsAtOnce) {
  add_command({"INCR", "key"});
  answer_attempt({.position = make_position(1, 50), .verdict = Verdict::kUnconfirmed}, ":1\r\n");
  answer_attempt({.verdict = Verdict::kUnauthenticated}, "-NOAUTH\r\n");
  EXPECT_THAT(take_replies(), testing::StartsWith("-UNKNOWN"));
  EXPECT_TRUE(queue_.is_rejected());
}

// Catches: release_client_before_fence
TEST_F(ClientQueueClusterTest, QueueMayLeaveItsThreadOnlyOnceItsLostWriteIsFenced) {
  add_command({"SET", "key", "1"});
  fences_.add_link(Epoch{1}, /*connection_id=*/7);
  queue_.handle_link_loss(now_);
  EXPECT_FALSE(queue_.is_fenced());
  fences_.acknowledge_fence(7);
  EXPECT_TRUE(queue_.is_fenced());
}

TEST_F(ClientQueueClusterTest, ReadWaitsForTheRecordOfARefusedRetry) {
  add_command({"TRANSFER", "t", "a", "b", "1"});
  while (queue_.get_route() != nullptr) answer_attempt({.verdict = Verdict::kRefusedRetry}, "-UNKNOWN\r\n");
  EXPECT_THAT(take_replies(), testing::StartsWith("-UNKNOWN"));
  add_command({"TRANSFER.GET", "t"});
  EXPECT_THAT(attempts_.back().frame, HasSubstr("CHECK"));
}

TEST_F(ClientQueueClusterTest, DiscardedQueueDoesNotWaitForAnotherConnectionsRecord) {
  add_command({"TRANSFER", "t", "a", "b", "1"});
  answer_attempt({.verdict = Verdict::kUnlogged});
  queue_.stop_holding();
  answer_attempt({.verdict = Verdict::kRefusedRetry}, "-UNKNOWN\r\n");
  queue_.discard_operations();
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(ClientQueueClusterTest, DiscardedQueueLastsUntilItsUnconfirmedWriteIsDecided) {
  add_command({"SET", "key", "1"});
  queue_.stop_holding();
  queue_.discard_operations();
  answer_attempt({.position = make_position(1, 50), .verdict = Verdict::kUnconfirmed});
  for (int count = 0; count < 50; ++count) {  // Beyond the hold timeout.
    ASSERT_THAT(attempts_.back().frame, HasSubstr("CHECK"));
    answer_attempt({.verdict = Verdict::kRefused});
  }
  EXPECT_FALSE(queue_.is_empty());
  answer_attempt({.position = make_position(1, 50)});
  EXPECT_TRUE(queue_.is_empty());
}

TEST_F(ClientQueueClusterTest, TrimmedComesFromTheNodeThatKeepsTheMostLog) {
  add_command({"LOG.READ", "0-0"});
  for (const std::uint64_t lsn : {300, 100, 200}) {
    EXPECT_EQ(take_replies(), "");
    answer_attempt({.verdict = Verdict::kTrimmed},
                   fmt::format("{}-TRIMMED {}\r\n", view_bytes(Lsn{lsn}), lsn));
  }
  EXPECT_EQ(take_replies(), "-TRIMMED 100\r\n");
}

TEST_F(ClientQueueTest, EveryStandbyIsAskedForTrimmedLogWhileThereIsNoPrimary) {
  for (std::uint32_t index = 0; index < 3; ++index)
    set_node(index, /*epoch=*/1, /*is_primary=*/false, /*is_current=*/false);
  for (int count = 0; count < 100; ++count) routes_.measure_lag();
  add_command({"READONLY"});
  add_command({"LOG.READ", "0-0"});
  for (const std::uint64_t lsn : {300, 100, 200}) {
    ASSERT_EQ(take_replies(), "");
    answer_attempt({.verdict = Verdict::kTrimmed},
                   fmt::format("{}-TRIMMED {}\r\n", view_bytes(Lsn{lsn}), lsn));
  }
  EXPECT_EQ(take_replies(), "-TRIMMED 100\r\n");
}

TEST_F(ClientQueueClusterTest, StandbyAnswersForAPrimaryThatLacksThePayload) {
  add_command({"TRANSFER.RESOLVE", "t"});
  answer_attempt({.position = make_position(1, 50), .verdict = Verdict::kUnreadable}, "-TRYAGAIN\r\n");
  EXPECT_NE(get_last_node(), 0U);
  EXPECT_THAT(attempts_.back().frame, HasSubstr("TRANSFER.GET\r\n$1\r\nt\r\n"));
  EXPECT_EQ(attempts_.back().header.min_position, make_position(1, 50));
  EXPECT_TRUE(attempts_.back().header.allows_standby);
  answer_attempt({}, "+transfer\r\n");
  EXPECT_EQ(take_replies(), "+transfer\r\n");
  EXPECT_FALSE(queue_.has_writes());
}

TEST_F(ClientQueueClusterTest, ReadThatNoNodeCanAnswerFailsAloneDespiteAStandbysOtherPassword) {
  add_command({"RESERVATION.GET", "r"});
  add_command({"SET", "key", "1"});
  answer_attempt({.verdict = Verdict::kUnreadable}, "-TRYAGAIN\r\n");
  answer_attempt({.verdict = Verdict::kUnauthenticated}, "-NOAUTH\r\n");
  answer_attempt({.verdict = Verdict::kUnreadable}, "-TRYAGAIN\r\n");
  answer_attempt({});
  EXPECT_EQ(take_replies(), "-TRYAGAIN\r\n+OK\r\n");
  EXPECT_FALSE(queue_.is_rejected());
}

TEST_F(ClientQueueClusterTest, HoldTimeoutOfAReadSparesTheWritesOfAWritableCluster) {
  add_command({"GET", "key"});
  add_command({"SET", "key", "1"});
  while (queue_.get_route() != nullptr) answer_attempt({.verdict = Verdict::kRefused}, "-TRYAGAIN\r\n");
  EXPECT_TRUE(queue_.is_held());
  EXPECT_EQ(send_operations(), 1U);
  answer_attempt({});
  EXPECT_EQ(take_replies(), "-TRYAGAIN\r\n+OK\r\n");
}

TEST_F(ClientQueueClusterTest, OnlyAWriteAbandonsThePrimary) {
  add_command({"GET", "key"});
  EXPECT_FALSE(queue_.is_stuck(now_ + 1h));
  answer_attempt({});
  add_command({"SET", "key", "1"});
  EXPECT_FALSE(queue_.is_stuck(now_ + 3s));
  EXPECT_TRUE(queue_.is_stuck(now_ + 10s));
  set_node(/*node_index=*/0, /*epoch=*/2, /*is_primary=*/false);
  set_primary(/*node_index=*/1, /*epoch=*/2);
  EXPECT_TRUE(queue_.is_stuck(now_ + 3s));
}

TEST_F(ClientQueueClusterTest, ReadsLeaveAStandbyThatAnswersOnlyPings) {
  add_command({"TRANSFER.GET", "t"});
  now_ += 3s;
  ASSERT_TRUE(queue_.is_stuck(now_));
  queue_.handle_link_loss(now_);
  routes_.remove_node(1);
  send_operations();
  EXPECT_EQ(get_last_node(), 0U);
  answer_attempt({});

  add_command({"READONLY"});
  add_command({"LOG.READ", "0-0", "BLOCK", "0"});
  EXPECT_FALSE(queue_.is_stuck(now_ + 1h));
  set_node(get_last_node(), /*epoch=*/1, /*is_primary=*/false, /*is_current=*/false);
  EXPECT_TRUE(queue_.is_stuck(now_ + 3s));
}

TEST_F(ClientQueueClusterTest, SeparateOutagesDoNotAddUpForABlockedConsumer) {
  add_command({"LOG.READ", "0-0", "BLOCK", "0"});
  for (int outage_index = 0; outage_index < 3; ++outage_index) {
    for (int count = 0; count < 20; ++count) {
      ASSERT_NE(queue_.get_route(), nullptr) << take_replies();
      answer_attempt({.verdict = Verdict::kRefused}, "-TRYAGAIN\r\n");
    }
    now_ += 1min;
  }
  EXPECT_EQ(take_replies(), "");
}

}  // namespace
}  // namespace sitelog::gateway
