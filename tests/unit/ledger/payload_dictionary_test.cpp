#include "ledger/payload_dictionary.h"

#include <gmock/gmock.h>

#include <random>

#include "ledger/execute.h"
#include "support/in_memory_ledger.h"

namespace sitelog::ledger {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string make_message(int number) {
  std::string message;
  for (const char* name : {"MsgId", "EndToEndId", "InstructedAmount", "DebtorAccount", "CreditorAccount"})
    message += fmt::format("<{0}><Identification>{1}</Identification></{0}>", name, number);
  return message;
}

class PayloadDictionaryTest : public testing::Test {
 protected:
  // The command points into `buffer_`, which the next call overwrites.
  Command compress_transfer(const std::string& payload) {
    buffer_ = payload;
    Command command =
        get_or_throw(parse_command(*find_command_spec("TRANSFER"),
                                   std::vector<std::string_view>{"TRANSFER", "id", "a", "b", "1", buffer_}));
    dictionary_.compress_payload(command);
    return command;
  }

  Result<std::string> expand_with(const PayloadDictionary& dictionary, std::string_view bytes,
                                  const PayloadHash& hash) {
    return expand_payload(bytes, hash, [&](const DictionaryReference& reference) {
      reference_ = reference;
      return &dictionary;
    });
  }

  const PayloadDictionary dictionary_ = get_or_throw(PayloadDictionary::create(make_message(0), Lsn{300}));
  std::string buffer_;
  DictionaryReference reference_;
};

TEST_F(PayloadDictionaryTest, RestoresThePayloadOrFails) {
  const Command command = compress_transfer(make_message(7));
  const PayloadHash hash = PayloadHash::decode_bytes(command.payload_hash->get_bytes()).value();
  ASSERT_TRUE(hash.is_compressed());
  EXPECT_LT(command.payload.bytes.size(), make_message(7).size() / 3);
  EXPECT_EQ(command.payload.checksum, store::make_payload(command.payload.bytes).checksum);
  EXPECT_EQ(get_or_throw(expand_with(dictionary_, command.payload.bytes, hash)), make_message(7));
  EXPECT_EQ(reference_.name, make_dictionary_name(make_message(0)));
  EXPECT_EQ(reference_.lsn, Lsn{300});

  std::string other_bytes = make_message(0);
  std::ranges::replace(other_bytes, 'I', 'i');
  EXPECT_FALSE(
      expand_with(get_or_throw(PayloadDictionary::create(other_bytes, {})), command.payload.bytes, hash));
  for (std::size_t size = 0; size < command.payload.bytes.size(); ++size)
    EXPECT_FALSE(expand_with(dictionary_, command.payload.bytes.substr(0, size), hash)) << size;
}

TEST_F(PayloadDictionaryTest, LeavesRandomPayloadsAndResumesAfterThem) {
  std::mt19937 random(1);
  for (int count = 0; count < 500; ++count) {
    std::string payload(500, '\0');
    std::ranges::generate(payload, [&] { return static_cast<char>(random()); });
    const Command command = compress_transfer(payload);
    ASSERT_EQ(command.payload.bytes, payload);
    ASSERT_FALSE(command.payload_hash->is_compressed());
  }
  int plain_count = 0;
  for (int number = 0; number < 200; ++number)
    plain_count += compress_transfer(make_message(number)).payload_hash->is_compressed() ? 0 : 1;
  EXPECT_LE(plain_count, 63);
}

TEST_F(PayloadDictionaryTest, CompressedRetryMatchesEachKindOfStoredHash) {
  const std::string payload = make_message(1);
  const PayloadHash::OldHash old_hash = PayloadHash::compute_old_hash(payload);
  for (const PayloadHash& hash :
       {PayloadHash::decode_bytes({old_hash.data(), old_hash.size()}).value(),
        PayloadHash::compute_from_payload(payload), *compress_transfer(payload).payload_hash}) {
    test_support::InMemoryLedger ledger;
    Transfer transfer;
    transfer.legs.push_back({"a", "b", 1});
    transfer.payload_hash = hash;
    const TransferBuffer value = encode_transfer(transfer);
    store::Transaction transaction(ledger.get_database());
    transaction.put({store::KeySpace::kTransfer, "id"}, {value.data(), value.size()});
    const auto is_conflict = [&](const std::string& retried_payload) {
      Command retry = compress_transfer(retried_payload);
      EXPECT_TRUE(retry.payload_hash->is_compressed());
      store::ReadSet keys;
      return std::holds_alternative<Error>(
          execute_command(retry, keys, retry.add_keys(keys), transaction).value().value);
    };
    EXPECT_FALSE(is_conflict(payload));
    EXPECT_TRUE(is_conflict(make_message(2)));
  }
}

TEST_F(PayloadDictionaryTest, RefusesAnInvalidDictionary) {
  test_support::InMemoryLedger ledger;
  const auto set_dictionary = [&](const std::string& bytes) {
    return ledger.run_request({"PAYLOAD.DICTIONARY", bytes}).bytes;
  };
  EXPECT_THAT(set_dictionary("\x37\xA4\x30\xEC" + std::string(100, 'x')), HasSubstr("tables are invalid"));
  EXPECT_THAT(set_dictionary(std::string(kMaxDictionaryBytes + 1, 'x')), StartsWith("-ERR"));
  EXPECT_EQ(ledger.get_last_position(), Position{});
  for (const char* bytes : {"x", "x", ""}) EXPECT_EQ(set_dictionary(bytes), "+OK\r\n");
}

}  // namespace
}  // namespace sitelog::ledger
