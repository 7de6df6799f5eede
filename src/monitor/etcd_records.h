#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "consensus/recovery/monitor_host.h"
#include "monitor/etcd_client.h"

namespace sitelog::monitor {

// The cluster record and the observations in etcd. Every call blocks. Not thread-safe.
class EtcdRecords {
 public:
  // The key's new revision, or nullopt if the key has changed. After an error the outcome is unknown.
  using WriteResult = Result<std::optional<std::int64_t>>;

  // For a monitor: a read that fails is not repeated.
  EtcdRecords(const config::Config& config, const config::ProcessConfig& monitor);
  // For an administrative command: uses the certificate "admin", and retries a read for a few seconds.
  explicit EtcdRecords(const config::Config& config);

  Result<consensus::EtcdSnapshot> read_snapshot(consensus::ReadOrder order = consensus::ReadOrder::kLogged);

  // Compare-and-swap. `expected_revision` must come from this object's last read or write of that key.
  WriteResult write_record(const consensus::ClusterRecord& record, std::int64_t expected_revision);
  WriteResult write_observations(const consensus::Observations& observations, std::int64_t expected_revision);

  // For `sitelog init`. Returns false, and changes nothing, if another cluster's record exists.
  Result<bool> create_record(const consensus::ClusterRecord& record);

  // For `sitelog store rebuild`. Call begin_overwrite before collecting the nodes' states; it returns the
  // stored record, or an empty one if that is absent or malformed. overwrite_contents fails if the record has
  // changed since, or is that of another cluster.
  Result<consensus::ClusterRecord> begin_overwrite();
  Result<> overwrite_contents(const consensus::ClusterRecord& record);

 private:
  Result<> read_entries(consensus::ReadOrder order, EtcdClient::AbsenceProof proof);
  WriteResult write_entry(EtcdCondition& entry, std::string value, std::int64_t expected_revision);
  WriteResult replace_contents(const consensus::ClusterRecord& record);  // Also clears the observations.

  EtcdClient client_;
  Duration retry_duration_{};
  // Each key, as it was last read or written.
  EtcdCondition record_;
  EtcdCondition observations_;
};

}  // namespace sitelog::monitor
