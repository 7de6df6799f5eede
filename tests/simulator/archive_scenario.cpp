#include "simulator/archive_scenario.h"

#include <algorithm>

#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

// Long enough for every node to fail as the uploader, several times.
constexpr Duration kCatchUpTimeout = 180s;
constexpr Duration kOperatorInterval = 30s;

SimulatedNode* find_primary(const World& world, const Cluster& cluster) {
  const std::string& name = world.log_oracle.get_record().primary();
  return name.empty() || !cluster.get_node(name).is_open() ? nullptr : &cluster.get_node(name);
}

// A gap must begin with log whose last copy a fault has destroyed, or cover an object that never counted.
void check_gaps_were_destroyed(World& world, const consensus::ArchiveState& state) {
  for (const consensus::ArchiveGap& gap : state.gaps()) {
    const Lsn lsn{gap.begin_lsn()};
    archive::Locations stores;
    for (const archive::SiteLocation& location : world.archives.value().list_locations())
      stores.push_back(location.store);
    archive::ArchiveReader reader(stores,
                                  archive::make_branch(state, archive::find_branch_index(state, lsn)).id);
    const bool covers_uncounted_object = &gap != &state.gaps(0) && reader.read_header(lsn).has_value();
    // The byte after a destroyed node's log always counts as destroyed, so the check takes two.
    CHECK_INVARIANT(contains_range(world.destroyed_log, {lsn, lsn + 2}) || covers_uncounted_object,
                    "the archive has a gap at LSN {}, although no fault destroyed that log", lsn);
  }
}

}  // namespace

consensus::ArchiveStatus get_archive_status(const World& world, const Cluster& cluster) {
  const SimulatedNode* primary = find_primary(world, cluster);
  return primary == nullptr ? consensus::ArchiveStatus() : primary->get_replica().make_status().archive();
}

bool have_archives_caught_up(const World& world, const Cluster& cluster) {
  const consensus::ArchiveStatus status = get_archive_status(world, cluster);
  return status.archives_size() == 2 && !status.state().is_stopped() && status.problems().empty() &&
         std::ranges::all_of(status.state().archives(),
                             [&](const consensus::ArchiveEntry& entry) {
                               return entry.end().lsn() == status.state().archived_lsn() &&
                                      entry.end().lsn() != 0;
                             }) &&
         status.lag_ms() == 0;
}

void submit_archive_command(const World& world, const Cluster& cluster,
                            const consensus::ArchiveCommand& command) {
  if (SimulatedNode* primary = find_primary(world, cluster)) primary->submit_archive_command(command);
}

ArchiveScenario::ArchiveScenario(World& world, Cluster& cluster)
    : world_(world),
      cluster_(cluster),
      emptied_index_(world.random.draw_index(6)),
      has_stops_(world.random.draw_percent(20)) {
  ArchiveSites& sites =
      world.archives.emplace(std::array<std::string, 2>{"site0", "site1"}, world.log_oracle);
  if (has_stops_) sites.allow_unarchived_trims();
  schedule_fault();
}

void ArchiveScenario::schedule_fault() {
  world_.scheduler.schedule(world_.random.draw_duration(100ms, 3s), [this] {
    ArchiveSites& sites = world_.archives.value();
    Random& random = world_.random;
    for (std::size_t index = 0; index < 2; ++index) {
      const bool has_fault = world_.are_faults_enabled && random.draw_percent(30);
      sites.set_fault(index, static_cast<ArchiveSites::Fault>(has_fault ? 1 + random.draw_index(5) : 0));
    }
    if (!world_.are_faults_enabled) return;
    if (emptied_index_ < 2 && random.draw_percent(15)) sites.empty_location(emptied_index_);
    if (has_stops_ && random.draw_percent(40)) {
      consensus::ArchiveCommand command;
      command.set_is_stopped(random.draw_percent(50));
      submit_archive_command(world_, cluster_, command);
    }
    schedule_fault();
  });
}

void ArchiveScenario::check_archives() {
  world_.scheduler.run_for(6s);  // An uploader has then noticed an emptied location.
  // Only these, or the destruction of its last copy, can make log unreadable on every node before it is
  // archived.
  const bool may_skip_any_log = world_.statistics.damage_count != 0 || has_stops_;
  const bool may_skip = may_skip_any_log || !world_.destroyed_log.empty();
  for (Duration elapsed{}; !have_archives_caught_up(world_, cluster_); elapsed += 200ms) {
    const consensus::ArchiveStatus status = get_archive_status(world_, cluster_);
    CHECK_INVARIANT(elapsed < kCatchUpTimeout, "the archives did not catch up: {}",
                    status.ShortDebugString());
    consensus::ArchiveCommand command;
    if (status.state().is_stopped()) command.set_is_stopped(false);
    if (may_skip && (elapsed + 1s) % kOperatorInterval == 0s) command.set_skips_unreadable_log(true);
    if (command.body_case() != consensus::ArchiveCommand::BODY_NOT_SET)
      submit_archive_command(world_, cluster_, command);
    world_.scheduler.run_for(200ms);
  }
  const consensus::ArchiveState state = get_archive_status(world_, cluster_).state();
  world_.archives.value().check_locations(state);
  if (!may_skip_any_log) check_gaps_were_destroyed(world_, state);
}

}  // namespace sitelog::simulator
