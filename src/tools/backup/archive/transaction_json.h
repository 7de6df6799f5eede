#pragma once

#include "admin/report.h"
#include "ledger/payload_dictionary.h"
#include "log/frame.h"

namespace sitelog::admin {

// Returns `record` with the fields of LOG.READ, without its `system` changes, and with RFC 3339 times. A
// payload becomes `payload_base64` if `find_dictionary` is set, and is omitted otherwise. Throws if the
// record is invalid.
Json decode_transaction(const log::Frame& frame, const log::Record& record,
                        const ledger::DictionaryFinder& find_dictionary = {});

// Returns one line, without its end, for a change in such a transaction.
std::string format_change(const Json& transaction, const Json& change);

}  // namespace sitelog::admin
