#include "consensus/record/record_update.h"

#include <utility>

#include "base/mutation.h"
#include "base/vector_xxhash.h"
#include "consensus/record/epoch_list.h"

namespace sitelog::consensus {
namespace {

// Bounds an update, which is repeated. A peer that lacks more history asks for the whole record.
constexpr std::size_t kMaxUpdateHistoryBytes = 4 * kKiB;

std::uint64_t compute_checksum(const ClusterRecord& record) {
  const std::string bytes = record.SerializeAsString();
  return compute_xxh3(bytes);
}

std::optional<ClusterRecord> join_update(const RecordUpdate& update, const ClusterRecord& base) {
  ClusterRecord record = update.record();
  record.clear_history();
  if (base.has_archive()) *record.mutable_archive() = base.archive();
  *record.mutable_configuration() = base.configuration();
  for (const EpochEntry& entry : base.history()) {
    if (entry.epoch() <= record.epoch()) *record.add_history() = entry;  // An update can arrive late.
  }
  for (const EpochEntry& entry : update.record().history()) {
    if (entry.epoch() <= base.epoch()) continue;
    *record.add_history() = entry;
    if (entry.has_configuration()) *record.mutable_configuration() = entry.configuration();
  }
  if (record.epoch() > base.epoch()) archive_epochs(record);  // As each activation does.
  // Otherwise: the node has missed an epoch, or is from a discarded history, and keeps log that the sender's
  // history voids.
  if (compute_checksum(record) != update.checksum() && !is_mutated("trust_record_update"))
    return std::nullopt;
  return record;
}

}  // namespace

PeerMessage RecordSender::make_update(const std::string& peer, Epoch peer_epoch,
                                      const ClusterRecord& record) const {
  PeerMessage message;
  RecordUpdate& update = *message.mutable_record_update();
  update.set_checksum(compute_checksum(record));
  if (const auto entry = answered_numbers_.find(peer); entry != answered_numbers_.end())
    update.set_answered_number(entry->second);
  ClusterRecord& fields = *update.mutable_record() = record;
  fields.clear_archive();
  fields.clear_configuration();
  fields.clear_history();
  std::size_t byte_count = 0;
  for (const EpochEntry& entry : record.history()) {
    if (Epoch{entry.epoch()} <= peer_epoch) continue;
    byte_count += entry.ByteSizeLong();
    if (byte_count > kMaxUpdateHistoryBytes) {
      fields.clear_history();
      break;
    }
    *fields.add_history() = entry;
  }
  return message;
}

std::optional<PeerMessage> RecordSender::answer_request(const std::string& peer, const RecordRequest& request,
                                                        const ClusterRecord& record) {
  // Otherwise: each update that preceded the answer causes another copy, and the next fence waits behind
  // them.
  if (std::exchange(answered_numbers_[peer], request.number()) == request.number() &&
      !is_mutated("repeat_large_record"))
    return std::nullopt;
  PeerMessage message;
  *message.mutable_record() = record;
  return message;
}

std::optional<ClusterRecord> RecordReceiver::complete_update(const RecordUpdate& update,
                                                             const ClusterRecord& own_record) const {
  std::optional<ClusterRecord> record = join_update(update, own_record);
  return record || !whole_record_ ? record : join_update(update, *whole_record_);
}

PeerMessage RecordReceiver::make_request(const RecordUpdate& update) {
  // This update follows the answer in its session, so that answer is lost or no longer helps.
  if (update.answered_number() == request_number_ && !is_mutated("ask_for_record_once")) ++request_number_;
  PeerMessage message;
  message.mutable_record_request()->set_number(request_number_);
  return message;
}

}  // namespace sitelog::consensus
