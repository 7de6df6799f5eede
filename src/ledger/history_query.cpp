#include "ledger/history_query.h"

#include <algorithm>

#include "ledger/arguments.h"
#include "ledger/history_rows.h"
#include "ledger/reply.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

using store::KeySpace;

constexpr std::int64_t kDefaultEntryCount = 100;
constexpr std::int64_t kMaxEntryCount = 10'000;

struct StoredRow {
  std::string value;
  Position position;
};

Error make_read_error(const Error& cause) { return {cause.message, ErrorCode::kIo}; }

// Reads the rows that one committed version of an account counts.
class HistoryReader {
 public:
  HistoryReader(const store::Database& database, std::string_view id, const Account& account)
      : database_(database), id_(id), account_(account) {}

  // Returns the rows with a sequence in [begin, end). One iterator reads the applied ones.
  Result<std::vector<StoredRow>> read_rows(HistorySeries series, std::uint64_t begin,
                                           std::uint64_t end) const {
    std::vector<StoredRow> rows;
    HistoryBuffer buffers[2];
    if (end > begin + 1) {
      const store::KeyRange range{encode_history_key({id_, series, begin}, buffers[0]),
                                  encode_history_key({id_, series, end}, buffers[1])};
      const auto scanned = database_.scan_applied_rows(KeySpace::kHistory, range, [&](const store::Row& row) {
        if (row.key.name != encode_history_key({id_, series, begin + rows.size()}, buffers[0])) return false;
        rows.push_back({std::string(*row.version.value), row.version.position});
        return true;
      });
      SITELOG_RETURN_IF_ERROR(scanned.map_error(make_read_error));
    }
    store::ReadSet keys;
    for (std::uint64_t sequence = begin + rows.size(); sequence < end; ++sequence)
      keys.add_key({KeySpace::kHistory, encode_history_key({id_, series, sequence}, buffers[0])});
    SITELOG_RETURN_IF_ERROR(database_.read(keys, store::IoMode::kBlocking).map_error(make_read_error));
    for (store::ReadSet::Index index = 0; index < keys.get_key_count(); ++index) {
      const store::Version version = keys.get_version(index);
      if (!version.value) return report_corruption();
      rows.push_back({std::string(*version.value), version.position});
    }
    return rows;
  }

  Result<StoredRow> read_row(HistorySeries series, std::uint64_t sequence) const {
    return read_rows(series, sequence, sequence + 1).map([](auto rows) { return std::move(rows.front()); });
  }

  // Returns how many rows of `series` are at or before `position`.
  Result<std::uint64_t> count_rows(HistorySeries series, Position position) const {
    std::uint64_t low = 0;
    std::uint64_t high = series == HistorySeries::kEntry ? account_.entry_count : account_.state_count;
    while (low < high) {
      const std::uint64_t middle = high - (high - low) / 2;
      const Result<StoredRow> row = read_row(series, middle);
      SITELOG_RETURN_IF_ERROR(row);
      if (row->position.lsn <= position.lsn) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  // Returns the account after that many rows of each series, and the position of the later of the two rows.
  Result<std::pair<Account, Position>> read_account(std::uint64_t state_count,
                                                    std::uint64_t entry_count) const {
    const Result<StoredRow> state_row = read_row(HistorySeries::kState, state_count);
    SITELOG_RETURN_IF_ERROR(state_row);
    std::optional<Account> account = decode_account(state_row->value);
    if (!account) return report_corruption();
    if (entry_count <= account->entry_count) return std::pair(*account, state_row->position);
    const Result<StoredRow> entry_row = read_row(HistorySeries::kEntry, entry_count);
    SITELOG_RETURN_IF_ERROR(entry_row);
    const std::optional<HistoryEntry> entry = decode_history_entry(entry_row->value);
    if (!entry) return report_corruption();
    account->balance = entry->balance;
    account->reserved = entry->reserved;
    return std::pair(*account, entry_row->position);
  }

  // Otherwise: a statement from before the history's start would silently lack entries.
  Result<> check_coverage(std::optional<Position> position) const {
    if (!position || account_.has_opening_history) return {};
    const Result<StoredRow> first_state = read_row(HistorySeries::kState, 1);
    SITELOG_RETURN_IF_ERROR(first_state);
    if (first_state->position.lsn <= position->lsn) return {};
    return make_error("ERR the history of account {} starts at position {}, after {}", resp::quote_text(id_),
                      format_position(first_state->position), format_position(*position));
  }

  tl::unexpected<Error> report_corruption() const {
    return tl::unexpected(make_corruption_error({KeySpace::kHistory, id_}));
  }

 private:
  const store::Database& database_;
  const std::string_view id_;
  const Account& account_;
};

Result<> write_past_account(const HistoryReader& reader, Position position, resp::Writer& writer) {
  const auto state_count = reader.count_rows(HistorySeries::kState, position);
  SITELOG_RETURN_IF_ERROR(state_count);
  const auto entry_count = reader.count_rows(HistorySeries::kEntry, position);
  SITELOG_RETURN_IF_ERROR(entry_count);
  return reader.read_account(*state_count, *entry_count).map([&](const auto& version) {
    write_reply(writer, {make_account_reply(version.first), Effect::kImmutable, version.second});
  });
}

void write_entry(resp::Writer& writer, std::uint64_t sequence, Position position, const HistoryEntry& entry) {
  writer.write_map_header(8);
  write_field(writer, "sequence", static_cast<std::int64_t>(sequence));
  write_field(writer, "position", position);
  write_field(writer, "time", entry.time_us);
  write_field(writer, "id", entry.id);
  write_field(writer, "leg", static_cast<std::int64_t>(entry.leg_number));
  write_field(writer, "counterparty", entry.counterparty);
  write_field(writer, "amount", entry.amount);
  write_field(writer, "balance", entry.balance);
}

Result<> write_statement(const HistoryReader& reader, const Account& account, const HistoryQuery& query,
                         resp::Writer& writer) {
  const auto count_entries = [&](std::optional<Position> position, std::uint64_t default_count) {
    return position ? reader.count_rows(HistorySeries::kEntry, *position) : default_count;
  };
  const Result<std::uint64_t> earlier_count = count_entries(query.after, 0);
  SITELOG_RETURN_IF_ERROR(earlier_count);
  const Result<std::uint64_t> last_sequence = count_entries(query.until, account.entry_count);
  SITELOG_RETURN_IF_ERROR(last_sequence);
  const std::uint64_t begin =
      std::min(std::max(*earlier_count + 1, query.first_sequence), *last_sequence + 1);
  const std::uint64_t end = std::min(begin + query.entry_count, *last_sequence + 1);
  const auto opening = reader.read_account(1, begin - 1);
  SITELOG_RETURN_IF_ERROR(opening);
  const auto rows = reader.read_rows(HistorySeries::kEntry, begin, end);
  SITELOG_RETURN_IF_ERROR(rows);

  writer.write_array_header(3);
  writer.write_integer(opening->first.balance);
  writer.write_array_header(rows->size());
  for (std::uint64_t sequence = begin; const StoredRow& row : *rows) {
    const std::optional<HistoryEntry> entry = decode_history_entry(row.value);
    if (!entry) return reader.report_corruption();
    write_entry(writer, sequence++, row.position, *entry);
  }
  end <= *last_sequence ? writer.write_integer(static_cast<std::int64_t>(end)) : writer.write_null();
  return {};
}

}  // namespace

Result<HistoryQuery> parse_statement(resp::Arguments arguments) {
  SITELOG_RETURN_IF_ERROR(check_id("id", arguments[1]));
  HistoryQuery query{.account = std::string(arguments[1]), .is_statement = true};
  std::int64_t first_sequence = 1;
  std::int64_t entry_count = kDefaultEntryCount;
  OptionParser options(arguments.subspan(2), "[AFTER position] [UNTIL position] [FROM sequence] [COUNT n]");
  options.take_position("AFTER", query.after);
  options.take_position("UNTIL", query.until);
  options.take_integer("FROM", 1, first_sequence);
  options.take_integer("COUNT", 1, entry_count);
  SITELOG_RETURN_IF_ERROR(options.parse_options());
  if (query.after && query.until && query.until->lsn < query.after->lsn) {
    return make_error("ERR UNTIL {} precedes AFTER {}", format_position(*query.until),
                      format_position(*query.after));
  }
  query.first_sequence = static_cast<std::uint64_t>(first_sequence);
  query.entry_count = static_cast<std::uint64_t>(std::min(entry_count, kMaxEntryCount));
  return query;
}

Result<HistoryQuery> parse_past_account(resp::Arguments arguments) {
  SITELOG_RETURN_IF_ERROR(check_id("id", arguments[1]));
  HistoryQuery query{.account = std::string(arguments[1])};
  OptionParser options(arguments.subspan(2), "[AT position]");
  options.take_position("AT", query.until);
  return options.parse_options().map([&] { return query; });
}

Result<Position> answer_history_query(const store::Database& database, const HistoryQuery& query,
                                      resp::Writer& writer) {
  store::ReadSet keys;
  const store::ReadSet::Index index = keys.add_key({KeySpace::kAccount, query.account});
  SITELOG_RETURN_IF_ERROR(database.read(keys, store::IoMode::kBlocking).map_error(make_read_error));
  const auto loaded = decode_account_version(keys.get_key(index), keys.get_version(index));
  SITELOG_RETURN_IF_ERROR(loaded);
  const std::optional<Account>& account = *loaded;
  // An answer for a position is final, so the account's later creation must not change it.
  if (!account || (query.until && query.until->lsn < account->creation_position.lsn)) {
    if (query.is_statement) return make_error("ERR unknown account {}", resp::quote_text(query.account));
    writer.write_null();
    return keys.get_position();
  }
  if (!account->has_history)
    return make_error("ERR account has no history: {}", resp::quote_text(query.account));

  const HistoryReader reader(database, query.account, *account);
  SITELOG_RETURN_IF_ERROR(reader.check_coverage(query.after ? query.after : query.until));
  SITELOG_RETURN_IF_ERROR(query.is_statement ? write_statement(reader, *account, query, writer)
                                             : write_past_account(reader, *query.until, writer));
  return keys.get_position();
}

}  // namespace sitelog::ledger
