#include "simulator/archive_sites.h"

#include "simulator/log_oracle.h"
#include "simulator/violation.h"

namespace sitelog::simulator {

ArchiveSites::ArchiveSites(const std::array<std::string, 2>& sites, const LogOracle& oracle)
    : oracle_(oracle) {
  for (const std::string& site : sites)
    sites_.push_back(
        {site, std::make_shared<test_support::FaultyObjectStore>(fmt::format("memory://{}/", site))});
}

std::vector<archive::SiteLocation> ArchiveSites::list_locations() const {
  std::vector<archive::SiteLocation> locations;
  for (const Site& site : sites_) locations.push_back({site.name, site.store});
  return locations;
}

void ArchiveSites::set_fault(std::size_t index, Fault fault) {
  sites_.at(index).fault = fault;
  get_store(index).set_fault(fault);
}

void ArchiveSites::empty_location(std::size_t index) {
  sites_.at(index).was_emptied = true;
  for (const auto& [name, bytes] : get_store(index).copy_objects()) get_store(index).remove_object(name);
}

void ArchiveSites::check_trim(const store::Database& database, LsnRange segment) {
  if (!checks_trims_) return;
  const std::optional<archive::ArchiveState> state =
      get_or_throw(archive::read_archive_state(database)).state;
  CHECK_INVARIANT(state.has_value(), "LSN {} was trimmed before the first trim record", segment.begin);
  for (const LsnRange range : intersect_ranges(archive::list_object_ranges(*state), {segment})) {
    for (std::size_t index = 0; index < sites_.size(); ++index) {
      if (!sites_[index].was_emptied) check_range(index, *state, range);
    }
  }
}

void ArchiveSites::check_locations(const archive::ArchiveState& state) {
  for (std::size_t index = 0; index < sites_.size(); ++index) {
    const archive::ArchivePoint& end = archive::find_entry(state, sites_[index].name)->end();
    archive::Sha256 chain{};
    Lsn checked_lsn;
    for (const LsnRange range : archive::list_object_ranges(state, Lsn{end.lsn()})) {
      for (const consensus::ArchiveGap& gap : state.gaps()) {
        if (checked_lsn < Lsn{gap.end_lsn()} && Lsn{gap.end_lsn()} <= range.begin && !gap.end_chain().empty())
          chain = archive::decode_chain(gap.end_chain());
      }
      chain = check_range(index, state, range, chain);
      checked_lsn = range.end;
    }
    CHECK_INVARIANT(chain == archive::decode_chain(end.chain()),
                    "the chain of {} differs from the logged one", sites_[index].name);
  }
}

archive::Sha256 ArchiveSites::check_range(std::size_t index, const archive::ArchiveState& state,
                                          LsnRange range, std::optional<archive::Sha256> previous_chain) {
  const Site& site = sites_.at(index);
  site.store->set_fault(Fault::kNone);
  for (Lsn lsn = range.begin; lsn < range.end;) {
    archive::ArchiveReader reader({site.store},
                                  archive::make_branch(state, archive::find_branch_index(state, lsn)).id);
    const Result<archive::LogObject> object = reader.read_object(lsn);
    CHECK_INVARIANT(object.has_value(), "the archive of {} lacks LSN {}: {}", site.name, lsn,
                    object.error().message);
    CHECK_INVARIANT(previous_chain.value_or(object->header.previous_chain) == object->header.previous_chain,
                    "the chain of {} is broken at LSN {}", site.name, lsn);
    for (const log::Frame& frame : object->frames) {
      // The node can be on a history that a forced promotion has discarded since.
      CHECK_INVARIANT(frame.get_epoch() == oracle_.get_history().get_epoch_at(frame.get_lsn()) ||
                          !archive::is_on_branch(state, oracle_.get_record()),
                      "the archive of {} has a void frame at LSN {}", site.name, frame.get_lsn());
    }
    previous_chain = object->header.compute_chain();
    lsn = object->header.end_lsn;
  }
  site.store->set_fault(site.fault);
  return previous_chain.value();
}

}  // namespace sitelog::simulator
