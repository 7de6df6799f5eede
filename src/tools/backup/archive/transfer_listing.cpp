#include "tools/backup/archive/transfer_listing.h"

#include <algorithm>

#include "store/record.h"
#include "tools/backup/archive/log_time.h"
#include "tools/backup/archive/transaction_json.h"

namespace sitelog::admin {
namespace {

Result<ledger::PayloadDictionary> read_dictionary(archive::ArchiveReader& reader,
                                                  const ledger::DictionaryReference& reference) {
  const auto frames = reader.read_frames(Lsn{reference.lsn.get_offset() - 1}, 1);
  if (!frames)
    return make_error("cannot read the payloads' dictionary at LSN {}: {}", reference.lsn,
                      frames.error().message);
  std::vector<store::Change> changes;
  for (const log::Record record : frames->front()) {
    if (record.end_lsn == reference.lsn) SITELOG_RETURN_IF_ERROR(store::decode_record(record.bytes, changes));
  }
  const auto change =
      std::ranges::find(changes, store::Key{store::KeySpace::kMeta, reference.name}, &store::Change::key);
  if (change == changes.end())
    return make_error("no record with {} ends at LSN {}", reference.name, reference.lsn);
  return ledger::PayloadDictionary::create(change->value.value_or(""), reference.lsn);
}

ledger::DictionaryFinder make_dictionary_finder(archive::ArchiveReader& reader) {
  return [&reader, dictionaries = std::map<Lsn, Result<ledger::PayloadDictionary>>()](
             const ledger::DictionaryReference& reference) mutable {
    if (!dictionaries.contains(reference.lsn))
      dictionaries.emplace(reference.lsn, read_dictionary(reader, reference));
    return dictionaries.at(reference.lsn).map([](const ledger::PayloadDictionary& dictionary) {
      return &dictionary;
    });
  };
}

class TransferFilter {
 public:
  TransferFilter(archive::ArchiveReader& reader, const TransferQuery& query, const TransferVisitor& visit)
      : query_(query),
        visit_(visit),
        find_dictionary_(query.has_payloads ? make_dictionary_finder(reader) : nullptr) {}

  // Whether the queried id can have no further change.
  bool is_finished() const { return is_finished_; }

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
};

}  // namespace

std::vector<std::string> list_transfers(ArchivedHistory& history, const TransferQuery& query,
                                        const TransferVisitor& visit) {
  Lsn lsn;
  Lsn end_lsn = history.get_end_lsn();
  if (query.start_time_us) {
    if (const auto previous = history.find_neighbors(*query.start_time_us - 1).previous)
      lsn = previous->end_lsn;
  }
  std::vector<std::string> omissions;
  if (query.end_time_us) {
    const auto [previous, next] = history.find_neighbors(*query.end_time_us);
    if (next) {
      end_lsn = next->end_lsn;
    } else {
      omissions.push_back(
          fmt::format("--until is not before the archive's end{}, and later writes may be missing from it",
                      previous ? " at " + format_log_time(previous->last_time_us) : ""));
    }
  }
  const auto skip_to = [&](Lsn next_lsn) {
    if (lsn < next_lsn)
      omissions.push_back(fmt::format("the archive lacks the log from LSN {} to LSN {}", lsn, next_lsn));
  };
  TransferFilter filter(history.get_reader(), query, visit);
  ObjectStream stream(history, lsn, end_lsn);
  for (std::vector<log::Frame> frames; !(frames = stream.read_frames()).empty();) {
    skip_to(frames.front().get_lsn());
    lsn = frames.back().get_end_lsn();
    for (const log::Frame& frame : frames) filter.add_frame(frame);
    if (filter.is_finished()) return {};
  }
  skip_to(end_lsn);
  return omissions;
}

}  // namespace sitelog::admin
