#include "protocol/log_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sitelog::protocol {
namespace {

// Small enough that receiving and verifying one message does not delay the commit path.
constexpr std::uint64_t kMaxMessageBytes = 1 * kMiB;
// Log reads bypass the page cache, so the kernel reads nothing ahead (journal/catch-up.md).
constexpr std::uint64_t kMaxReadBytes = 4 * kMiB;

}  // namespace

void LogServer::set_epoch(std::optional<Epoch> epoch) {
  if (epoch == epoch_) return;
  epoch_ = epoch;
  send_new_frames();
}

void LogServer::handle_request(const std::string& peer, const LogRequest& request) {
  Subscription& subscription = subscriptions_[peer];
  if (request.incarnation() != subscription.incarnation || request.stream_id() > subscription.stream_id) {
    subscription = {.incarnation = request.incarnation(),
                    .stream_id = request.stream_id(),
                    .epoch = Epoch{request.epoch()},
                    .next_lsn = Lsn{request.start_lsn()},
                    .is_cross_site = request.is_cross_site()};
  }
  if (request.stream_id() != subscription.stream_id) return;
  if (subscription.has_failed) {
    fail_subscription(peer, subscription);
    return;
  }
  subscription.limit_lsn = std::max(subscription.limit_lsn, Lsn{request.limit_lsn()});
  serve_subscription(peer, subscription);
}

void LogServer::handle_log_read(std::uint64_t read_id, const Result<std::vector<log::Frame>>& frames) {
  const auto entry = std::ranges::find_if(
      subscriptions_, [&](const auto& candidate) { return candidate.second.read_id == read_id; });
  if (entry == subscriptions_.end()) return;
  auto& [peer, subscription] = *entry;
  subscription.read_id = 0;
  if (subscription.epoch != epoch_) return;
  if (!frames || frames->empty()) {
    spdlog::warn("cannot read the log at lsn={} for {}: {}", subscription.next_lsn, peer,
                 frames ? "no frame" : frames.error().message);
    fail_subscription(peer, subscription);
    return;
  }
  subscription.next_lsn = frames->back().get_end_lsn();
  // The disk reads the next batch while this one is sent.
  if (get_pending_bytes(subscription) != 0 && subscription.next_lsn >= storage_.get_start_lsn() &&
      storage_.read_cached_frames(subscription.next_lsn, 1).empty()) {
    start_read(subscription);
  }
  send_frames(peer, subscription, *frames);
  serve_subscription(peer, subscription);
}

void LogServer::send_new_frames() {
  // The other site's acknowledgement is the last to arrive, so its copies leave first.
  for (const bool is_cross_site : {true, false}) {
    for (auto& [peer, subscription] : subscriptions_) {
      if (subscription.is_cross_site == is_cross_site) serve_subscription(peer, subscription);
    }
  }
}

void LogServer::serve_subscription(const std::string& peer, Subscription& subscription) {
  if (subscription.epoch != epoch_ || subscription.read_id != 0 || subscription.has_failed) return;
  while (const std::uint64_t pending_bytes = get_pending_bytes(subscription)) {
    if (subscription.next_lsn < storage_.get_start_lsn()) {
      fail_subscription(peer, subscription);
      return;
    }
    const std::vector<log::Frame> frames =
        storage_.read_cached_frames(subscription.next_lsn, std::min(kMaxMessageBytes, pending_bytes));
    if (frames.empty()) {
      start_read(subscription);
      return;
    }
    subscription.next_lsn = frames.back().get_end_lsn();
    send_frames(peer, subscription, frames);
  }
}

std::uint64_t LogServer::get_pending_bytes(const Subscription& subscription) const {
  return std::min(subscription.limit_lsn, storage_.get_end_lsn()) - subscription.next_lsn;
}

void LogServer::start_read(Subscription& subscription) {
  subscription.read_id = ++last_read_id_;
  host_.start_log_read(subscription.read_id, subscription.next_lsn,
                       std::min(kMaxReadBytes, subscription.limit_lsn - subscription.next_lsn));
}

void LogServer::send_frames(const std::string& peer, const Subscription& subscription,
                            std::span<const log::Frame> frames) {
  while (!frames.empty()) {
    const Lsn max_end_lsn = frames.front().get_lsn() + kMaxMessageBytes;
    std::size_t frame_count = 1;
    while (frame_count < frames.size() && frames[frame_count].get_end_lsn() <= max_end_lsn) ++frame_count;
    host_.send_frames(peer, subscription.stream_id, frames.first(frame_count));
    frames = frames.subspan(frame_count);
  }
}

void LogServer::fail_subscription(const std::string& peer, Subscription& subscription) {
  subscription.has_failed = true;
  PeerMessage message;
  message.mutable_log_unavailable()->set_stream_id(subscription.stream_id);
  message.mutable_log_unavailable()->set_is_trimmed(subscription.next_lsn < storage_.get_start_lsn());
  host_.send_message(peer, message);
}

}  // namespace sitelog::protocol
