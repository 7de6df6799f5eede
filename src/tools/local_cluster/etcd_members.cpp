#include "tools/local_cluster/etcd_members.h"

#include <fmt/ranges.h>
#include <httplib.h>

#include <algorithm>

#include "monitor/etcd_http.h"
#include "net/tls/tls.h"
#include "tools/local_cluster/text_file.h"

namespace sitelog::local_cluster {
namespace {

using nlohmann::json;

constexpr std::chrono::seconds kRequestTimeout{2};
constexpr std::chrono::seconds kReplaceTimeout{20};
constexpr std::chrono::seconds kDefaultElectionTimeout{1};

}  // namespace

EtcdMembers::EtcdMembers(Directory directory, const Layout& layout)
    : directory_(std::move(directory)), members_(layout.select_kind(ProcessKind::kEtcd)) {
  if (layout.topology.has_tls) tls_ = {directory_.get_tls_directory()};
}

Result<json> EtcdMembers::call_member(const ProcessSpec& member, const std::string& path,
                                      const json& request) const {
  const config::Address address{std::string(kLoopbackHost), static_cast<std::uint16_t>(member.client_port)};
  const auto tls = get_or_throw(net::TlsContext::create(tls_, net::TlsMode::kMutual, net::kAdminName));
  const auto client =
      monitor::make_etcd_http_client(address, tls ? tls->get_current_context().get() : nullptr);
  client->set_connection_timeout(kRequestTimeout);
  client->set_read_timeout(kRequestTimeout);
  const auto response = monitor::post_to_etcd(*client, path, request.dump());
  if (!response) return make_error("{} did not answer {}", member.name, path);
  if (response->status != 200) return make_error("{} answered {} with {}", member.name, path, response->body);
  return json::parse(response->body);
}

Result<json> EtcdMembers::read_linearizably(const ProcessSpec& member) const {
  return call_member(member, "/v3/kv/range", {{"key", "AA=="}});
}

std::filesystem::path EtcdMembers::get_start_marker_path(const ProcessSpec& member) const {
  return directory_.get_run_directory() / (member.name + ".started");
}

std::filesystem::path EtcdMembers::get_generation_path() const {
  return directory_.get_run_directory() / "etcd.generation";
}

int EtcdMembers::read_generation() const {
  return std::stoi(read_text_file(get_generation_path()).value_or("1"));
}

bool EtcdMembers::is_wiped(const ProcessSpec& member) const {
  return exists(get_start_marker_path(member)) && !has_data(member);
}

bool EtcdMembers::has_data(const ProcessSpec& member) const {
  return exists(directory_.get_data_directory(member.name) / "member" / "wal");
}

bool EtcdMembers::is_majority_wiped() const {
  const auto wiped_count =
      std::ranges::count_if(members_, [&](const auto& member) { return is_wiped(member); });
  return 2 * wiped_count > std::ssize(members_);
}

void EtcdMembers::start_new_generation() const {
  const int generation = read_generation();
  for (const ProcessSpec& member : members_) {
    const std::filesystem::path data_directory = directory_.get_data_directory(member.name);
    if (exists(data_directory))
      rename(data_directory, fmt::format("{}.generation{}", data_directory.string(), generation));
  }
  write_text_file(get_generation_path(), std::to_string(generation + 1));
  for (const ProcessSpec& member : members_) remove(get_start_marker_path(member));
}

Result<> EtcdMembers::replace_member_through(const ProcessSpec& peer, const ProcessSpec& member) const {
  const json peer_urls = json::array({format_etcd_peer_url(member)});
  // The member list is a local read, so the linearizable read first brings `peer` up to date.
  const auto list = read_linearizably(peer).and_then(
      [&](const json&) { return call_member(peer, "/v3/cluster/member/list", json::object()); });
  if (!list) return tl::unexpected(list.error());
  for (const json& entry : list->at("members")) {
    if (entry.at("peerURLs") != peer_urls) continue;
    const auto removal = call_member(peer, "/v3/cluster/member/remove", {{"ID", entry.at("ID")}});
    if (!removal) return tl::unexpected(removal.error());
  }
  const auto addition = call_member(peer, "/v3/cluster/member/add", {{"peerURLs", peer_urls}});
  if (!addition) return tl::unexpected(addition.error());
  // The new member fetches the member list from either peer, so both must have applied the change.
  for (const ProcessSpec& other : members_) {
    if (other.name == member.name) continue;
    if (const auto read = read_linearizably(other); !read) return tl::unexpected(read.error());
  }
  return {};
}

Result<> EtcdMembers::replace_member(const ProcessSpec& member) const {
  const ProcessSpec& peer = members_.front().name == member.name ? members_.back() : members_.front();
  Result<> result;
  if (wait_until([&] { return (result = replace_member_through(peer, member)).has_value(); },
                 kReplaceTimeout))
    return {};
  return make_error("cannot replace the wiped member {}, which needs both other etcd members: {}",
                    member.name, result.error().message);
}

ProcessCommand EtcdMembers::make_command(const ProcessSpec& member) const {
  std::vector<std::string> initial_members(members_.size());
  std::ranges::transform(members_, initial_members.begin(), [](const ProcessSpec& other) {
    return other.name + "=" + format_etcd_peer_url(other);
  });
  const std::string client_url = (tls_ ? "https://" : "http://") + format_address(member.client_port);
  ProcessCommand command{
      .arguments = {"etcd", "--name=" + member.name,
                    "--data-dir=" + directory_.get_data_directory(member.name).string(),
                    "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
                    "--listen-peer-urls=http://" + format_address(member.peer_port),
                    "--initial-advertise-peer-urls=" + format_etcd_peer_url(member),
                    fmt::format("--initial-cluster={}", fmt::join(initial_members, ",")),
                    fmt::format("--initial-cluster-token=sitelog-{}", read_generation()),
                    fmt::format("--initial-cluster-state={}", is_wiped(member) ? "existing" : "new"),
                    // The check refuses a replacement for 5 s after any member connects.
                    "--strict-reconfig-check=false", "--pre-vote", "--auto-compaction-mode=revision",
                    "--auto-compaction-retention=10000", "--logger=zap", "--log-level=warn"},
      .working_directory = directory_.get_run_directory() / member.name,
      .log_path = directory_.get_log_path(member.name)};
  // An election must not outlast a fast failover by much. Otherwise etcd's defaults tolerate a busier
  // machine.
  const auto config = config::load_config(directory_.get_config_path());
  if (config && config->timeouts.silence_timeout < kDefaultElectionTimeout)
    command.arguments.insert(command.arguments.end(), {"--heartbeat-interval=25", "--election-timeout=250"});
  if (tls_) std::ranges::copy(monitor::make_etcd_tls_arguments(*tls_), std::back_inserter(command.arguments));
  return command;
}

void EtcdMembers::record_start(const ProcessSpec& member) const {
  write_text_file(get_start_marker_path(member), "");
}

}  // namespace sitelog::local_cluster
