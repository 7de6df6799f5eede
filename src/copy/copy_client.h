#pragma once

#include <map>

#include "base/peer_state.h"
#include "copy/copy_host.h"

namespace sitelog::replication {

CopyResponse encode_reply(std::uint64_t request_id, Result<CopyOffer> reply);

// Matches replies to requests. Each handler runs exactly once, and never from within send_request.
class CopyClient {
 public:
  // `seed` is random, so that no id repeats one of an earlier process.
  CopyClient(CopyHost& host, std::uint64_t seed) : host_(host), last_id_(seed / 2) {}

  CopyHost& get_host() const { return host_; }
  std::uint64_t make_id() { return ++last_id_; }

  void send_request(const std::string& peer, CopyRequest request, Duration timeout, ReplyHandler handler);
  void handle_response(const std::string& peer, const CopyResponse& response);
  // Fails the requests that await `peer`, because a session that starts or ends carries none of them.
  void handle_peer_state(const std::string& peer, PeerState state);
  // Call it every kTickInterval. Timeouts count ticks, so a pause of this process causes none.
  void handle_tick();

 private:
  struct Call {
    std::string peer;
    Duration remaining_time;
    ReplyHandler handler;
  };

  CopyHost& host_;
  std::uint64_t last_id_;
  std::map<std::string, bool> is_disconnected_;  // By peer.
  std::map<std::uint64_t, Call> calls_;          // By request id.
};

}  // namespace sitelog::replication
