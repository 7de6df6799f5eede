#include "config/config.h"

#include <gmock/gmock.h>

#include <fstream>
#include <regex>

#include "config/address.h"
#include "support/temporary_directory.h"

namespace sitelog::config {
namespace {

using testing::HasSubstr;

// Tests insert text before line 1 or append it from line 21.
constexpr std::string_view kMinimalText = R"([etcd]
endpoints = ["127.0.0.1:2379"]
[[monitor]]
name = "monitor1"
site = "witness"
peer_address = "127.0.0.1:7100"
client_address = "127.0.0.1:7101"
[[node]]
name = "main1"
site = "main"
peer_address = "127.0.0.1:7000"
client_address = "127.0.0.1:7001"
data_directory = "main1"
[[node]]
name = "dr1"
site = "dr"
peer_address = "127.0.0.1:7010"
client_address = "127.0.0.1:7011"
data_directory = "/var/lib/dr1"
)";

std::string make_text(std::string_view top_level_text = "", std::string_view appended_text = "") {
  return fmt::format("{}rule = 'ANY 1 OF remote'\n{}{}", top_level_text, kMinimalText, appended_text);
}

std::string replace_text(std::string text, std::string_view old_text, std::string_view new_text) {
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

class ConfigTest : public testing::Test {
 protected:
  Result<Config> load_text(const std::string& text) const {
    std::ofstream(path, std::ios::binary) << text;
    return load_config(path);
  }

  std::string get_error(const std::string& text) const {
    const Result<Config> config = load_text(text);
    return config ? "no error" : config.error().message;
  }

  test_support::TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "cluster.toml";
};

TEST_F(ConfigTest, AppliesDefaultsAndResolvesRelativePaths) {
  const Config config = get_or_throw(load_text(make_text()));
  EXPECT_EQ(config.preferred_site, "main");
  EXPECT_EQ(config.timeouts.failure_timeout, 5s);
  EXPECT_EQ(config.nodes[0].ack_level, AckLevel::kFlushed);
  EXPECT_EQ(config.nodes[0].data_directory, path.parent_path() / "main1");
  EXPECT_EQ(config.nodes[1].data_directory, "/var/lib/dr1");
  EXPECT_THAT(config.find_node("DR1").error().message, HasSubstr("did you mean \"dr1\""));
}

TEST_F(ConfigTest, AcceptsCrlfAndAByteOrderMark) {
  const std::string expected_text = format_config(get_or_throw(load_text(make_text())));
  const std::string text = "\xEF\xBB\xBF" + std::regex_replace(make_text(), std::regex("\n"), "\r\n");
  EXPECT_EQ(format_config(get_or_throw(load_text(text))), expected_text);
}

TEST_F(ConfigTest, FormatsTextThatLoadsBackWithEachKindOfValue) {
  const Config original =
      get_or_throw(load_text(make_text("site_loss_rule = \"ALL OF\\n(dr1)\"\n", R"(ack = "Replayed"
priority = -3
routes = { "127.0.0.1:7000" = "[::1]:9000" }
[timeouts]
failure_timeout = "1500 ms"
[replication]
flow_control = false
guaranteed_rate = "90mb"
[storage]
payload_retention = "30d"
segment_bytes = 1048577
[tls]
directory = '/etc/"é"\tls'
[[user]]
name = "app"
role = "write"
password_file = "app.password"
)")));
  const Config config = get_or_throw(load_text(format_config(original)));
  EXPECT_EQ(config.site_loss_rule, "ALL OF\n(dr1)");
  EXPECT_EQ(config.nodes[1].ack_level, AckLevel::kReplayed);
  EXPECT_EQ(config.nodes[1].priority, -3);
  EXPECT_EQ(config.nodes[1].resolve_route("127.0.0.1:7000"), "[::1]:9000");
  EXPECT_EQ(config.timeouts.failure_timeout, 1500ms);
  EXPECT_FALSE(config.replication.flow_control);
  EXPECT_EQ(config.replication.guaranteed_rate, 90'000'000);
  EXPECT_EQ(config.storage.payload_retention, std::chrono::days{30});
  EXPECT_EQ(config.storage.segment_bytes, kMiB + 1);
  EXPECT_EQ(config.tls->directory, R"(/etc/"é"\tls)");
  EXPECT_EQ(config.users.at(0).role, Role::kWrite);
  EXPECT_THAT(format_config(config), testing::Not(HasSubstr("heartbeat_interval")));
}

TEST_F(ConfigTest, ErrorsNameTheLineTheKeyAndTheCause) {
  const auto change_text = [](std::string_view old_text, std::string_view new_text) {
    return replace_text(make_text(), old_text, new_text);
  };
  const std::vector<std::pair<std::string, std::string>> cases = {
      {make_text("Insecure = true\n"), R"(cluster.toml:1: Insecure: unknown key; did you mean "insecure"?)"},
      {make_text("insecure = 'true'\n"), ":1: insecure: expected true or false"},
      {make_text("insecure = \n"), "cluster.toml:1:12: "},
      {make_text("preferred_site = 'witness'\n"), ":1: preferred_site: no node is in site"},
      {make_text("site_loss_rule = 'ANY 1 OF (dr9)'\n"), ":1: site_loss_rule: unknown node"},
      {make_text("timeouts = 5\n"), ":1: timeouts: expected a table"},
      {make_text("", "ack = 'flush'"), R"(:21: node[1].ack: unknown value "flush"; did you mean "flushed"?)"},
      {make_text("", "priority = 4294967296"), ":21: node[1].priority: expected -1000 to 1000"},
      {make_text("", "insecure = true"), ":21: node[1].insecure: this key belongs at the top of the file"},
      {make_text("", "[timeouts]\nread_timeout = 5"), ":22: timeouts.read_timeout: expected a duration"},
      {make_text("", "[timeouts]\nread_timeout = '1,5s'"), "expected a number with a unit"},
      {make_text("", "[timeouts]\nread_timeout = '1.s'"), "expected a number with a unit"},
      {make_text("", "[storage]\npayload_retention = '292.5y'"), "too large"},
      {change_text("/var/lib/dr1", "~dr1/data"), R"(only "~/" is expanded)"},
      {change_text("127.0.0.1:2379", "https://127.0.0.1:2379"),
       ":3: etcd.endpoints: \"https://127.0.0.1:2379\" needs a [tls]"},
      {change_text("127.0.0.1:2379", "http://127.0.0.1:2379") + "[tls]\ndirectory = 'tls'",
       "must start with https://"},
      {change_text("127.0.0.1:2379", "http://127.0.0.1:2379/v3"), "expected \"host:port\""},
      {make_text("", "[timeouts]\nread_timeout = '0s'"), R"(expected "1ms" to "1h", got "0s")"},
      {make_text("", "[storage]\nmax_log_bytes = '99999999999TiB'"), "too large"},
      {make_text("", "[storage]\nmax_log_bytes = '8MiB'"), ":22: storage.max_log_bytes: 8MiB is less than"},
      {make_text("", "[storage]\npayload_retention = '1M'"),
       R"("1M" is ambiguous; write "1min" for minutes)"},
      {make_text("", "[storage]\npayload_retention = '6m'"), R"("6m" is ambiguous)"},
      {make_text("", "[timeouts]\nread_timeout = '1M'"), R"("1M" is ambiguous)"},
      {make_text("", "[replication]\nguaranteed_rate = '800Mb'"), R"(for bytes, write "800MB")"},
      {make_text("", "[storage]\nmin_log_bytes = -1"), "expected a size, got -1"},
      {change_text("ANY 1 OF remote", "ANY 2 OF remote"), ":1: rule: the members cannot satisfy"},
      {change_text("[[monitor]]", "[monitor]"), ":4: monitor: expected [[monitor]] tables"},
      {change_text("site = \"dr\"\n", ""), ":15: node[1].site: the key is required"},
      {change_text("site = \"dr\"", "stie = \"dr\""), R"(node[1].stie: unknown key; did you mean "site"?)"},
      {change_text("\"dr\"", "\"Main\""), ":17: node[1].site: \"Main\" differs only in letter case"},
      {change_text("\"dr1\"", "\"../dr1\""), ":16: node[1].name: expected 1 to 63 letters"},
      {change_text("\"dr1\"", "\"main1\""), ":16: node[1].name: \"main1\" is already used by node[0].name"},
      {change_text("\"dr1\"", "\"admin\""), "already used by the administrative commands"},
      {change_text("\"dr1\"", "\"etcd\""), "already used by etcd's certificate"},
      {change_text("7011", "7000"), "already used by node[0].peer_address"},
      {change_text("7011", "70110"), ":19: node[1].client_address: expected \"host:port\""},
      {change_text("/var/lib/dr1", "./main1/"), "already used by node[0].data_directory"},
      {std::string("\xFF\xFE[\0", 4), "UTF-16"},
      {"", "expected 2 to 64 [[node]] tables, got 0"},
  };
  for (const auto& [text, expected_message] : cases)
    EXPECT_THAT(get_error(text), HasSubstr(expected_message));
}

TEST_F(ConfigTest, AcceptsFractionsYearsAndEtcdUrls) {
  const Config config = get_or_throw(load_text(replace_text(make_text("", R"([timeouts]
read_timeout = "1.5s"
commit_timeout = "0.1 min"
[storage]
payload_retention = "7y"
scrub_interval = "2w"
memory_bytes = "8Gi"
max_log_bytes = "1.25TB"
[tls]
directory = "tls"
)"),
                                                            "127.0.0.1:2379", "HTTPS://127.0.0.1:2379/")));
  EXPECT_EQ(config.timeouts.read_timeout, 1500ms);
  EXPECT_EQ(config.timeouts.commit_timeout, 6s);
  EXPECT_EQ(config.storage.payload_retention, std::chrono::days{7 * 366});
  EXPECT_EQ(config.storage.scrub_interval, std::chrono::days{14});
  EXPECT_EQ(config.storage.memory_bytes, 8 * kGiB);
  EXPECT_EQ(config.storage.max_log_bytes, 1'250'000'000'000);
  EXPECT_THAT(config.etcd.endpoints, testing::ElementsAre("127.0.0.1:2379"));
  EXPECT_THAT(format_config(config), testing::AllOf(HasSubstr("\"2562d\""), HasSubstr("\"8GiB\"")));
}

TEST_F(ConfigTest, ExpandsTheHomeDirectoryUnlessThatWouldHideData) {
  setenv("HOME", "/home/operator", /*replace=*/1);  // NOLINT(concurrency-mt-unsafe)
  const std::string text = replace_text(make_text(), "/var/lib/dr1", "~/dr1");
  EXPECT_EQ(get_or_throw(load_text(text)).nodes[1].data_directory, "/home/operator/dr1");
  std::filesystem::create_directories(directory.get_path() / "~/dr1");
  EXPECT_THAT(get_error(text), HasSubstr(R"(write "./~/dr1" for that)"));
  EXPECT_TRUE(std::filesystem::exists(
      get_or_throw(load_text(replace_text(text, "~", "./~"))).nodes[1].data_directory));
}

TEST_F(ConfigTest, IgnoresARetiredKey) {
  EXPECT_EQ(format_config(get_or_throw(load_text(make_text("", "[replication]\nrelay = true")))),
            format_config(get_or_throw(load_text(make_text()))));
  EXPECT_THAT(get_error(make_text("", "[storage]\nrelay = true")), HasSubstr("unknown key"));
}

TEST_F(ConfigTest, ReportsAnUnreadableFile) {
  EXPECT_THAT(load_config(path).error().message, HasSubstr("No such file"));
  EXPECT_THAT(load_config(path.parent_path()).error().message, HasSubstr("Is a directory"));
}

TEST_F(ConfigTest, NonLoopbackAddressNeedsTlsAndUsersUnlessInsecure) {
  const std::string text = replace_text(make_text(), "127.0.0.1:7011", "192.0.2.1:7011");
  const std::string tls = "[tls]\ndirectory = 'tls'\n";
  const std::string user = "[[user]]\nname = 'app'\npassword_file = 'password'\n";
  for (const std::string& suffix : {std::string(), tls, user}) {
    EXPECT_THAT(get_error(text + suffix),
                HasSubstr(":19: node[1].client_address: \"192.0.2.1:7011\" is not a loopback"));
  }
  EXPECT_THAT(get_error(make_text("", "routes = { '127.0.0.1:7000' = '192.0.2.1:1' }")),
              HasSubstr("not a loopback"));
  EXPECT_TRUE(load_text(text + tls + user));
  EXPECT_TRUE(load_text("insecure = true\n" + text));
}

TEST(ExampleConfigTest, ShippedExamplesLoad) {
  for (const char* name : {"three-sites.toml", "two-sites.toml"}) {
    const Config config =
        get_or_throw(load_config(std::filesystem::path(SITELOG_SOURCE_DIRECTORY) / "examples/config" / name));
    EXPECT_EQ(config.nodes.size(), 6);
    EXPECT_FALSE(config.insecure);
  }
}

TEST(AddressTest, ClassifiesAddresses) {
  for (const char* text : {"127.0.0.1:1", "127.9.9.9:65535", "[::1]:80", "LocalHost:80"}) {
    EXPECT_TRUE(get_or_throw(parse_address(text)).is_loopback()) << text;
  }
  for (const char* text : {"192.0.2.1:1", "127.0.0.1.example.com:1", "[2001:db8::1]:1"}) {
    EXPECT_FALSE(get_or_throw(parse_address(text)).is_loopback()) << text;
  }
  for (const char* text :
       {"", "host", "host:", ":1", "host:0", "host:1x", "::1:80", "0.0.0.0:1", "[::]:1", "http://host:1"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

}  // namespace
}  // namespace sitelog::config
