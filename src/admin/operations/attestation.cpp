#include "admin/operations/attestation.h"

namespace sitelog::admin {
namespace {

enum class Outcome : std::uint8_t { kAttested, kRefused, kUnreachable };
// Indexed by Outcome.
constexpr auto kOutcomeNames = std::to_array<const char*>({"attested", "refused", "unreachable"});

struct Answer {
  Outcome outcome;
  std::string error;
};

Answer attest_member(const ClusterClient& client, const consensus::Member& member) {
  const Connection connection = client.connect(member.name(), member.peer_address());
  if (!connection) return {Outcome::kUnreachable, connection.error().message};
  node::NodeRequest request;
  request.mutable_attest();
  const auto response = (*connection)->call_message<node::NodeResponse>(request, kProbeTimeout);
  if (!response) return {Outcome::kUnreachable, response.error().message};
  return {response->error().empty() ? Outcome::kAttested : Outcome::kRefused, response->error()};
}

}  // namespace

Result<Report> attest_members(const ClusterClient& client, const ClusterState& state) {
  const std::vector<consensus::Member> members = state.list_members(client.get_config());
  const std::vector<Answer> answers = map_in_parallel(
      members, [&](const consensus::Member& member) { return attest_member(client, member); });
  Report report{{{"nodes", Json::array()}}};
  std::vector<TableRow> rows{{"NODE", "RESULT", ""}};
  for (std::size_t index = 0; index < members.size(); ++index) {
    const auto& [outcome, error] = answers[index];
    const char* const result = kOutcomeNames.at(static_cast<std::size_t>(outcome));
    report.json["nodes"].push_back({{"name", members[index].name()}, {"result", result}, {"error", error}});
    rows.push_back({members[index].name(), result, error});
  }
  const bool has_attested = std::ranges::count(answers, Outcome::kAttested, &Answer::outcome) != 0;
  report.is_success = has_attested && std::ranges::count(answers, Outcome::kRefused, &Answer::outcome) == 0;
  report.text = format_table(rows) +
                (has_attested ? "\nEach attestation lasts until its process exits. Follow the recovery with "
                                "`sitelog status --watch`.\n"
                              : "\nNo node was attested.\n");
  return report;
}

}  // namespace sitelog::admin
