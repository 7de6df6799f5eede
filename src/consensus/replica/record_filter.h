#pragma once

#include <cstdint>
#include <string>

#include "config/config.h"
#include "consensus/replica/local_state.h"

namespace sitelog::consensus {

// Decides which records a node follows, and whether it takes part in the epoch of the one that it has.
// These checks catch misplaced directories and files, and an etcd that went backwards. An outdated record
// passes them, and is harmless: only views decide whom a commit or a recovery counts.
class RecordFilter {
 public:
  enum class Verdict : std::uint8_t {
    kIgnore,
    kAdopt,
    kLeave,  // It conflicts with the node's site, log or release. The node keeps its record, and ends its
             // role.
  };

  // The references must outlive this object.
  RecordFilter(const config::Config& config, const FileSettings& file_settings, LocalState& state,
               const ReplicaStorage& storage);

  Verdict check_record(const ClusterRecord& record, bool is_from_monitor);
  // Call it after check_record, and after the adoption if there is one.
  void handle_monitor_record(const ClusterRecord& record);
  // The primary of the record's epoch has answered this process, or is this process.
  void handle_primary_contact() { is_registered_ = true; }

  // Whether the node talks to the members, and takes the role that its record gives it.
  bool is_joined() const;
  bool is_registered() const { return is_registered_ && is_joined(); }  // As in NodeStatus.
  const std::string& get_site_conflict() const { return site_conflict_; }
  // Fails once the cluster has a feature level that this release does not support. The process must then
  // exit.
  const Result<>& get_level_check() const { return level_check_; }

 private:
  bool check_site(const ClusterRecord& record);

  const config::Config& config_;
  const FileSettings& file_settings_;
  LocalState& state_;
  const ReplicaStorage& storage_;
  std::string site_conflict_;
  Result<> level_check_;
  bool can_follow_saved_record_ = false;
  bool has_refused_history_ = false;  // For the rest of this incarnation.
  bool is_registered_ = false;
};

}  // namespace sitelog::consensus
