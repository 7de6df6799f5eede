// A log record that decodes re-encodes to the same changes, also with deferred payloads, and LOG.READ either
// formats it or fails cleanly.
#include "fuzz_target.h"
#include "ledger/change_feed.h"
#include "store/record.h"
#include "support/in_memory_ledger.h"

namespace sitelog::fuzz {
namespace {

bool is_same_change(const store::Change& left, const store::Change& right) {
  return left.key == right.key && left.value == right.value && left.payload.bytes == right.payload.bytes &&
         left.payload.checksum == right.payload.checksum;
}

// Returns a frame with two records of `changes`. Its buffer is small, so that the second one moves the first.
log::Frame build_frame(const std::vector<store::Change>& changes,
                       const store::PayloadSource& payload_source) {
  log::FrameBuilder builder(/*buffer_bytes=*/log::kFramePrefixBytes);
  builder.start_frame(Lsn{}, 0);
  for (std::vector<store::Change> record_changes : {changes, changes})
    store::append_record(record_changes, builder, payload_source);
  return builder.seal({});
}

void check_deferred_payloads(std::string_view record) {
  auto buffer = std::make_shared_for_overwrite<char[]>(record.size());
  record.copy(buffer.get(), record.size());
  std::vector<store::Change> changes;
  get_or_throw(store::decode_record({buffer.get(), record.size()}, changes));
  const log::Frame expected_frame = build_frame(changes, {});
  const log::Frame frame = build_frame(changes, {&buffer, record.size()});
  buffer.reset();
  SITELOG_CHECK(frame.get_bytes().get_view() == expected_frame.get_bytes().get_view(), "record size={}",
                record.size());
}

}  // namespace

void run_input(std::string_view input) {
  std::vector<store::Change> changes;
  if (!store::decode_record(input, changes)) return;
  std::string record(store::compute_record_size(changes), '\0');
  store::encode_record(changes, record.data());
  std::vector<store::Change> decoded_changes;
  get_or_throw(store::decode_record(record, decoded_changes));
  SITELOG_CHECK(std::ranges::equal(changes, decoded_changes, is_same_change), "change_count={}",
                changes.size());
  check_deferred_payloads(record);

  std::string bytes;
  resp::Writer writer(bytes);
  if (ledger::write_log_transaction(writer, input, {}, 0, {})) test_support::format_reply(bytes);
}

std::vector<std::string> make_seed_inputs() {
  test_support::InMemoryLedger ledger;
  ledger.run_transaction(
      {{"ACCOUNT.CREATE", "a", "BALANCE", "9"}, {"TRANSFER", "t", "a", "a", "1", "memo"}, {"SET", "k", "v"}});
  ledger.run_transaction(
      {{"TRANSFER.BATCH", "u", "a", "a", "1", "a", "b", "2"}, {"TRANSFER.RESOLVE", "v"}, {"DEL", "k"}});
  const std::string long_payload(store::kMinDeferredPayloadBytes, 'p');
  ledger.run_transaction({{"TRANSFER", "w", "a", "a", "1", long_payload}});
  ledger.expire_payloads();
  std::vector<std::string> records;
  for (const log::Frame& frame : ledger.get_log().read_cached_frames(Lsn{}, kMiB)) {
    records.emplace_back((*frame.begin()).bytes);
  }
  return records;
}

}  // namespace sitelog::fuzz
