#include "monitor/etcd_records.h"

#include <thread>
#include <tuple>

#include "consensus/record/feature_level.h"
#include "consensus/record/record.h"
#include "net/tls/tls.h"

namespace sitelog::monitor {
namespace {

constexpr std::chrono::seconds kAdminRetryDuration{5};  // Longer than an etcd leader election.
constexpr std::chrono::milliseconds kRetryInterval{100};
constexpr int kMaxCreateAttemptCount = 5;

}  // namespace

EtcdRecords::EtcdRecords(const config::Config& config, const config::ProcessConfig& monitor)
    : client_(config, monitor),
      record_{.key = get_record_key(config.etcd)},
      observations_{.key = config.etcd.key_prefix + "/observations"} {}

EtcdRecords::EtcdRecords(const config::Config& config)
    : EtcdRecords(config, {.name = std::string(net::kAdminName)}) {
  retry_duration_ = kAdminRetryDuration;
}

Result<> EtcdRecords::read_entries(consensus::ReadOrder order, EtcdClient::AbsenceProof proof) {
  const TimePoint deadline = std::chrono::steady_clock::now() + retry_duration_;
  while (true) {
    auto result = client_.read_keys({record_.key, observations_.key}, order, proof);
    if (result) {
      record_.expected = std::move(result->entries[0]);
      observations_.expected = std::move(result->entries[1]);
      return {};
    }
    if (std::chrono::steady_clock::now() >= deadline) return tl::unexpected(result.error());
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Result<consensus::EtcdSnapshot> EtcdRecords::read_snapshot(consensus::ReadOrder order) {
  if (const auto result = read_entries(order, EtcdClient::AbsenceProof::kMajority); !result)
    return tl::unexpected(result.error());
  consensus::EtcdSnapshot snapshot{.record_revision = record_.expected.revision,
                                   .observations_revision = observations_.expected.revision};
  if (snapshot.record_revision != 0 && !snapshot.record.emplace().ParseFromString(record_.expected.value)) {
    return make_error("etcd key {} is not a cluster record", record_.key);
  }
  if (snapshot.record) SITELOG_RETURN_IF_ERROR(consensus::check_record_level(*snapshot.record));
  // The monitor reports an unknown format itself, as a fault that no retry ends.
  if (snapshot.record) std::ignore = consensus::upgrade_record(*snapshot.record);
  if (!snapshot.observations.ParseFromString(observations_.expected.value)) {
    return make_error("etcd key {} is malformed", observations_.key);
  }
  return snapshot;
}

EtcdRecords::WriteResult EtcdRecords::write_entry(EtcdCondition& entry, std::string value,
                                                  std::int64_t expected_revision) {
  if (expected_revision != entry.expected.revision) return std::optional<std::int64_t>();
  WriteResult result = client_.compare_and_put(entry, {{entry.key, value}});
  if (result && *result) entry.expected = {.value = std::move(value), .revision = **result};
  return result;
}

EtcdRecords::WriteResult EtcdRecords::write_record(const consensus::ClusterRecord& record,
                                                   std::int64_t expected_revision) {
  return write_entry(record_, record.SerializeAsString(), expected_revision);
}

EtcdRecords::WriteResult EtcdRecords::write_observations(const consensus::Observations& observations,
                                                         std::int64_t expected_revision) {
  return write_entry(observations_, observations.SerializeAsString(), expected_revision);
}

EtcdRecords::WriteResult EtcdRecords::replace_contents(const consensus::ClusterRecord& record) {
  return client_.compare_and_put(record_,
                                 {{record_.key, record.SerializeAsString()}, {observations_.key, ""}});
}

// The random cluster id tells whether an attempt with an unknown outcome created the record.
Result<bool> EtcdRecords::create_record(const consensus::ClusterRecord& record) {
  for (int attempt_count = 1;; ++attempt_count) {
    const auto snapshot = read_snapshot();
    if (!snapshot) return tl::unexpected(snapshot.error());
    if (snapshot->record) return snapshot->record->cluster_id() == record.cluster_id();
    const WriteResult result = replace_contents(record);
    if (result && *result) return true;
    if (!result && attempt_count >= kMaxCreateAttemptCount) return tl::unexpected(result.error());
  }
}

Result<consensus::ClusterRecord> EtcdRecords::begin_overwrite() {
  SITELOG_RETURN_IF_ERROR(read_entries(consensus::ReadOrder::kLogged, EtcdClient::AbsenceProof::kAllRunning));
  consensus::ClusterRecord record;
  if (!record.ParseFromString(record_.expected.value)) record.Clear();
  return record;
}

Result<> EtcdRecords::overwrite_contents(const consensus::ClusterRecord& record) {
  if (consensus::ClusterRecord stored;
      record_.expected.revision != 0 && stored.ParseFromString(record_.expected.value)) {
    if (stored.cluster_id() != record.cluster_id()) {
      return make_error(ErrorCode::kIdentityMismatch,
                        "etcd key {} holds the record of cluster {:016x}, but the nodes belong to cluster "
                        "{:016x}, so nothing was written; give them another etcd.key_prefix",
                        record_.key, stored.cluster_id(), record.cluster_id());
    }
    if (stored.format_version() > record.format_version()) {
      return make_error(ErrorCode::kUnsupportedVersion, "etcd key {} has format_version={}, expected {}",
                        record_.key, stored.format_version(), record.format_version());
    }
  }
  const WriteResult result = replace_contents(record);
  if (!result) return make_error("the record may or may not have been written: {}", result.error().message);
  if (!*result) return make_error("etcd key {} changed meanwhile, so nothing was written", record_.key);
  return {};
}

}  // namespace sitelog::monitor
