#include "node/storage/state_file.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <vector>

#include "base/mutation.h"
#include "base/text.h"
#include "consensus/quorum/view.h"
#include "consensus/record/feature_level.h"
#include "consensus/record/record.h"
#include "consensus/replica/data_loss.h"

namespace sitelog::node {
namespace {

using consensus::DataOwner;
using consensus::DurableState;
using std::filesystem::path;

constexpr std::uint32_t kOwnerFormatVersion = 1;
constexpr std::uint32_t kLegacyStateFormatVersion = 1;  // Releases 0.1.0 to 0.3.0, which refuse any other.
constexpr std::uint32_t kStateFormatVersion = 2;
constexpr std::array kOwnedDirectoryNames{"log", "store"};
constexpr const char* kSecondLogOwnerPath = "log/second-owner";

template <class Message>
Result<std::optional<Message>> read_message_file(env::FileSystem& file_system, const path& file_path,
                                                 std::uint32_t format_version) {
  const auto content = env::read_checksummed_file(file_system, file_path, format_version);
  SITELOG_RETURN_IF_ERROR(content);
  if (!*content) return std::nullopt;
  Message message;
  if (message.ParseFromString(**content)) return message;
  return make_error(ErrorCode::kUnsupportedVersion, "{} has a valid checksum, but is no {}",
                    file_path.string(), message.GetTypeName());
}

// A directory takes the id that the upgraded record's view lists, unless it may have lost log of its epoch.
Result<> upgrade_state(DurableState& state) {
  consensus::LegacyState legacy;
  if (!legacy.ParseFromString(state.SerializeAsString()))
    return make_error(ErrorCode::kUnsupportedVersion, "its fields are not those of release 0.3.0");
  state.DiscardUnknownFields();
  state.set_directory_id(consensus::kUpgradeDirectoryId);
  state.set_is_unnamed(state.record().version() != 0 &&
                       (state.owner().node_name().empty() || legacy.is_only_unnamed()));
  const bool is_intact_in_epoch =
      legacy.first_intact_epoch() != 0 && legacy.first_intact_epoch() <= state.record().epoch();
  if (!legacy.suspect_reason().empty() && !legacy.is_only_unnamed() && !is_intact_in_epoch)
    record_data_loss(state, consensus::DataLoss::EARLIER_RELEASE, legacy.suspect_reason());
  return {};
}

template <class Message>
Result<std::optional<Message>> ignore_damage(Result<std::optional<Message>> result) {
  if (!result && result.error().code == ErrorCode::kCorruption) return std::nullopt;
  return result;
}

// Whether the open file cannot be read from the disk, both before and after a read of another file beside it.
bool has_bad_sector(env::FileSystem& file_system, const path& file_path) {
  const auto file = file_system.open_file(file_path, env::OpenMode::kRead, env::Caching::kDirect);
  if (!file || (*file)->read(0, env::kBlockBytes)) return false;
  // Zeros prove nothing, because the file system supplies unwritten blocks without the disk.
  const auto has_readable_data = [&](const std::string& name) {
    const auto block =
        file_system.open_file(file_path.parent_path() / name, env::OpenMode::kRead, env::Caching::kDirect)
            .and_then([](const auto& probe) { return probe->read(0, env::kBlockBytes); });
    return block && block->get_view().find_first_not_of('\0') != std::string_view::npos;
  };
  const auto names = file_system.list_directory(file_path.parent_path());
  return names && std::ranges::any_of(*names, has_readable_data) && !(*file)->read(0, env::kBlockBytes);
}

// A bad sector counts as damage.
Result<std::optional<DataOwner>> read_owner_file(env::FileSystem& file_system, const path& owned_directory) {
  const path file_path = owned_directory / "owner";
  auto owner = read_message_file<DataOwner>(file_system, file_path, kOwnerFormatVersion);
  if (!owner && owner.error().code == ErrorCode::kIo && has_bad_sector(file_system, file_path))
    owner.error().code = ErrorCode::kCorruption;
  return owner;
}

// An unreadable file proves no owner.
bool has_second_log_owner(env::FileSystem& file_system, const path& directory, const DataOwner& owner) {
  const auto stored_owner =
      read_message_file<DataOwner>(file_system, directory / kSecondLogOwnerPath, kOwnerFormatVersion);
  if (!stored_owner) return false;
  const std::optional<DataOwner>& second_owner = *stored_owner;
  return second_owner && second_owner->cluster_id() == owner.cluster_id() &&
         second_owner->node_name() == owner.node_name();
}

}  // namespace

Result<std::optional<DurableState>> read_state_file(env::FileSystem& file_system, const path& directory) {
  const path file_path = directory / "state";
  auto state = read_message_file<DurableState>(file_system, file_path, kStateFormatVersion);
  if (!state && state.error().code == ErrorCode::kUnsupportedVersion) {
    auto legacy_state = read_message_file<DurableState>(file_system, file_path, kLegacyStateFormatVersion);
    if (!legacy_state && legacy_state.error().code == ErrorCode::kUnsupportedVersion) return state;
    state = std::move(legacy_state);
    if (state && *state) SITELOG_RETURN_IF_ERROR(upgrade_state(**state));
  }
  if (!state || !*state || !(*state)->has_record()) return state;
  consensus::ClusterRecord& record = *(*state)->mutable_record();
  const Result<> upgraded =
      consensus::check_record_level(record).and_then([&] { return consensus::upgrade_record(record); });
  if (!upgraded)
    return make_error(ErrorCode::kUnsupportedVersion, "{}: {}", file_path.string(), upgraded.error().message);
  return state;
}

Result<> write_state_file(env::FileSystem& file_system, const path& directory, const DurableState& state) {
  return env::write_checksummed_file(file_system, directory / "state", kStateFormatVersion,
                                     state.SerializeAsString());
}

bool has_unreadable_owner_file(env::FileSystem& file_system, const path& directory) {
  return std::ranges::any_of(kOwnedDirectoryNames, [&](const char* name) {
    return has_bad_sector(file_system, directory / name / "owner");
  });
}

std::optional<std::string> find_owner_file_damage(env::FileSystem& file_system, const path& directory) {
  for (const char* name : kOwnedDirectoryNames) {
    const auto owner = read_owner_file(file_system, directory / name);
    if (!owner && owner.error().code == ErrorCode::kCorruption) return owner.error().message;
  }
  return std::nullopt;
}

bool is_log_owner_unknown(env::FileSystem& file_system, const path& directory, const DataOwner& owner) {
  if (read_owner_file(file_system, directory / "log") || has_second_log_owner(file_system, directory, owner))
    return false;
  if (!read_owner_file(file_system, directory / "store")) return true;
  const auto log_file = env::read_whole_file(file_system, directory / "log/owner", env::Caching::kBuffered);
  const auto store_file =
      env::read_whole_file(file_system, directory / "store/owner", env::Caching::kBuffered);
  if (!log_file || !store_file || log_file->size() != store_file->size()) return true;
  const std::string_view bytes = log_file->get_view();
  return std::inner_product(bytes.begin(), bytes.end(), store_file->get_view().begin(), 0, std::plus{},
                            std::not_equal_to{}) > 1;
}

Result<> write_owner_files(env::FileSystem& file_system, const path& directory, const DataOwner& owner) {
  for (const char* name : kOwnedDirectoryNames) {
    const path owner_path = directory / name / "owner";
    const auto stored_owner = ignore_damage(read_owner_file(file_system, directory / name));
    SITELOG_RETURN_IF_ERROR(stored_owner);
    if (*stored_owner) continue;
    SITELOG_RETURN_IF_ERROR(file_system.create_directory(directory / name));
    SITELOG_RETURN_IF_ERROR(
        env::write_checksummed_file(file_system, owner_path, kOwnerFormatVersion, owner.SerializeAsString()));
  }
  if (has_second_log_owner(file_system, directory, owner)) return {};
  return env::write_checksummed_file(file_system, directory / kSecondLogOwnerPath, kOwnerFormatVersion,
                                     owner.SerializeAsString());
}

Result<DataOwner> check_data_owner(env::FileSystem& file_system, const path& directory,
                                   const std::string& node_name) {
  std::vector<std::pair<path, DataOwner>> parts;
  const auto state = ignore_damage(read_state_file(file_system, directory));
  SITELOG_RETURN_IF_ERROR(state);
  if (*state) {
    DataOwner& owner = parts.emplace_back(directory, (*state)->owner()).second;
    if (owner.cluster_id() == 0) owner.set_cluster_id((*state)->record().cluster_id());
  }
  for (const char* name : kOwnedDirectoryNames) {
    const auto owner = ignore_damage(read_owner_file(file_system, directory / name));
    SITELOG_RETURN_IF_ERROR(owner);
    if (*owner) parts.emplace_back(directory / name, **owner);
  }

  DataOwner result;
  path cluster_id_path;
  for (const auto& [part_path, owner] : parts) {
    if (!owner.node_name().empty() && owner.node_name() != node_name && !is_mutated("trust_any_directory")) {
      return make_error(ErrorCode::kIdentityMismatch,
                        "{} belongs to node {} of cluster {:016x}, not to node {}; nothing was changed",
                        part_path.string(), make_printable(owner.node_name()), owner.cluster_id(), node_name);
    }
    if (owner.cluster_id() == 0) continue;
    if (result.cluster_id() != 0 && owner.cluster_id() != result.cluster_id()) {
      return make_error(ErrorCode::kIdentityMismatch,
                        "{} belongs to cluster {:016x}, but {} to cluster {:016x}; nothing was changed",
                        part_path.string(), owner.cluster_id(), cluster_id_path.string(),
                        result.cluster_id());
    }
    result.MergeFrom(owner);
    cluster_id_path = part_path;
  }
  if (result.cluster_id() == 0) result.set_node_name(node_name);
  return result;
}

}  // namespace sitelog::node
