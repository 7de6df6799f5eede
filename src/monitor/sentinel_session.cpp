#include "monitor/sentinel_session.h"

#include <algorithm>

#include "base/feature_level.h"
#include "monitor/sentinel_query.h"
#include "resp/hello.h"
#include "resp/text.h"

namespace sitelog::monitor {
namespace {

using resp::Arguments;
using resp::matches_keyword;

constexpr std::size_t kMaxArgumentCount = 64;
constexpr std::size_t kMaxSubscriptionCount = 64;
constexpr unsigned kMaxFailedLoginCount = 5;
constexpr resp::RequestLimits kRequestLimits{.max_argument_bytes = 1 * kKiB,
                                             .max_request_bytes = 8 * kKiB,
                                             .max_argument_count = kMaxArgumentCount,
                                             .max_inline_bytes = 1 * kKiB};
constexpr std::string_view kNoAuthError = "NOAUTH Authentication required.";

}  // namespace

struct SentinelSession::Command {
  enum Flags : std::uint8_t { kNone = 0, kBeforeAuth = 1, kWhileSubscribed = 2 };

  std::string_view name;
  std::size_t min_argument_count;  // Both counts include the name.
  std::size_t max_argument_count;
  unsigned flags;
  void (*run)(SentinelSession& session, Arguments arguments);
};

const SentinelSession::Command* SentinelSession::find_command(std::string_view name) {
  using Session = SentinelSession;
  static constexpr Command kCommands[] = {
      {"AUTH", 2, 3, Command::kBeforeAuth, [](Session& self, Arguments words) { self.run_auth(words); }},
      {"HELLO", 1, 7, Command::kBeforeAuth, [](Session& self, Arguments words) { self.run_hello(words); }},
      {"QUIT", 1, 1, Command::kBeforeAuth | Command::kWhileSubscribed,
       [](Session& self, Arguments) {
         self.make_writer().write_ok();
         self.is_finished_ = true;
       }},
      {"PING", 1, 2, Command::kWhileSubscribed, [](Session& self, Arguments words) { self.run_ping(words); }},
      {"ECHO", 2, 2, Command::kNone,
       [](Session& self, Arguments words) { self.make_writer().write_bulk_string(words[1]); }},
      {"CLIENT", 2, 4, Command::kNone, [](Session& self, Arguments words) { self.run_client(words); }},
      {"ROLE", 1, 1, Command::kNone, [](Session& self, Arguments) { self.run_role(); }},
      {"INFO", 1, kMaxArgumentCount, Command::kNone,
       [](Session& self, Arguments) {
         resp::Writer writer = self.make_writer();
         write_info_reply(self.discovery_, writer);
       }},
      {"SENTINEL", 2, kMaxArgumentCount, Command::kNone,
       [](Session& self, Arguments words) { self.run_sentinel(words); }},
      {"SUBSCRIBE", 2, kMaxArgumentCount, Command::kWhileSubscribed,
       [](Session& self, Arguments words) { self.add_subscriptions(self.channels_, "subscribe", words); }},
      {"PSUBSCRIBE", 2, kMaxArgumentCount, Command::kWhileSubscribed,
       [](Session& self, Arguments words) { self.add_subscriptions(self.patterns_, "psubscribe", words); }},
      {"UNSUBSCRIBE", 1, kMaxArgumentCount, Command::kWhileSubscribed,
       [](Session& self, Arguments words) {
         self.remove_subscriptions(self.channels_, "unsubscribe", words);
       }},
      {"PUNSUBSCRIBE", 1, kMaxArgumentCount, Command::kWhileSubscribed,
       [](Session& self, Arguments words) {
         self.remove_subscriptions(self.patterns_, "punsubscribe", words);
       }},
  };
  const auto* command = std::ranges::find_if(
      kCommands, [&](const Command& entry) { return matches_keyword(name, entry.name); });
  return command == std::end(kCommands) ? nullptr : command;
}

SentinelSession::SentinelSession(const Discovery& discovery, const net::Authenticator& authenticator,
                                 std::int64_t client_id)
    : discovery_(discovery),
      authenticator_(authenticator),
      client_id_(client_id),
      parser_(kRequestLimits),
      is_authenticated_(!authenticator.is_required()) {}

void SentinelSession::handle_input(std::string_view bytes) {
  input_.append(bytes);
  std::size_t offset = 0;
  while (!is_finished_) {
    const resp::ParseResult result = parser_.parse_request(std::span(input_).subspan(offset));
    offset += result.consumed_bytes;
    if (result.status == resp::ParseStatus::kIncomplete) break;
    if (result.status == resp::ParseStatus::kRequest) {
      run_command(parser_.get_arguments());
    } else {
      make_writer().write_error(parser_.get_error());
      is_finished_ = result.status == resp::ParseStatus::kMalformed;
    }
  }
  input_.erase(0, offset);
}

void SentinelSession::run_command(Arguments arguments) {
  const Command* command = find_command(arguments[0]);
  resp::Writer writer = make_writer();
  if (!discovery_.refusal.empty()) {
    // Lettuce and node-redis stay with the first monitor that completes a handshake, whatever it then
    // answers. redis-py takes LOADING for a connection error, after which it tries the next monitor.
    writer.write_error(fmt::format("LOADING {}; ask another monitor", discovery_.refusal));
    is_finished_ = true;
  } else if (command == nullptr) {
    writer.write_error(
        fmt::format("ERR unknown command {}; this is a monitor, and SENTINEL GET-MASTER-ADDR-BY-NAME {} "
                    "returns the primary's address",
                    resp::quote_text(arguments[0]), kServiceName));
  } else if (arguments.size() < command->min_argument_count ||
             arguments.size() > command->max_argument_count) {
    writer.write_error(fmt::format("ERR wrong number of arguments for '{}' command", command->name));
  } else if (!is_authenticated_ && (command->flags & Command::kBeforeAuth) == 0) {
    writer.write_error(kNoAuthError);
  } else if (is_restricted() && (command->flags & Command::kWhileSubscribed) == 0) {
    writer.write_error(fmt::format("ERR {} is not allowed while subscribed in RESP2", command->name));
  } else {
    command->run(*this, arguments);
  }
}

// Writes an error reply on failure. Every role may use discovery.
bool SentinelSession::authenticate_user(std::string_view name, std::string_view password) {
  if (!authenticator_.is_required()) {
    make_writer().write_error("ERR AUTH called without any password configured");
    return false;
  }
  if (!authenticator_.authenticate_user(name, password)) {
    make_writer().write_error("WRONGPASS invalid username-password pair or user is disabled.");
    is_finished_ = ++failed_login_count_ >= kMaxFailedLoginCount;
    return false;
  }
  is_authenticated_ = true;
  return true;
}

void SentinelSession::run_auth(Arguments arguments) {
  if (authenticate_user(arguments.size() == 3 ? arguments[1] : net::kDefaultUserName, arguments.back())) {
    make_writer().write_ok();
  }
}

void SentinelSession::run_hello(Arguments arguments) {
  const Result<resp::HelloRequest> request = resp::parse_hello(arguments);
  if (!request) return make_writer().write_error(request.error().message);
  const auto& [version, credentials, client_name] = *request;
  if (credentials && !authenticate_user(credentials->user, credentials->password)) return;
  if (!is_authenticated_) return make_writer().write_error(kNoAuthError);
  if (client_name) client_name_ = *client_name;
  if (version) version_ = *version;

  resp::Writer writer = make_writer();
  writer.write_map_header(6);
  for (const std::string_view text :
       {"server", "sitelog", "version", get_release().name.c_str(), "mode", "sentinel", "proto"}) {
    writer.write_bulk_string(text);
  }
  writer.write_integer(static_cast<std::int64_t>(version_));
  writer.write_bulk_string("id");
  writer.write_integer(client_id_);
  writer.write_bulk_string("modules");
  writer.write_array_header(0);
}

void SentinelSession::run_client(Arguments arguments) {
  resp::Writer writer = make_writer();
  if (matches_keyword(arguments[1], "SETNAME") && arguments.size() == 3) {
    client_name_ = arguments[2];
    writer.write_ok();
  } else if (matches_keyword(arguments[1], "GETNAME")) {
    client_name_.empty() ? writer.write_null() : writer.write_bulk_string(client_name_);
  } else if (matches_keyword(arguments[1], "ID")) {
    writer.write_integer(client_id_);
  } else if (matches_keyword(arguments[1], "SETINFO")) {
    writer.write_ok();
  } else {
    writer.write_error(
        fmt::format("ERR unknown subcommand {}; a monitor supports ID, GETNAME, SETNAME and SETINFO",
                    resp::quote_text(arguments[1])));
  }
}

void SentinelSession::run_ping(Arguments arguments) {
  resp::Writer writer = make_writer();
  if (is_restricted()) return writer.write_string_array({"pong", arguments.size() > 1 ? arguments[1] : ""});
  if (arguments.size() > 1) return writer.write_bulk_string(arguments[1]);
  writer.write_simple_string("PONG");
}

void SentinelSession::run_role() {
  resp::Writer writer = make_writer();
  writer.write_array_header(2);
  writer.write_bulk_string("sentinel");
  writer.write_string_array({kServiceName});
}

void SentinelSession::run_sentinel(Arguments arguments) {
  resp::Writer writer = make_writer();
  write_sentinel_reply(discovery_, arguments, writer);
  if (matches_keyword(arguments[1], "GET-MASTER-ADDR-BY-NAME"))
    is_primary_withheld_ = !discovery_.has_serving_primary();
}

void SentinelSession::add_subscriptions(Names& names, std::string_view kind, Arguments arguments) {
  const Arguments requested = arguments.subspan(1);
  const auto new_count = std::ranges::count_if(requested, [&](auto name) { return !names.contains(name); });
  if (count_subscriptions() + static_cast<std::size_t>(new_count) > kMaxSubscriptionCount) {
    return make_writer().write_error(fmt::format("ERR more than {} subscriptions", kMaxSubscriptionCount));
  }
  for (const std::string_view name : requested) {
    names.emplace(name);
    write_subscription_reply(kind, name);
  }
  announce_withheld_primary();
}

void SentinelSession::remove_subscriptions(Names& names, std::string_view kind, Arguments arguments) {
  std::vector<std::string> removed(arguments.begin() + 1, arguments.end());
  if (removed.empty()) removed.assign(names.begin(), names.end());
  if (removed.empty()) write_subscription_reply(kind, std::nullopt);
  for (const std::string& name : removed) {
    names.erase(name);
    write_subscription_reply(kind, name);
  }
}

void SentinelSession::write_subscription_reply(std::string_view kind, std::optional<std::string_view> name) {
  resp::Writer writer = make_writer();
  writer.write_push_header(3);
  writer.write_bulk_string(kind);
  name ? writer.write_bulk_string(*name) : writer.write_null();
  writer.write_integer(static_cast<std::int64_t>(count_subscriptions()));
}

void SentinelSession::handle_events(std::span<const SentinelEvent> events) {
  if (!discovery_.refusal.empty() && count_subscriptions() != 0) is_finished_ = true;
  if (is_finished_) return;
  for (const SentinelEvent& event : events) push_event(event);
  announce_withheld_primary();
}

// Jedis asks once, and then only listens. Redis would have named a primary, so after a null that client may
// hold any older address, and needs the event even if the same primary returns.
void SentinelSession::announce_withheld_primary() {
  if (is_primary_withheld_ && discovery_.has_serving_primary())
    push_event(make_switch_event(*discovery_.primary, *discovery_.primary));
}

void SentinelSession::push_event(const SentinelEvent& event) {
  const auto write_push = [&](std::initializer_list<std::string_view> elements) {
    if (event.channel == kSwitchChannel) is_primary_withheld_ = false;
    resp::Writer writer = make_writer();
    writer.write_push_header(elements.size());
    for (const std::string_view element : elements) writer.write_bulk_string(element);
  };
  if (channels_.contains(event.channel)) write_push({"message", event.channel, event.message});
  for (const std::string& pattern : patterns_) {
    if (resp::matches_glob(pattern, event.channel))
      write_push({"pmessage", pattern, event.channel, event.message});
  }
}

}  // namespace sitelog::monitor
