// Sends a monitor arbitrary control messages and operations from its peers. Whatever they claim, it must not
// crash, and each record that it writes must be a valid successor of the stored one.
#include <google/protobuf/text_format.h>

#include "consensus/record/membership.h"
#include "consensus/record/record.h"
#include "consensus/recovery/monitor.h"
#include "fuzz_target.h"

namespace sitelog::fuzz {
namespace {

using namespace consensus;  // NOLINT(google-build-using-namespace)

// The first kNodeCount are the nodes.
constexpr std::array kPeerNames{"main1", "main2", "main3", "dr1", "monitor2", "stranger"};
constexpr std::size_t kNodeCount = 4;

enum class Event : std::uint8_t { kMessage, kOperation, kPeerState, kTicks, kCount };

config::Config make_config() {
  config::Config config{.site_loss_rule = "ANY 1 OF standbys",
                        .preferred_site = "main",
                        .monitors = {{"monitor1", "main"}, {"monitor2", "dr"}}};
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    config.nodes.push_back(
        {{kPeerNames[index], index < 3 ? "main" : "dr", fmt::format("127.0.0.1:{}", 1 + index),
          fmt::format("127.0.0.1:{}", 11 + index)}});
  }
  return config;
}

class Harness final : public MonitorHost {
 public:
  Harness() {
    monitor_.handle_lease(now_, true);
    for (const char* peer : kPeerNames) monitor_.handle_peer_state(now_, peer, PeerState::kConnected);
  }

  void run_event(ByteReader& reader) {
    const auto event = static_cast<Event>(reader.read_byte() % static_cast<int>(Event::kCount));
    const std::uint8_t argument = reader.read_byte();
    const std::string peer = kPeerNames[argument % kPeerNames.size()];
    if (event == Event::kMessage) {
      if (PeerMessage message; message.ParseFromString(std::string(read_short_string(reader))))
        monitor_.handle_message(now_, peer, message);
    } else if (event == Event::kOperation) {
      if (Operation operation; operation.ParseFromString(std::string(read_short_string(reader))))
        monitor_.handle_operation(now_, argument, operation);
    } else if (event == Event::kPeerState) {
      monitor_.handle_peer_state(now_, peer, static_cast<PeerState>(reader.read_byte() % 3));
    }
    for (int tick = 0; event == Event::kTicks && tick <= argument % 4; ++tick) {
      monitor_.handle_tick(now_ += config_.timeouts.heartbeat_interval);
      complete_etcd_calls();
    }
    complete_etcd_calls();
  }

  ClusterView get_view() const { return monitor_.get_view(); }
  const ClusterRecord& get_record() const { return *store_.record; }

 private:
  void complete_etcd_calls() {
    while (completion_) std::exchange(completion_, nullptr)();
  }

  void read_etcd(ReadOrder /*order*/) override {
    completion_ = [this] { monitor_.handle_etcd_read(now_, store_); };
  }
  void write_record(const ClusterRecord& record, std::int64_t expected_revision) override {
    const ClusterRecord& old_record = get_record();
    SITELOG_CHECK(expected_revision == store_.record_revision && record.version() > old_record.version() &&
                      record.epoch() >= old_record.epoch() && record.fence_epoch() >= record.epoch() &&
                      is_successor(old_record, record) && check_record(record),
                  "record={} old_record={}", record.ShortDebugString(), old_record.ShortDebugString());
    store_.record = record;
    completion_ = [this] { monitor_.handle_etcd_write(now_, ++store_.record_revision); };
  }
  void write_observations(const Observations& observations, std::int64_t /*expected_revision*/) override {
    store_.observations = observations;
    completion_ = [this] { monitor_.handle_etcd_write(now_, ++store_.observations_revision); };
  }
  void send_message(const std::string& /*peer*/, const PeerMessage& /*message*/) override {}
  void set_campaigning(bool /*is_campaigning*/) override {}
  void publish_record(const ClusterRecord& /*record*/) override {}
  void complete_operation(std::uint64_t /*operation_id*/, const OperationResult& /*result*/) override {}
  std::uint64_t make_random_id() override { return get_record().fence_epoch() + 1; }
  std::int64_t get_unix_time_ms() override { return 0; }

  const config::Config config_ = make_config();
  EtcdSnapshot store_{get_or_throw(make_initial_record(config_, /*cluster_id=*/1)), 1};
  std::function<void()> completion_;
  TimePoint now_{1s};
  Monitor monitor_{config_, "monitor1", *this, now_};
};

template <class Message>
std::string encode_event(Event event, std::size_t peer_index, const std::string& text) {
  Message message;
  SITELOG_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "text={}", text);
  const std::string bytes = message.SerializeAsString();
  return std::string{static_cast<char>(event), static_cast<char>(peer_index),
                     static_cast<char>(bytes.size())} +
         bytes;
}

// Returns a status from each node that follows the monitor's current record, and then a tick.
std::string encode_round(const ClusterRecord& record, int round) {
  std::string events;
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    std::string text = fmt::format(
        "cluster_id: 1 incarnation: 1 sequence: {} token: 2 is_registered: {} record_version: {} epoch: {} "
        "fence_epoch: {} claim_id: {} connected_peers: ['main1', 'main2', 'main3', 'dr1'] ",
        round, round > 2, record.version(), record.epoch(), record.fence_epoch(), record.claim_id());
    if (record.fence_epoch() > record.epoch()) {
      text += fmt::format("fence_report {{ fence_epoch: {} claim_id: {} token: 2 }}", record.fence_epoch(),
                          record.claim_id());
    } else if (record.primary() == kPeerNames[index]) {
      text += fmt::format(
          "primary {{ is_serving: true barrier_sequence: 1 open_views {{ epoch: {0} sequence: 2 primary: "
          "'{1}' "
          "nodes {{ name: '{1}' identity {{ token: 2 }} is_eligible: true }} }} }}",
          record.epoch(), record.primary());
    }
    events += encode_event<PeerMessage>(Event::kMessage, index, "node_status { " + text + " }");
  }
  return events + std::string{static_cast<char>(Event::kTicks), 0};
}

void run_events(Harness& harness, std::string_view events) {
  for (ByteReader reader(events); !reader.get_remainder().empty();) harness.run_event(reader);
}

}  // namespace

void run_input(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  Harness harness;
  run_events(harness, input);
  SITELOG_CHECK(harness.get_view().record().version() <= harness.get_record().version(),
                "the view is ahead of the store");
}

// Each seed activates the first primary and then runs one operation.
std::vector<std::string> make_seed_inputs() {
  std::vector<std::string> seeds;
  for (const char* operation :
       {"primary: 'main2'", "primary: 'dr1' accept_data_loss: true destroyed_nodes: 'main1'"}) {
    Harness harness;
    std::string& seed = seeds.emplace_back();
    for (int round = 1; round <= 12; ++round) {
      std::string events = encode_round(harness.get_record(), round);
      if (round == 8) events += encode_event<Operation>(Event::kOperation, 0, operation);
      run_events(harness, events);
      seed += events;
    }
    SITELOG_CHECK(harness.get_record().epoch() > 0, "the seed activates no primary");
  }
  return seeds;
}

}  // namespace sitelog::fuzz
