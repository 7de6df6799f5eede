#pragma once

#include <map>
#include <stop_token>

#include "store/database.h"

namespace sitelog::store {

// Checks that a node holds every unexpired payload that the rows of a snapshot refer to. Rows are in key
// order and payloads in address order, so it compares sums of hashes instead of reading one for each row.
//
// The caller keeps the log pinned, and verifies the frames of its segments.
class PayloadVerifier {
 public:
  // `end_lsn` is the position of the snapshot. verify_logged_payloads omits the frames in `damaged_log`.
  PayloadVerifier(const Database& database, Lsn end_lsn, LsnRanges damaged_log = {});

  void add_reference(const PayloadReference& payload);
  // Of the references that it leaves to the archive; Lsn::max() if there is none.
  Lsn get_first_archived_address() const { return first_archived_address_; }

  // Blocks. Returns the number of payloads that it covered.
  Result<std::uint64_t> verify_payloads(const std::stop_token& stop_token);
  // Blocks. Also reads the payloads that only the log holds. Requires that the database has applied
  // `end_lsn`, and does not change.
  Result<> verify_logged_payloads();

 private:
  bool is_kept_in_log(Lsn address) const;

  const Storage& storage_;
  const log::Log& log_;
  const StorageState state_;
  const Lsn end_lsn_;
  const LsnRanges damaged_log_;
  std::vector<LsnRange> log_ranges_;
  std::uint64_t payload_count_ = 0;
  Lsn first_archived_address_ = Lsn::max();
  std::optional<Lsn> last_missing_address_;
  // By address interval: the hashes of the references to stored payloads, minus those of the payloads found.
  std::map<std::uint64_t, std::uint64_t> hash_sums_;
  std::map<std::uint64_t, std::uint64_t> logged_hash_sums_;  // The same for the payloads in the log.
};

}  // namespace sitelog::store
