#include "tools/backup/archive/transaction_json.h"

#include <absl/strings/escaping.h>

#include "ledger/change_feed.h"
#include "resp/reply_parser.h"
#include "tools/backup/archive/log_time.h"

namespace sitelog::admin {
namespace {

using TokenIterator = std::vector<resp::ReplyToken>::const_iterator;

bool is_binary_string(const Json& value) {
  return value.is_string() && value.dump(-1, ' ', false, Json::error_handler_t::replace) !=
                                  value.dump(-1, ' ', false, Json::error_handler_t::ignore);
}

// RESP2 writes a map as an array, and no list of a transaction starts with a string.
Json convert_tokens(TokenIterator& next) {
  const resp::ReplyToken& token = *next++;
  if (token.type == resp::ReplyType::kInteger) return token.number;
  if (token.type == resp::ReplyType::kString) return token.text;
  if (token.type != resp::ReplyType::kArray) return nullptr;
  if (token.number == 0 || next->type != resp::ReplyType::kString) {
    Json list = Json::array();
    for (std::int64_t index = 0; index < token.number; ++index) list.push_back(convert_tokens(next));
    return list;
  }
  Json map = Json::object();
  for (std::int64_t index = 0; index < token.number; index += 2) {
    const std::string key((next++)->text);
    Json value = convert_tokens(next);
    if (key == "time") value = format_log_time(value.get<std::int64_t>());
    if (key != "payload") {
      // The output replaces bytes that are not UTF-8, so distinct ids would look equal.
      if (is_binary_string(value))
        map[key + "_base64"] = absl::Base64Escape(value.get_ref<const std::string&>());
      map[key] = std::move(value);
    } else if (value.is_string()) {
      map["payload_base64"] = absl::Base64Escape(value.get_ref<const std::string&>());
    }
  }
  return map;
}

}  // namespace

Json decode_transaction(const log::Frame& frame, const log::Record& record,
                        const ledger::DictionaryFinder& find_dictionary) {
  std::string reply;
  resp::Writer writer(reply, resp::Version::kResp2);
  get_or_throw(ledger::write_log_transaction(writer, record.bytes, {frame.get_epoch(), record.end_lsn},
                                             frame.get_header().unix_time_us, Lsn{},
                                             /*omits_payloads=*/!find_dictionary, find_dictionary));
  std::vector<resp::ReplyToken> tokens;
  get_or_throw(resp::parse_reply(reply, tokens));
  auto next = tokens.cbegin();
  Json transaction = convert_tokens(next);
  std::erase_if(transaction.at("changes").get_ref<Json::array_t&>(),
                [](const Json& change) { return change.at("type") == "system"; });
  return transaction;
}

std::string format_change(const Json& transaction, const Json& change) {
  std::string line =
      fmt::format("{} {} {}", transaction.at("time").get<std::string>(),
                  transaction.at("position").get<std::string>(), change.at("type").get<std::string>());
  for (const auto& [key, value] : change.items()) {
    if (key == "type" || key == "time" || value.is_null()) continue;
    line += fmt::format(" {}={}", key,
                        value.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace));
  }
  return line;
}

}  // namespace sitelog::admin
