// The cluster settings in the record, and how they relate to each process's configuration file.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "config/settings.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

config::Settings get_cluster_settings(const Configuration& configuration);
// Adds or replaces the cluster settings among `settings`.
void store_cluster_settings(const config::Settings& settings, Configuration& configuration);

// Overrides `config` with the cluster settings. Unless the record has a retention, no payload expires.
// Unless it has a `silence_timeout`, that is `failure_timeout`. Either also shortens `heartbeat_interval`.
void apply_cluster_settings(const Configuration& configuration, config::Config& config);

FileSettings make_file_settings(const config::Config& config, const std::string& process_name);
// Includes the defaults.
config::Settings expand_file_settings(const FileSettings& file);

// Returns the next version of a record that lacks a cluster setting, once `find_member_file` knows the file
// of every member. The setting gets the longest value of any file, so no host can shorten it.
// `silence_timeout` is never added, so that an upgrade changes no timeout.
std::optional<ClusterRecord> migrate_cluster_settings(
    const ClusterRecord& record, const FileSettings& monitor_file,
    const std::function<const FileSettings*(const std::string& name)>& find_member_file);

// Returns why the node that has `file` must not count as a member of `configuration`, or an empty string.
std::string find_site_conflict(const Configuration& configuration, const FileSettings& file);

}  // namespace sitelog::consensus
