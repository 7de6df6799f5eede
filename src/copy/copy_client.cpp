#include "copy/copy_client.h"

#include "base/text.h"
#include "base/timing.h"

namespace sitelog::replication {

CopyResponse encode_reply(std::uint64_t request_id, Result<CopyOffer> reply) {
  CopyResponse response;
  response.set_request_id(request_id);
  if (reply) {
    *response.mutable_offer() = std::move(*reply);
  } else {
    response.set_error(make_printable(reply.error().message));
  }
  return response;
}

void CopyClient::send_request(const std::string& peer, CopyRequest request, Duration timeout,
                              ReplyHandler handler) {
  request.set_request_id(make_id());
  calls_[request.request_id()] = {peer, is_disconnected_[peer] ? Duration{} : timeout, std::move(handler)};
  host_.send_request(peer, request);
}

void CopyClient::handle_response(const std::string& peer, const CopyResponse& response) {
  const auto call = calls_.find(response.request_id());
  if (call == calls_.end() || call->second.peer != peer) return;
  const ReplyHandler handler = std::move(calls_.extract(call).mapped().handler);
  response.has_error() ? handler(make_error("{}", response.error())) : handler(response.offer());
}

void CopyClient::handle_peer_state(const std::string& peer, PeerState state) {
  is_disconnected_[peer] = state != PeerState::kConnected;
  for (auto& [request_id, call] : calls_) {
    if (call.peer == peer) call.remaining_time = {};
  }
}

void CopyClient::handle_tick() {
  std::vector<Call> expired_calls;
  for (auto call = calls_.begin(); call != calls_.end();) {
    call->second.remaining_time -= kTickInterval;
    if (call->second.remaining_time > Duration{}) {
      ++call;
    } else {
      expired_calls.push_back(std::move(calls_.extract(call++).mapped()));
    }
  }
  for (const Call& call : expired_calls) call.handler(make_error("it does not answer"));
}

}  // namespace sitelog::replication
