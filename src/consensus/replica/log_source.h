#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "consensus/replica/replica_host.h"
#include "replication/sender.h"

namespace sitelog::consensus {

// Offers this node's log, committed or not, to the nodes that have the same history.
class LogSource final : public replication::ByteSource {
 public:
  LogSource(ReplicaHost& host, ReplicaStorage& storage) : host_(host), storage_(storage) {}

  // The log conforms to the history of `epoch`; unset while it may not.
  void set_epoch(std::optional<Epoch> epoch) { epoch_ = epoch; }
  // No node can catch up across the frame at `lsn`, so the log up to it counts as trimmed.
  void set_unrepairable_lsn(std::optional<Lsn> lsn) { unrepairable_lsn_ = lsn; }

  Availability get_availability(const std::string& /*peer*/, const replication::Object& object,
                                std::uint64_t offset) override {
    if (Epoch{object.id} != epoch_) return {};  // One of the two nodes is about to adopt the other's record.
    if (Lsn{offset} < storage_.get_start_lsn() || Lsn{offset} <= unrepairable_lsn_)
      return {Availability::State::kTrimmed};
    return {.end_offset = storage_.get_end_lsn().get_offset()};
  }
  replication::Parts read_cached(const replication::Object& /*object*/, std::uint64_t offset,
                                 std::uint64_t byte_count) override {
    const std::vector<SharedBytes> parts = storage_.read_cached_range(Lsn{offset}, byte_count);
    return {parts.begin(), parts.end()};
  }
  void start_read(const replication::Object& /*object*/, std::uint64_t offset, std::uint64_t byte_count,
                  ReadHandler handler) override {
    host_.start_log_read(Lsn{offset}, byte_count, std::move(handler));
  }
  void report_damage(const replication::Object& /*object*/, std::uint64_t offset) override {
    storage_.report_log_damage(Lsn{offset});
  }

 private:
  ReplicaHost& host_;
  ReplicaStorage& storage_;
  std::optional<Epoch> epoch_;
  std::optional<Lsn> unrepairable_lsn_;
};

}  // namespace sitelog::consensus
