// The objects that describe a branch: its origin, and the cluster record of each of its epochs.
#pragma once

#include <optional>
#include <vector>

#include "archive/format/object_names.h"
#include "archive/format/sha256.h"
#include "archive/store/object_store.h"
#include "consensus/record.pb.h"

namespace sitelog::archive {

// Every uploader of a branch must compute the same value.
struct Branch {
  BranchId id;
  // It holds the log below `base_lsn`, and can belong to another cluster. Without one, the archive starts at
  // `base_lsn`.
  std::optional<BranchId> parent;
  Lsn fork_lsn;         // The parent's log from here on is not in this history.
  Lsn base_lsn;         // The start of the first object. With a parent, one of its objects ends here.
  Sha256 base_chain{};  // The chain hash of that object, or zeros.
  bool operator==(const Branch&) const = default;
};

// Creates the branch object and reads it back. Returns ErrorCode::kCorruption if another one is stored.
Result<> upload_branch(ObjectStore& store, const Branch& branch);
Result<Branch> parse_branch_object(const BranchId& id, const SharedBytes& bytes);
// Returns the first valid copy.
Result<Branch> read_branch(const Locations& locations, const BranchId& id);
// Appends the branch `id`, its parent and so on to `lineage`, which holds the first of them or none, until
// one starts at or below `lsn`.
Result<> extend_lineage(const Locations& locations, const BranchId& id, Lsn lsn,
                        std::vector<Branch>& lineage);
// Returns the branch `id` and those of its ancestors that hold a part of its log, newest first.
Result<std::vector<Branch>> read_lineage(const Locations& locations, const BranchId& id);
// The objects of `branch` up to `end_lsn` belong to a history.
struct BranchRange {
  Branch branch;
  Lsn end_lsn;
};
// Returns the branches of `lineage` that hold log below `end_lsn`, oldest first.
std::vector<BranchRange> list_branch_ranges(const std::vector<Branch>& lineage, Lsn end_lsn);

// Returns the branches of every cluster, in order. Fails if one of `locations` does.
Result<std::vector<BranchId>> list_branches(const Locations& locations);

// Stores `record` unless one of its epoch is stored, and verifies the stored one. A restore needs it, so call
// it before uploading a frame of that epoch.
Result<> upload_record(ObjectStore& store, const BranchId& branch, const consensus::ClusterRecord& record);
Result<consensus::ClusterRecord> parse_record_object(const BranchId& branch, const std::string& name,
                                                     const SharedBytes& bytes);
// Returns the readable record with the highest epoch.
Result<consensus::ClusterRecord> read_newest_record(const Locations& locations, const BranchId& branch);

}  // namespace sitelog::archive
