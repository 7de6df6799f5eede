#include "node/repair/log_tail_fetcher.h"

#include <spdlog/spdlog.h>

#include "node/repair/reset_guard.h"

namespace sitelog::node {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxTimeoutFactor = 8;
constexpr std::size_t kMinEmptyResponseCount = 3;  // Of all sources. A read error there can end.

}  // namespace

LogTailFetcher::LogTailFetcher(const consensus::ClusterRecord& saved_record, Position retained_position,
                               log::FetchedTailWriter& writer, Sender send_message)
    : history_(saved_record),
      writer_(writer),
      send_message_(std::move(send_message)),
      retained_position_(retained_position),
      stored_lsn_(retained_position.lsn),
      assembler_(stored_lsn_) {
  // A prefix without a frame has epoch 0, and is applied.
  const bool is_on_history =
      retained_position.epoch == Epoch{} ||
      history_.check_position(retained_position) == consensus::History::Validity::kValid;
  if (saved_record.epoch() == 0 || !is_on_history) return;
  request_.emplace().set_epoch(saved_record.epoch());
  request_->set_claim_id(saved_record.history().rbegin()->claim_id());
  request_->set_start_lsn(stored_lsn_.get_offset());
}

void LogTailFetcher::request_log(const std::vector<std::string>& sources, TimePoint now) {
  if (!request_ || sources.empty() || (deadline_ && now < *deadline_)) return;
  if (deadline_) ++timeout_count_;
  // On a slow link, each repetition delays the response further.
  deadline_ = now + kRequestTimeout * std::min(timeout_count_ + 1, kMaxTimeoutFactor);
  consensus::PeerMessage message;
  *message.mutable_log_fetch_request() = *request_;
  send_message_(sources[timeout_count_ % sources.size()], message);
}

void LogTailFetcher::handle_response(const std::string& peer, const consensus::LogFetchResponse& response) {
  if (!request_ || response.request().SerializeAsString() != request_->SerializeAsString()) return;
  if (const Result<> stored = store_frames(response.data()); !stored) {
    spdlog::warn("cannot fetch the log at lsn={}: {}", stored_lsn_, stored.error().message);
    return restart_at_stored_lsn();
  }
  request_->set_start_lsn(request_->start_lsn() + response.data().size());
  if (response.data().empty()) {
    ++empty_response_counts_[peer];
  } else {
    empty_response_counts_.clear();
    deadline_.reset();
  }
  // The epoch of the next frame, since a member reports the start of an epoch without frames in that epoch.
  retained_position_ = stored_lsn_ >= Lsn{response.cut_lsn()}
                           ? ResetGuard::kMaxPosition
                           : Position{history_.get_epoch_at(stored_lsn_), stored_lsn_};
}

bool LogTailFetcher::can_fetch(const std::vector<std::string>& sources) const {
  if (!request_) return false;
  std::size_t response_count = 0;
  for (const std::string& source : sources) {
    const auto entry = empty_response_counts_.find(source);
    if (entry == empty_response_counts_.end()) return true;
    response_count += entry->second;
  }
  return response_count < kMinEmptyResponseCount;
}

Result<> LogTailFetcher::add_local_frames(const std::string& data) {
  if (!request_) return make_error("the log at lsn={} is not on the saved history", stored_lsn_);
  restart_at_stored_lsn();
  Result<> stored = store_frames(data);
  restart_at_stored_lsn();
  deadline_.reset();
  retained_position_ = {history_.get_epoch_at(stored_lsn_), stored_lsn_};
  return stored;
}

void LogTailFetcher::restart_at_stored_lsn() {
  assembler_ = replication::FrameAssembler(stored_lsn_);
  request_.value().set_start_lsn(stored_lsn_.get_offset());
}

Result<> LogTailFetcher::store_frames(const std::string& data) {
  if (data.empty()) return {};
  assembler_.append_bytes(SharedBytes(std::string(data)));
  std::string bytes;
  while (true) {
    const auto frame = assembler_.take_frame();
    SITELOG_RETURN_IF_ERROR(frame);
    if (!*frame) break;
    if (const Epoch epoch = history_.get_epoch_at((*frame)->get_lsn()); (*frame)->get_epoch() != epoch) {
      return make_error("the frame at lsn={} has epoch={}, expected {}", (*frame)->get_lsn(),
                        get_number((*frame)->get_epoch()), get_number(epoch));
    }
    bytes += (*frame)->get_bytes().get_view();
  }
  if (bytes.empty()) return {};
  return writer_.append_frames(bytes).map([&] { stored_lsn_ = assembler_.get_lsn(); });
}

}  // namespace sitelog::node
