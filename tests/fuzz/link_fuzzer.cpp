// Both ends of a gateway's link get the input as frames, and a node also gets it as the arguments of
// GATEWAY.LINK. Whatever the other end sends, they must not crash, and must send only whole frames.
#include <absl/strings/str_split.h>

#include "frontend/link_endpoint.h"
#include "frontend/link_opening.h"
#include "fuzz_target.h"
#include "gateway/node_links.h"
#include "support/in_memory_ledger.h"

namespace sitelog::fuzz {
namespace {

namespace link = frontend::link;

void check_whole_frames(std::string output) {
  std::span<char> rest(output);
  while (get_or_throw(link::take_frame(rest, link::kMaxReplyFrameBytes))) {
  }
  SITELOG_CHECK(rest.empty(), "the output ends with {} bytes of a frame", rest.size());
}

class NodeEnd final : public frontend::LinkEndpoint::Host {
 public:
  // Returns the number of accepted requests.
  std::size_t receive_input(std::string input) {
    std::string output;
    std::ignore = endpoint_.handle_frames(input, output);
    check_whole_frames(output);
    return requests_.size();
  }

 private:
  void add_request(const link::Request& header, std::unique_ptr<frontend::Request> request) override {
    SITELOG_CHECK(header.client_index < link::kMaxClientCount, "client_index={}", header.client_index);
    requests_.push_back(std::move(request));
  }
  void add_refusal(std::uint32_t /*client_index*/, frontend::Request::Outcome /*outcome*/,
                   link::Verdict /*verdict*/, std::string_view reply) override {
    test_support::format_reply(reply);  // Aborts unless it is exactly one reply.
  }
  void cancel_reads(std::uint32_t /*client_index*/) override {}
  bool is_overloaded() const override { return false; }
  const execution::StateSnapshot& get_state() const override { return state_; }
  frontend::SessionMetrics& get_counters() override { return counters_; }

  frontend::ConnectionRegistry connections_{[] {}};
  const frontend::ServerContext server_{
      .connections = connections_,
      .is_authentication_required = true,
      .authenticate_user = [](std::string_view user,
                              std::string_view password) -> std::optional<frontend::Login> {
        if (password != "password") return std::nullopt;
        return frontend::Login{user == "admin" ? config::Role::kAdmin : config::Role::kRead};
      },
      .get_visible_position = [] { return Position{}; }};
  const execution::StateSnapshot state_{std::make_shared<consensus::ServingState>(
      consensus::ServingState{.is_primary = true, .is_readable = true})};
  frontend::SessionMetrics counters_;
  frontend::LinkEndpoint endpoint_{*this, server_, "gateway", kMaxFeatureLevel};
  std::vector<std::unique_ptr<frontend::Request>> requests_;
};

// The frames come from each connected node in turn.
class GatewayEnd final : public gateway::LinkTransport {
 public:
  // Returns whether the gateway then knows a primary.
  bool receive_input(std::string input) {
    links_.set_members({"127.0.0.1:1", "127.0.0.1:2"});
    links_.start_login("admin", "password");
    std::span<char> rest(input);
    for (std::size_t turn = 0;; ++turn) {
      run_timers();
      char* const start = rest.data();
      if (!link::take_frame(rest, link::kMaxReplyFrameBytes).value_or(std::nullopt) || outputs_.empty())
        break;
      std::span<char> frame(start, rest.data());
      const auto node_index = std::next(outputs_.begin(), static_cast<int>(turn % outputs_.size()))->first;
      if (!links_.handle_input(node_index, turn % link::kLaneCount, frame))
        links_.abandon_node(node_index, "malformed frame");
    }
    for (const auto& [node_index, output] : outputs_) check_whole_frames(output);
    return links_.get_primary_status() != nullptr;
  }

 private:
  void run_timers() {
    now_ += 5 * gateway::NodeLinks::kTickInterval;
    links_.run_timers();
    for (const std::uint32_t node_index : std::exchange(dialed_indexes_, {})) {
      outputs_[node_index];
      links_.finish_dial(node_index, gateway::ConnectionIds{1, 2, 3});
    }
  }

  void dial_node(std::uint32_t node_index, const std::string& /*address*/) override {
    dialed_indexes_.push_back(node_index);
  }
  void close_links(std::uint32_t node_index) override { outputs_.erase(node_index); }
  std::string& get_output(std::uint32_t node_index, std::size_t /*lane*/) override {
    return outputs_.at(node_index);
  }
  void receive_frames(std::uint32_t /*node_index*/, std::size_t /*lane*/) override {}

  std::atomic<std::uint64_t> cluster_id_ = 0;
  TimePoint now_{std::chrono::seconds(1)};
  gateway::GatewayMetrics counters_;
  std::vector<std::uint32_t> dialed_indexes_;
  std::map<std::uint32_t, std::string> outputs_;  // Of the connected nodes.
  gateway::NodeLinks links_{{.transport = *this,
                             .cluster_id = cluster_id_,
                             .now = now_,
                             .counters = counters_,
                             .on_reply = [](auto&&...) { return true; },
                             .on_node_lost = [](std::uint32_t) {}}};
};

std::string make_request_frame(const std::string& lines, std::uint16_t watch_count = 0) {
  std::string body(watch_count * sizeof(Lsn), '\0');
  for (const absl::string_view line : absl::StrSplit(lines, ';')) {
    const std::vector<std::string> arguments = absl::StrSplit(line, ' ');
    body += fmt::format("*{}\r\n", arguments.size());
    for (const std::string& argument : arguments)
      body += fmt::format("${}\r\n{}\r\n", argument.size(), argument);
  }
  std::string frame;
  link::write_frame(frame, link::Request{.number = 1, .credential_index = 1, .watch_count = watch_count},
                    body);
  return frame;
}

}  // namespace

void run_input(std::string_view input) {
  NodeEnd().receive_input(std::string(input));
  GatewayEnd().receive_input(std::string(input));
  const std::vector<std::string> words = absl::StrSplit(std::string(input), ' ');
  const auto opening = link::parse_opening(std::vector<std::string_view>(words.begin(), words.end()));
  const std::string text = opening ? link::format_gateway_name(*opening, "a:1") : opening.error().message;
  SITELOG_CHECK(text.find_first_of("\r\n") == std::string::npos, "text={:?} would end a reply line", text);
}

std::vector<std::string> make_seed_inputs() {
  std::string login;
  link::write_frame(login, link::Login{1, 5}, "adminpassword");
  std::vector<std::string> seeds{"GATEWAY.LINK 1 0 2 0.4.0 a:1"};
  for (const std::string& request :
       {make_request_frame("TRANSFER t a b 1 memo"), make_request_frame("LOG.READ 0-0 COUNT 1 BLOCK 5"),
        make_request_frame("ACCOUNT.SCAN 0 COUNT 1"), make_request_frame("ACCOUNT.HISTORY a COUNT 1"),
        make_request_frame("WATCH k;MULTI;GATEWAY.REPLY +OK\r\n;CHECK k 1;SET k v;GET k;EXEC", 1)}) {
    std::string& seed = seeds.emplace_back(login + request);
    link::write_frame(seed, link::Ping{1});
    link::write_frame(seed, link::Fence{1});
    link::write_frame(seed, link::Cancel{0});
    SITELOG_CHECK(NodeEnd().receive_input(seed) == 1, "the node refuses request={:?}", request);
  }
  std::string& seed = seeds.emplace_back();
  for (const std::uint16_t is_primary : {0, 1, 0, 1}) {
    link::write_frame(seed, link::Status{1, 1, 7, Epoch{1}, {}, is_primary, is_primary, 1, 1},
                      is_primary != 0 ? "" : "127.0.0.1:2");
  }
  link::write_frame(seed, link::LoginResult{1, 1, 2});
  link::write_frame(seed, link::Fence{1});
  link::write_frame(seed, link::Reply{}, "+OK\r\n");
  SITELOG_CHECK(GatewayEnd().receive_input(seed), "the seed names no primary");
  return seeds;
}

}  // namespace sitelog::fuzz
