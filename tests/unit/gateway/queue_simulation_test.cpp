// Runs ClientQueue, RouteTable and FenceList against ModelCluster with seeded faults, and checks each reply
// against the log.
#include <gmock/gmock.h>

#include <set>

#include "gateway/client_queue.h"
#include "gateway/fence_list.h"
#include "model_cluster.h"

namespace sitelog::gateway {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kClientCount = 3;
constexpr int kFaultyStepCount = 1500;
constexpr int kMaxQuietStepCount = 100'000;

class QueueSimulation final : private QueueHost {
 public:
  struct Options {
    Duration hold_timeout = 1h;
    FeatureLevel level = link::kResultLevel;
    bool loses_links = true;  // Otherwise each new epoch is a switchover.
    ModelCluster::Guards guards;
  };

  QueueSimulation(std::uint64_t seed, const Options& options)
      : random_(seed), options_(options), cluster_(random_, options.guards, options.level) {
    for (std::uint32_t index = 0; index < kClientCount; ++index)
      clients_.push_back({ClientQueue(*this, index)});
    for (std::uint32_t index = 0; index < ModelCluster::kNodeCount; ++index) routes_.await_node(index);
  }

  // Returns the first violation, or an empty string.
  std::string run() {
    for (int step = 0; step < kFaultyStepCount; ++step) {
      inject_fault();
      if (draw_chance(100)) add_operations(clients_[random_() % kClientCount]);
      run_step(/*has_faults=*/true);
    }
    for (const std::uint64_t connection_id : abandoned_ids_)
      cluster_.get_link(connection_id).is_delayed = false;
    for (int step = 0; step < 200 || !is_idle(); ++step) {
      if (step == kMaxQuietStepCount) return "an operation has no reply";
      run_step(/*has_faults=*/false);
    }
    for (const Client& client : clients_) {
      if (std::string violation = check_client(client); !violation.empty()) return violation;
    }
    return {};
  }

  // Each reply's command letter and its first word, such as "I -UNKNOWN", or "I :" for a success.
  const std::set<std::string>& get_outcomes() const { return outcomes_; }

 private:
  struct Client {
    ClientQueue queue;
    std::vector<std::string> commands;
    std::string output;
  };
  struct OpenLink {
    std::uint64_t connection_id = 0;
    std::optional<Epoch> write_epoch;
  };

  const RouteTable& get_routes() const override { return routes_; }
  const FenceList& get_fences() const override { return fences_; }
  Duration get_hold_timeout() const override { return options_.hold_timeout; }
  GatewayMetrics& get_counters() override { return counters_; }
  void send_cancel(const Route& /*route*/, std::uint32_t /*client_index*/) override {}
  std::uint64_t send_request(const Route& route, link::Request header, const Operation& operation) override {
    OpenLink& target = links_.at(route.node_index).at(static_cast<std::size_t>(route.lane));
    std::string& input = cluster_.get_link(target.connection_id).input;
    if (operation.is_write_attempt()) {
      fences_.send_fences(route.epoch, [&](std::uint64_t connection_id) {
        link::write_frame(input, link::Fence{connection_id});
      });
      target.write_epoch = route.epoch;
    }
    header.number = ++last_number_;
    write_request_frame(input, header, operation);
    return header.number;
  }

  bool draw_chance(unsigned per_mille) { return random_() % 1000 < per_mille; }
  std::uint32_t draw_node() { return static_cast<std::uint32_t>(random_() % ModelCluster::kNodeCount); }
  bool is_idle() const {
    return std::ranges::all_of(clients_, [](const Client& client) { return client.queue.is_empty(); });
  }

  void add_operations(Client& client) {
    for (std::uint64_t count = 1 + random_() % 4; count > 0 && client.queue.get_request_bytes() < 12;
         --count) {
      // A node of level 1 does not tell a gateway that it lacks the log.
      const std::string_view letters =
          options_.level >= link::kResultLevel ? "TTTTIIINNXRRRPCL" : "TTTTIIINNXRRRPC";
      client.commands.push_back(fmt::format("{}{}", letters[random_() % letters.size()], ++last_number_));
      client.queue.add_operation(make_model_operation(client.commands.back()));
    }
  }

  Operation make_model_operation(const std::string& command) {
    const char letter = command[0];
    const bool is_read = letter == 'R' || letter == 'L' || letter == 'C';
    const bool allows_standby = is_read && draw_chance(500);
    Operation operation{.kind = is_read ? Operation::Kind::kRead : Operation::Kind::kWrite,
                        .stage = Operation::Stage::kQueued,
                        .target = allows_standby ? Operation::Target::kStandby : Operation::Target::kPrimary,
                        .is_large = draw_chance(50),
                        .reads_values = is_read || draw_chance(100),
                        .allows_standby = allows_standby,
                        .needs_min_position = letter != 'C',
                        .is_idempotent = letter == 'T' || letter == 'X',
                        .can_split = letter == 'X',
                        .byte_count = 1,
                        .commands = command};
    if (letter == 'P') operation.kind = Operation::Kind::kPosition;
    if (letter == 'C') operation.target = Operation::Target::kScanNode;
    return operation;
  }

  void inject_fault() {
    if (draw_chance(8) && options_.loses_links)
      abandon_node(draw_chance(700) ? cluster_.get_primary_index() : draw_node());
    if (draw_chance(8)) {
      const std::uint32_t old_index = cluster_.get_primary_index();
      const bool is_silent = draw_chance(400) && options_.loses_links;
      cluster_.start_epoch(draw_node(), is_silent);
      if (is_silent) abandon_node(old_index);
    }
    if (!abandoned_ids_.empty() && draw_chance(100))
      cluster_.get_link(abandoned_ids_[random_() % abandoned_ids_.size()]).is_delayed = false;
  }

  // What the gateway has sent may reach the node at any later time.
  void abandon_node(std::uint32_t node_index) {
    for (const OpenLink& abandoned : std::exchange(links_.at(node_index), {})) {
      if (abandoned.write_epoch) fences_.add_link(*abandoned.write_epoch, abandoned.connection_id);
      cluster_.get_link(abandoned.connection_id).is_delayed = draw_chance(700);
      abandoned_ids_.push_back(abandoned.connection_id);
    }
    for (Client& client : clients_) {
      const Route* route = client.queue.get_route();
      if (route != nullptr && route->node_index == node_index) client.queue.handle_link_loss(now_);
    }
    routes_.remove_node(node_index);
  }

  void run_step(bool has_faults) {
    now_ += 1ms;
    cluster_.run_step(has_faults);
    const std::uint32_t node_index = draw_node();
    std::vector<OpenLink>& node_links = links_.at(node_index);
    if (node_links.empty() && draw_chance(200)) {
      for (std::size_t lane = 0; lane < link::kLaneCount; ++lane)
        node_links.push_back({cluster_.open_link(node_index)});
    }
    if (!node_links.empty() && draw_chance(300)) {
      routes_.set_status(node_index, cluster_.get_status(node_index), options_.level);
      fences_.end_epochs_before(routes_.get_newest_epoch());
    }
    for (const OpenLink& source : node_links) receive_frames(cluster_.get_link(source.connection_id).output);
    for (Client& client : clients_) {
      client.queue.send_operations(now_, /*can_read=*/draw_chance(900));
      client.queue.take_replies(client.output);
    }
  }

  void receive_frames(std::string& output) {
    std::span<char> input(output);
    while (!input.empty() && draw_chance(800)) {
      link::Frame frame = get_or_throw(link::take_frame(input, link::kMaxReplyFrameBytes)).value();
      if (frame.type == link::FrameType::kFence) {
        fences_.acknowledge_fence(frame.take_message<link::Fence>()->connection_id);
      } else {
        const link::Reply reply = frame.take_message<link::Reply>().value();
        clients_[reply.client_index].queue.handle_reply(reply, frame.get_body(), now_);
      }
    }
    output.erase(0, output.size() - input.size());
  }

  std::string check_client(const Client& client) {
    const std::vector<std::string>& log = cluster_.get_log();
    std::istringstream replies(client.output);
    std::size_t seen_lsn = 0;     // The newest that a reply has shown.
    std::size_t written_lsn = 0;  // The newest of the client's records, whatever its reply was.
    for (const std::string& command : client.commands) {
      std::string reply;
      std::getline(replies, reply);
      const std::string code = reply.substr(0, reply[0] == '-' ? reply.find_first_of(" \r") : 1);
      outcomes_.insert(fmt::format("{} {}", command[0], code));
      if (code == "$") std::getline(replies, reply);  // A position.
      const bool has_lsn = code == ":" || code == "_" || code == "$";
      const std::size_t reply_lsn =
          has_lsn ? std::stoul(reply.substr(code == "$" ? reply.find('-') + 1 : 1)) : 0;
      const auto report = [&](std::string_view problem) {
        return fmt::format("{}: {} got {}", problem, command, reply);
      };
      if (code == "-TRIMMED" || code == "-ERR") {
        if (ModelCluster::get_holder_index(command) != ModelCluster::kNodeCount)
          return report("one node's refusal");
      } else if (const auto record = std::ranges::find(log, command); record == log.end()) {
        if (code == ":" && command[0] != 'R' && command[0] != 'L') return report("lost write");
        if (has_lsn && reply_lsn < std::max(written_lsn, seen_lsn)) return report("stale read");
        if (code == "_" && reply_lsn > 0 &&
            (reply_lsn > log.size() || !reply.ends_with(fmt::format(" {}\r", log[reply_lsn - 1]))))
          return report("discarded state");
        if (code == "$") continue;  // After UNKNOWN, it may also cover the writes behind it.
      } else {
        const auto lsn = static_cast<std::size_t>(record - log.begin()) + 1;
        if (std::ranges::count(log, command) > 1) return report("duplicate write");
        if (lsn <= std::max(written_lsn, seen_lsn)) return report("reordered write");
        if (code != "-UNKNOWN" && reply_lsn != lsn) return report("wrong reply");
        written_lsn = lsn;
      }
      seen_lsn = std::max(seen_lsn, reply_lsn);
    }
    return replies.peek() == EOF ? "" : "surplus reply";
  }

  std::mt19937_64 random_;
  const Options options_;
  ModelCluster cluster_;
  TimePoint now_;
  RouteTable routes_;
  FenceList fences_;
  GatewayMetrics counters_;
  std::array<std::vector<OpenLink>, ModelCluster::kNodeCount> links_;
  std::vector<std::uint64_t> abandoned_ids_;
  std::deque<Client> clients_;
  std::uint64_t last_number_ = 0;
  std::set<std::string> outcomes_;
};

std::uint64_t get_seed_count() {
  const char* text = std::getenv("SITELOG_GATEWAY_SEED_COUNT");
  return text != nullptr ? std::stoul(text) : 500;
}

std::set<std::string> run_seeds(const QueueSimulation::Options& options) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < get_seed_count() && !testing::Test::HasFailure(); ++seed) {
    QueueSimulation simulation(seed, options);
    EXPECT_EQ(simulation.run(), "") << "seed=" << seed;
    outcomes.insert(simulation.get_outcomes().begin(), simulation.get_outcomes().end());
  }
  return outcomes;
}

// Catches: resend_unlogged_write, keep_read_behind_resend, read_before_unknown_write
TEST(QueueSimulationTest, OnlyWritesWithoutAnIdFailWhileRequestsCanBeHeld) {
  EXPECT_THAT(run_seeds({}), testing::UnorderedElementsAre("T :", "R :", "I :", "I -UNKNOWN", "N :", "N _",
                                                           "N -UNKNOWN", "X :", "X -UNKNOWN", "P $",
                                                           "L :", "L -TRIMMED", "C +", "C -ERR"));
}

TEST(QueueSimulationTest, NoWriteGetsUnknownInASwitchover) {
  EXPECT_THAT(run_seeds({.loses_links = false}), testing::Each(testing::Not(testing::HasSubstr("UNKNOWN"))));
}

TEST(QueueSimulationTest, RepliesAreTrueWithNodesOfLevel1) {
  EXPECT_THAT(run_seeds({.level = FeatureLevel::kInitial}),
              testing::UnorderedElementsAre("T :", "R :", "I :", "I -UNKNOWN", "N :", "N _", "N -UNKNOWN",
                                            "X :", "X -UNKNOWN", "P $", "C +", "C -ERR"));
}

// Catches: expire_write_as_refused
TEST(QueueSimulationTest, ErrorsAfterTheHoldTimeoutAreTrue) {
  EXPECT_THAT(run_seeds({.hold_timeout = 40ms}),
              testing::IsSupersetOf({"T -UNKNOWN", "T -NOQUORUM", "T -BUSY", "I -NOQUORUM", "R -TRYAGAIN"}));
}

TEST(QueueSimulationTest, OracleDetectsEachMissingGuardOfTheNode) {
  for (const ModelCluster::Guards guards :
       {ModelCluster::Guards{.checks_order = false}, {.checks_epoch = false}, {.applies_fences = false}}) {
    std::string violation;
    for (std::uint64_t seed = 0; seed < 500 && !violation.starts_with("reordered write"); ++seed)
      violation = QueueSimulation(seed, {.guards = guards}).run();
    EXPECT_THAT(violation, testing::StartsWith("reordered write"))
        << "checks_order=" << guards.checks_order << " checks_epoch=" << guards.checks_epoch;
  }
}

}  // namespace
}  // namespace sitelog::gateway
