#pragma once

#include <deque>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "execution/write_order.h"
#include "frontend/link_protocol.h"

namespace sitelog::gateway {

// The nodes as docs/gateway-protocol.md specifies them, without I/O. Each step makes one random move. An LSN
// counts records.
//
// A command is a letter and a unique name. The writes are "T" with an id, "I" without one, "N", which logs a
// record in half of its executions, and "X", a transaction with ids that would split in half of its. "R" is a
// read, "P" is POSITION, and "L" is a read of log that only the node get_holder_index has. "C" is a scan's
// page on that node. A reply is the LSN that the command wrote or read. If a write has logged nothing, the
// last record that it saw follows.
class ModelCluster {
 public:
  static constexpr std::uint32_t kNodeCount = 3;

  // Disabling one must make the oracle fail.
  struct Guards {
    bool checks_order = true;
    bool checks_epoch = true;
    bool applies_fences = true;
  };
  struct Link {
    std::uint32_t node_index = 0;
    std::string input;
    std::string output;
    bool is_delayed = false;  // Its input stays in the network.
  };

  ModelCluster(std::mt19937_64& random, Guards guards, FeatureLevel level)
      : random_(random), guards_(guards), level_(level) {}

  // Returns kNodeCount if no node has what the command needs.
  static std::uint32_t get_holder_index(const std::string& command) {
    return static_cast<std::uint32_t>(std::stoul(command.substr(1)) % (kNodeCount + 1));
  }

  std::uint64_t open_link(std::uint32_t node_index);  // Returns the connection id.
  Link& get_link(std::uint64_t connection_id) { return links_.at(connection_id).link; }
  frontend::link::Status get_status(std::uint32_t node_index) const;

  // With `has_faults`, the step may refuse a request or let a confirmation time out.
  void run_step(bool has_faults);
  // Discards a random part of the uncommitted log. A silent primary answers none of its unconfirmed writes.
  void start_epoch(std::uint32_t primary_index, bool is_old_primary_silent);

  std::uint32_t get_primary_index() const { return primary_index_; }
  const std::vector<std::string>& get_log() const { return log_; }

 private:
  struct Entry {
    frontend::link::Request header;
    std::string command;
    bool is_executed = false;
    bool is_logged = false;
    bool is_retry = false;
    bool is_lost = false;  // It never gets a reply.
    Position position;
    std::string result;
    std::optional<frontend::link::Verdict> verdict;

    bool is_write() const {
      return std::string_view("TINX").find(command[0]) != std::string::npos || is_barrier();
    }
    bool is_barrier() const { return command.find("CHECK") != std::string::npos; }
  };
  struct Client {
    std::deque<Entry> entries;
    std::uint64_t executed_number = 0;
  };
  struct LinkState {
    Link link;
    std::map<std::uint32_t, Client> clients;
    bool is_killed = false;
  };

  bool draw_chance(unsigned percent) { return random_() % 100 < percent; }
  Epoch get_epoch() const { return Epoch{start_lsns_.size()}; }
  Position get_position(std::uint64_t lsn) const;
  bool is_void(Position position) const;
  void receive_frame(LinkState& state);
  void execute_write(LinkState& state, Client& client, Entry& entry, bool has_faults);
  void run_read(std::uint32_t node_index, Entry& entry, bool has_faults);
  void advance_client(LinkState& state, Client& client, bool has_faults);
  static void expire_write(Entry& entry);

  std::mt19937_64& random_;
  const Guards guards_;
  const FeatureLevel level_;
  std::map<std::uint64_t, LinkState> links_;
  std::vector<std::string> log_;
  std::set<std::string> split_commands_;
  std::vector<std::uint64_t> start_lsns_{0};  // Of each epoch, from 1.
  std::uint64_t commit_lsn_ = 0;
  std::array<std::uint64_t, kNodeCount> visible_lsns_{};
  std::uint32_t primary_index_ = 0;
};

}  // namespace sitelog::gateway
