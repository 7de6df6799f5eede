#include "simulator/scenario.h"

#include <array>

namespace sitelog::simulator {
namespace {

std::string make_random_clause(Random& random, const std::vector<rule::Member>& members) {
  const std::array<std::string, 6> counts{"ANY 1", "ANY 1", "ANY 2", "MAJORITY", "ALL", "ANY 2 SITES"};
  const std::string first_name = random.pick(members).name;
  const std::string second_name = random.pick(members).name;
  const std::array<std::string, 7> groups{"standbys",
                                          "standbys",
                                          "remote",
                                          "remote",
                                          "local",
                                          fmt::format("site({})", random.pick(members).site),
                                          fmt::format("({}, {})", first_name, second_name)};
  const std::array<std::string, 6> levels{"", "", "", "", " AT flushed", " AT replayed"};
  const std::string& count = random.pick(counts);
  const std::string& group = random.pick(groups);
  return fmt::format("{} OF {}{}", count, group, random.pick(levels));
}

void add_processes(Random& random, Scenario& scenario) {
  std::vector<std::size_t> site_sizes{4, 2};
  if (random.draw_percent(60)) {
    site_sizes.resize(2 + random.draw_index(2));
    for (std::size_t& size : site_sizes) size = 1 + random.draw_index(3);
    site_sizes.front() = std::max<std::size_t>(site_sizes.front(), 2);
  }
  const bool has_mixed_levels = random.draw_percent(50);
  const auto add_node = [&](std::size_t site_index) {
    config::NodeConfig& node = scenario.config.nodes.emplace_back();
    node.site = fmt::format("site{}", site_index);
    node.name = node.client_address = fmt::format("node{}", scenario.config.nodes.size() - 1);
    node.priority = static_cast<int>(random.draw_index(3));
    if (has_mixed_levels) node.ack_level = make_random_ack_level(random);
  };
  for (std::size_t site_index = 0; site_index < site_sizes.size(); ++site_index) {
    for (std::size_t count = 0; count < site_sizes[site_index]; ++count) add_node(site_index);
  }
  scenario.initial_member_count = scenario.config.nodes.size();
  if (random.draw_percent(25)) add_node(random.draw_index(site_sizes.size()));

  const bool has_witness = random.draw_percent(70);
  for (const std::size_t site_index : {0, 1, has_witness ? 9 : 1}) {
    config::ProcessConfig& monitor = scenario.config.monitors.emplace_back();
    monitor.name = fmt::format("monitor{}", scenario.config.monitors.size() - 1);
    monitor.site = fmt::format("site{}", site_index);
  }
}

void choose_sizes(Random& random, Scenario& scenario) {
  config::ReplicationConfig& replication = scenario.config.replication;
  replication.window_bytes = kKiB << (1 + random.draw_index(4));
  replication.max_uncommitted_bytes = replication.window_bytes;
  replication.max_voter_lag_bytes = replication.window_bytes * 4;
  replication.max_spare_lag_bytes = replication.window_bytes * 2;
  replication.max_replay_lag_bytes = replication.window_bytes * 8;
  replication.catch_up_rate = 256 * kKiB;
  replication.guaranteed_rate = 16 * kKiB;

  scenario.storage.directory = "/data";
  scenario.storage.log = {.segment_bytes = 4 * kKiB << random.draw_index(3),
                          .max_write_bytes = 4 * kKiB << random.draw_index(2),
                          .cache_bytes = kKiB << random.draw_index(5)};
  scenario.storage.database = {
      .tail_bytes = 256 * kKiB, .apply_batch_bytes = kKiB, .keep_payloads_in_log = random.draw_percent(50)};
  scenario.config.storage.segment_bytes = scenario.storage.log.segment_bytes;
  scenario.checkpoint_bytes =
      random.draw_percent(15) ? 640 * kKiB : 8 * kKiB;  // The files of the first resume.
  scenario.retained_log_bytes = random.draw_percent(30) ? 16 * kKiB : kGiB;
}

}  // namespace

AckLevel make_random_ack_level(Random& random) { return static_cast<AckLevel>(random.draw_index(3)); }

std::string make_random_rule(Random& random, const std::vector<rule::Member>& members) {
  while (true) {
    std::string text{config::kDefaultRule};
    if (random.draw_percent(60)) {
      text = make_random_clause(random, members);
      for (std::size_t count = random.draw_index(3); count > 0; --count) {
        text += random.draw_percent(65) ? " AND " : " OR ";
        text += make_random_clause(random, members);
      }
    }
    if (rule::Rule::parse(text, members)) return text;
  }
}

Scenario make_scenario(Random& random) {
  Scenario scenario;
  add_processes(random, scenario);
  choose_sizes(random, scenario);

  config::Config& config = scenario.config;
  std::vector<rule::Member> members = config.get_rule_members();
  members.resize(scenario.initial_member_count);
  config.rule = make_random_rule(random, members);
  if (random.draw_percent(40)) config.site_loss_rule = "ANY 1 OF standbys";
  config.preferred_site = "site0";
  config.timeouts.failure_timeout = random.draw_percent(25) ? 5s : 1200ms;
  config.timeouts.site_loss_timeout = 2 * config.timeouts.failure_timeout;

  scenario.fault_duration = random.draw_duration(8s, 25s);
  scenario.mean_fault_interval = 150ms * (1 << random.draw_index(4));
  scenario.mean_request_interval = 10ms * (1 << random.draw_index(3));
  scenario.message_fault_percent = random.draw_percent(60) ? 1U << random.draw_index(4) : 0;
  scenario.trigger_percent = 10 * static_cast<unsigned>(random.draw_index(5));
  scenario.has_competing_monitors = random.draw_percent(30);
  using enum Scenario::Hazard;
  const std::array hazards{kNone,     kNone,     kDamage,   kDamage,          kDiskLoss,
                           kDiskLoss, kDiskLoss, kDiskLoss, kForcedPromotion, kEtcdLoss};
  scenario.hazard = random.pick(hazards);
  scenario.wipes_reporters = scenario.hazard == kDiskLoss && random.draw_percent(25);
  if (random.draw_percent(30)) scenario.payload_retention_bytes = 8 * kKiB << random.draw_index(3);
  // A site is lost only while the other processes keep running.
  if (!config.site_loss_rule.empty() && random.draw_percent(40)) scenario.mean_fault_interval = 2500ms;
  // Production prewrites only while the writes are small.
  if (random.draw_percent(25)) scenario.storage.log.prewrite_bytes = 0;
  config.storage.assume_no_rollback = scenario.hazard != kDiskLoss && random.draw_percent(15);
  return scenario;
}

}  // namespace sitelog::simulator
