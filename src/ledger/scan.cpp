#include "ledger/scan.h"

#include <algorithm>
#include <charconv>

#include "ledger/reply.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

constexpr std::size_t kDefaultRowCount = 100;
constexpr std::int64_t kMaxRowCount = 10'000;
constexpr std::size_t kMaxPageKeyBytes = 1 * kMiB;
constexpr std::size_t kMaxPatternBytes = 1 * kKiB;  // Matching costs up to pattern bytes times key bytes.

Result<> parse_scan_option(std::string_view name, std::string_view value, ScanRequest& request) {
  if (resp::matches_keyword(name, "COUNT")) {
    const std::int64_t count = resp::parse_integer(value).value_or(0);
    if (count < 1) return make_error("ERR COUNT must be a positive integer, got {}", resp::quote_text(value));
    request.row_count = static_cast<std::size_t>(std::min(count, kMaxRowCount));
  } else if (resp::matches_keyword(name, "MATCH")) {
    if (value.size() > kMaxPatternBytes) {
      return make_error("ERR MATCH has {} bytes, which exceeds the limit of {} bytes", value.size(),
                        kMaxPatternBytes);
    }
    request.pattern = value;
  } else if (resp::matches_keyword(name, "FROM")) {
    request.min_name = value;
  } else if (resp::matches_keyword(name, "TO")) {
    request.max_name = value;
  } else {
    return make_error("ERR syntax error at {}: expected COUNT, MATCH, FROM or TO", resp::quote_text(name));
  }
  return {};
}

Result<> write_row(resp::Writer& writer, const store::Row& row) {
  if (row.key.space != store::KeySpace::kAccount) {
    writer.write_bulk_string(row.key.name);
    return {};
  }
  const auto account = decode_account(row.version.value.value_or(""));
  if (!account) return tl::unexpected(make_corruption_error(row.key));
  const AccountReply fields = make_account_reply(*account);
  writer.write_map_header(count_account_fields(fields) + 2);
  write_field(writer, "id", row.key.name);
  write_account_fields(writer, fields, row.version.position);
  return {};
}

}  // namespace

Result<ScanRequest> parse_scan(store::KeySpace space, resp::Arguments arguments) {
  if (arguments.size() % 2 != 0) {
    return make_error("ERR wrong number of arguments for '{}' command",
                      space == store::KeySpace::kAccount ? "account.scan" : "scan");
  }
  ScanRequest request{.space = space, .row_count = kDefaultRowCount};
  const std::string_view cursor = arguments[1];
  const auto [end, error] = std::from_chars(cursor.data(), cursor.data() + cursor.size(), request.cursor);
  if (error != std::errc{} || end != cursor.data() + cursor.size()) {
    return make_error("ERR invalid cursor {}", resp::quote_text(cursor));
  }
  for (std::size_t index = 2; index < arguments.size(); index += 2) {
    const auto parsed = parse_scan_option(arguments[index], arguments[index + 1], request);
    if (!parsed) return tl::unexpected(parsed.error());
  }
  return request;
}

Result<ScanPage> read_scan_page(const store::Snapshot& snapshot, const ScanRequest& request,
                                std::string_view start_name, resp::Version version) {
  ScanPage page{.space = request.space, .position = snapshot.get_position()};
  resp::Writer writer(page.elements, version);
  std::size_t row_count = 0;
  std::size_t key_bytes = 0;
  Result<> written;
  start_name = std::max<std::string_view>(start_name, request.min_name);
  const Result<> scanned = snapshot.scan({request.space, start_name}, [&](const store::Row& row) {
    if (request.max_name && row.key.name > *request.max_name) return false;
    if (row_count++ == request.row_count || key_bytes >= kMaxPageKeyBytes) {
      page.next_name = row.key.name;
      return false;
    }
    key_bytes += row.key.name.size();
    if (request.pattern && !resp::matches_glob(*request.pattern, row.key.name)) return true;
    ++page.element_count;
    written = write_row(writer, row);
    return written.has_value();
  });
  if (!scanned) return tl::unexpected(Error{scanned.error().message, ErrorCode::kIo});
  if (!written) return tl::unexpected(written.error());
  return page;
}

void write_scan_page(resp::Writer& writer, const ScanPage& page, std::uint64_t next_cursor) {
  const bool has_position = page.space == store::KeySpace::kAccount;
  writer.write_array_header(has_position ? 3 : 2);
  writer.write_bulk_string(std::to_string(next_cursor));
  if (has_position) writer.write_position(page.position);
  writer.write_array_header(page.element_count);
  writer.write_serialized(page.elements);
}

}  // namespace sitelog::ledger
