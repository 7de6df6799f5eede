// What an imaginary next release adds at one more feature level:
// - the command `MEMO.SET text`, which sets the key "next/memo" with a new type of log record, and
// - the message Greeting, which a node sends to the other members with each Keepalive.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

#include "consensus/record/feature_level.h"
#include "consensus/replica/replica.h"
#include "ledger/command.h"
#include "node/peer_network.h"
#include "resp/text.h"
#include "store/record.h"
#include "wrapped_symbols.h"

namespace sitelog {
namespace {

using consensus::PeerMessage;

constexpr FeatureLevel kNextLevel{get_number(kMaxFeatureLevel) + 1};
constexpr store::Key kMemoKey{store::KeySpace::kKeyValue, "next/memo"};
// The product refuses a record with this first byte. The text follows.
constexpr std::string_view kMemoRecordPrefix = "\x7Fmemo:";
constexpr int kGreetingFieldNumber = 1000;  // In PeerMessage.

std::atomic<FeatureLevel> cluster_level = kMaxFeatureLevel;
std::atomic<bool> has_received_greeting = false;

Result<> parse_memo(resp::Arguments arguments, ledger::Command& command) {
  command.min_level = kNextLevel;
  command.keys.push_back(kMemoKey.name);
  command.values.push_back(arguments[1]);
  return {};
}

constexpr ledger::CommandSpec kMemoSpec{"MEMO.SET", ledger::CommandKind::kSet, true, 2, 0, 0, parse_memo};

bool is_greeting(const PeerMessage& message) {
  const google::protobuf::UnknownFieldSet& fields = PeerMessage::GetReflection()->GetUnknownFields(message);
  return !fields.empty() && fields.field(0).number() == kGreetingFieldNumber;
}

}  // namespace

const Release& get_release() {
  static const Release release{SITELOG_VERSION "+next", kMaxFeatureLevel, kNextLevel};
  return release;
}

// The product calls each wrap_ function instead of its own, which is then available as the real_ one.
decltype(ledger::find_command_spec) real_find_command_spec asm("__real_" FIND_COMMAND_SPEC_SYMBOL);
decltype(ledger::find_command_spec) wrap_find_command_spec asm("__wrap_" FIND_COMMAND_SPEC_SYMBOL);
decltype(store::append_record) real_append_record asm("__real_" APPEND_RECORD_SYMBOL);
decltype(store::append_record) wrap_append_record asm("__wrap_" APPEND_RECORD_SYMBOL);
decltype(store::decode_record) real_decode_record asm("__real_" DECODE_RECORD_SYMBOL);
decltype(store::decode_record) wrap_decode_record asm("__wrap_" DECODE_RECORD_SYMBOL);
// The first parameter of these is the method's object.
using HandleMessage = void(consensus::Replica*, TimePoint, const std::string&, const PeerMessage&);
HandleMessage real_handle_message asm("__real_" HANDLE_MESSAGE_SYMBOL);
HandleMessage wrap_handle_message asm("__wrap_" HANDLE_MESSAGE_SYMBOL);
using SendMessage = void(node::PeerNetwork*, const std::string&, const PeerMessage&);
SendMessage real_send_message asm("__real_" SEND_MESSAGE_SYMBOL);
SendMessage wrap_send_message asm("__wrap_" SEND_MESSAGE_SYMBOL);

const ledger::CommandSpec* wrap_find_command_spec(std::string_view name) {
  return resp::matches_keyword(name, kMemoSpec.name) ? &kMemoSpec : real_find_command_spec(name);
}

log::FrameBuilder::RecordBuffer wrap_append_record(std::span<store::Change> changes, log::FrameBuilder& frame,
                                                   const store::PayloadSource& payload_source) {
  if (changes.size() != 1 || changes.front().key != kMemoKey)
    return real_append_record(changes, frame, payload_source);
  const std::string bytes = std::string(kMemoRecordPrefix).append(changes.front().value.value());
  const log::FrameBuilder::RecordBuffer record =
      frame.allocate_record(bytes.size(), /*has_payload_table=*/false);
  std::ranges::copy(bytes, record.bytes.begin());
  return record;
}

Result<> wrap_decode_record(std::string_view record, std::vector<store::Change>& changes) {
  if (!record.starts_with(kMemoRecordPrefix)) return real_decode_record(record, changes);
  changes = {{kMemoKey, record.substr(kMemoRecordPrefix.size())}};
  return {};
}

void wrap_handle_message(consensus::Replica* replica, TimePoint now, const std::string& peer,
                         const PeerMessage& message) {
  if (is_greeting(message)) {
    if (!has_received_greeting.exchange(true)) spdlog::info("received a Greeting from {}", peer);
    return;
  }
  real_handle_message(replica, now, peer, message);
  cluster_level = consensus::get_feature_level(replica->get_record());
}

void wrap_send_message(node::PeerNetwork* network, const std::string& peer, const PeerMessage& message) {
  real_send_message(network, peer, message);
  if (!message.has_keepalive() || cluster_level.load() < kNextLevel) return;
  PeerMessage greeting;
  PeerMessage::GetReflection()->MutableUnknownFields(&greeting)->AddLengthDelimited(kGreetingFieldNumber);
  real_send_message(network, peer, greeting);
}

}  // namespace sitelog
