#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulator/log_oracle.h"

namespace sitelog::simulator {

// Compares what the clients of a gateway sent and got with what the executors logged. Each connection has its
// own keys and accounts, so the order of its commands alone determines every reply. It shares no code with
// the gateway or the ledger.
class GatewayOracle {
 public:
  enum class Kind : std::uint8_t {
    kCreateAccount,  // These two have an id. A connection's first two commands create its accounts.
    kTransfer,
    kIncrement,
    kSetIfAbsent,  // These two may change nothing.
    kDelete,
    kLateSet,  // These two always get EXPIRED. The second has an id, which stays undecided.
    kLateRelease,
    // The caller puts these transfers into a transaction that ends with POSITION, and that has two ids. It
    // leaves the second id of kSplitTransaction undecided.
    kTransaction,
    kSplitTransaction,
    kRead,  // Of the counter.
  };

  std::size_t add_connection();
  // Returns the arguments of the connection's next command. No two writes have the same arguments.
  std::vector<std::string> add_command(std::size_t connection_index, Kind kind);

  // The reply to the connection's oldest command without one.
  void observe_reply(std::size_t connection_index, std::string reply);
  // A primary logged the write whose concatenated arguments are `command_bytes`.
  void observe_execution(std::string_view command_bytes, Position position);
  // The gateway holds that none of the connection's writes can execute any more.
  void observe_fenced_connection(std::size_t connection_index) {
    connections_.at(connection_index).is_fenced = true;
  }

  // Call it at the end of a run. Only the executions in the current history count.
  void check_connections(const LogOracle& log) const;

 private:
  struct Execution {
    Position position;
    bool is_after_fence = false;
  };
  struct Command {
    Kind kind{};
    std::int64_t number = 0;
    std::string text;
    std::vector<Execution> executions;
    std::optional<std::string> reply;
  };
  struct Connection {
    std::deque<Command> commands;
    std::size_t reply_count = 0;
    bool is_fenced = false;
  };
  class Model;

  std::deque<Connection> connections_;
  std::map<std::string, std::pair<const Connection*, Command*>, std::less<>> writes_;  // By command_bytes.
  std::int64_t last_number_ = 0;
};

}  // namespace sitelog::simulator
