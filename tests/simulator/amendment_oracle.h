#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "consensus/messages.pb.h"
#include "consensus/record/membership.h"

namespace sitelog::simulator {

// Derives from the messages of one epoch which of its amendments are in force. `membership` and
// `primary_index` are those of the epoch.
class AmendmentOracle {
 public:
  void observe_record(const consensus::ClusterRecord& record);
  void observe_amendment(const consensus::Amendment& amendment);
  void observe_ack(const std::string& node, const consensus::AmendmentAck& ack);
  // `node` is fenced and not suspect.
  void observe_fence_report(const std::string& node, const consensus::Amendment& amendment);
  void forget_fence_reports(const std::string& node) { reported_freezes_.erase(node); }

  // Returns etcd's voters, and those of each later amendment that a commit set has stored.
  rule::NodeSet get_voters(const consensus::Membership& membership, std::size_t primary_index) const;
  // Whether a commit set without the admitted node has stored the admission of `incarnation`.
  bool is_admitted(const consensus::Membership& membership, std::size_t primary_index,
                   std::uint64_t incarnation) const;
  // Returns the LSN of a freeze that most of its witnesses held when they were fenced.
  std::optional<Lsn> find_frozen_lsn() const;
  // No recovery, however its reports fall, may be able to void `lsn` by a freeze.
  void check_confirmation(Lsn lsn) const;

 private:
  rule::NodeSet get_holders(const consensus::Membership& membership, std::uint64_t sequence) const;

  consensus::NameList record_voters_;
  std::uint64_t record_sequence_ = 0;
  std::map<std::uint64_t, consensus::Amendment> amendments_;  // By sequence.
  std::map<std::string, std::uint64_t> stored_sequences_;
  std::map<std::string, std::map<std::uint64_t, consensus::Freeze>>
      reported_freezes_;  // By node and sequence.
};

}  // namespace sitelog::simulator
