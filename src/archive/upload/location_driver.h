#pragma once

#include <random>

#include "archive/upload/uploader.h"

namespace sitelog::archive {

// One node's work for one [[archive]] table: it watches the location's id and new objects, and runs the
// Uploader while the trim record names this node. It runs on the host's thread.
class LocationDriver {
 public:
  // The references must outlive the driver. `seed` is random.
  LocationDriver(replication::CopyHost& host, const log::Log& log, SiteLocation location,
                 Locations fill_locations, std::uint64_t seed)
      : host_(host),
        location_(std::move(location)),
        uploader_(host, log, location_.store, std::move(fill_locations)),
        random_(seed) {}

  // `source` is null while this node must not upload to any location.
  void update(const std::string& node_name, const Uploader::Source* source);
  consensus::LocationReport make_report() const;

  const SiteLocation& get_location() const { return location_; }
  const Uploader& get_uploader() const { return uploader_; }
  bool is_reachable() const { return access_error_.empty(); }
  const std::string& get_location_id() const { return location_id_; }  // As this node has last read it.

 private:
  // The location lacks an object that was counted under a trim record of `generation`.
  struct Rewind {
    std::uint64_t generation = 0;
    ArchivePoint end;
  };
  struct ProbeResult {
    std::string location_id;
    std::optional<Rewind> rewind;
    std::optional<Lsn> checked_lsn;
  };

  // Blocks. `entry` has the end that counts, and the objects from `checked_lsn` on must exist.
  static Result<ProbeResult> probe_objects(ObjectStore& store, const ArchiveState& state,
                                           const ArchiveEntry& entry, Lsn checked_lsn);

  // `state` is null unless this node is the uploader.
  void start_probe(std::shared_ptr<const ArchiveState> state);

  replication::CopyHost& host_;
  const SiteLocation location_;
  Uploader uploader_;
  std::mt19937_64 random_;
  std::string location_id_;
  std::string access_error_;
  bool is_assigned_ = false;
  bool is_id_current_ = false;    // `location_id_` was read during this assignment.
  std::optional<Rewind> rewind_;  // Nothing is uploaded until the primary has logged it.
  bool is_probing_ = false;
  TimePoint probe_time_;
  std::optional<Lsn> checked_lsn_;  // The probes of this assignment have found every object up to it.
};

}  // namespace sitelog::archive
