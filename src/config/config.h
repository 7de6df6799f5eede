// The cluster's TOML file, parsed. docs/configuration.md describes each key.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "rule/rule.h"

namespace sitelog::config {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

inline constexpr std::string_view kDefaultRule = "ANY 2 OF standbys AND ANY 1 OF remote";
inline constexpr std::string_view kGatewayName = "gateway";
inline constexpr int kMaxPriority = 1000;

// Addresses are "host:port" strings. A process listens on the addresses that it advertises.
struct ProcessConfig {
  std::string name;
  std::string site;
  std::string peer_address;    // Replication, control messages and administrative calls.
  std::string client_address;  // RESP; Sentinel discovery on a monitor.
  std::string http_address;    // Metrics and health; empty disables them.
  // Maps an advertised address to the address that this process dials instead (NAT, the link emulator).
  std::map<std::string, std::string, std::less<>> routes;

  const std::string& resolve_route(const std::string& address) const {
    const auto route = routes.find(address);
    return route == routes.end() ? address : route->second;
  }
};

struct NodeConfig : ProcessConfig {
  std::filesystem::path data_directory;
  std::filesystem::path runtime_directory;  // Empty selects the default of get_runtime_directory.
  AckLevel ack_level = AckLevel::kFlushed;
  int priority = 0;  // Among otherwise equal candidates, the highest becomes primary.
};

struct EtcdConfig {
  std::vector<std::string> endpoints;  // "host:port" of each member's client listener.
  std::string key_prefix = "/sitelog";
  std::uint64_t max_request_bytes = 1536 * kKiB;  // etcd's own --max-request-bytes.
};

struct TimeoutConfig {
  Duration heartbeat_interval = 100ms;
  Duration silence_timeout = 300ms;
  Duration failure_timeout = 5s;
  Duration site_loss_timeout = 10s;
  Duration commit_timeout = 10s;
  Duration read_timeout = 1s;
  // A write that has waited this long for its prefetch or for the executor gets BUSY. No key of the file sets
  // it.
  Duration max_queue_delay = 500ms;

  bool has_fast_failover() const { return silence_timeout < failure_timeout; }
};

struct ReplicationConfig {
  // Log that a node may hold, or have requested, beyond its flushed LSN.
  std::uint64_t window_bytes = 32 * kMiB;
  // Log that the primary may hold beyond its commit LSN.
  std::uint64_t max_uncommitted_bytes = 32 * kMiB;
  // A standby that lags by more fetches from a peer in its site and stops being a voter.
  std::uint64_t max_voter_lag_bytes = 256 * kMiB;
  // A catch-up that commits are not waiting for takes at most this many bytes per second, and fewer while it
  // would add more than `max_catch_up_delay` to their latency.
  std::uint64_t catch_up_rate = 600 * kMiB;
  Duration max_catch_up_delay = 1ms;
  // Flow control limits the log to `guaranteed_rate` bytes per second while the spare standby lags by more
  // than `max_spare_lag_bytes`, or the best remote standby's replay by more than `max_replay_lag_bytes`.
  bool flow_control = true;
  std::uint64_t guaranteed_rate = 100 * kMiB;
  std::uint64_t max_spare_lag_bytes = 128 * kMiB;
  std::uint64_t max_replay_lag_bytes = 1 * kGiB;
  // The most time that a node leaves between flushes while commits wait for slower members anyway.
  Duration max_flush_interval = 2ms;
  // For messages and the first flows. Empty selects BBR if the kernel permits it, and otherwise its default.
  std::string congestion_control;
  // LZ4 between sites: a third of the bytes for XML payloads, and no gain for random ones. Off because it
  // adds about 0.2 cores to the thread that commits, and under TLS reveals how well payloads compress. Turn
  // it on if payloads are text and the link is the limit. See journal/decisions/link-bandwidth.md.
  bool compression = false;
  // If false, the monitors only report a primary that is alive but delays commits.
  bool replace_slow_primary = true;
};

enum class PayloadStorage : std::uint8_t { kBlob, kLog };

struct StorageConfig {
  // kBlob lets a node delete old segments, and puts the payloads into store checkpoints. It is off because it
  // writes each payload twice and costs about 17 us of CPU per transfer on each node. Turn it on if the log's
  // volume must stay small and the store's is large. See journal/decisions/payload-storage.md.
  PayloadStorage payload_storage = PayloadStorage::kLog;
  std::optional<Duration> payload_retention;  // Unset keeps payloads forever.
  std::uint64_t segment_bytes = 64 * kMiB;
  std::uint64_t min_log_bytes = 1 * kGiB;     // Kept for LOG.READ even when every member has it.
  std::uint64_t max_log_bytes = 64 * kGiB;    // Cap on the log that is kept for an absent member.
  std::uint64_t local_log_bytes = 16 * kGiB;  // Archived log that is kept. It replaces `min_log_bytes`.
  Duration archive_checkpoint_interval = std::chrono::hours(6);
  std::uint64_t min_free_bytes = 512 * kMiB;  // With less free disk space, a node accepts no more log.
  // The account table, caches, write buffers and the tail together. Unset is "auto": see
  // node/storage/storage_options.h.
  std::optional<std::uint64_t> memory_bytes;
  // The log that a start after a crash may have to replay. A larger value rewrites the store less often.
  std::uint64_t max_replay_bytes = 4 * kGiB;
  std::uint64_t scrub_rate =
      16 * kMiB;  // Bytes of log that are verified per second; 0 disables the scrubber.
  Duration scrub_interval = std::chrono::hours(24);  // The least time between the starts of two passes.
  // Reads the store with O_DIRECT, which halves the bytes of a cache miss. Off because spare RAM then caches
  // nothing. Turn it on when the rows in use far exceed RAM (journal/decisions/cold-reads.md).
  bool direct_reads = false;
  // Attests permanently, so that no recovery waits for `sitelog attest`. Off because a disk that is restored
  // or cloned can then cost confirmed writes. Turn it on if this host's disks have no snapshots. See
  // journal/decisions/boot-page.md.
  bool assume_no_rollback = false;
};

// See archive::LocationOptions.
struct ArchiveConfig {
  std::string site;
  std::string url;
  std::filesystem::path credentials_file;
  std::filesystem::path ca_file;
};

struct ClientConfig {
  unsigned io_thread_count = 0;  // 0 selects it from the usable cores.
  // Each thread loads the keys of up to four writes at once, so this bounds the reads in the disk's queue.
  // Raise it if the disk is not saturated while writes wait for reads. See journal/decisions/cold-reads.md.
  unsigned prefetch_thread_count = 32;
  unsigned max_connection_count = 16384;
  // The least time between two frames that are not full. It bounds the sends, flushes and acknowledgements
  // per second, and adds half its length to the mean latency. At 40,000/s, 250us saves 0.2 cores on the
  // primary. Off because it costs 0.15 ms; turn it on if cores are scarce. See
  // journal/decisions/client-path.md.
  Duration frame_interval{};
};

// Certificates are `<directory>/<process name>.crt` and `.key`, signed by `<directory>/ca.crt`.
// Administrative commands use the name "admin".
struct TlsConfig {
  std::filesystem::path directory;
};

// Each role includes the ones before it, except that only kDiscover may open a gateway's links.
enum class Role : std::uint8_t { kDiscover, kRead, kWrite, kAdmin };

struct GatewayConfig {
  // The addresses under which clients dial the gateways, for the certificate "gateway" that they share.
  std::vector<std::string> addresses;
  Duration hold_timeout = 30s;                 // How long a request waits for a node that can serve it.
  unsigned thread_count = 0;                   // 0 selects it from the usable cores.
  std::uint64_t max_request_bytes = 1 * kGiB;  // The memory of all requests without a reply.
  unsigned max_connection_count = 65536;
};

struct UserConfig {
  std::string name;
  Role role = Role::kRead;
  std::filesystem::path password_file;
};

struct Config {
  // `sitelog init` copies the rules and the members into the cluster record, which then decides.
  std::string rule{kDefaultRule};
  std::string site_loss_rule;  // Empty never weakens the rule.
  std::string preferred_site;  // Defaults to the first node's site.
  std::vector<NodeConfig> nodes;
  std::vector<ProcessConfig> monitors;
  EtcdConfig etcd;
  TimeoutConfig timeouts;
  ReplicationConfig replication;
  StorageConfig storage;
  std::vector<ArchiveConfig> archives;  // At most one for each site.
  ClientConfig clients;
  std::optional<GatewayConfig> gateway;
  std::optional<TlsConfig> tls;
  std::vector<UserConfig> users;
  bool insecure = false;  // Permits non-loopback addresses without TLS and authentication.

  Result<const NodeConfig*> find_node(std::string_view name) const;
  Result<const ProcessConfig*> find_monitor(std::string_view name) const;
  // The nodes, and then the monitors.
  std::vector<ProcessConfig> list_processes() const {
    std::vector<ProcessConfig> processes(nodes.begin(), nodes.end());
    processes.insert(processes.end(), monitors.begin(), monitors.end());
    return processes;
  }
  std::vector<rule::Member> get_rule_members() const;
};

// Errors name the file, line and key. Relative paths are resolved against the file's directory.
Result<Config> load_config(const std::filesystem::path& path);

// Returns TOML that load_config reads back as `config`. Omits keys that have their default value.
std::string format_config(const Config& config);

}  // namespace sitelog::config
