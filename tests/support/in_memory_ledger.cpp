#include "support/in_memory_ledger.h"

#include "base/check.h"
#include "ledger/history_query.h"
#include "resp/reply_parser.h"

namespace sitelog::test_support {
namespace {

constexpr Epoch kEpoch{1};

Result<ledger::Command> parse_request(const InMemoryLedger::Request& request) {
  const ledger::CommandSpec* spec = ledger::find_command_spec(request.at(0));
  if (spec == nullptr) return make_error("ERR unknown command");
  return ledger::parse_command(*spec, std::vector<std::string_view>(request.begin(), request.end()));
}

std::string format_next_value(const resp::ReplyToken*& next_token) {
  const resp::ReplyToken& token = *next_token++;
  if (token.type == resp::ReplyType::kNull) return "nil";
  if (token.type == resp::ReplyType::kInteger) return std::to_string(token.number);
  if (token.type == resp::ReplyType::kError) return fmt::format("-{}", token.text);
  if (token.type == resp::ReplyType::kString) return std::string(token.text);
  std::vector<std::string> elements(static_cast<std::size_t>(token.number));
  for (std::string& element : elements) element = format_next_value(next_token);
  return fmt::format("[{}]", fmt::join(elements, " "));
}

}  // namespace

InMemoryLedger::InMemoryLedger(resp::Version version, std::uint64_t tail_bytes)
    : version_(version),
      log_(get_or_throw(log::Log::open(file_system_, "/log", {.segment_bytes = 1 * kMiB}, Lsn{}))),
      database_({.tail_bytes = tail_bytes}, storage_, *log_) {
  database_.start_executing(kEpoch);
}

std::vector<InMemoryLedger::Answer> InMemoryLedger::run_transaction(const std::vector<Request>& requests) {
  std::vector<ledger::Reply> replies;
  for (const Request& request : requests) {
    auto command = parse_request(request);
    std::optional<ledger::Reply> reply;
    if (!command) reply = {command.error()};
    // The first run may only find the accounts, and writes nothing then.
    for (int count = 0; count < 2 && !reply; ++count) {
      store::ReadSet keys;
      keys.add_key(store::kPayloadExpiryKey);  // Makes the command's first index nonzero.
      const auto first_index = command->add_keys(keys);
      get_or_throw(database_.prefetch(keys, store::IoMode::kBlocking));
      reply = ledger::execute_command(*command, keys, first_index, transaction_,
                                      store::ReadSet::kMaxValueByteCount, log_time_us_);
    }
    replies.push_back(std::move(reply).value());
  }
  commit_transaction();
  std::vector<Answer> answers;
  for (ledger::Reply& reply : replies) answers.push_back(make_answer(std::move(reply)));
  return answers;
}

InMemoryLedger::Answer InMemoryLedger::run_request(const Request& request) {
  const bool is_statement = request.at(0) == "ACCOUNT.HISTORY" && request.size() > 1;
  if (is_statement || (request[0] == "ACCOUNT.GET" && request.size() > 2)) {
    const std::vector<std::string_view> arguments(request.begin(), request.end());
    Answer answer;
    resp::Writer writer(answer.bytes, version_);
    const auto position =
        (is_statement ? ledger::parse_statement(arguments) : ledger::parse_past_account(arguments))
            .and_then(
                [&](const auto& query) { return ledger::answer_history_query(database_, query, writer); });
    return position ? answer : make_answer({position.error()});
  }
  const auto command = parse_request(request);
  if (!command || command->is_write) return run_transaction({request}).front();
  store::ReadSet keys;
  const auto first_index = command->add_keys(keys);
  if (get_or_throw(database_.read(keys, store::IoMode::kBlocking)) != store::LoadStatus::kLoaded) {
    return make_answer({Error{"ERR the values are too large"}});
  }
  return make_answer(ledger::execute_read(*command, keys, first_index));
}

void InMemoryLedger::expire_payloads() {
  store::ReadSet keys;
  const auto index = keys.add_key(store::kPayloadExpiryKey);
  get_or_throw(database_.prefetch(keys, store::IoMode::kBlocking));
  SITELOG_CHECK(transaction_.expire_payloads(keys, index, log_->get_end_lsn()), "the prefetch is stale");
  commit_transaction();
}

void InMemoryLedger::apply_log() {
  get_or_throw(log_->flush());
  database_.set_flushed_lsn(log_->get_flushed_lsn());
  while (get_or_throw(database_.apply_step(/*force=*/true))) {
  }
}

ledger::LedgerCheck InMemoryLedger::check_ledger() const {
  ledger::LedgerCheck ledger_check;
  get_or_throw(store::compute_digest(*database_.create_snapshot(), [&](const store::Row& row) {
    ledger_check.add_row(row);
    return true;
  }));
  return ledger_check;
}

void InMemoryLedger::commit_transaction() {
  if (!transaction_.has_writes()) return transaction_.abort();
  const log::FrameHeader header{.epoch = kEpoch, .lsn = log_->get_end_lsn(), .unix_time_us = log_time_us_};
  frame_builder_.start_frame(header.lsn, 0);
  last_position_ = get_or_throw(transaction_.commit(frame_builder_));
  const log::Frame frame = frame_builder_.seal(header);
  database_.finish_frame(frame);
  log_->append(frame);
  database_.set_commit_lsn(frame.get_end_lsn());
}

InMemoryLedger::Answer InMemoryLedger::make_answer(ledger::Reply reply) const {
  if (const ledger::RowReply* row = reply.get_missing_payload())
    reply.set_payload(database_.read_payload(row->reference));
  Answer answer{.effect = reply.effect};
  resp::Writer writer(answer.bytes, version_);
  ledger::write_reply(writer, reply, last_position_);
  return answer;
}

std::string format_reply(std::string_view bytes) {
  std::vector<resp::ReplyToken> tokens;
  SITELOG_CHECK(!bytes.empty() && resp::parse_reply(bytes, tokens) == bytes.size(),
                "not exactly one reply: {}", bytes);
  const resp::ReplyToken* next_token = tokens.data();
  return format_next_value(next_token);
}

}  // namespace sitelog::test_support
