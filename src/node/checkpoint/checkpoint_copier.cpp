#include "node/checkpoint/checkpoint_copier.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <future>
#include <map>
#include <thread>

#include "log/file_system.h"
#include "log/propagate_error.h"
#include "node/checkpoint/checkpoint_server.h"

namespace sitelog::node {
namespace {

constexpr std::size_t kConnectionCount = 6;
constexpr Duration kConnectTimeout = std::chrono::seconds(2);
constexpr Duration kCallTimeout = std::chrono::seconds(30);
constexpr std::uint32_t kSourceFormatVersion = 1;
constexpr std::array kSubdirectories{"store", "log"};

struct alignas(log::kBlockBytes) ChunkBuffer {
  std::array<char, kCheckpointChunkBytes> bytes;
};

Result<NodeResponse> call_node(net::RpcClient& client, const NodeRequest& request) {
  auto response = client.call_message<NodeResponse>(request, kCallTimeout);
  if (response && !response->error().empty()) return make_error("{}", response->error());
  return response;
}

// Runs `body` on a new connection, which `stop_token` cancels.
template <class Body>
auto use_connection(const net::RpcTarget& source, const std::stop_token& stop_token, Body body) {
  return net::RpcClient::connect(source, kConnectTimeout)
      .and_then([&](const std::unique_ptr<net::RpcClient>& client) {
        const std::stop_callback cancel(stop_token, [&] { client->cancel(); });
        return body(*client);
      });
}

bool is_valid_path(const std::filesystem::path& path) {
  return std::ranges::count(kSubdirectories, path.parent_path().string()) == 1 && path.has_filename() &&
         !path.filename().string().starts_with('.');
}

}  // namespace

Result<CheckpointCopier::Copy> CheckpointCopier::copy_checkpoint(const net::RpcTarget& source,
                                                                 const std::stop_token& stop_token) try {
  NodeRequest request;
  request.mutable_open_checkpoint();
  const auto response =
      use_connection(source, stop_token, [&](net::RpcClient& client) { return call_node(client, request); });
  SITELOG_RETURN_IF_ERROR(response);
  const CheckpointManifest& manifest = response->checkpoint_manifest();
  if (manifest.files().empty() ||
      !std::ranges::all_of(manifest.files(), is_valid_path, &CheckpointFile::path)) {
    return make_error("{} sent a malformed checkpoint manifest", source.name);
  }

  const std::vector<int> file_indexes = prepare_directory(manifest);
  std::uint64_t byte_count = 0;
  for (const int index : file_indexes) byte_count += manifest.files(index).byte_count();
  remaining_bytes_ = byte_count;
  SITELOG_RETURN_IF_ERROR(copy_files(source, manifest, file_indexes, stop_token));
  for (const char* name : kSubdirectories)
    SITELOG_RETURN_IF_ERROR(log::get_posix_file_system().sync_directory(directory_ / name));
  return Copy{{Epoch{manifest.epoch()}, Lsn{manifest.lsn()}}, byte_count};
} catch (const std::runtime_error& error) {
  return make_error("cannot copy a checkpoint to {}: {}", directory_.string(), error.what());
}

std::vector<int> CheckpointCopier::prepare_directory(const CheckpointManifest& manifest) {
  log::FileSystem& file_system = log::get_posix_file_system();
  const std::filesystem::path source_path = directory_ / "source";
  const bool is_same_store =
      log::read_checksummed_file(file_system, source_path, kSourceFormatVersion).value_or(std::nullopt) ==
      manifest.store_id();
  std::map<std::filesystem::path, int> missing_files;
  for (int index = 0; index < manifest.files_size(); ++index)
    missing_files[directory_ / manifest.files(index).path()] = index;

  for (const char* name : kSubdirectories) {
    get_or_throw(file_system.create_directory(directory_ / name));
    for (const auto& entry : std::filesystem::directory_iterator(directory_ / name)) {
      const auto missing = missing_files.find(entry.path());
      const bool is_reusable = is_same_store && missing != missing_files.end() &&
                               manifest.files(missing->second).is_immutable() &&
                               manifest.files(missing->second).byte_count() == entry.file_size();
      if (is_reusable) {
        missing_files.erase(missing);
      } else {
        std::filesystem::remove(entry.path());
      }
    }
    get_or_throw(file_system.sync_directory(directory_ / name));
  }
  get_or_throw(
      log::write_checksummed_file(file_system, source_path, kSourceFormatVersion, manifest.store_id()));

  std::vector<int> file_indexes;
  file_indexes.reserve(missing_files.size());
  for (const auto& [path, index] : missing_files) file_indexes.push_back(index);
  return file_indexes;
}

Result<> CheckpointCopier::copy_files(const net::RpcTarget& source, const CheckpointManifest& manifest,
                                      const std::vector<int>& file_indexes,
                                      const std::stop_token& stop_token) {
  std::atomic<std::size_t> next_index = 0;
  const auto copy_next_files = [&](net::RpcClient& client) -> Result<> {
    for (std::size_t index = next_index++; index < file_indexes.size(); index = next_index++) {
      SITELOG_RETURN_IF_ERROR(copy_file(client, manifest, file_indexes[index]));
    }
    return {};
  };
  std::vector<std::future<Result<>>> workers(kConnectionCount);
  for (auto& worker : workers)
    worker =
        std::async(std::launch::async, [&] { return use_connection(source, stop_token, copy_next_files); });
  for (auto& worker : workers) SITELOG_RETURN_IF_ERROR(worker.get());
  return {};
}

// The file gets its name only once it is durable.
Result<> CheckpointCopier::copy_file(net::RpcClient& client, const CheckpointManifest& manifest,
                                     int file_index) {
  log::FileSystem& file_system = log::get_posix_file_system();
  const CheckpointFile& entry = manifest.files(file_index);
  const std::filesystem::path partial_path = directory_ / (entry.path() + ".partial");
  const auto file = file_system.open_file(partial_path, log::OpenMode::kCreate, log::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  const auto buffer = std::make_unique<ChunkBuffer>();
  NodeRequest request;
  request.mutable_read_checkpoint()->set_checkpoint_id(manifest.checkpoint_id());
  request.mutable_read_checkpoint()->set_file_index(static_cast<std::uint32_t>(file_index));

  for (std::uint64_t offset = 0; offset < entry.byte_count(); offset += kCheckpointChunkBytes) {
    const std::uint64_t byte_count = std::min(kCheckpointChunkBytes, entry.byte_count() - offset);
    wait_for_rate_limit(byte_count);
    request.mutable_read_checkpoint()->set_offset(offset);
    const auto response = call_node(client, request);
    SITELOG_RETURN_IF_ERROR(response);
    const std::string& data = response->checkpoint_chunk().data();
    if (data.size() != byte_count ||
        XXH3_64bits(data.data(), data.size()) != response->checkpoint_chunk().checksum()) {
      return make_error("{} at offset {} arrived damaged", entry.path(), offset);
    }
    std::memcpy(buffer->bytes.data(), data.data(), data.size());
    const std::size_t aligned_bytes =
        (data.size() + log::kBlockBytes - 1) / log::kBlockBytes * log::kBlockBytes;
    SITELOG_RETURN_IF_ERROR((*file)->write(offset, {buffer->bytes.data(), aligned_bytes}));
    remaining_bytes_ -= byte_count;
  }
  SITELOG_RETURN_IF_ERROR((*file)->truncate(entry.byte_count()));
  (*file)->sync();
  return file_system.rename_file(partial_path, directory_ / entry.path());
}

void CheckpointCopier::wait_for_rate_limit(std::uint64_t byte_count) {
  const std::uint64_t rate_limit = rate_limit_;
  if (rate_limit == 0) return;
  std::unique_lock lock(pacing_mutex_);
  const TimePoint start_time = std::max(next_chunk_time_, std::chrono::steady_clock::now());
  next_chunk_time_ = start_time + Duration(std::chrono::seconds(1)) * static_cast<std::int64_t>(byte_count) /
                                      static_cast<std::int64_t>(rate_limit);
  lock.unlock();
  std::this_thread::sleep_until(start_time);
}

}  // namespace sitelog::node
