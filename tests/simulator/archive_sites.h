#pragma once

#include <array>
#include <memory>

#include "archive/state/archive_state.h"
#include "archive/upload/location_driver.h"
#include "support/faulty_object_store.h"

namespace sitelog::simulator {

class LogOracle;

// The locations of the archive, and the oracle that checks their contents. A violation ends the process.
class ArchiveSites {
 public:
  using Fault = test_support::FaultyObjectStore::Fault;

  // `oracle` must outlive this object.
  ArchiveSites(const std::array<std::string, 2>& sites, const LogOracle& oracle);

  std::vector<archive::SiteLocation> list_locations() const;
  test_support::FaultyObjectStore& get_store(std::size_t index) { return *sites_.at(index).store; }
  void set_fault(std::size_t index, Fault fault);
  void empty_location(std::size_t index);
  // After this, a trim may leave log out of the archives, or out of one of them.
  void allow_unarchived_trims() { checks_trims_ = false; }

  // Checks that each location that was never emptied holds the `segment` that a node has removed.
  void check_trim(const store::Database& database, LsnRange segment);
  // Checks that each location alone holds an unbroken chain of the history's frames up to its end in `state`.
  void check_locations(const archive::ArchiveState& state);
  // Checks the frames of `range` in one location, and returns the last object's chain hash.
  archive::Sha256 check_range(std::size_t index, const archive::ArchiveState& state, LsnRange range,
                              std::optional<archive::Sha256> previous_chain = {});

 private:
  struct Site {
    std::string name;
    std::shared_ptr<test_support::FaultyObjectStore> store;
    Fault fault = Fault::kNone;
    bool was_emptied = false;
  };

  const LogOracle& oracle_;
  std::vector<Site> sites_;
  bool checks_trims_ = true;
};

}  // namespace sitelog::simulator
