// The record of each write command, the ledger's values, and the store's keys, rows and filter files.
#include <absl/strings/str_split.h>

#include "archive/state/archive_state.h"
#include "base/encoding.h"
#include "ledger/history_rows.h"
#include "ledger/payload_dictionary.h"
#include "ledger/reservation_rows.h"
#include "store/id_filter/filter_files.h"
#include "store/model/stored_format.h"
#include "store/partitions/id_time.h"
#include "store/record.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "support/in_memory_ledger.h"
#include "support/temporary_directory.h"
#include "unit/golden/samples.h"

namespace sitelog::golden {
namespace {

using namespace ledger;  // NOLINT(google-build-using-namespace)
using std::filesystem::path;

constexpr std::int64_t kTimeUs = 1'800'000'000'000'001;
constexpr std::uint64_t kFilterSeed = 0x5eed;

// They run in order on one ledger, and each writes one record. Append new ones, so that no position changes.
constexpr std::array kWriteCommands{"ACCOUNT.CREATE a BALANCE 1000 OVERDRAFT 5",
                                    "ACCOUNT.CREATE b",
                                    "ACCOUNT.CREATE c BALANCE 7 CURRENCY EUR HISTORY",
                                    "ACCOUNT.UPDATE b OVERDRAFT 3 HISTORY",
                                    "TRANSFER t1 a b 10 payload",
                                    "TRANSFER t2 a c 1",
                                    "TRANSFER.BATCH t3 a b 1 b a 2 PAYLOAD payload FORCE",
                                    "TRANSFER.RESOLVE t4",
                                    "TRANSFER.RETURN t5 t1 4",
                                    "TRANSFER.RESERVE r1 a b 20 DEADLINE 1800000060000",
                                    "TRANSFER.SETTLE r1 PAYLOAD payload",
                                    "TRANSFER.RESERVE r2 b a 2 DEADLINE 1800000060000",
                                    "TRANSFER.RELEASE r2",
                                    "PAYLOAD.DICTIONARY text",
                                    "SET k 1",
                                    "MSET l 2 m 3",
                                    "INCR k",
                                    "INCRBY k 5",
                                    "DECR k",
                                    "DECRBY k 9",
                                    "DEL k l",
                                    "BEFORE 1 TRANSFER t6 a b 1"};

std::string copy_buffer(const TransferBuffer& buffer) { return {buffer.data(), buffer.size()}; }

// Wraps a decoder that returns a Result or an optional.
auto unwrap_decoder(auto decode) {
  return [=](const std::string& bytes) { return decode(bytes).value(); };
}

void add_command_samples(Samples& samples) {
  test_support::InMemoryLedger ledger;
  ledger.set_log_time_us(kTimeUs);
  std::set<std::string, std::less<>> command_names;
  for (const char* line : kWriteCommands) {
    const test_support::InMemoryLedger::Request request = absl::StrSplit(line, ' ');
    command_names.insert(request[0]);
    const Lsn lsn = ledger.get_log().get_end_lsn();
    const std::string reply = ledger.run_request(request).bytes;
    const std::vector<log::Frame> frames = ledger.get_log().read_cached_frames(lsn, 1);
    SITELOG_CHECK(frames.size() == 1, "{:?} wrote no record; reply={:?}", line, reply);
    samples.add_constant(fmt::format("command/{}", fmt::join(request, "_")),
                         std::string((*frames[0].begin()).bytes));
  }
  for (const CommandSpec& spec : get_command_specs())
    SITELOG_CHECK(!spec.is_write || command_names.contains(spec.name), "kWriteCommands lacks {}", spec.name);
}

void add_transfer_samples(Samples& samples) {
  const auto add_transfer = [&](const std::string& name, const Transfer& transfer) {
    samples.add_value(
        "ledger/transfer/" + name, transfer,
        [](const auto& value) { return copy_buffer(encode_transfer(value)); },
        unwrap_decoder(decode_transfer));
  };
  const Leg leg{"debit", "credit", 300};
  PayloadHash hash = PayloadHash::compute_from_payload("payload");
  // Each encoder stores only the fields that belong to the outcome or the type.
  const Transfer transfer{.payload_hash = hash,
                          .legs = {leg},
                          .time_us = kTimeUs,
                          .deadline_ms = 1'800'000'060'000,
                          .original_id = "original",
                          .returnable_amount = 40,
                          .currencies = {*parse_currency("EUR"), *parse_currency("JPY")}};
  for (const auto& [outcome, name] : samples.add_enumerators<Outcome>()) {
    Transfer value = outcome == Outcome::kVoided ? Transfer{.time_us = kTimeUs} : transfer;
    value.outcome = outcome;
    if (outcome == Outcome::kReservedOverflow) value.type = TransferType::kReservation;
    if (outcome == Outcome::kNotReturnable || outcome == Outcome::kExceedsOriginal)
      value.type = TransferType::kReturn;
    add_transfer(name, value);
  }
  for (const auto& [type, name] : samples.add_enumerators<TransferType>()) {
    Transfer value = transfer;
    value.type = type;
    add_transfer(name, value);
  }
  for (const auto& [cause, name] : samples.add_enumerators<ReservationEnd::Cause>()) {
    samples.add_value(
        "ledger/reservation_end/" + name, ReservationEnd{cause, kTimeUs, 1'800'000'060'000, leg, hash},
        [](const auto& end) { return copy_buffer(encode_reservation_end(end)); },
        unwrap_decoder(decode_reservation_end));
  }
  hash.set_plain_size(2000);
  add_transfer("forced_batch_with_compressed_payload", {.outcome = Outcome::kInsufficientFunds,
                                                        .declined_leg_index = 1,
                                                        .payload_hash = hash,
                                                        .legs = {leg, {"x", "y", INT64_MAX}},
                                                        .is_forced = true,
                                                        .time_us = kTimeUs});
  add_transfer(
      "without_time",
      {.payload_hash = PayloadHash::decode_bytes(view_bytes(PayloadHash::compute_old_hash("payload"))),
       .legs = {leg}});
}

void add_account_samples(Samples& samples) {
  const auto add_account = [&](const std::string& name, const Account& account) {
    const auto encode = [](const Account& value) {
      AccountBuffer buffer;
      return std::string(encode_account(value, buffer));
    };
    samples.add_value("ledger/account/" + name, account, encode, unwrap_decoder(decode_account));
  };
  add_account("plain", {-1, 200, 30'000, 4, {Epoch{5}, Lsn{600}}});
  add_account("controls", {-1, 200, 30'000, 4, {Epoch{5}, Lsn{600}}, 7, 8, *parse_currency("EUR"), 9, 10});
  add_account("updated", {.version = 7});
  add_account("debit_blocked", {.is_debit_blocked = true});
  add_account("credit_blocked", {.is_credit_blocked = true});
  add_account("history", {.has_history = true});
  add_account("opening_history", {.has_history = true, .has_opening_history = true});

  const auto wrap_encoder = [](auto encode) {
    return [=](const auto& value) {
      HistoryBuffer buffer;
      return std::string(encode(value, buffer));
    };
  };
  for (const auto& [series, name] : samples.add_enumerators<HistorySeries>()) {
    samples.add_value("ledger/history_key/" + name, HistoryKey{"a", series, 258},
                      wrap_encoder(encode_history_key), unwrap_decoder(decode_history_key));
  }
  samples.add_value("ledger/history_entry", HistoryEntry{kTimeUs, "id", 2, "other", -300, 4, 5},
                    wrap_encoder(encode_history_entry), unwrap_decoder(decode_history_entry));
  samples.add_value("ledger/returned_amount", std::int64_t{300}, encode_returned_amount,
                    unwrap_decoder(decode_returned_amount));
}

void add_compressed_payload_sample(Samples& samples) {
  const std::string text = "<Document><Amount Ccy=\"EUR\">100.00</Amount><Debtor>a</Debtor></Document>";
  const std::string payload = text + text;
  const PayloadDictionary dictionary = get_or_throw(PayloadDictionary::create(text, Lsn{300}));
  const auto compress = [=](std::string plain) {
    Command command{.payload_hash = PayloadHash::compute_from_payload(plain), .payload = {plain}};
    dictionary.compress_payload(command);
    return std::string(command.payload.bytes);
  };
  const auto expand = [=](const std::string& bytes) {
    PayloadHash hash = PayloadHash::compute_from_payload(payload);
    hash.set_plain_size(static_cast<std::uint32_t>(payload.size()));
    return get_or_throw(
        expand_payload(bytes, hash, [&](const auto& reference) -> Result<const PayloadDictionary*> {
          if (reference.name == make_dictionary_name(text) && reference.lsn == Lsn{300}) return &dictionary;
          return make_error("name={} lsn={} is another dictionary", reference.name, reference.lsn);
        }));
  };
  samples.add_value("ledger/compressed_payload", payload, compress, expand).is_decode_only = true;
}

void add_row_samples(Samples& samples) {
  const auto encode_row = [](const store::Version& version) {
    std::string buffer;
    return std::string(store::encode_version(version, buffer));
  };
  const Position position{Epoch{3}, Lsn{1000}};
  samples.add_value("store/row", store::Version{"value", position}, encode_row,
                    unwrap_decoder(store::decode_version));
  samples.add_value("store/row_with_payload", store::Version{"value", position, {Lsn{700}, 200, 0xc5}},
                    encode_row, unwrap_decoder(store::decode_version));
  store::StorageState state{position, Lsn{5}, {{Lsn{600}, Lsn{900}}}, kTimeUs, 0xc1a1};
  samples.add_value("store/state", state, store::encode_state, unwrap_decoder(store::decode_state));
  state.archive = {{{Lsn{10}, Lsn{20}}, {Lsn{30}, Lsn{400}}}, Lsn{500}};
  samples.add_value("store/archived_state", state, store::encode_state, unwrap_decoder(store::decode_state));
  samples.add_value("store/payload_key", Lsn{700}, store::encode_payload_key,
                    unwrap_decoder(store::decode_payload_key));
  samples.add_value("store/payload_expiry", Lsn{700}, store::encode_payload_expiry,
                    store::decode_payload_expiry);
  for (const store::Key key : {store::kPayloadExpiryKey, store::kArchiveCoverageKey,
                               archive::kArchiveStateKey, archive::kArchiveCutKey, kCurrentDictionaryKey})
    samples.add_constant(fmt::format("store/meta_key/{}", key.name), "");
  // A lookup searches the partitions only for the ids that it recognizes.
  samples.add_enumerators<store::IdFormat>();
  for (const char* id : {"01a3185c-5000-7abc-8def-0123456789ab", "01A3185C-5000-7ABC-8DEF-0123456789AB",
                         "01mcc5rm00abcdefghjkmnpqrs", "01MCC5RM00ABCDEFGHJKMNPQRS", "1800000000000-a"}) {
    const store::IdTime time = store::parse_id_time(id).value();
    samples.add_constant(fmt::format("store/id_time/{}", id),
                         fmt::format("{} {}", static_cast<int>(time.format), time.time_ms));
  }
}

// The value is the hashes that the filter contains. The first is in a part, and the second in the journal.
void add_filter_sample(Samples& samples) {
  static constexpr std::uint64_t kFilterBytes = 2 * store::KeyFilter::kBlockBytes;
  static constexpr store::FilterPosition kPartPosition{2, Lsn{100}};
  static constexpr store::FilterPosition kStorePosition{3, Lsn{200}};
  static constexpr std::array<std::uint64_t, 2> kHashes{0x0123456789abcdef, 0xfedcba9876543210};
  const auto write = [](const path& directory, const std::vector<std::uint64_t>& hashes) {
    store::FilterFiles files(env::get_posix_file_system(), directory, kFilterSeed, kFilterBytes / 2);
    store::KeyFilter filter(kFilterBytes);
    filter.insert_hash(hashes.at(0));
    files.reset_parts(filter);
    for (int index = 0; index < 2; ++index) get_or_throw(files.save_part(filter, kPartPosition));
    get_or_throw(files.append_batch(kPartPosition, kStorePosition, std::span(hashes).subspan(1)));
  };
  const auto read = [](const path& directory) {
    store::FilterFiles files(env::get_posix_file_system(), directory, kFilterSeed, kFilterBytes / 2);
    store::KeyFilter filter(get_or_throw(files.read_filter_byte_count()));
    get_or_throw(files.read_parts(filter, {}));
    get_or_throw(files.replay_journal(filter, kStorePosition));
    std::vector hashes(kHashes.begin(), kHashes.end());
    std::erase_if(hashes, [&](std::uint64_t hash) { return !filter.may_contain_hash(hash); });
    return hashes;
  };
  samples.add_files("store/filter_files", std::vector(kHashes.begin(), kHashes.end()), write, read);
}

using FamilyVisitor = std::function<void(rocksdb::DB&, rocksdb::ColumnFamilyHandle*)>;

void visit_families(const store::RocksDbOptions& options, const FamilyVisitor& visit) {
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* database = nullptr;
  get_or_throw(store::convert_status(
      store::open_database(store::make_schema(options), options.directory, families, database), "open"));
  const std::unique_ptr<rocksdb::DB> owner(database);
  for (rocksdb::ColumnFamilyHandle* family : families) {
    visit(*database, family);
    database->DestroyColumnFamilyHandle(family);
  }
}

// Adds what each column family of a real store holds. RocksDB's own file formats are not part of a level.
void add_family_samples(Samples& samples) {
  const test_support::TemporaryDirectory directory;
  const store::RocksDbOptions options{
      .directory = directory.get_path(), .memory_bytes = 64 * kMiB, .min_ingested_row_count = 1};
  visit_families(options, [](rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
    if (family->GetName() == rocksdb::kDefaultColumnFamilyName)
      SITELOG_CHECK(database.Put({}, family, "filter_seed", view_bytes(kFilterSeed)).ok(),
                    "cannot set the seed");
  });
  const Position position{Epoch{3}, Lsn{1000}};
  std::vector<store::Row> rows{{{store::KeySpace::kTransfer, "1800000000000-a"}, {"partitioned", position}}};
  for (const auto& [space, name] : samples.add_enumerators<store::KeySpace>())
    rows.push_back({{space, "key"}, {"value", position}});
  std::ranges::sort(rows, {}, &store::Row::key);
  const std::array payloads{store::StoredPayload{Lsn{700}, "payload"}};
  {
    const auto storage = get_or_throw(store::open_rocksdb_storage(options));
    get_or_throw(storage->write({.rows = rows, .state = {.position = position, .log_time_us = kTimeUs}}));
    get_or_throw(storage->flush());
    get_or_throw(storage->write({.payloads = payloads, .state = {{Epoch{3}, Lsn{2000}}}}));
    get_or_throw(storage->flush());
  }
  visit_families(options, [&](rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
    std::string bytes;
    const std::unique_ptr<rocksdb::Iterator> row(database.NewIterator(store::make_scan_options(), family));
    for (row->SeekToFirst(); row->Valid(); row->Next()) {
      std::string value = row->value().ToString();
      if (row->key() == store::kCheckpointIdKey) std::ranges::fill(value, '?');  // It is random.
      bytes += fmt::format("{}={}\n", row->key().ToStringView(), value);
    }
    samples.add_constant("store/family/" + family->GetName(), bytes);
  });
  // The journal's first hash is that of the id "key".
  const std::string journal = read_file(directory.get_path() / "filter-00000000000000000000.journal");
  samples.add_constant("store/id_hash", journal.substr(/*pos=*/48, sizeof(std::uint64_t)));
}

}  // namespace

void add_store_samples(Samples& samples) {
  add_command_samples(samples);
  add_transfer_samples(samples);
  add_account_samples(samples);
  add_compressed_payload_sample(samples);
  add_row_samples(samples);
  add_filter_sample(samples);
  add_family_samples(samples);
}

}  // namespace sitelog::golden
