#include "archive/format/branch.h"

#include <algorithm>
#include <ranges>

#include "archive/format/object_download.h"
#include "archive/format/object_upload.h"
#include "base/encoding.h"
#include "consensus/record/record.h"
#include "env/checksummed_file.h"

namespace sitelog::archive {
namespace {

constexpr std::uint32_t kBranchVersion = 1;
constexpr std::uint32_t kRecordVersion = 1;

struct StoredBranch {
  BranchId id;
  BranchId parent;  // Equals `id` if there is none.
  Lsn fork_lsn;
  Lsn base_lsn;
  Sha256 base_chain;
};

// A record's own claim id belongs to its fence epoch, which can be a later one.
std::string format_record_name(const BranchId& branch, const consensus::ClusterRecord& record) {
  const std::uint64_t claim_id = record.history().empty() ? 0 : record.history().rbegin()->claim_id();
  return fmt::format("{}{:020}-{:016x}", format_record_prefix(branch), record.epoch(), claim_id);
}

}  // namespace

Result<Branch> parse_branch_object(const BranchId& id, const SharedBytes& bytes) {
  const std::string name = format_branch_object_name(id);
  const Result<SharedBytes> content = env::parse_checksummed_file(bytes, name, kBranchVersion);
  SITELOG_RETURN_IF_ERROR(content);
  if (content->size() != sizeof(StoredBranch) || load_value<StoredBranch>(content->data()).id != id)
    return make_error(ErrorCode::kCorruption, "{} does not describe that branch", name);
  const auto stored = load_value<StoredBranch>(content->data());
  return Branch{id, stored.parent == id ? std::nullopt : std::optional(stored.parent), stored.fork_lsn,
                stored.base_lsn, stored.base_chain};
}

Result<> upload_branch(ObjectStore& store, const Branch& branch) {
  const StoredBranch stored{branch.id, branch.parent.value_or(branch.id), branch.fork_lsn, branch.base_lsn,
                            branch.base_chain};
  const std::string name = format_branch_object_name(branch.id);
  const std::string bytes = env::encode_checksummed_file(kBranchVersion, view_bytes(stored));
  return upload_object(store, name, bytes).or_else([&](const Error& error) {
    return replace_if_damaged(store, name, bytes, error, [&](const SharedBytes& stored_bytes) {
      return parse_branch_object(branch.id, stored_bytes).map([](const Branch&) {});
    });
  });
}

Result<Branch> read_branch(const Locations& locations, const BranchId& id) {
  return download_object(locations, format_branch_object_name(id),
                         [&](const SharedBytes& bytes) { return parse_branch_object(id, bytes); });
}

Result<> extend_lineage(const Locations& locations, const BranchId& id, Lsn lsn,
                        std::vector<Branch>& lineage) {
  while (lineage.empty() || (lineage.back().parent && lineage.back().base_lsn > lsn)) {
    const BranchId next_id = lineage.empty() ? id : lineage.back().parent.value();
    if (std::ranges::count(lineage, next_id, &Branch::id) != 0)
      return make_error(ErrorCode::kCorruption, "the branch {} is its own ancestor",
                        format_branch_id(next_id));
    const Result<Branch> branch = read_branch(locations, next_id);
    SITELOG_RETURN_IF_ERROR(branch);
    lineage.push_back(*branch);
  }
  return {};
}

Result<std::vector<Branch>> read_lineage(const Locations& locations, const BranchId& id) {
  std::vector<Branch> lineage;
  SITELOG_RETURN_IF_ERROR(extend_lineage(locations, id, Lsn{}, lineage));
  return lineage;
}

std::vector<BranchRange> list_branch_ranges(const std::vector<Branch>& lineage, Lsn end_lsn) {
  std::vector<BranchRange> ranges;
  for (const Branch& branch : lineage) {
    if (branch.base_lsn >= end_lsn) continue;
    ranges.insert(ranges.begin(), {branch, std::exchange(end_lsn, branch.base_lsn)});
  }
  return ranges;
}

Result<std::vector<BranchId>> list_branches(const Locations& locations) {
  const auto list_directories = [&](const std::string& prefix) {
    return merge_listings(locations, [&](ObjectStore& store) { return store.list_directories(prefix); });
  };
  const Result<std::vector<std::string>> clusters = list_directories("");
  SITELOG_RETURN_IF_ERROR(clusters);
  std::vector<BranchId> branches;
  for (const std::string& cluster : *clusters) {
    if (!parse_branch_id(cluster + "/0-0000000000000000")) continue;
    const Result<std::vector<std::string>> names = list_directories(cluster + '/');
    SITELOG_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (const auto id = parse_branch_id(fmt::format("{}/{}", cluster, name))) branches.push_back(*id);
    }
  }
  std::ranges::sort(branches);
  return branches;
}

Result<consensus::ClusterRecord> parse_record_object(const BranchId& branch, const std::string& name,
                                                     const SharedBytes& bytes) {
  const Result<SharedBytes> content = env::parse_checksummed_file(bytes, name, kRecordVersion);
  SITELOG_RETURN_IF_ERROR(content);
  consensus::ClusterRecord record;
  if (!record.ParseFromArray(content->data(), static_cast<int>(content->size())) ||
      record.cluster_id() != branch.cluster_id || format_record_name(branch, record) != name)
    return make_error(ErrorCode::kCorruption, "{} is not the cluster record of that epoch", name);
  SITELOG_RETURN_IF_ERROR(consensus::upgrade_record(record));
  return record;
}

Result<> upload_record(ObjectStore& store, const BranchId& branch, const consensus::ClusterRecord& record) {
  const std::string name = format_record_name(branch, record);
  const std::string bytes = env::encode_checksummed_file(kRecordVersion, record.SerializeAsString());
  const auto validate = [&](const SharedBytes& stored_bytes) {
    return parse_record_object(branch, name, stored_bytes).map([](const auto&) {});
  };
  return upload_object(store, name, bytes, validate).or_else([&](const Error& error) {
    return replace_if_damaged(store, name, bytes, error, validate);
  });
}

Result<consensus::ClusterRecord> read_newest_record(const Locations& locations, const BranchId& branch) {
  const Result<std::vector<std::string>> names = list_objects(locations, format_record_prefix(branch));
  SITELOG_RETURN_IF_ERROR(names);
  Result<consensus::ClusterRecord> record =
      make_error(ErrorCode::kNotFound, "the branch {} has no cluster record", format_branch_id(branch));
  for (const std::string& name : std::views::reverse(*names)) {
    record = download_object(
        locations, name, [&](const SharedBytes& bytes) { return parse_record_object(branch, name, bytes); });
    if (record || record.error().code != ErrorCode::kCorruption) break;
  }
  return record;
}

}  // namespace sitelog::archive
