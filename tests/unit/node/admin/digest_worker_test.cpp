// The node's side of `sitelog verify`, on the real ledger, store and log.
#include "node/admin/digest_worker.h"

#include <gmock/gmock.h>

#include <future>
#include <utility>

#include "support/in_memory_ledger.h"

namespace sitelog::node {
namespace {

using testing::HasSubstr;

class Replica {
 public:
  std::stop_source cancellation_source;
  StoreCheck verify_store = [](const std::stop_token&) { return Result<>{}; };

  Lsn create_account(const std::string& id, const std::string& balance) {
    ledger_.run_request({"ACCOUNT.CREATE", id, "BALANCE", balance});
    return ledger_.get_last_position().lsn;
  }

  Result<NodeResponse> hold_state(std::uint64_t hold_id = 1) {
    HoldStateRequest request;
    request.set_hold_id(hold_id);
    return wait_for_response([&](const Responder& respond) { worker_.hold_state(request, {}, respond); });
  }

  Result<GetDigestResponse> fetch_digest(Lsn lsn, std::uint64_t hold_id = 1) {
    GetDigestRequest request;
    request.set_lsn(lsn.get_offset());
    request.set_hold_id(hold_id);
    return wait_for_response([&](const Responder& respond) {
             worker_.request_digest(request, cancellation_source.get_token(), respond);
           })
        .map([](const NodeResponse& response) { return response.digest(); });
  }

  GetDigestResponse verify_state() {
    return get_or_throw(fetch_digest(Lsn{get_or_throw(hold_state()).hold_state().commit_lsn()}));
  }

  // Fills three segments, and returns the path of the second.
  std::filesystem::path write_payloads() {
    for (int index = 0; index < 40; ++index)
      ledger_.run_request({"TRANSFER", std::to_string(index), "a", "b", "1", std::string(64 * kKiB, 'p')});
    ledger_.apply_log();
    return ledger_.get_log().list_segments().at(1).path;
  }

  // As if another replica had trimmed its whole log.
  Result<NodeResponse> verify_without_log_digest() {
    GetDigestRequest request;
    request.set_hold_id(1);
    request.set_lsn(get_or_throw(hold_state()).hold_state().commit_lsn());
    request.set_log_start_lsn(request.lsn());
    return wait_for_response([&](const Responder& respond) {
      worker_.request_digest(request, cancellation_source.get_token(), respond);
    });
  }

  env::FileSystem& get_file_system() { return ledger_.get_file_system(); }

  // Returns whether the applied position advanced.
  bool apply_batch() {
    const Position old_position = ledger_.get_database().get_applied_position();
    ledger_.apply_log();
    return ledger_.get_database().get_applied_position() > old_position;
  }

 private:
  static Result<NodeResponse> wait_for_response(const std::function<void(const Responder&)>& send_request) {
    const auto promise = std::make_shared<std::promise<Result<NodeResponse>>>();
    send_request([promise](const Result<NodeResponse>& response) { promise->set_value(response); });
    return promise->get_future().get();
  }

  test_support::InMemoryLedger ledger_;
  DigestWorker worker_{ledger_.get_database(), const_cast<log::Log&>(ledger_.get_log()),
                       ledger_.get_file_system(),
                       [this](const std::stop_token& stop_token) { return verify_store(stop_token); }};
};

TEST(DigestWorkerTest, ReplicasAtDifferentPositionsAgreeAtTheRequestedOne) {
  Replica ahead;
  Replica behind;
  ahead.create_account("a", "5");
  ASSERT_TRUE(ahead.apply_batch());
  ASSERT_TRUE(ahead.hold_state());
  const Lsn lsn = ahead.create_account("b", "7");
  ahead.create_account("c", "11");
  EXPECT_FALSE(ahead.apply_batch());
  const GetDigestResponse digest = get_or_throw(ahead.fetch_digest(lsn));
  EXPECT_EQ(digest.balance_sum(), "12");
  EXPECT_TRUE(ahead.apply_batch());

  behind.create_account("a", "5");
  behind.create_account("b", "7");
  EXPECT_EQ(behind.verify_state().DebugString(), digest.DebugString());
}

TEST(DigestWorkerTest, OneDifferentByteChangesBothDigests) {
  Replica left;
  Replica right;
  ASSERT_EQ(left.create_account("a", "5"), right.create_account("b", "5"));
  EXPECT_NE(left.verify_state().state_digest(), right.verify_state().state_digest());
  EXPECT_NE(left.verify_state().log_digest(), right.verify_state().log_digest());
}

TEST(DigestWorkerTest, FailsForADamagedOrRemovedSegmentOutsideTheComparedLog) {
  Replica replica;
  replica.create_account("a", "100");
  replica.create_account("b", "0");
  const std::filesystem::path path = replica.write_payloads();
  EXPECT_EQ(get_or_throw(replica.verify_without_log_digest()).digest().payload_count(), 40);

  env::FileSystem& file_system = replica.get_file_system();
  const auto file =
      get_or_throw(file_system.open_file(path, env::OpenMode::kReadWrite, env::Caching::kBuffered));
  get_or_throw(file->write(100 * kKiB, "q"));
  Result<NodeResponse> response = replica.verify_without_log_digest();
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, HasSubstr("checksum mismatch"));

  get_or_throw(file->write(100 * kKiB, "p"));
  ASSERT_TRUE(replica.verify_without_log_digest());
  get_or_throw(file_system.remove_file(path));
  response = replica.verify_without_log_digest();
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, HasSubstr("is missing"));
}

TEST(DigestWorkerTest, CancellationStopsOnlyTheRunningVerification) {
  Replica replica;
  const Lsn lsn = replica.create_account("a", "5");
  replica.verify_store = [&](const std::stop_token& stop_token) -> Result<> {
    replica.cancellation_source.request_stop();
    if (stop_token.stop_requested()) return make_error("cancelled");
    return {};
  };
  ASSERT_TRUE(replica.hold_state());
  EXPECT_FALSE(replica.fetch_digest(lsn));

  // The caller of a finished verification disconnects during the next one.
  replica.cancellation_source = {};
  replica.verify_store = [](const std::stop_token&) { return Result<>{}; };
  EXPECT_EQ(replica.verify_state().balance_sum(), "5");
  ASSERT_TRUE(replica.hold_state());
  std::exchange(replica.cancellation_source, {}).request_stop();
  EXPECT_TRUE(replica.fetch_digest(lsn));
}

TEST(DigestWorkerTest, RefusesASecondCallerAndEndsTheHoldOfANodeThatIsBehind) {
  Replica replica;
  const Lsn lsn = replica.create_account("a", "5");
  ASSERT_TRUE(replica.hold_state());
  EXPECT_THAT(replica.hold_state(2).error().message, HasSubstr("another verification"));
  EXPECT_FALSE(replica.fetch_digest(lsn, 2));
  EXPECT_THAT(replica.fetch_digest(lsn + 1000).error().message, HasSubstr("the node is behind"));
  EXPECT_TRUE(replica.apply_batch());
}

}  // namespace
}  // namespace sitelog::node
