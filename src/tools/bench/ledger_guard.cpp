#include "tools/bench/ledger_guard.h"

#include "base/system.h"
#include "resp/text.h"
#include "tools/bench/workload.h"

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplyTimeout = 5s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kRetryTimeout = 30s;

// Examines the first account of each range "<prefix>:<number>", and skips the rest of the range. Repeating an
// existing account's ACCOUNT.CREATE changes nothing, and succeeds only if its opening balance was equal.
class AccountSearch final : public Connection::Listener {
 public:
  AccountSearch(const std::string& address, const Credentials& credentials)
      : connection_(Connection::open(io_context_, address, credentials, *this)) {}

  // Returns the id of an account that no benchmark run created, if there is one.
  Result<std::optional<std::string>> find_real_account() {
    while (!result_ && io_context_.run_one_for(kReplyTimeout) > 0) continue;
    connection_->close();
    return result_.value_or(make_error("the primary did not answer"));
  }

 private:
  void handle_writable() override {
    if (!std::exchange(is_started_, true)) send_command({"ACCOUNT.SCAN", "0", "COUNT", "1"});
  }

  void handle_disconnect(std::string_view reason) override { result_ = make_error("{}", reason); }

  void handle_reply(Reply reply, TimePoint /*arrival_time*/) override {
    if (get_error_code(reply) == "CONFLICT") {
      result_.emplace(account_id_);
    } else if (reply[0].type == resp::ReplyType::kError) {
      result_ = make_error("{}", reply[0].text);
    } else if (reply[0].type == resp::ReplyType::kArray) {
      handle_scan_page(reply.subspan(1));
    } else if (cursor_ == "0") {
      result_.emplace(std::nullopt);
    } else {
      const std::string range_end = account_id_.substr(0, account_id_.rfind(':')) + "::";  // ':' follows '9'.
      send_command({"ACCOUNT.SCAN", cursor_, "COUNT", "1", "FROM", range_end});
    }
  }

  void handle_scan_page(Reply elements) {
    cursor_ = take_value(elements)[0].text;
    take_value(elements);  // The position.
    if (elements[0].number == 0) {
      result_.emplace(std::nullopt);
      return;
    }
    account_id_ = find_field(elements.subspan(1), "id")[0].text;
    const std::size_t separator_index = account_id_.rfind(':');
    if (separator_index == std::string::npos ||
        !resp::parse_integer(account_id_.substr(separator_index + 1))) {
      result_.emplace(account_id_);
      return;
    }
    resp::Writer writer(connection_->get_output());
    write_account_creation(account_id_, find_field(elements.subspan(1), "history")[0].number == 1, writer);
    connection_->flush_output();
  }

  void send_command(std::initializer_list<std::string_view> arguments) {
    resp::Writer(connection_->get_output()).write_string_array(arguments);
    connection_->flush_output();
  }

  asio::io_context io_context_{1};
  std::shared_ptr<Connection> connection_;
  bool is_started_ = false;
  std::string cursor_;
  std::string account_id_;
  std::optional<Result<std::optional<std::string>>> result_;
};

}  // namespace

Result<> check_only_bench_accounts(const Discovery& discovery, const Credentials& credentials,
                                   const std::stop_token& stop_token) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  while (true) {
    const auto account_id =
        AccountSearch(discovery.get_write_addresses().front(), credentials).find_real_account();
    if (account_id && !*account_id) return {};
    if (account_id) {
      return make_error(
          "the ledger has the account {}, which `sitelog bench` did not create. The benchmark adds permanent "
          "data, and accounts with a spendable balance of {} each. Pass --allow-real-accounts only if this "
          "is "
          "a test ledger",
          resp::quote_text(**account_id), kOpeningBalance);
    }
    if (std::chrono::steady_clock::now() > deadline || !sleep_unless_stopped(kRetryInterval, stop_token)) {
      return make_error("cannot check that the ledger has no real accounts: {}", account_id.error().message);
    }
  }
}

}  // namespace sitelog::bench
