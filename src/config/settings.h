// A configuration as text values by key, such as "timeouts.failure_timeout" = "5s".
//
// Each key is of one kind:
//   cluster setting  The cluster record decides, because one host's value would affect all of them.
//   initial value    `sitelog init` copies it into the record: the rules and the members.
//   host setting     It describes one host, and may differ between hosts.
//   shared setting   Each process uses its own file's value, and a difference is reported. This is the
//   default.
#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>

#include "config/config.h"

namespace sitelog::config {

using Settings = std::map<std::string, std::string, std::less<>>;

inline constexpr std::string_view kPayloadRetentionKey = "storage.payload_retention";
// The record of an upgraded cluster lacks it until the operator sets it, and `failure_timeout` stands in.
inline constexpr std::string_view kSilenceTimeoutKey = "timeouts.silence_timeout";
// Each is a duration for which a longer value is the safer one.
inline constexpr auto kClusterKeys = std::to_array<std::string_view>(
    {kPayloadRetentionKey, "timeouts.failure_timeout", "timeouts.heartbeat_interval", kSilenceTimeoutKey,
     "timeouts.site_loss_timeout"});

bool is_cluster_key(std::string_view key);

// The cluster settings and the shared settings. The keys "monitor" and "user" summarize their tables.
Settings list_settings(const Config& config);
const Settings& get_default_settings();

// Sets cluster settings from text as in the file, without quotes.
Result<> set_cluster_settings(const Settings& settings, Config& config);

// Orders two valid values of a cluster setting.
bool is_shorter(std::string_view left_value, std::string_view right_value);

}  // namespace sitelog::config
