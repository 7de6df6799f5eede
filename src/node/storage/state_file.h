// The file `state` of a data directory, and the files `log/owner` and `store/owner`, which repeat its cluster
// id and node name because those directories can be separate volumes.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "consensus/durable_state.pb.h"
#include "env/file_system.h"

namespace sitelog::node {

// Upgrades the state of an earlier release in memory.
// Returns nullopt if there is no file. Only damage has ErrorCode::kCorruption; after any other error the file
// may be intact, and must not be replaced.
Result<std::optional<consensus::DurableState>> read_state_file(env::FileSystem& file_system,
                                                               const std::filesystem::path& directory);
Result<> write_state_file(env::FileSystem& file_system, const std::filesystem::path& directory,
                          const consensus::DurableState& state);

// Describes the first owner file that has a wrong checksum, or is unreadable while its volume works.
std::optional<std::string> find_owner_file_damage(env::FileSystem& file_system,
                                                  const std::filesystem::path& directory);

// Whether `log/owner` is damaged so much that it may have named another node than `owner`. It did not if
// `log/second-owner` names `owner`, or if it differs from an intact `store/owner` in one byte, since another
// name also has another checksum.
bool is_log_owner_unknown(env::FileSystem& file_system, const std::filesystem::path& directory,
                          const consensus::DataOwner& owner);

// Writes those that are missing or damaged, and `log/second-owner` unless it names `owner`.
Result<> write_owner_files(env::FileSystem& file_system, const std::filesystem::path& directory,
                           const consensus::DataOwner& owner);

// Returns the owner of `directory`, which is `node_name` if it is in no cluster yet. Fails with
// ErrorCode::kIdentityMismatch if any part belongs to another node than `node_name`, or to another cluster
// than the rest. Changes nothing.
Result<consensus::DataOwner> check_data_owner(env::FileSystem& file_system,
                                              const std::filesystem::path& directory,
                                              const std::string& node_name);

// Whether an owner file fails to read while another file beside it is readable.
bool has_unreadable_owner_file(env::FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace sitelog::node
