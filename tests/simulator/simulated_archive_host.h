#pragma once

#include "node/archive/archive_service.h"
#include "simulator/process.h"
#include "simulator/simulated_clients.h"
#include "simulator/world.h"

namespace sitelog::simulator {

// Runs the real ArchiveService of one incarnation of a node. A crash drops the jobs that have not run, and
// the results of those that have.
class SimulatedArchiveHost final : private replication::CopyHost {
 public:
  // The references must outlive the host. Requires World::archives.
  SimulatedArchiveHost(World& world, Process& process, node::NodeStorage& storage,
                       consensus::Replica& replica, SimulatedClients& clients)
      : world_(world),
        process_(process),
        service_(process.get_name(), world.archives.value().list_locations(), *this, storage, replica,
                 {[this](const std::string& peer, const consensus::PeerMessage& message) {
                    world_.network.send_message(process_, peer, message);
                  },
                  std::bind_front(&SimulatedClients::log_meta_key, &clients)},
                 world.random.draw_id()) {}

  node::ArchiveService& get_service() { return service_; }

 private:
  TimePoint get_time() const override { return world_.scheduler.get_time(); }
  void set_timer(Duration delay, Callback on_expiry) override {
    process_.schedule_step(delay, std::move(on_expiry));
  }
  void send_request(const std::string& /*peer*/, const replication::CopyRequest& /*request*/) override {}
  void post_job(std::function<Callback()> job) override {
    const Duration max_delay = world_.are_faults_enabled && world_.random.draw_percent(2) ? 3s : 20ms;
    set_timer(100us + world_.random.draw_skewed_duration(max_delay),
              [this, job = std::move(job)] { set_timer(world_.random.draw_skewed_duration(5ms), job()); });
  }

  World& world_;
  Process& process_;
  node::ArchiveService service_;
};

}  // namespace sitelog::simulator
