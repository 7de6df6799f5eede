// ACCOUNT.SCAN and SCAN pages. The caller maps each cursor to a snapshot and a start name.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "resp/request_parser.h"
#include "resp/writer.h"
#include "store/snapshot.h"

namespace sitelog::ledger {

// Owns its data, so it may move to a worker thread.
struct ScanRequest {
  store::KeySpace space = store::KeySpace::kKeyValue;
  std::uint64_t cursor = 0;  // 0 starts a scan.
  std::size_t row_count = 0;
  std::optional<std::string> pattern;
  std::string min_name;                 // The page skips the rows before this name.
  std::optional<std::string> max_name;  // The scan ends before the first row after this name.
};

// `space` is kAccount for ACCOUNT.SCAN and kKeyValue for SCAN. An error's message is the whole error line.
Result<ScanRequest> parse_scan(store::KeySpace space, resp::Arguments arguments);

struct ScanPage {
  store::KeySpace space = store::KeySpace::kKeyValue;
  Position position;
  std::size_t element_count = 0;
  std::string elements;                  // Serialized.
  std::optional<std::string> next_name;  // Where the next page starts; unset after the last page.
};

// Blocks on the snapshot. The first page starts at "". The work and the page's size are bounded.
// An error of the snapshot has ErrorCode::kIo. Any other error's message is the whole error line.
Result<ScanPage> read_scan_page(const store::Snapshot& snapshot, const ScanRequest& request,
                                std::string_view start_name, resp::Version version);

// `next_cursor` is 0 if and only if `page.next_name` is unset.
void write_scan_page(resp::Writer& writer, const ScanPage& page, std::uint64_t next_cursor);

}  // namespace sitelog::ledger
