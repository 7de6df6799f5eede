// A configuration file is refused, or yields cluster settings that parse again. A size, a duration or a
// time that parses has the same value after it is formatted and parsed again.
#include <fstream>

#include "base/text.h"
#include "config/address.h"
#include "config/settings.h"
#include "consensus/record/record.h"
#include "fuzz_target.h"
#include "support/temporary_directory.h"
#include "tools/backup/archive/log_time.h"

namespace sitelog::fuzz {
namespace {

void check_spelling(const std::string& text, auto parse, auto format) {
  const auto value = parse(text);
  if (!value) return;
  const std::string formatted = format(*value);
  const auto parsed = parse(formatted);
  SITELOG_CHECK(parsed && *parsed == *value, "text={:?} formatted={:?}", text, formatted);
}

bool check_file(std::string_view text) {
  static const test_support::TemporaryDirectory directory("/dev/shm");
  std::ofstream(directory.get_path() / "cluster.toml", std::ios::binary) << text;
  Result<config::Config> config = config::load_config(directory.get_path() / "cluster.toml");
  if (!config) return false;
  config::Settings settings = config::list_settings(*config);
  std::erase_if(settings, [](const auto& entry) { return !config::is_cluster_key(entry.first); });
  get_or_throw(config::set_cluster_settings(settings, *config));
  if (const auto record = consensus::make_initial_record(*config, /*cluster_id=*/1))
    get_or_throw(consensus::check_record(*record));
  return true;
}

}  // namespace

void run_input(std::string_view input) {
  const std::string text(input);
  check_spelling(text, parse_byte_count, format_byte_count);
  check_spelling(text, parse_duration, format_duration);
  check_spelling(text, parse_long_duration, format_duration);
  // In UTC, a time of the first or the last year can have a year that RFC 3339 lacks.
  if (!text.starts_with("0000") && !text.starts_with("9999"))
    check_spelling(text, admin::parse_log_time, admin::format_log_time);
  std::ignore = config::parse_address(text);
  std::ignore = config::parse_listen_address(text);
  check_file(text);
}

std::vector<std::string> make_seed_inputs() {
  std::vector<std::string> seeds{"1.5s",
                                 "7y",
                                 "8Gi",
                                 "2.25 GB",
                                 "2027-01-10T14:05:00.25+01:00",
                                 "[::1]:6379",
                                 R"(rule = "ANY 1 OF standbys"
[etcd]
endpoints = ["http://127.0.0.1:2379"]
[timeouts]
failure_timeout = "1.5s"
[storage]
memory_bytes = "8Gi"
payload_retention = "7y"
[[node]]
name = "a"
site = "main"
peer_address = "127.0.0.1:1"
client_address = "127.0.0.1:2"
data_directory = "a"
[[node]]
name = "b"
site = "dr"
peer_address = "[::1]:3"
client_address = "[::1]:4"
data_directory = "/b"
[[monitor]]
name = "m"
site = "dr"
peer_address = "127.0.0.1:5"
client_address = "127.0.0.1:6"
)"};
  SITELOG_CHECK(check_file(seeds.back()), "the seed is refused");
  for (const std::string name : {"two-sites.toml", "three-sites.toml"}) {
    std::ifstream file(SITELOG_SOURCE_DIRECTORY "/examples/config/" + name);
    seeds.emplace_back(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
  }
  return seeds;
}

}  // namespace sitelog::fuzz
