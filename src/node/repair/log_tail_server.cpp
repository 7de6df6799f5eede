#include "node/repair/log_tail_server.h"

#include <spdlog/spdlog.h>

#include "consensus/record/history.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kPartBytes = kMiB;

// Returns nothing after a failed read of retained log, because the error can end. A response without data
// would tell the peer that it may give that log up.
std::optional<consensus::PeerMessage> read_response(const log::Log& log,
                                                    const consensus::LogFetchRequest& request, Lsn cut_lsn) {
  consensus::PeerMessage message;
  consensus::LogFetchResponse& response = *message.mutable_log_fetch_response();
  *response.mutable_request() = request;
  response.set_cut_lsn(cut_lsn.get_offset());
  const Lsn start_lsn{request.start_lsn()};
  const Lsn end_lsn = std::min(cut_lsn, log.get_flushed_lsn());
  if (start_lsn >= end_lsn) return message;
  if (const auto bytes = log.read_stored_range(start_lsn, std::min(kPartBytes, end_lsn - start_lsn))) {
    response.set_data(std::string(bytes->get_view()));
  } else {
    spdlog::warn("cannot send the log at lsn={}: {}", start_lsn, bytes.error().message);
  }
  if (response.data().empty() && log.find_segment(start_lsn)) return std::nullopt;
  return message;
}

}  // namespace

void LogTailServer::handle_request(const std::string& peer, const consensus::LogFetchRequest& request,
                                   const consensus::ClusterRecord& record) {
  // A discarded history can have used the epoch's number, but not its claim id.
  const bool has_epoch = std::ranges::any_of(record.history(), [&](const auto& entry) {
    return entry.epoch() == request.epoch() && entry.claim_id() == request.claim_id();
  });
  if (!has_epoch || responses_.contains(peer)) return;
  responses_[peer] = std::async(std::launch::async, read_response, std::cref(log_), request,
                                consensus::History(record).get_cut_lsn(Epoch{request.epoch()}));
}

void LogTailServer::send_responses() {
  for (auto entry = responses_.begin(); entry != responses_.end();) {
    if (entry->second.wait_for(Duration{}) != std::future_status::ready) {
      ++entry;
      continue;
    }
    if (const auto message = entry->second.get()) send_message_(entry->first, *message);
    entry = responses_.erase(entry);
  }
}

}  // namespace sitelog::node
