// A fixture for directed scenarios on the layout of `sitelog cluster up`, with no random faults. The
// timeouts are the defaults, but without fast failovers. The parameter is the seed.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <optional>
#include <string>
#include <vector>

#include "simulator/cluster.h"
#include "simulator/trace.h"

namespace sitelog::simulator {

class StandardClusterTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  StandardClusterTest() {
    start_tracing(std::getenv("SIMULATOR_VERBOSE") != nullptr);
    config_.nodes.clear();
    for (const char* name : {"main1", "main2", "main3", "main4", "dr1", "dr2"}) add_node(name);
    config_.nodes.front().priority = 1;
    config_.monitors = {{.name = "monitor1", .site = "main"},
                        {.name = "monitor2", .site = "dr"},
                        {.name = "monitor3", .site = "witness"}};
    config_.rule = config::kDefaultRule;
    config_.site_loss_rule.clear();
    config_.preferred_site = "main";
    config_.timeouts = {};
    config_.timeouts.silence_timeout = config_.timeouts.failure_timeout;
    config_.replication = {};
    config_.storage.assume_no_rollback = false;
    world_.scenario.retained_log_bytes = kGiB;
    world_.scenario.mean_request_interval = 10ms;
    world_.scenario.has_competing_monitors = false;
    world_.are_faults_enabled = false;
  }

  // The site is `name` without its last character.
  void add_node(const std::string& name) {
    config::NodeConfig& node = config_.nodes.emplace_back();
    node.name = node.client_address = name;
    node.site = name.substr(0, name.size() - 1);
    world_.scenario.initial_member_count = config_.nodes.size();
  }

  // Afterwards main1 is the primary, and monitor3 is active.
  void start_cluster() {
    cluster_.emplace(world_);
    world_.etcd.lease_holder = get_cluster().get_monitors().back().get();
    world_.etcd.lease_deadline = world_.scheduler.get_time() + 1s;
    run_for(3s);
    EXPECT_EQ(get_record().primary(), "main1");
    EXPECT_EQ(get_lease_holder(), "monitor3");
  }

  Cluster& get_cluster() { return cluster_.value(); }
  SimulatedNode& get_node(const std::string& name) { return get_cluster().get_node(name); }
  const consensus::ClusterRecord& get_record() const { return world_.log_oracle.get_record(); }
  // Those of etcd's view.
  int get_voter_count() const {
    return static_cast<int>(
        std::ranges::count_if(get_record().view().nodes(), &consensus::ViewNode::is_voter));
  }
  const std::string& get_last_cause() const { return get_record().history().rbegin()->cause(); }
  bool is_rule_weakened() const { return get_record().configuration().is_site_loss_rule_active(); }
  std::string get_lease_holder() const {
    return world_.etcd.lease_holder == nullptr ? "" : world_.etcd.lease_holder->get_name();
  }
  consensus::ClusterView get_view(const std::string& monitor) {
    return dynamic_cast<SimulatedMonitor&>(*find_processes(monitor).at(0)).get_view();
  }

  // `target` is a process, a site, "monitors" or "all".
  std::vector<Process*> find_processes(const std::string& target) {
    std::vector<Process*> processes = get_cluster().get_processes();
    std::erase_if(processes, [&](const Process* process) {
      return target != "all" && target != process->get_name() && target != process->get_site() &&
             (target != "monitors" || !config_.find_monitor(process->get_name()));
    });
    return processes;
  }
  std::vector<SimulatedNode*> find_nodes(const std::string& target) {
    std::vector<SimulatedNode*> nodes;
    for (Process* process : find_processes(target)) {
      if (auto* node = dynamic_cast<SimulatedNode*>(process)) nodes.push_back(node);
    }
    return nodes;
  }
  // The hosts keep their boot pages, and so the nodes their tokens.
  void kill_processes(const std::string& target) {
    std::ranges::for_each(find_processes(target), &Process::kill);
  }
  // Both kill the processes and erase the boot pages. The second also loses unsynced writes.
  void reboot_hosts(const std::string& target) {
    kill_processes(target);
    std::ranges::for_each(find_nodes(target), &SimulatedNode::reboot);
  }
  void cut_power(const std::string& target) {
    kill_processes(target);
    std::ranges::for_each(find_nodes(target), &SimulatedNode::cut_power);
  }
  void attest(const std::string& target) {
    std::ranges::for_each(find_nodes(target), &SimulatedNode::attest);
  }
  void start_processes(const std::string& target) {
    std::ranges::for_each(find_processes(target), &Process::start);
  }
  void pause_processes(const std::string& target) {
    std::ranges::for_each(find_processes(target), &Process::pause);
  }
  void resume_processes(const std::string& target) {
    std::ranges::for_each(find_processes(target), &Process::resume);
  }

  // A `count` of -1 heals the cut.
  void add_one_way_cut(const std::string& source, const std::string& target, int count = 1) {
    for (const Process* sender : find_processes(source)) {
      for (const Process* receiver : find_processes(target))
        world_.network.add_cut(*sender, *receiver, count);
    }
  }
  void add_cut(const std::string& first, const std::string& second, int count = 1) {
    add_one_way_cut(first, second, count);
    add_one_way_cut(second, first, count);
  }

  // Drops every packet between each process of `target` and the other processes or etcd.
  void add_isolation(const std::string& target, int count = 1) {
    add_cut(target, "all", count);
    for (Process* process : find_processes(target)) {
      if (auto* monitor = dynamic_cast<SimulatedMonitor*>(process)) monitor->add_etcd_cut(count);
    }
  }
  // No peer sees a reset or a refusal. `add_isolation(target, -1)` must precede the next start.
  void cut_power_silently(const std::string& target) {
    add_isolation(target);
    cut_power(target);
  }
  // Applies to the direction from `source` to `target`. An empty `limit` removes the fault.
  void set_packet_limit(const std::string& source, const std::string& target, PacketLimit limit) {
    for (const Process* sender : find_processes(source)) {
      for (const Process* receiver : find_processes(target))
        world_.network.set_packet_limit(*sender, *receiver, limit);
    }
  }

  void run_for(Duration duration) { world_.scheduler.run_for(duration); }

  template <class Predicate>
  bool wait_until(Duration timeout, Predicate predicate) {
    const TimePoint deadline = world_.scheduler.get_time() + timeout;
    while (world_.scheduler.get_time() < deadline && !predicate()) run_for(5ms);
    return predicate();
  }

  // Waits for the confirmation of a write that is first sent after this call.
  bool wait_for_confirmation(Duration timeout) {
    const std::size_t first_id = get_cluster().get_write_count();
    const auto& answers = world_.ledger_oracle.get_answers();
    return wait_until(timeout, [&] { return answers.lower_bound(first_id) != answers.end(); });
  }
  bool wait_for_new_epoch(Duration timeout) {
    const std::uint64_t epoch = get_record().epoch();
    return wait_until(timeout, [&] { return get_record().epoch() > epoch; });
  }

  // The longest time in the next `duration` for which `primary` has uncommitted log and commits none.
  Duration measure_max_commit_gap(Duration duration, const std::string& primary = "main1") {
    Duration gap{};
    Duration max_gap{};
    const auto& storage = get_node(primary).get_storage();
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      const Lsn commit_lsn = storage.get_commit_lsn();
      const bool is_waiting = storage.get_end_lsn() > commit_lsn;
      run_for(1ms);
      gap = is_waiting && storage.get_commit_lsn() == commit_lsn ? gap + 1ms : Duration{};
      max_gap = std::max(max_gap, gap);
    }
    return max_gap;
  }

  World world_{GetParam()};
  config::Config& config_ = world_.scenario.config;

 private:
  std::optional<Cluster> cluster_;
};

}  // namespace sitelog::simulator
