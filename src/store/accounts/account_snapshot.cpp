#include "store/accounts/account_snapshot.h"

#include "store/model/key_subset.h"

namespace sitelog::store {

Result<> AccountSnapshot::get_versions(std::span<const Key> keys, IoMode mode,
                                       const VersionVisitor& visit) const {
  const KeySubset accounts(keys, [&](std::size_t index) { return keys[index].space == KeySpace::kAccount; });
  if (accounts.keys.empty()) return base_->get_versions(keys, mode, visit);

  LookupVector<bool> is_visited(keys.size());
  const auto visit_resident = [&](std::size_t index, const Version& version) {
    is_visited[accounts.original_indexes[index]] = true;
    visit(accounts.original_indexes[index], version);
  };
  table_.get_versions(accounts.keys, lsn_, std::cref(visit_resident));

  const KeySubset others(keys, [&](std::size_t index) { return !is_visited[index]; });
  if (others.keys.empty()) return {};
  const auto visit_stored = [&](std::size_t index, const Version& version) {
    if (others.keys[index].space == KeySpace::kAccount && version.value) {
      const Row row{others.keys[index], version};
      table_.add_stored_rows({&row, 1}, lsn_, AccountTable::Eviction::kAllowed);
    }
    visit(others.original_indexes[index], version);
  };
  return base_->get_versions(others.keys, mode, std::cref(visit_stored));
}

}  // namespace sitelog::store
