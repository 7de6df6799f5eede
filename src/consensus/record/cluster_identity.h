// Tells which cluster a configuration file describes, for monitors and commands, which store no cluster id.
//
// Two clusters can use the same names, but only one process listens on an address. So a file describes a
// cluster only if it lists one of the members under the name and the peer address that the record has.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "config/config.h"
#include "consensus/record.pb.h"

namespace sitelog::consensus {

bool is_member_in_file(const Member& member, const config::Config& config);
std::size_t count_shared_members(const ClusterRecord& record, const config::Config& config);

// `holder` names the source of `record` in the error.
Result<> check_record_matches_file(const ClusterRecord& record, const config::Config& config,
                                   std::string_view holder);

// Chooses among the clusters whose processes answer at the addresses of a file.
class ClusterSelector {
 public:
  explicit ClusterSelector(const config::Config& config) : config_(config) {}

  // Ignores an empty record.
  void add_record(const ClusterRecord& record, const std::string& holder);
  // Whether a record lists more than half of the file's nodes.
  bool has_majority_match() const;
  // Returns the cluster that shares the most members with the file, or 0 if there was no record. Fails if it
  // shares none, or if another one shares as many.
  Result<std::uint64_t> select_cluster() const;

 private:
  struct Candidate {
    ClusterRecord record;
    std::string holder;
    std::size_t shared_member_count = 0;
  };

  const config::Config& config_;
  std::map<std::uint64_t, Candidate> candidates_;  // The newest record of each cluster id.
};

}  // namespace sitelog::consensus
