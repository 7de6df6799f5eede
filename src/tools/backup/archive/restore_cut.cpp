#include "tools/backup/archive/restore_cut.h"

#include <algorithm>
#include <ranges>

#include "tools/backup/archive/log_time.h"
#include "tools/backup/archive/transaction_json.h"
#include "tools/backup/log_replay.h"

namespace sitelog::admin {
namespace {

constexpr std::size_t kShownTransactionCount = 3;
constexpr int kMaxSearchedObjectCount = 16;
constexpr std::size_t kMaxShownChangeCount = 4;
constexpr std::size_t kMaxLineLength = 300;

// Returns the transactions of clients that are nearest to `cut_lsn` on one side, in log order.
Json list_nearest_transactions(ArchivedHistory& history, Lsn cut_lsn, bool is_after) {
  Json::array_t transactions;
  Lsn lsn = cut_lsn;
  for (int count = 0; count < kMaxSearchedObjectCount && transactions.size() < kShownTransactionCount &&
                      (is_after || lsn != Lsn{});
       ++count) {
    const Result<archive::LogObject> object =
        history.get_reader().read_object(is_after ? lsn : Lsn{lsn - Lsn{1}});
    if (!object) break;
    lsn = is_after ? object->header.end_lsn : object->header.start_lsn;
    std::vector<std::pair<const log::Frame*, log::Record>> records;
    for (const log::Frame& frame : object->frames) {
      for (const log::Record record : frame) {
        if ((record.end_lsn > cut_lsn) == is_after) records.emplace_back(&frame, record);
      }
    }
    if (!is_after) std::ranges::reverse(records);
    for (const auto& [frame, record] : records) {
      if (transactions.size() == kShownTransactionCount) break;
      Json transaction = decode_transaction(*frame, record);
      if (!transaction.at("changes").empty()) transactions.push_back(std::move(transaction));
    }
  }
  if (!is_after) std::ranges::reverse(transactions);
  return transactions;
}

std::string format_transactions(const Json& transactions) {
  std::string text;
  for (const Json& transaction : transactions) {
    Json::array_t changes = transaction.at("changes");
    // The accounts' new balances only follow from a transfer.
    const auto is_account = [](const Json& change) { return change.at("type") == "account"; };
    if (!std::ranges::all_of(changes, is_account)) std::erase_if(changes, is_account);
    for (const Json& change : changes | std::views::take(kMaxShownChangeCount))
      text += fmt::format("  {:.{}}\n", format_change(transaction, change), kMaxLineLength);
    if (changes.size() > kMaxShownChangeCount)
      text += fmt::format("  and {} more changes\n", changes.size() - kMaxShownChangeCount);
  }
  return text.empty() ? "  none near the cut\n" : text;
}

}  // namespace

Position find_cut_at_time(ArchivedHistory& history, std::int64_t time_us) {
  const auto [previous, next] = history.find_neighbors(time_us);
  if (!previous && !next) throw std::runtime_error("the branch holds no log");
  if (!next) {
    throw std::runtime_error(fmt::format(
        "--time: the archive ends at {}, and later writes may be missing from it. Pass an earlier time, or "
        "omit --time to restore all of it",
        format_log_time(previous->last_time_us)));
  }
  if (next->first_time_us > time_us && !previous)
    throw std::runtime_error(
        fmt::format("--time: the archive starts at {}", format_log_time(next->first_time_us)));
  if (next->first_time_us > time_us && previous->end_lsn != next->start_lsn) {
    throw std::runtime_error(fmt::format(
        "--time: the archive lacks the log between {} and {}. The last position before that is {}",
        format_log_time(previous->last_time_us), format_log_time(next->first_time_us),
        format_position(history.get_history().get_position(previous->end_lsn))));
  }
  const std::vector<log::Frame> frames =
      get_or_throw(history.get_reader().read_object(next->start_lsn)).frames;
  const log::Frame& later_frame = *std::ranges::find_if(
      frames, [&](const log::Frame& frame) { return frame.get_header().unix_time_us > time_us; });
  if (later_frame.get_claim_id() == 0) {
    throw std::runtime_error(
        "--time: a release before 0.4.0 wrote that part of the log, and its times can go backwards. Pass "
        "--position");
  }
  return history.get_history().get_position(later_frame.get_lsn());
}

void check_cut_position(const ArchivedHistory& history, Position position) {
  if (position.lsn <= history.get_start_lsn() || position.lsn > history.get_end_lsn()) {
    throw std::runtime_error(
        fmt::format("position {} is not in the archive, whose log goes from LSN {} to position {}",
                    format_position(position), history.get_start_lsn(),
                    format_position(history.get_history().get_position(history.get_end_lsn()))));
  }
  if (history.get_history().check_position(position) != consensus::History::Validity::kValid)
    throw std::runtime_error(
        fmt::format("position {} is not in the history of this branch", format_position(position)));
}

void check_cut_frame(ArchivedHistory& history, Position position) {
  cut_last_frame(get_or_throw(history.get_reader().read_frames(Lsn{position.lsn - Lsn{1}}, 1)).front(),
                 position);
}

Report describe_cut(ArchivedHistory& history, Position position) {
  const Json kept = list_nearest_transactions(history, position.lsn, /*is_after=*/false);
  const Json discarded = list_nearest_transactions(history, position.lsn, /*is_after=*/true);
  return {{{"last_kept", kept}, {"first_discarded", discarded}},
          fmt::format("The last transactions that are kept:\n{}The first that are not:\n{}",
                      format_transactions(kept), format_transactions(discarded))};
}

}  // namespace sitelog::admin
