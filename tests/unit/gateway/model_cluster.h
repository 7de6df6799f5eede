#pragma once

#include <deque>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "execution/write_order.h"
#include "frontend/link_protocol.h"

namespace sitelog::gateway {

// The nodes as docs/gateway-protocol.md specifies them, without I/O. Each step makes one random move. An LSN
// counts records.
//
// A command is a letter and a unique name: "T" is a write with an id, "I" one without, "N" a write that logs
// a record in half of its executions, and "R" a read. Every reply is the LSN that the command wrote or read.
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

  ModelCluster(std::mt19937_64& random, Guards guards) : random_(random), guards_(guards) {}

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
    bool is_lost = false;  // It never gets a reply.
    Position position;
    std::optional<frontend::link::Verdict> verdict;

    bool is_write() const { return command[0] == 'T' || command[0] == 'I' || command[0] == 'N'; }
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
  std::map<std::uint64_t, LinkState> links_;
  std::vector<std::string> log_;
  std::vector<std::uint64_t> start_lsns_{0};  // Of each epoch, from 1.
  std::uint64_t commit_lsn_ = 0;
  std::array<std::uint64_t, kNodeCount> visible_lsns_{};
  std::uint32_t primary_index_ = 0;
};

}  // namespace sitelog::gateway
