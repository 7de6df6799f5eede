// Copiers and copy servers on simulated disks, on the network and clock of EngineFixture.
#pragma once

#include "copy/copy_server.h"
#include "unit/log/log_fixture.h"
#include "unit/replication/engine_fixture.h"

namespace sitelog::replication {

inline constexpr std::uint64_t kFrameBytes = 32 * kKiB;
inline constexpr std::uint64_t kLogBytes = 16 * kMiB;
inline constexpr std::uint64_t kStoreBytes = 16 * kMiB;
inline constexpr std::uint64_t kExpectedRate = 100'000'000;

// node0 copies from node1, or from node2, which is in another site.
class CopyFixture : public EngineFixture {
 protected:
  struct Host final : CopyHost {
    explicit Host(CopyFixture& owner) : test(owner) {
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
      return store_state;
    }

    CopyFixture& test;
    store::StorageState store_state{.position = {Epoch{1}, Lsn{kLogBytes}},
                                    .log_payload_ranges = {{Lsn{}, Lsn{kLogBytes}}}};
    test_support::SimulatedFileSystem file_system;
    std::unique_ptr<log::Log> log = get_or_throw(
        log::Log::open(file_system, "log", {.segment_bytes = 4 * kMiB, .cache_bytes = 0}, Lsn{}));
    CopyDisk disk{file_system, [this](const auto& /*directory*/) { return store_state; },
                  [](const auto& /*path*/, const auto& /*extension*/) { return Result<>{}; }};
    CopyOrigin origin{.directory = "/data",
                      .log = *log,
                      .store_id = std::to_string(test.hosts_.size()),
                      .get_applied_state = [this] { return store_state; },
                      .create_checkpoint = std::bind_front(&Host::create_checkpoint, this)};
    CopyServer::NodeState state{.committed_lsn = Lsn{kLogBytes}, .is_on_history = true, .is_trusted = true};
    CopyServer server{*this, disk, origin, state};
    CopyClient client{*this, /*seed=*/0};
  };

  CopyFixture() {
    create_nodes({2, 1});
    for (Node& node : nodes_) {
      CopyServer& server = hosts_.emplace_back(*this).server;
      node.engine.get_sender().set_source(ObjectKind::kCommittedLog, &server);
      node.engine.get_sender().set_source(ObjectKind::kRawLog, &server);
      node.engine.get_sender().set_source(ObjectKind::kCheckpoint, &server);
    }
  }

  CopySources make_sources(const std::vector<std::size_t>& indexes) const {
    CopySources sources{.expected_rate = kExpectedRate};
    for (const std::size_t index : indexes) {
      sources.peers.emplace_back().set_name(members_[index].name);
      sources.peers.back().set_site(members_[index].site);
    }
    return sources;
  }

  std::deque<Host> hosts_;
};

}  // namespace sitelog::replication
