#include "copy/copy_server.h"

#include "unit/copy/fake_copy_host.h"
#include "unit/log/log_fixture.h"

namespace sitelog::replication {
namespace {

constexpr std::uint64_t kFrameBytes = 1000;
constexpr std::uint64_t kLogBytes = 100 * kFrameBytes;

class CopyServerTest : public log::LogFixture {
 protected:
  CopyServerTest() { write_frames(kLogBytes / kFrameBytes, kFrameBytes); }

  Result<CopyOffer> call_server(const CopyRequest& request) {
    Result<CopyOffer> result = make_error("no reply");
    server_.handle_request("caller", request, [&](Result<CopyOffer> reply) { result = std::move(reply); });
    host_.run_steps();
    return result;
  }

  Result<SharedBytes> read_log(Lsn lsn, std::uint64_t byte_count) {
    Result<SharedBytes> result = make_error("no result");
    server_.start_read(make_object({}), lsn.get_offset(), byte_count,
                       [&](Result<SharedBytes> bytes) { result = std::move(bytes); });
    host_.run_steps();
    return result;
  }

  CopyOffer poll_server(CopyPoll poll = {}) {
    *poll.mutable_missing_log() = encode_ranges({{Lsn{}, Lsn::max()}});
    CopyRequest request;
    *request.mutable_poll() = poll;
    return get_or_throw(call_server(request));
  }

  // Returns the checkpoint's id.
  std::uint64_t open_checkpoint() {
    CopyPoll poll;
    poll.mutable_open()->set_open_id(7);
    poll_server(poll);
    return poll_server(poll).manifest().checkpoint_id();
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kTickInterval)
      server_.get_checkpoints().handle_tick(/*is_space_low=*/false, /*retain_lsn=*/Lsn{});
  }

  FakeCopyHost host_;
  const CopyDisk disk_{file_system_, [](const auto& /*directory*/) { return store::StorageState{}; },
                       [](const auto& /*path*/, const auto& /*extension*/) { return Result<>{}; }};
  std::vector<std::string> file_names_;  // Of each checkpoint.
  const CopyOrigin origin_{.directory = "/data",
                           .log = *log_,
                           .store_id = "\xb5 is not UTF-8",
                           .get_applied_state = [] { return store::StorageState{}; },
                           .create_checkpoint =
                               [this](const std::filesystem::path& path) {
                                 get_or_throw(file_system_.create_directory(path));
                                 for (const std::string& name : file_names_)
                                   get_or_throw(file_system_.link_file(name, path / name));
                                 return store::StorageState{};
                               }};
  CopyServer::NodeState state_{.committed_lsn = Lsn{kLogBytes}, .is_on_history = true, .is_trusted = true};
  CopyServer server_{host_, disk_, origin_, state_};
};

TEST_F(CopyServerTest, OffersExactlyTheCommittedBytes) {
  std::string expected_bytes;
  for (state_.committed_lsn = {}; state_.committed_lsn <= Lsn{kLogBytes};
       state_.committed_lsn = state_.committed_lsn + kFrameBytes) {
    std::string copy;
    for (const store::LsnRange range : get_or_throw(parse_ranges(poll_server().segments())))
      copy += get_or_throw(read_log(range.begin, range.end - range.begin + 1)).get_view();
    EXPECT_TRUE(copy == expected_bytes) << expected_bytes.size();
    EXPECT_FALSE(read_log(state_.committed_lsn, 1));
    expected_bytes += log::make_frame(state_.committed_lsn, kFrameBytes).get_bytes().get_view();
  }
}

TEST_F(CopyServerTest, OmitsTrimmedSegments) {
  LsnRanges expected_ranges = get_or_throw(parse_ranges(poll_server().segments()));
  const store::LsnRange trimmed_range = expected_ranges.at(1);
  get_or_throw(log_->trim(trimmed_range.end, [](Lsn start_lsn, Lsn) { return start_lsn == Lsn{}; }));
  expected_ranges.erase(expected_ranges.begin() + 1);
  EXPECT_EQ(get_or_throw(parse_ranges(poll_server().segments())), expected_ranges);
  EXPECT_FALSE(read_log(trimmed_range.begin, 1));
}

TEST_F(CopyServerTest, RefusesAnotherHistory) {
  state_.history_id.set_forced_epoch(2);
  EXPECT_FALSE(read_log(Lsn{}, 1));
  EXPECT_FALSE(call_server({}));
}

TEST_F(CopyServerTest, RefusesACallerWhoseEpochIsFromAnotherClaim) {
  state_.claim_tags = {7, 8};
  for (const std::uint32_t claim_tag : {7, 9}) {
    CopyRequest request;
    request.mutable_poll();
    *request.mutable_history_id() = state_.history_id;
    request.mutable_history_id()->set_claim_tag(claim_tag);
    const auto availability = server_.get_availability("caller", make_object(request.history_id()), 0);
    EXPECT_EQ(availability.state == ByteSource::Availability::State::kServed, claim_tag == 7);
    EXPECT_EQ(call_server(request).has_value(), claim_tag == 7);
  }
}

TEST_F(CopyServerTest, NodeWithAConflictingLogServesNothing) {
  const Object log = make_object(state_.history_id);
  ASSERT_EQ(server_.get_availability("caller", log, 0).state, ByteSource::Availability::State::kServed);
  state_.is_on_history = false;
  EXPECT_EQ(server_.get_availability("caller", log, 0).state, ByteSource::Availability::State::kUnavailable);
  CopyRequest request;
  request.mutable_poll();
  EXPECT_FALSE(call_server(request));
}

TEST_F(CopyServerTest, CheckpointsForOneRequestNeverShareAnId) {
  const std::uint64_t first_id = open_checkpoint();
  EXPECT_EQ(open_checkpoint(), first_id);
  poll_server();  // Removes it.
  EXPECT_NE(open_checkpoint(), first_id);
}

TEST_F(CopyServerTest, ReplyParsesWhateverTheBytesOfTheStoreId) {
  CopyPoll poll;
  poll.mutable_open()->set_open_id(7);
  poll_server(poll);
  CopyResponse response;
  ASSERT_TRUE(response.ParseFromString(encode_reply(1, poll_server(poll)).SerializeAsString()));
  EXPECT_EQ(response.offer().manifest().store_id(), origin_.store_id);
}

TEST_F(CopyServerTest, NextCheckpointOmitsAnUnreadableFileOfTheIdFilterOnly) {
  file_names_ = {"1.sst", "filter-000000.part"};
  for (const std::string& name : file_names_)
    get_or_throw(env::write_checksummed_file(file_system_, name, 1, "content"));
  const auto fail_reads = [&](std::uint64_t open_id) {
    CopyPoll poll;
    poll.mutable_open()->set_open_id(open_id);
    poll_server(poll);
    const CheckpointManifest manifest = poll_server(poll).manifest();
    for (int index = 0; index < manifest.files_size(); ++index)
      server_.report_damage(
          {ObjectKind::kCheckpoint, static_cast<std::uint32_t>(index), manifest.checkpoint_id()}, 0);
    host_.run_steps();
    return manifest;
  };
  EXPECT_EQ(fail_reads(1).files_size(), 2);
  const CheckpointManifest manifest = fail_reads(2);
  ASSERT_EQ(manifest.files_size(), 1);
  EXPECT_EQ(manifest.files(0).path(), "store/1.sst");
}

TEST_F(CopyServerTest, OnlyProgressDelaysTheExpiryOfACheckpoint) {
  CopyPoll poll;
  poll.set_checkpoint_id(open_checkpoint());
  for (const std::uint64_t remaining_bytes : {3, 2, 1, 1}) {
    poll.set_remaining_bytes(remaining_bytes);
    EXPECT_TRUE(poll_server(poll).has_checkpoint());
    EXPECT_EQ(server_.get_checkpoints().get_pinned_lsn(), Lsn{});
    run_for(40s);
  }
  EXPECT_FALSE(poll_server(poll).has_checkpoint());
  EXPECT_EQ(server_.get_checkpoints().get_pinned_lsn(), Lsn::max());
}

}  // namespace
}  // namespace sitelog::replication
