// Every kind of copy, with a first source that is slow. All times are simulated.
#include "engine_fixture.h"
#include "replication/copy/copy_server.h"
#include "replication/copy/log_repairer.h"
#include "replication/source_selector.h"
#include "unit/log/log_fixture.h"

namespace sitelog::replication {
namespace {

constexpr std::uint64_t kFrameBytes = 32 * kKiB;
constexpr std::uint64_t kLogBytes = 16 * kMiB;
constexpr std::uint64_t kStoreBytes = 16 * kMiB;
constexpr std::uint64_t kExpectedRate = 100'000'000;
const store::StorageState kStoreState{.position = {Epoch{1}, Lsn{kLogBytes}},
                                      .log_payload_ranges = {{Lsn{}, Lsn{kLogBytes}}}};

// node0 copies. node1 would need 168 s for the log, and as long for the store; node2 is in another site.
class SlowSourceTest : public EngineFixture {
 protected:
  struct Host final : CopyHost {
    explicit Host(SlowSourceTest& owner) : test(owner) {
      while (log->get_end_lsn() < Lsn{kLogBytes})
        log->append(log::make_frame(log->get_end_lsn(), kFrameBytes));
      get_or_throw(log->flush());
    }

    TimePoint get_time() const override { return test.get_now(); }
    void set_timer(Duration delay, Callback on_expiry) override {
      test.scheduler_.schedule(delay, std::move(on_expiry));
    }
    void post_job(std::function<Callback()> job) override {
      set_timer(100us, [job = std::move(job)] { job()(); });
    }
    void send_request(const std::string& peer, const CopyRequest& request) override {
      test.hosts_[peer == "node1" ? 1 : 2].server.handle_request(
          "node0", request, [=, this](const Result<CopyOffer>& reply) {
            client.handle_response(peer, encode_reply(request.request_id(), reply));
          });
    }
    Result<store::StorageState> create_checkpoint(const std::filesystem::path& path) {
      SITELOG_RETURN_IF_ERROR(file_system.create_directory(path));
      SITELOG_RETURN_IF_ERROR(
          env::write_checksummed_file(file_system, path / "1.sst", 1, std::string(kStoreBytes, 'x')));
      return kStoreState;
    }

    SlowSourceTest& test;
    test_support::SimulatedFileSystem file_system;
    std::unique_ptr<log::Log> log = get_or_throw(
        log::Log::open(file_system, "log", {.segment_bytes = 4 * kMiB, .cache_bytes = 0}, Lsn{}));
    CopyDisk disk{file_system, [](const auto& /*directory*/) { return kStoreState; },
                  [](const auto& /*path*/, const auto& /*extension*/) { return Result<>{}; }};
    CopyOrigin origin{.directory = "/data",
                      .log = *log,
                      .store_id = std::to_string(test.hosts_.size()),
                      .get_applied_state = [] { return kStoreState; },
                      .create_checkpoint = std::bind_front(&Host::create_checkpoint, this)};
    CopyServer::NodeState state{.committed_lsn = Lsn{kLogBytes}, .is_on_history = true, .is_trusted = true};
    CopyServer server{*this, disk, origin, state};
    CopyClient client{*this, /*seed=*/0};
  };

  SlowSourceTest() {
    create_nodes({2, 1});
    limit_rate(0.8, [](const Flow& flow) { return flow.sender == 1; });
    for (Node& node : nodes_) {
      CopyServer& server = hosts_.emplace_back(*this).server;
      node.engine.get_sender().set_source(ObjectKind::kCommittedLog, &server);
      node.engine.get_sender().set_source(ObjectKind::kCheckpoint, &server);
    }
  }

  void expect_copy_from_node2(const Copier::Options& options) {
    CopySources sources{.expected_rate = kExpectedRate};
    for (const std::size_t index : {1, 2}) {
      sources.peers.emplace_back().set_name(members_[index].name);
      sources.peers.back().set_site(members_[index].site);
    }
    Copier copier(hosts_[0].client, nodes_[0].engine, hosts_[0].disk, options, sources);
    repeat_action(kTickInterval, [&] { copier.handle_tick(); });
    scheduler_.run_for(12s);
    EXPECT_TRUE(copier.is_complete()) << copier.get_remaining_bytes() << " " << copier.get_last_error();
    EXPECT_EQ(copier.get_source_name(), "node2");
  }

  void expect_log_arrives(bool is_awaited, std::uint64_t min_rate) {
    const ProgressSnapshot snapshot{.members = std::vector<ProgressSnapshot::Member>(members_.size()),
                                    .holders = make_node_set(1) | make_node_set(2),
                                    .receivers = make_node_set(0),
                                    .awaited = is_awaited ? make_node_set(0) : 0};
    const SourceOrder order = make_source_order(members_, snapshot, 0, {.source = 1});
    Receiver receiver(nodes_[0].engine, make_object({}), 0, [] {});
    receiver.set_sources({rule::get_node_names(order.holders(), members_),
                          rule::get_node_names(order.fallback_holders(), members_), min_rate});
    receiver.set_limits(kLogBytes, kLogBytes);
    scheduler_.run_for(5s);
    while (!receiver.take_bytes().empty()) {
    }
    EXPECT_EQ(receiver.get_offset(), kLogBytes);
  }

  std::deque<Host> hosts_;
};

TEST_F(SlowSourceTest, CatchUpReplacesIt) { expect_log_arrives(/*is_awaited=*/false, kExpectedRate); }

TEST_F(SlowSourceTest, RecoveryReplacesIt) { expect_log_arrives(/*is_awaited=*/true, /*min_rate=*/0); }

TEST_F(SlowSourceTest, BackupReplacesIt) {
  expect_copy_from_node2({.directory = "/mirror", .is_for_backup = true});
}

TEST_F(SlowSourceTest, RebuildReplacesIt) {
  expect_copy_from_node2({.directory = "/rebuild", .final_log_bytes = 8 * kMiB});
}

TEST_F(SlowSourceTest, RepairReplacesIt) {
  Host& host = hosts_[0];
  for (Lsn lsn; lsn < Lsn{kLogBytes}; lsn = lsn + kFrameBytes) {
    const log::SegmentInfo segment = host.log->find_segment(lsn).value();
    host.file_system.flip_bit(segment.path, lsn - segment.start_lsn + 100);
    host.log->report_damage(lsn);
  }
  const LogRepairer::Context context{{},
                                     [](Lsn) { return Epoch{1}; },
                                     Lsn{kLogBytes},
                                     {{"node1"}, {"node2"}, kExpectedRate / kSlowRateDivisor}};
  LogRepairer repairer(host, nodes_[0].engine, *host.log, context);
  repeat_action(kTickInterval, [&] { repairer.handle_tick(); });
  scheduler_.run_for(5s);
  ASSERT_EQ(repairer.get_damages().size(), 0);
  EXPECT_TRUE(log::read_whole_log(*host.log) == log::read_whole_log(*hosts_[2].log));
}

}  // namespace
}  // namespace sitelog::replication
