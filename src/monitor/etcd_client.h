// A blocking client for etcd 3.4's JSON gateway.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"
#include "consensus/recovery/monitor_host.h"
#include "monitor/hedged_caller.h"

namespace sitelog::monitor {

struct EtcdEntry {
  std::string value;
  std::int64_t revision = 0;  // Of the last modification; 0 if the key is absent.
  std::int64_t lease_id = 0;
};

struct EtcdReadResult {
  std::vector<EtcdEntry> entries;  // One for each key, in order.
  std::int64_t store_revision = 0;
  std::string etcd_cluster_id;
};

struct EtcdMember {
  std::string id;
  std::string name;  // Empty until it has started.
  std::vector<std::string> client_urls;
};

struct EtcdMemberList {
  std::string responder_id;
  std::vector<EtcdMember> voters;
};

struct EtcdCondition {
  std::string key;
  // Both its revision and its value must match: a rebuilt etcd reuses revision numbers.
  EtcdEntry expected;
};

struct EtcdPut {
  std::string key;
  std::string value;
  std::int64_t lease_id = 0;
};

inline std::string get_record_key(const config::EtcdConfig& config) { return config.key_prefix + "/record"; }

// A reinstalled host can run an empty etcd of its own at a member's address. So an endpoint is trusted only
// if it has the cluster record, or if enough endpoints of one etcd agree that there is none. Not thread-safe.
class EtcdClient {
 public:
  enum class AbsenceProof : std::uint8_t {
    kMajority,    // Of the configured endpoints.
    kAllRunning,  // Also enough: every endpoint that accepts connections. For an operator's rebuild.
  };

  // `self` supplies the routes and the name of the client certificate. Does not connect.
  EtcdClient(const config::Config& config, const config::ProcessConfig& self);

  // Atomic across the keys. Either order needs a majority of etcd's members.
  Result<EtcdReadResult> read_keys(const std::vector<std::string>& keys,
                                   consensus::ReadOrder order = consensus::ReadOrder::kMayBeStale,
                                   AbsenceProof proof = AbsenceProof::kMajority);

  // Applies all `puts` if `condition` holds. Returns their revision, or nullopt if it does not hold.
  // After an error the outcome is unknown, and the write can still be applied later. Several members may get
  // the request, so it is applied at most once only if `puts` includes `condition.key`.
  Result<std::optional<std::int64_t>> compare_and_put(const EtcdCondition& condition,
                                                      const std::vector<EtcdPut>& puts);

  Result<std::int64_t> grant_lease(std::chrono::seconds time_to_live);
  // Returns false if the lease has expired.
  Result<bool> renew_lease(std::int64_t lease_id);
  // Deletes the lease's keys.
  Result<> revoke_lease(std::int64_t lease_id);
  // Discards the history before `revision`, for every key in etcd.
  Result<> compact_history(std::int64_t revision);
  // Returns why etcd refuses every write, or an empty string if it has raised no alarm.
  Result<std::string> read_alarm();
  Result<EtcdMemberList> list_members();

 private:
  // Reads, unless the last call identified the trusted etcd.
  Result<> identify_cluster();
  // Passes each response of the trusted etcd to `accept`, which returns false for Verdict::kRejected.
  // Returns false if the request was rejected.
  Result<bool> call_trusted_cluster(const std::string& path, const nlohmann::json& request,
                                    HedgedCaller::Mode mode,
                                    const std::function<bool(const nlohmann::json&)>& accept);

  const std::string record_key_;
  HedgedCaller caller_;
  // As of the last read. The id is cleared whenever the preferred endpoint may have been replaced.
  std::string trusted_cluster_id_;
  bool has_record_ = false;
};

}  // namespace sitelog::monitor
