#pragma once

#include "ledger/payload_dictionary.h"
#include "tools/backup/archive/archived_history.h"

namespace sitelog::admin {

// Returns a caching reader of the payloads' dictionaries. It takes one from the record that set it or, if the
// archive lacks that record, from a checkpoint, which it downloads to a temporary directory. `history` must
// outlive the result.
ledger::DictionaryFinder make_dictionary_finder(ArchivedHistory& history);

}  // namespace sitelog::admin
