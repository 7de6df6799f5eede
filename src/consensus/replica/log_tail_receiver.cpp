#include "consensus/replica/log_tail_receiver.h"

#include <utility>

namespace sitelog::consensus {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);

}  // namespace

// A discarded history can have used the epoch's number, but not its claim id.
bool LogTailReceiver::can_extend_log(const LogTail& tail) const {
  const ClusterRecord& record = state_.get_record();
  return record.epoch() != 0 && tail.epoch() == record.epoch() &&
         tail.claim_id() == record.history().rbegin()->claim_id() && !state_.is_suspect_in_epoch() &&
         storage_.get_end_lsn() < Lsn{tail.end_lsn()};
}

std::optional<Lsn> LogTailReceiver::handle_tail(const std::string& peer, const LogTail& tail, TimePoint now) {
  if (!can_extend_log(tail)) return std::nullopt;
  Transfer& transfer = transfers_[peer];
  std::optional<Lsn> commit_lsn;
  if (tail.data().empty()) {
    if (now < transfer.retry_time) return std::nullopt;
    transfer.next_lsn = storage_.get_end_lsn();
    transfer.assembler = replication::FrameAssembler(transfer.next_lsn);
  } else {
    if (Lsn{tail.start_lsn()} != transfer.next_lsn || transfer.assembler.get_lsn() != storage_.get_end_lsn())
      return std::nullopt;
    transfer.assembler.append_bytes(SharedBytes(std::string(tail.data())));
    transfer.next_lsn = transfer.next_lsn + tail.data().size();
    for (auto frame = transfer.assembler.take_frame(); !frame || *frame;
         frame = transfer.assembler.take_frame()) {
      if (!frame || (*frame)->get_epoch() != state_.get_history().get_epoch_at((*frame)->get_lsn())) {
        transfer.assembler = replication::FrameAssembler(Lsn::max());
        return commit_lsn;
      }
      commit_lsn = (*frame)->get_commit_lsn();
      storage_.append_frame(std::move(**frame));
    }
    if (!can_extend_log(tail)) return commit_lsn;
  }
  transfer.retry_time = now + kRequestTimeout;
  PeerMessage message;
  message.mutable_log_tail_request()->set_frame_lsn(transfer.assembler.get_lsn().get_offset());
  message.mutable_log_tail_request()->set_start_lsn(transfer.next_lsn.get_offset());
  host_.send_message(peer, message);
  return commit_lsn;
}

}  // namespace sitelog::consensus
