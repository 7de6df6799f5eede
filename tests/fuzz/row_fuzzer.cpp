// A key or value of the store that decodes has an encoding that is stable from then on. A dictionary is
// refused, or expands what it has compressed. A compressed payload expands only to the bytes of its hash.
#include <zdict.h>

#include "fuzz_target.h"
#include "ledger/history_rows.h"
#include "ledger/payload_dictionary.h"
#include "ledger/reservation_rows.h"
#include "store/model/stored_format.h"
#include "store/partitions/id_time.h"

namespace sitelog::fuzz {
namespace {

using namespace ledger;  // NOLINT(google-build-using-namespace)

constexpr std::string_view kText =
    "<Document><Amount Ccy=\"EUR\">100.00</Amount><Debtor>a</Debtor></Document>";
const std::string kPayload = fmt::format("{0}{0}{0}", kText);

std::string encode_row(const store::Version& version) {
  std::string buffer;
  return std::string(store::encode_version(version, buffer));
}
std::string encode_end(const ReservationEnd& end) {
  const TransferBuffer buffer = encode_reservation_end(end);
  return {buffer.begin(), buffer.end()};
}
std::string encode_key(const HistoryKey& key) {
  HistoryBuffer buffer;
  return std::string(encode_history_key(key, buffer));
}
std::string encode_entry(const HistoryEntry& entry) {
  HistoryBuffer buffer;
  return std::string(encode_history_entry(entry, buffer));
}

void check_codec(std::string_view input, auto encode, auto decode) {
  const auto value = decode(input);
  if (!value) return;
  const std::string bytes = encode(*value);
  SITELOG_CHECK(encode(decode(bytes).value()) == bytes, "bytes={:?}", bytes);
}

// Returns nullopt if `dictionary` leaves kPayload as it is.
std::optional<std::string> compress_payload(const PayloadDictionary& dictionary) {
  std::string bytes = kPayload;
  Command command{.payload_hash = PayloadHash::compute_from_payload(bytes), .payload = {bytes}};
  dictionary.compress_payload(command);
  return command.payload_hash->is_compressed() ? std::optional<std::string>(command.payload.bytes)
                                               : std::nullopt;
}

// Returns whether `stored_bytes` expand.
bool check_expansion(std::string_view stored_bytes, const PayloadDictionary& dictionary) {
  PayloadHash hash = PayloadHash::compute_from_payload(kPayload);
  hash.set_plain_size(static_cast<std::uint32_t>(kPayload.size()));
  const Result<std::string> payload =
      expand_payload(stored_bytes, hash, [&](const auto&) { return &dictionary; });
  SITELOG_CHECK(!payload || *payload == kPayload, "payload={:?}", *payload);
  return payload.has_value();
}

const PayloadDictionary& get_dictionary() {
  static const PayloadDictionary dictionary = get_or_throw(PayloadDictionary::create(kText, Lsn{300}));
  return dictionary;
}

}  // namespace

void run_input(std::string_view input) {
  check_codec(input, encode_row, store::decode_version);
  check_codec(input, store::encode_state, store::decode_state);
  check_codec(input, encode_end, decode_reservation_end);
  check_codec(input, encode_key, decode_history_key);
  check_codec(input, encode_entry, decode_history_entry);
  check_codec(input, encode_returned_amount, decode_returned_amount);
  if (const auto time = store::parse_id_time(input)) SITELOG_CHECK(time->time_ms >= 0, "id={:?}", input);

  check_expansion(input, get_dictionary());
  if (const auto dictionary = PayloadDictionary::create(input, Lsn{300}); dictionary && !input.empty()) {
    const std::optional<std::string> bytes = compress_payload(*dictionary);
    SITELOG_CHECK(!bytes || check_expansion(*bytes, *dictionary), "the dictionary loses the payload");
  }
}

std::vector<std::string> make_seed_inputs() {
  // Tables as `zstd --train` writes them, before the dictionary's text.
  const std::string samples = fmt::format("{0}{0}{0}{0}", kPayload);
  const std::vector<std::size_t> sample_sizes(12, kText.size());
  std::string trained(kKiB, '\0');
  trained.resize(ZDICT_finalizeDictionary(trained.data(), trained.size(), kPayload.data(), kPayload.size(),
                                          samples.data(), sample_sizes.data(), sample_sizes.size(), {}));
  const Position position{Epoch{3}, Lsn{1000}};
  return {
      encode_row({"value", position, {Lsn{700}, 200, 5}}),
      store::encode_state({position, Lsn{5}, {{Lsn{600}, Lsn{900}}}, 1, 2, {{{Lsn{10}, Lsn{20}}}, Lsn{500}}}),
      encode_end({.leg = {"a", "b", 1}, .payload_hash = PayloadHash::compute_from_payload(kPayload)}),
      encode_key({"a", HistorySeries::kState, 1}),
      encode_entry({1, "id", 1, "b", -5, 4, 3}),
      "01a3185c-5000-7abc-8def-0123456789ab",
      "01MCC5RM00ABCDEFGHJKMNPQRS",
      "1800000000000-a",
      compress_payload(get_dictionary()).value(),
      trained};
}

}  // namespace sitelog::fuzz
