#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "monitor/etcd_client.h"
#include "protocol/monitor_host.h"

namespace sitelog::monitor {

// The cluster record and the observations in etcd. Every call blocks. Not thread-safe.
class EtcdRecords {
 public:
  // The key's new revision, or nullopt if the key has changed. After an error the outcome is unknown.
  using WriteResult = Result<std::optional<std::int64_t>>;

  // For a monitor: a read tries each endpoint once.
  EtcdRecords(const config::Config& config, const config::ProcessConfig& monitor);
  // For an administrative command: uses the certificate "admin", and retries a read for a few seconds.
  explicit EtcdRecords(const config::Config& config);

  Result<protocol::EtcdSnapshot> read_snapshot(protocol::ReadOrder order = protocol::ReadOrder::kLogged);

  // Compare-and-swap. `expected_revision` must come from this object's last read or write of that key.
  WriteResult write_record(const protocol::ClusterRecord& record, std::int64_t expected_revision);
  WriteResult write_observations(const protocol::Observations& observations, std::int64_t expected_revision);

  // For `sitelog init`. Returns false, and changes nothing, if another cluster's record exists.
  Result<bool> create_record(const protocol::ClusterRecord& record);

  // For `sitelog store rebuild`. Call begin_overwrite before collecting the nodes' states; it succeeds even
  // if etcd's contents are malformed. overwrite_contents fails if the record has changed since.
  Result<> begin_overwrite();
  Result<> overwrite_contents(const protocol::ClusterRecord& record,
                              const protocol::Observations& observations);

 private:
  Result<> read_entries(protocol::ReadOrder order);
  WriteResult write_entry(EtcdCondition& entry, std::string value, std::int64_t expected_revision);
  WriteResult write_both(const protocol::ClusterRecord& record, const protocol::Observations& observations);

  EtcdClient client_;
  Duration retry_duration_{};
  // Each key, as it was last read or written.
  EtcdCondition record_;
  EtcdCondition observations_;
};

}  // namespace sitelog::monitor
