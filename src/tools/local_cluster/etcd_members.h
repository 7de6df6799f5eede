// Command lines and membership changes for the etcd members of a local cluster.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "tools/local_cluster/directory.h"
#include "tools/local_cluster/layout.h"
#include "tools/local_cluster/process.h"

namespace sitelog::local_cluster {

// A generation is one etcd cluster, from its bootstrap until a majority of its members lose their data.
class EtcdMembers {
 public:
  EtcdMembers(Directory directory, const Layout& layout);

  // Returns true if `member` has started in this generation and its data is gone. Such a member has
  // forgotten its votes, so it must not start again under its old id.
  bool is_wiped(const ProcessSpec& member) const;
  bool is_majority_wiped() const;

  // Moves the remaining data aside, since it may be older than the lost data. No member may be running.
  void start_new_generation() const;

  // Removes the old id of a wiped member and adds a new one. Needs the other two members.
  Result<> replace_member(const ProcessSpec& member) const;

  // Returns the command that starts `member`.
  ProcessCommand make_command(const ProcessSpec& member) const;

  // Returns true once `member` has created its write-ahead log.
  bool has_data(const ProcessSpec& member) const;

  // Call once `member` has data.
  void record_start(const ProcessSpec& member) const;

  Result<nlohmann::json> read_linearizably(const ProcessSpec& member) const;

 private:
  std::filesystem::path get_start_marker_path(const ProcessSpec& member) const;
  std::filesystem::path get_generation_path() const;
  int read_generation() const;
  Result<nlohmann::json> call_member(const ProcessSpec& member, const std::string& path,
                                     const nlohmann::json& request) const;
  Result<> replace_member_through(const ProcessSpec& peer, const ProcessSpec& member) const;

  Directory directory_;
  std::vector<ProcessSpec> members_;
  std::optional<config::TlsConfig> tls_;  // For clients. The members talk over private Unix sockets.
};

}  // namespace sitelog::local_cluster
