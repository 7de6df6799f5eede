#include "consensus/recovery/etcd_view.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/check.h"
#include "base/timing.h"
#include "consensus/record/cluster_identity.h"
#include "consensus/record/record.h"

namespace sitelog::consensus {

void EtcdView::observe_node(const std::string& name, const NodeStatus& status) {
  if (status.cluster_id() == 0) return;
  SeenRecord& seen = seen_records_[status.cluster_id()];
  if (status.record_version() <= seen.version) return;
  seen = {name, status.record_version(), status.fence_epoch(), status.claim_id()};
}

bool EtcdView::needs_read() const {
  if (!is_reachable_ || !fault_.empty()) return false;  // The periodic read is often enough.
  const auto seen = seen_records_.find(record_.cluster_id());
  return !is_current_ || (seen != seen_records_.end() && seen->second.version > record_.version());
}

void EtcdView::start_read(ReadOrder order) {
  call_ = Call::kRead;
  seen_before_read_ = seen_records_;
  host_.read_etcd(order);
}

void EtcdView::start_record_write(ClusterRecord record) {
  call_ = Call::kWriteRecord;
  SITELOG_CHECK(record.version() == record_.version() + 1 && record.fence_epoch() >= record.epoch() &&
                    record.view().epoch() == record.epoch() && is_successor(record_, record),
                "version={} fence_epoch={} epoch={} view.epoch={} old_version={}", record.version(),
                record.fence_epoch(), record.epoch(), record.view().epoch(), record_.version());
  written_record_ = std::move(record);
  host_.write_record(written_record_, record_revision_);
}

void EtcdView::start_observations_write(Observations observations) {
  call_ = Call::kWriteObservations;
  written_observations_ = std::move(observations);
  host_.write_observations(written_observations_, observations_revision_);
}

Result<> EtcdView::check_identity(const EtcdSnapshot& snapshot) const {
  if (!snapshot.record) return {};
  if (record_.cluster_id() == 0) return check_record_matches_file(*snapshot.record, config_, "etcd");
  if (snapshot.record->cluster_id() == record_.cluster_id()) return {};
  return make_error("etcd holds the record of cluster {:016x}, but this monitor started in cluster {:016x}",
                    snapshot.record->cluster_id(), record_.cluster_id());
}

std::string EtcdView::check_snapshot(const EtcdSnapshot& snapshot) const {
  if (!snapshot.record) {
    if (seen_before_read_.empty()) return "";
    return fmt::format("etcd has no cluster record, but {} has one",
                       seen_before_read_.begin()->second.observer);
  }
  const ClusterRecord& record = *snapshot.record;
  if (const std::uint64_t id = snapshot.observations.cluster_id(); id != 0 && id != record.cluster_id()) {
    return fmt::format("etcd holds the observations of cluster {:016x} with the record of cluster {:016x}",
                       id, record.cluster_id());
  }
  if (const auto entry = seen_before_read_.find(record.cluster_id()); entry != seen_before_read_.end()) {
    const SeenRecord& seen = entry->second;
    if (seen.version > record.version() || seen.fence_epoch > record.fence_epoch() ||
        (seen.fence_epoch == record.fence_epoch() && seen.claim_id != record.claim_id())) {
      return fmt::format(
          "etcd went backwards: it has version {} and fence epoch {}, but {} has version {} and fence epoch "
          "{}",
          record.version(), record.fence_epoch(), seen.observer, seen.version, seen.fence_epoch);
    }
  }
  if (record.cluster_id() == record_.cluster_id() &&
      (record.version() < record_.version() || !is_successor(record_, record))) {
    return fmt::format("etcd went backwards: its record version {} does not follow version {}",
                       record.version(), record_.version());
  }
  return "";
}

// A write that failed its comparison was overtaken by another, which changed the revision. The fault expires,
// because a monitor without the lease makes no write that could end it.
void EtcdView::detect_lost_write(const EtcdSnapshot& snapshot, TimePoint now) {
  const Call write = std::exchange(failed_write_, Call::kNone);
  if ((write == Call::kWriteRecord && snapshot.record_revision == record_revision_) ||
      (write == Call::kWriteObservations && snapshot.observations_revision == observations_revision_)) {
    lost_write_ = write;
    write_fault_end_time_ = now + kLinkStallTimeout;
  }
}

void EtcdView::complete_read(std::optional<EtcdSnapshot> snapshot, TimePoint now) {
  call_ = Call::kNone;
  is_reachable_ = is_current_ = snapshot.has_value();
  if (!snapshot) return;
  detect_lost_write(*snapshot, now);

  const Result<> identity = check_identity(*snapshot);
  has_foreign_record_ = !identity;
  const Result<> format = identity.and_then([&]() -> Result<> {
    if (!snapshot->record || (membership_ && snapshot->record_revision == record_revision_ &&
                              snapshot->record->version() == record_.version()))
      return {};  // An unchanged record is not parsed again.
    return upgrade_record(*snapshot->record).and_then([&] { return check_record(*snapshot->record); });
  });
  std::string fault = format ? check_snapshot(*snapshot) : format.error().message;
  if (!fault.empty() && fault != fault_) spdlog::error("this monitor has stopped acting: {}", fault);
  fault_ = std::move(fault);
  if (!fault_.empty()) return;
  if (!snapshot->record) {
    membership_.reset();
    return;
  }
  observations_ = std::move(snapshot->observations);
  observations_revision_ = snapshot->observations_revision;
  adopt_record(std::move(*snapshot->record), snapshot->record_revision);
}

void EtcdView::complete_write(std::optional<std::int64_t> revision) {
  const Call call = std::exchange(call_, Call::kNone);
  is_current_ = revision.has_value();
  if (!revision) {
    failed_write_ = call;
    return;
  }
  // The observations are smaller than the record, so their write shows nothing about it.
  if (call == Call::kWriteRecord || call == lost_write_) write_fault_end_time_ = {};
  if (call == Call::kWriteRecord) {
    adopt_record(std::move(written_record_), *revision);
  } else {
    observations_ = std::move(written_observations_);
    observations_revision_ = *revision;
  }
}

void EtcdView::adopt_record(ClusterRecord record, std::int64_t revision) {
  record_revision_ = revision;
  if (membership_ && record.version() == record_.version()) return;
  // An address can change within an epoch, and the next activation copies the membership's configuration.
  if (!membership_ ||
      !google::protobuf::util::MessageDifferencer::Equals(record.configuration(), record_.configuration()))
    membership_ = Membership::load(record);
  record_ = std::move(record);
  host_.publish_record(record_);
}

}  // namespace sitelog::consensus
