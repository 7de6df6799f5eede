// Sends a cluster record without the parts that its receiver already has: the history and the configuration.
//
// A sender repeats a RecordUpdate for as long as its peer is outdated. A receiver that cannot complete one
// asks for the whole record. Neither side has a timer: a request is repeated only after a later update has
// shown that its answer was lost, so copies of a large record never queue on a slow link.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/types.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

class RecordSender {
 public:
  // `peer_epoch` is the epoch of the record that `peer` has.
  PeerMessage make_update(const std::string& peer, Epoch peer_epoch, const ClusterRecord& record) const;
  // Returns the whole record, or nullopt if `request` has been answered.
  std::optional<PeerMessage> answer_request(const std::string& peer, const RecordRequest& request,
                                            const ClusterRecord& record);

 private:
  std::map<std::string, std::uint64_t> answered_numbers_;
};

// Invariant: a record that it returns has the checksum of the sender's record.
class RecordReceiver {
 public:
  explicit RecordReceiver(std::uint64_t incarnation) : request_number_(incarnation) {}

  // Returns the sender's record, or nullopt if the node needs the whole record.
  std::optional<ClusterRecord> complete_update(const RecordUpdate& update,
                                               const ClusterRecord& own_record) const;
  // For the sender of an update that could not be completed.
  PeerMessage make_request(const RecordUpdate& update);
  // Later updates can build on `record`, so a node that refuses it does not ask for it again and again.
  void keep_whole_record(const ClusterRecord& record) { whole_record_ = record; }

 private:
  std::uint64_t request_number_;
  std::optional<ClusterRecord> whole_record_;
};

}  // namespace sitelog::consensus
