#pragma once

#include <random>

#include "archive/upload/uploader.h"

namespace sitelog::archive {

struct SiteLocation {
  std::string site;
  std::shared_ptr<ObjectStore> store;
};

// One node's work for one [[archive]] table: it watches the location's id, and runs the Uploader while the
// trim record names this node. It runs on the host's thread.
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
  void set_checkpoint_time_ms(std::int64_t time_ms) { checkpoint_time_ms_ = time_ms; }

 private:
  void start_probe();

  replication::CopyHost& host_;
  const SiteLocation location_;
  Uploader uploader_;
  std::mt19937_64 random_;
  std::string location_id_;
  std::string access_error_;
  bool is_assigned_ = false;
  bool is_id_current_ = false;  // `location_id_` was read during this assignment.
  bool is_probing_ = false;
  TimePoint probe_time_;
  std::int64_t checkpoint_time_ms_ = 0;
};

}  // namespace sitelog::archive
