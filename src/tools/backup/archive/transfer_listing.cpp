#include "tools/backup/archive/transfer_listing.h"

#include <algorithm>

#include "store/record.h"
#include "tools/backup/archive/dictionary_reader.h"
#include "tools/backup/archive/log_time.h"
#include "tools/backup/archive/transaction_json.h"

namespace sitelog::admin {
namespace {

class TransferFilter {
 public:
  TransferFilter(ArchivedHistory& history, const TransferQuery& query, const TransferVisitor& visit)
      : query_(query),
        visit_(visit),
        find_dictionary_(query.has_payloads ? make_dictionary_finder(history) : nullptr) {}

  // Whether the queried id can have no further change.
  bool is_finished() const { return is_finished_; }
  // Whether it has visited a transfer itself, rather than only the end of its reservation.
  bool has_seen_transfer() const { return has_seen_transfer_; }

  void add_frame(const log::Frame& frame) {
    const std::int64_t time_us = frame.get_header().unix_time_us;
    if (time_us < query_.start_time_us.value_or(INT64_MIN) ||
        time_us > query_.end_time_us.value_or(INT64_MAX))
      return;
    for (const log::Record record : frame) {
      get_or_throw(store::decode_record(record.bytes, changes_));
      // Decoding into JSON costs far more.
      if (std::ranges::none_of(changes_, [&](const store::Change& change) { return is_match(change.key); }))
        continue;
      const Json transaction = decode_transaction(frame, record, find_dictionary_);
      for (const Json& change : transaction.at("changes")) {
        if (change.at("type") != "transfer" && change.at("type") != "reservation") continue;
        if (query_.id && change.at("id") != *query_.id) continue;
        visit_(transaction, change);
        has_seen_transfer_ |= change.at("type") == "transfer";
        is_finished_ = query_.id && change.value("status", "") != "reserved";
      }
    }
  }

 private:
  bool is_match(store::Key key) const {
    return (key.space == store::KeySpace::kTransfer || key.space == store::KeySpace::kReservationEnd) &&
           (!query_.id || key.name == *query_.id);
  }

  const TransferQuery& query_;
  const TransferVisitor& visit_;
  const ledger::DictionaryFinder find_dictionary_;
  std::vector<store::Change> changes_;
  bool is_finished_ = false;
  bool has_seen_transfer_ = false;
};

}  // namespace

std::vector<std::string> list_transfers(ArchivedHistory& history, const TransferQuery& query,
                                        const TransferVisitor& visit) {
  Lsn lsn;
  Lsn end_lsn = history.get_end_lsn();
  std::vector<std::string> omissions;
  // Only a later frame proves that the archive reaches a time.
  const auto check_reached = [&](const ArchivedHistory::Neighbors& neighbors, std::string_view bound) {
    if (neighbors.next || !omissions.empty()) return;
    omissions.push_back(fmt::format(
        "the range's {} is not before the archive's end{}, and later writes may be missing from it", bound,
        neighbors.previous ? " at " + format_log_time(neighbors.previous->last_time_us) : ""));
  };
  if (query.start_time_us) {
    const ArchivedHistory::Neighbors neighbors = history.find_neighbors(*query.start_time_us - 1);
    check_reached(neighbors, "start");
    if (neighbors.previous) lsn = neighbors.previous->end_lsn;
  }
  if (query.end_time_us) {
    const ArchivedHistory::Neighbors neighbors = history.find_neighbors(*query.end_time_us);
    check_reached(neighbors, "end");
    if (neighbors.next) end_lsn = neighbors.next->end_lsn;
  }
  const auto skip_to = [&](Lsn next_lsn) {
    if (lsn < next_lsn)
      omissions.push_back(fmt::format("the archive lacks the log from LSN {} to LSN {}", lsn, next_lsn));
  };
  TransferFilter filter(history, query, visit);
  ObjectStream stream(history, lsn, end_lsn);
  for (std::vector<log::Frame> frames; !(frames = stream.read_frames()).empty();) {
    // Log time never decreases, so log before a frame that precedes the range is outside it too.
    if (frames.front().get_header().unix_time_us >= query.start_time_us.value_or(INT64_MIN))
      skip_to(frames.front().get_lsn());
    lsn = frames.back().get_end_lsn();
    for (const log::Frame& frame : frames) filter.add_frame(frame);
    if (filter.is_finished()) return filter.has_seen_transfer() ? std::vector<std::string>() : omissions;
  }
  skip_to(end_lsn);
  return omissions;
}

}  // namespace sitelog::admin
