#include "admin/doctor/doctor.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "admin/cluster_client.h"
#include "base/text.h"

namespace sitelog::admin {
namespace {

struct Check {
  std::string_view name;
  Findings (*run_check)(const config::Config&);
};

constexpr auto kChecks =
    std::to_array<Check>({{"cluster", check_cluster},
                          {"layout", check_layout},
                          {"certificate", check_certificates},
                          {"password", check_passwords},
                          {"disk", [](const config::Config& config) { return check_disks(config); }},
                          {"name", check_host_names},
                          {"etcd", check_etcd},
                          {"process", check_processes}});
constexpr auto kSeverityNames = std::to_array<std::string_view>({"ok", "warning", "failure"});

// Returns the site of the processes on the host of `address`. It is empty if there are none, or they
// disagree.
std::string find_host_site(const config::Config& config, std::string_view address) {
  const auto is_on_host = [&](std::string_view other) {
    return equals_ignoring_case(address.substr(0, address.rfind(':')), other.substr(0, other.rfind(':')));
  };
  std::set<std::string> sites;
  const auto add_process = [&](const config::ProcessConfig& process) {
    if (is_on_host(process.peer_address) || is_on_host(process.client_address)) sites.insert(process.site);
  };
  std::ranges::for_each(config.nodes, add_process);
  std::ranges::for_each(config.monitors, add_process);
  return sites.size() == 1 ? *sites.begin() : "";
}

Findings check_etcd_sites(const config::Config& config) {
  const std::vector<std::string>& endpoints = config.etcd.endpoints;
  if (endpoints.size() < 3)
    return {{Severity::kWarning, "etcd", "with fewer than 3 members, the loss of one prevents a failover"}};
  std::map<std::string, std::size_t> member_counts;
  for (const std::string& endpoint : endpoints) ++member_counts[find_host_site(config, endpoint)];
  Findings findings;
  for (const auto& [site, member_count] : member_counts) {
    if (site.empty() || 2 * member_count < endpoints.size()) continue;
    findings.push_back(
        {Severity::kWarning, "etcd",
         fmt::format("{} of its {} members are in site {}, so that site's loss prevents a failover",
                     member_count, endpoints.size(), site)});
  }
  return findings;
}

}  // namespace

Findings check_layout(const config::Config& config) {
  Findings findings;
  if (std::ranges::all_of(config.monitors, [&](const config::ProcessConfig& monitor) {
        return monitor.site == config.monitors.front().site;
      })) {
    findings.push_back(
        {Severity::kWarning, "monitors",
         fmt::format("all are in site {}, so its loss prevents a failover", config.monitors.front().site)});
  }
  std::ranges::move(check_etcd_sites(config), std::back_inserter(findings));
  if (config.insecure)
    findings.push_back({Severity::kWarning, "insecure", "TLS and passwords are not enforced"});
  return findings;
}

Report run_doctor(const config::Config& config) {
  const std::vector<Findings> results =
      map_in_parallel(kChecks, [&](const Check& check) { return check.run_check(config); });
  std::array<int, kSeverityNames.size()> counts{};
  Json findings = Json::array();
  std::vector<TableRow> rows{{"RESULT", "CHECK", "SUBJECT", "DETAIL"}};
  for (std::size_t index = 0; index < kChecks.size(); ++index) {
    for (const Finding& finding : results[index]) {
      const auto severity_index = static_cast<std::size_t>(finding.severity);
      const std::string severity(kSeverityNames.at(severity_index));
      ++counts.at(severity_index);
      findings.push_back({{"result", severity},
                          {"check", kChecks.at(index).name},
                          {"subject", finding.subject},
                          {"message", finding.message}});
      rows.push_back({severity, std::string(kChecks.at(index).name), finding.subject, finding.message});
    }
  }
  const auto [ok_count, warning_count, failure_count] = counts;
  return {{{"ok", failure_count == 0}, {"findings", findings}},
          fmt::format("{}\nPassed: {}. Warnings: {}. Failures: {}.\n", format_table(rows), ok_count,
                      warning_count, failure_count),
          failure_count == 0};
}

}  // namespace sitelog::admin
