// Runs lines of space-separated commands on a real ledger; ";" joins commands into one transaction. Every
// reply is well-formed, every record can be shown by LOG.READ, and the invariants of `verify` hold.
#include <absl/strings/str_split.h>

#include "fuzz_target.h"
#include "ledger/change_feed.h"
#include "ledger/scan.h"
#include "support/in_memory_ledger.h"

namespace sitelog::fuzz {
namespace {

using test_support::InMemoryLedger;

// format_reply aborts unless its argument is exactly one reply.
void check_reply(std::string_view bytes) { test_support::format_reply(bytes); }

void run_scan(InMemoryLedger& ledger, const InMemoryLedger::Request& request) {
  const auto space = request[0] == "SCAN" ? store::KeySpace::kKeyValue : store::KeySpace::kAccount;
  const auto scan = ledger::parse_scan(space, std::vector<std::string_view>(request.begin(), request.end()));
  if (!scan) return;
  const auto snapshot = ledger.get_database().create_snapshot(space);
  std::string bytes;
  resp::Writer writer(bytes);
  write_scan_page(writer, get_or_throw(read_scan_page(*snapshot, *scan, "", resp::Version::kResp2)), 0);
  check_reply(bytes);
}

void run_line(InMemoryLedger& ledger, const std::string& line) {
  std::vector<InMemoryLedger::Request> requests;
  for (const auto command : absl::StrSplit(line, ';')) requests.emplace_back(absl::StrSplit(command, ' '));
  if (line == "apply") {
    ledger.apply_log();
  } else if (line == "expire") {
    ledger.expire_payloads();
  } else if (line == "tick") {
    ledger.set_log_time_us(ledger.get_log_time_us() + 1000);
  } else if (requests[0][0].ends_with("SCAN")) {
    run_scan(ledger, requests[0]);
  } else if (requests.size() == 1) {
    check_reply(ledger.run_request(requests[0]).bytes);
  } else {
    for (const auto& answer : ledger.run_transaction(requests)) check_reply(answer.bytes);
  }
}

}  // namespace

void run_input(std::string_view input) {
  InMemoryLedger ledger;
  const std::vector<std::string> lines = absl::StrSplit(std::string(input), '\n');
  for (const std::string& line : lines) run_line(ledger, line);

  for (const log::Frame& frame : ledger.get_log().read_cached_frames(Lsn{}, kMiB)) {
    std::string bytes;
    resp::Writer writer(bytes);
    get_or_throw(ledger::write_log_transaction(writer, (*frame.begin()).bytes, {}, 0, {}));
    check_reply(bytes);
  }
  const Result<> checked = ledger.check_ledger().check_invariants();
  SITELOG_CHECK(checked.has_value(), "{}", checked.error().message);
}

std::vector<std::string> make_seed_inputs() {
  return {
      ("ACCOUNT.CREATE a BALANCE 9223372036854775807;ACCOUNT.CREATE b OVERDRAFT 9223372036854775807\n"
       "TRANSFER t a b 5 memo;TRANSFER.GET t\napply\nTRANSFER.BATCH u b a 1 a a 2 b a 9 PAYLOAD p\nexpire\n"
       "TRANSFER.RESOLVE v\nTRANSFER t a b 5 memo\nACCOUNT.UPDATE a OVERDRAFT 1\nACCOUNT.GET a\n"
       "TRANSFER.GET u\nACCOUNT.SCAN 0 COUNT 1"),
      ("SET k 1 NX\nMSET a 1 b 2;DEL a b;INCRBY k 9223372036854775806;SET k 2 XX\napply\nDECRBY k 3\nINCR k\n"
       "MGET k a\nEXISTS k\nGET k\nSCAN 0 MATCH [a-k]*"),
      ("BEFORE 1 SET k 1\nCHECK k 1;SET k 2 IFEQ 1\nBEFORE 0 ACCOUNT.CREATE a\nACCOUNT.CREATE a\n"
       "ACCOUNT.UPDATE a OVERDRAFT 1 IFVERSION 0\nBEFORE 0 TRANSFER t a a 1 memo;TRANSFER.GET t"),
      ("ACCOUNT.CREATE a BALANCE 9223372036854775807 OVERDRAFT 9223372036854775807 CURRENCY EUR HISTORY\n"
       "ACCOUNT.CREATE b CURRENCY EUR\nTRANSFER.RESERVE r a b 9223372036854775807 DEADLINE 1 PAYLOAD p\n"
       "TRANSFER.RESERVE s a a 1 DEADLINE 9223372036854775\napply\nTRANSFER.SETTLE r PAYLOAD "
       "q;RESERVATION.GET r\n"
       "TRANSFER.RESERVE t a b 2 DEADLINE 1;TRANSFER.RELEASE u\ntick\nTRANSFER.SETTLE t\nTRANSFER.RELEASE s\n"
       "TRANSFER.RETURN v r 5 PAYLOAD p;TRANSFER.RETURN w v 1\nexpire\nRESERVATION.GET r\nTRANSFER.GET v"),
      ("ACCOUNT.CREATE a BALANCE 9 HISTORY;ACCOUNT.CREATE b\nTRANSFER t a b 1\napply\n"
       "ACCOUNT.UPDATE b DEBITS BLOCKED CREDITS ALLOWED HISTORY\nTRANSFER.BATCH u b a 1 a a 2 PAYLOAD p "
       "FORCE\n"
       "ACCOUNT.HISTORY a AFTER 0-0 UNTIL 1-400 FROM 2 COUNT 1\nACCOUNT.HISTORY b FROM 9223372036854775807\n"
       "ACCOUNT.GET a AT 1-300\nACCOUNT.GET b AT 1-900\nACCOUNT.SCAN 0 FROM a TO a")};
}

}  // namespace sitelog::fuzz
