// Every key of the configuration file. Loading and formatting both visit these tables.
//
// A visitor has:
//   visit_key(name, field, codec, presence)  one value; the field's initializer is its default
//   visit_table(name, field)                 [name], as a struct or an optional struct
//   visit_tables(name, field)                [[name]], as a vector of structs
#pragma once

#include "config/codecs.h"
#include "config/config.h"

namespace sitelog::config {

enum class Presence : std::uint8_t { kOptional, kRequired };

inline EnumCodec<Role> make_role_codec() { return {{"discover", "read", "write", "admin"}}; }

template <class Visitor>
void visit_keys(Visitor& visitor, ProcessConfig& process) {
  visitor.visit_key("name", process.name, kNameCodec, Presence::kRequired);
  visitor.visit_key("site", process.site, kNameCodec, Presence::kRequired);
  visitor.visit_key("peer_address", process.peer_address, kAddressCodec, Presence::kRequired);
  visitor.visit_key("client_address", process.client_address, kAddressCodec, Presence::kRequired);
  visitor.visit_key("http_address", process.http_address, kAddressCodec);
  visitor.visit_key("routes", process.routes, RouteCodec{});
}

template <class Visitor>
void visit_keys(Visitor& visitor, NodeConfig& node) {
  visit_keys(visitor, static_cast<ProcessConfig&>(node));
  visitor.visit_key("data_directory", node.data_directory, PathCodec{}, Presence::kRequired);
  visitor.visit_key("runtime_directory", node.runtime_directory, PathCodec{});
  visitor.visit_key("ack", node.ack_level, EnumCodec<AckLevel>{{"received", "flushed", "replayed"}});
  visitor.visit_key("priority", node.priority, IntegerCodec{-kMaxPriority, kMaxPriority});
}

template <class Visitor>
void visit_keys(Visitor& visitor, EtcdConfig& etcd) {
  visitor.visit_key("endpoints", etcd.endpoints, AddressListCodec{.accepts_urls = true}, Presence::kRequired);
  visitor.visit_key("key_prefix", etcd.key_prefix, StringCodec{});
  // The record, which can be half of this, must fit in a peer message.
  visitor.visit_key("max_request_bytes", etcd.max_request_bytes, SizeCodec{kMiB, 10 * kMiB});
}

template <class Visitor>
void visit_keys(Visitor& visitor, TimeoutConfig& timeouts) {
  visitor.visit_key("heartbeat_interval", timeouts.heartbeat_interval, DurationCodec{10ms, 10s});
  visitor.visit_key("silence_timeout", timeouts.silence_timeout, DurationCodec{100ms, 3600s});
  visitor.visit_key("failure_timeout", timeouts.failure_timeout, DurationCodec{100ms, 3600s});
  visitor.visit_key("site_loss_timeout", timeouts.site_loss_timeout, DurationCodec{100ms, 86400s});
  visitor.visit_key("commit_timeout", timeouts.commit_timeout, DurationCodec{10ms, 3600s});
  visitor.visit_key("read_timeout", timeouts.read_timeout, DurationCodec{1ms, 3600s});
}

template <class Visitor>
void visit_keys(Visitor& visitor, ReplicationConfig& replication) {
  visitor.visit_key("window_bytes", replication.window_bytes, SizeCodec{kMiB, 64 * kMiB});
  visitor.visit_key("max_uncommitted_bytes", replication.max_uncommitted_bytes, SizeCodec{kMiB, kGiB});
  visitor.visit_key("max_voter_lag", replication.max_voter_lag_bytes, SizeCodec{kMiB});
  visitor.visit_key("catch_up_rate", replication.catch_up_rate, SizeCodec{kMiB});
  visitor.visit_key("max_catch_up_delay", replication.max_catch_up_delay, DurationCodec{0ms, 60s});
  visitor.visit_key("flow_control", replication.flow_control, BooleanCodec{});
  visitor.visit_key("guaranteed_rate", replication.guaranteed_rate, SizeCodec{64 * kKiB});
  visitor.visit_key("max_spare_lag", replication.max_spare_lag_bytes, SizeCodec{kMiB});
  visitor.visit_key("max_replay_lag", replication.max_replay_lag_bytes, SizeCodec{kMiB});
  visitor.visit_key("max_flush_interval", replication.max_flush_interval, DurationCodec{0ms, 10ms});
  visitor.visit_key("congestion_control", replication.congestion_control, kNameCodec);
  visitor.visit_key("compression", replication.compression, BooleanCodec{});
  visitor.visit_key("replace_slow_primary", replication.replace_slow_primary, BooleanCodec{});
}

template <class Visitor>
void visit_keys(Visitor& visitor, StorageConfig& storage) {
  visitor.visit_key("payload_storage", storage.payload_storage, EnumCodec<PayloadStorage>{{"blob", "log"}});
  visitor.visit_key("payload_retention", storage.payload_retention, RetentionCodec{});
  visitor.visit_key("segment_bytes", storage.segment_bytes, SizeCodec{64 * kKiB, 4 * kGiB});
  visitor.visit_key("min_log_bytes", storage.min_log_bytes, SizeCodec{0});
  visitor.visit_key("max_log_bytes", storage.max_log_bytes, SizeCodec{kMiB});
  visitor.visit_key("local_log_bytes", storage.local_log_bytes, SizeCodec{0});
  visitor.visit_key("archive_checkpoint_interval", storage.archive_checkpoint_interval,
                    DurationCodec{1s, 365 * 86400s});
  visitor.visit_key("min_free_bytes", storage.min_free_bytes, SizeCodec{0});
  visitor.visit_key("memory_bytes", storage.memory_bytes, AutomaticSizeCodec{{64 * kMiB}});
  visitor.visit_key("max_replay_bytes", storage.max_replay_bytes, SizeCodec{kMiB});
  visitor.visit_key("scrub_rate", storage.scrub_rate, SizeCodec{0});
  visitor.visit_key("scrub_interval", storage.scrub_interval, DurationCodec{1s, 365 * 86400s});
  visitor.visit_key("direct_reads", storage.direct_reads, BooleanCodec{});
  visitor.visit_key("assume_no_rollback", storage.assume_no_rollback, BooleanCodec{});
}

template <class Visitor>
void visit_keys(Visitor& visitor, ArchiveConfig& archive) {
  visitor.visit_key("site", archive.site, kNameCodec, Presence::kRequired);
  visitor.visit_key("url", archive.url, StringCodec{}, Presence::kRequired);
  visitor.visit_key("credentials_file", archive.credentials_file, PathCodec{});
  visitor.visit_key("ca_file", archive.ca_file, PathCodec{});
}

template <class Visitor>
void visit_keys(Visitor& visitor, ClientConfig& clients) {
  visitor.visit_key("io_thread_count", clients.io_thread_count, IntegerCodec{0, 64});
  visitor.visit_key("prefetch_thread_count", clients.prefetch_thread_count, IntegerCodec{2, 1024});
  visitor.visit_key("max_connection_count", clients.max_connection_count, IntegerCodec{1, 1'000'000});
  visitor.visit_key("frame_interval", clients.frame_interval, DurationCodec{0ms, 10ms});
}

template <class Visitor>
void visit_keys(Visitor& visitor, GatewayConfig& gateway) {
  visitor.visit_key("addresses", gateway.addresses, AddressListCodec{});
  visitor.visit_key("hold_timeout", gateway.hold_timeout, DurationCodec{100ms, 3600s});
  visitor.visit_key("thread_count", gateway.thread_count, IntegerCodec{0, 64});
  visitor.visit_key("max_request_bytes", gateway.max_request_bytes, SizeCodec{kMiB});
  visitor.visit_key("max_connection_count", gateway.max_connection_count, IntegerCodec{1, 1'000'000});
}

template <class Visitor>
void visit_keys(Visitor& visitor, TlsConfig& tls) {
  visitor.visit_key("directory", tls.directory, PathCodec{}, Presence::kRequired);
}

template <class Visitor>
void visit_keys(Visitor& visitor, UserConfig& user) {
  visitor.visit_key("name", user.name, kNameCodec, Presence::kRequired);
  visitor.visit_key("role", user.role, make_role_codec());
  visitor.visit_key("password_file", user.password_file, PathCodec{}, Presence::kRequired);
}

// Values come before tables, as TOML requires of the formatted text.
template <class Visitor>
void visit_keys(Visitor& visitor, Config& config) {
  visitor.visit_key("rule", config.rule, StringCodec{});
  visitor.visit_key("site_loss_rule", config.site_loss_rule, StringCodec{});
  visitor.visit_key("preferred_site", config.preferred_site, kNameCodec);
  visitor.visit_key("insecure", config.insecure, BooleanCodec{});
  visitor.visit_table("etcd", config.etcd);
  visitor.visit_table("timeouts", config.timeouts);
  visitor.visit_table("replication", config.replication);
  visitor.visit_table("storage", config.storage);
  visitor.visit_table("clients", config.clients);
  visitor.visit_table("gateway", config.gateway);
  visitor.visit_table("tls", config.tls);
  visitor.visit_tables("archive", config.archives);
  visitor.visit_tables("user", config.users);
  visitor.visit_tables("node", config.nodes);
  visitor.visit_tables("monitor", config.monitors);
}

}  // namespace sitelog::config
