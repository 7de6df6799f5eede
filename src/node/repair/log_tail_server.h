#pragma once

#include <functional>
#include <future>
#include <map>
#include <optional>
#include <string>

#include "consensus/messages.pb.h"
#include "log/log.h"

namespace sitelog::node {

// Answers a peer's LogTailFetcher. Reads the log on other threads, for which the destructor waits. Not
// thread-safe.
class LogTailServer {
 public:
  using Sender = std::function<void(const std::string& peer, const consensus::PeerMessage& message)>;

  // `log` must outlive the server.
  LogTailServer(const log::Log& log, Sender send_message)
      : log_(log), send_message_(std::move(send_message)) {}

  // Requires that the log conforms to `record`. Ignores a request for another history.
  void handle_request(const std::string& peer, const consensus::LogFetchRequest& request,
                      const consensus::ClusterRecord& record);
  // Sends the responses whose reads have ended. Call it every kTickInterval.
  void send_responses();

 private:
  const log::Log& log_;
  const Sender send_message_;
  std::map<std::string, std::future<std::optional<consensus::PeerMessage>>> responses_;  // By peer.
};

}  // namespace sitelog::node
