#include "node/repair/log_tail_fetcher.h"

#include <gtest/gtest.h>

#include <thread>

#include "node/repair/log_tail_server.h"
#include "node/repair/reset_guard.h"
#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRecordBytes = 700 * kKiB;  // Frames span responses.

void add_epoch(consensus::ClusterRecord& record, Lsn start_lsn) {
  record.set_epoch(record.epoch() + 1);
  consensus::EpochEntry& entry = *record.add_history();
  entry.set_epoch(record.epoch());
  entry.set_claim_id(100 + record.epoch());
  entry.set_start_lsn(start_lsn.get_offset());
}

class LogTailFetcherTest : public testing::Test {
 protected:
  LogTailFetcherTest() {
    add_epoch(saved_record_, Lsn{});
    source_record_ = saved_record_;
    get_or_throw(file_system_.create_directory("receiver"));
  }

  // Returns the end of the frame.
  Lsn write_frame(Epoch epoch = Epoch{1}) {
    log::FrameBuilder builder;
    builder.start_frame(source_log_->get_end_lsn(), /*member_count=*/0);
    builder.append_record(std::string(kRecordBytes, 'x'));
    source_log_->append(builder.seal({.epoch = epoch, .lsn = source_log_->get_end_lsn()}));
    return get_or_throw(source_log_->flush()).flushed_lsn;
  }

  // Returns the retained position after more exchanges than the whole log needs.
  Position fetch_log(Position retained_position = {}) {
    std::optional<consensus::LogFetchResponse> response;
    LogTailServer server(*source_log_, [&](const std::string&, const consensus::PeerMessage& message) {
      response = message.log_fetch_response();
    });
    LogTailFetcher fetcher(saved_record_, retained_position, writer_,
                           [&](const std::string& peer, const consensus::PeerMessage& message) {
                             if (peer == "silent") return;
                             server.handle_request("dr1", message.log_fetch_request(), source_record_);
                             for (response.reset(); !response; server.send_responses())
                               std::this_thread::yield();
                           });
    for (TimePoint now; now < TimePoint{} + 60s; now += 3s) {
      fetcher.request_log({"silent", "main1"}, now);
      if (response) fetcher.handle_response("main1", *response);  // Some are duplicates.
    }
    return fetcher.get_retained_position();
  }

  Lsn open_receiver_log() {
    get_or_throw(writer_.commit_file());
    file_system_.lose_power();
    return get_or_throw(log::Log::open(file_system_, "receiver", {}, Lsn{}))->get_flushed_lsn();
  }

  test_support::SimulatedFileSystem file_system_;
  test_support::SimulatedFileSystem source_file_system_;
  const std::unique_ptr<log::Log> source_log_ =
      get_or_throw(log::Log::open(source_file_system_, "source", {.segment_bytes = 2 * kMiB}, Lsn{}));
  log::FetchedTailWriter writer_{file_system_, "receiver"};
  consensus::ClusterRecord saved_record_;
  consensus::ClusterRecord source_record_;
};

TEST_F(LogTailFetcherTest, RetainedPositionIsThatOfTheDurableLog) {
  for (int count = 0; count < 3; ++count) write_frame();
  const Lsn end_lsn = write_frame();
  EXPECT_EQ(fetch_log(), (Position{Epoch{1}, end_lsn}));
  EXPECT_EQ(open_receiver_log(), end_lsn);
}

TEST_F(LogTailFetcherTest, FetchEndsWhereALaterEpochStarts) {
  const Lsn cut_lsn = write_frame();
  add_epoch(source_record_, cut_lsn);
  write_frame(Epoch{2});
  EXPECT_EQ(fetch_log(), ResetGuard::kMaxPosition);
  EXPECT_EQ(open_receiver_log(), cut_lsn);
}

TEST_F(LogTailFetcherTest, VoidFramesAreNeitherFetchedNorContinued) {
  const Lsn cut_lsn = write_frame();
  const Position void_position{Epoch{1}, write_frame()};
  write_frame(Epoch{2});
  add_epoch(saved_record_, cut_lsn);
  source_record_ = saved_record_;
  EXPECT_EQ(fetch_log(void_position), void_position);
  EXPECT_EQ(fetch_log({Epoch{1}, cut_lsn}).lsn, cut_lsn);
}

TEST_F(LogTailFetcherTest, FetchIsImpossibleOnceEachSourceHasAnsweredWithoutData) {
  consensus::LogFetchResponse response;
  response.set_cut_lsn(Lsn::max().get_offset());
  LogTailFetcher fetcher(saved_record_, {}, writer_,
                         [&](const std::string&, const consensus::PeerMessage& message) {
                           *response.mutable_request() = message.log_fetch_request();
                         });
  fetcher.request_log({"main1"}, TimePoint{});
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(fetcher.can_fetch({"main1"}));
    fetcher.handle_response("main1", response);
  }
  EXPECT_FALSE(fetcher.can_fetch({"main1"}));
  EXPECT_TRUE(fetcher.can_fetch({"main1", "silent"}));
  EXPECT_TRUE(fetcher.can_fetch({}));
  response.set_data("x");
  fetcher.handle_response("main2", response);
  EXPECT_TRUE(fetcher.can_fetch({"main1"}));
}

TEST_F(LogTailFetcherTest, ServerAnswersWithoutDataForTrimmedLogButNotAfterAReadError) {
  for (int count = 0; count < 7; ++count) write_frame();
  const log::SegmentInfo segment = source_log_->list_segments().at(1);
  source_file_system_.make_block_unreadable(segment.path, 0);
  get_or_throw(source_log_->trim(segment.start_lsn));
  std::optional<consensus::LogFetchResponse> response;
  LogTailServer server(*source_log_, [&](const std::string&, const consensus::PeerMessage& message) {
    response = message.log_fetch_response();
  });
  consensus::LogFetchRequest request;
  request.set_epoch(1);
  request.set_claim_id(source_record_.history(0).claim_id());
  request.set_start_lsn(segment.start_lsn.get_offset());
  server.handle_request("dr1", request, source_record_);
  request.set_start_lsn(0);
  // The server ignores this request until the read for the first one has ended.
  for (; !response; server.send_responses()) {
    server.handle_request("dr1", request, source_record_);
    std::this_thread::yield();
  }
  EXPECT_EQ(response->request().start_lsn(), 0);
  EXPECT_EQ(response->data(), "");
}

TEST_F(LogTailFetcherTest, ServerIgnoresAnotherHistoryWithTheSameEpoch) {
  write_frame();
  std::optional<std::uint64_t> claim_id;
  LogTailServer server(*source_log_, [&](const std::string&, const consensus::PeerMessage& message) {
    claim_id = message.log_fetch_response().request().claim_id();
  });
  consensus::LogFetchRequest request;
  request.set_epoch(1);
  request.set_claim_id(7);
  server.handle_request("dr1", request, source_record_);
  request.set_claim_id(source_record_.history(0).claim_id());
  // A pending response to the first request would suppress this one.
  server.handle_request("dr1", request, source_record_);
  for (; !claim_id; server.send_responses()) std::this_thread::yield();
  EXPECT_EQ(claim_id, request.claim_id());
}

}  // namespace
}  // namespace sitelog::node
