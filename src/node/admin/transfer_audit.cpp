#include "node/admin/transfer_audit.h"

#include "ledger/reservation_rows.h"
#include "ledger/values.h"

namespace sitelog::node {
namespace {

// The scan is short, because the primary bounds the log beyond its commit LSN.
Result<> add_log_evidence(const execution::CommittedLog& log, Lsn end_lsn, Position position,
                          AuditResponse& audit) {
  const Result<log::Frame> own_frame = log.find_frame(Lsn{position.lsn.get_offset() - 1});
  SITELOG_RETURN_IF_ERROR(own_frame);
  audit.set_unix_time_us(own_frame->get_header().unix_time_us);
  for (Lsn lsn = own_frame->get_end_lsn(); lsn < end_lsn;) {
    const Result<std::vector<log::Frame>> frames = log.read_frames_at_boundary(lsn, kMiB);
    SITELOG_RETURN_IF_ERROR(frames);
    for (const log::Frame& frame : *frames) {
      if (frame.get_epoch() != position.epoch) return {};
      if (frame.get_commit_lsn() >= position.lsn) {
        for (const Lsn acked_lsn : frame.get_header().acked_lsns)
          audit.add_acked_lsns(acked_lsn.get_offset());
        return {};
      }
      lsn = frame.get_end_lsn();
    }
  }
  return {};
}

}  // namespace

Result<> check_transfer_id(std::string_view transfer_id) {
  if (transfer_id.empty()) return make_error("the transfer id is empty");
  if (transfer_id.size() <= ledger::kMaxIdBytes) return {};
  return make_error("the transfer id has {} bytes; the limit is {}", transfer_id.size(), ledger::kMaxIdBytes);
}

Result<AuditResponse> audit_transfer(const store::Database& database, const log::Log& local_log,
                                     const execution::ArchivedLog& archived_log,
                                     std::string_view transfer_id) {
  store::ReadSet keys;
  const store::ReadSet::Index index = keys.add_key({store::KeySpace::kTransfer, transfer_id});
  const store::ReadSet::Index end_index = keys.add_key({store::KeySpace::kReservationEnd, transfer_id});
  SITELOG_RETURN_IF_ERROR(database.read(keys, store::IoMode::kBlocking));
  store::Version version = keys.get_version(index);
  AuditResponse audit;
  if (!version.value) return audit;
  const std::optional<ledger::Transfer> transfer = ledger::decode_transfer(*version.value);
  if (!transfer) return make_error("the transfer at {} is corrupt", format_position(version.position));

  audit.set_is_found(true);
  audit.set_status(std::string(ledger::format_status(*transfer)));
  // The record that ends a reservation is the one that moves or releases its money.
  if (keys.get_version(end_index).value) {
    version = keys.get_version(end_index);
    const std::optional<ledger::ReservationEnd> end = ledger::decode_reservation_end(*version.value);
    if (!end) return make_error("the reservation's end at {} is corrupt", format_position(version.position));
    audit.set_status(std::string(ledger::format_state(end->cause)));
  }
  audit.set_epoch(get_number(version.position.epoch));
  audit.set_lsn(version.position.lsn.get_offset());
  const execution::CommittedLog log(local_log, &archived_log);
  const Result<> evidence = add_log_evidence(log, local_log.get_end_lsn(), version.position, audit);
  audit.set_is_log_trimmed(!evidence && version.position.lsn <= local_log.get_start_lsn());
  if (!audit.is_log_trimmed()) SITELOG_RETURN_IF_ERROR(evidence);
  return audit;
}

}  // namespace sitelog::node
