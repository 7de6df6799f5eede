#include "ledger/payload_hash.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

using PayloadHashTest = LedgerFixture;

TEST_F(PayloadHashTest, PayloadsWithOneXxh3HashConflict) {
  const auto make_payload = [](const char* first_word, const char* second_word) {
    std::string payload(2048, '.');
    return payload.replace(0, 8, first_word).replace(768, 8, second_word);
  };
  const std::string first = make_payload("    0100", "0$:&1100");
  const std::string second = make_payload("    1100", "0$:&0100");
  ASSERT_TRUE(
      XXH128_isEqual(XXH3_128bits(first.data(), first.size()), XXH3_128bits(second.data(), second.size())));

  const auto run_transfer = [&](const std::string& payload) {
    return format_reply(ledger_.run_request({"TRANSFER", "t", "a", "a", "1", payload}).bytes);
  };
  run_line("ACCOUNT.CREATE a BALANCE 1");
  const std::string position = run_transfer(first);
  EXPECT_EQ(run_transfer(first), position);
  EXPECT_THAT(run_transfer(second), testing::StartsWith("-CONFLICT"));
}

TEST_F(PayloadHashTest, IsThePrefixOfSha256) {
  EXPECT_EQ(absl::BytesToHexString(std::string(PayloadHash::compute_from_payload("abc").get_bytes())),
            "ba7816bf8f01cfea414140de5dae2223b00361a3");
}

}  // namespace
}  // namespace sitelog::ledger
