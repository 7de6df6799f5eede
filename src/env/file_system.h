// The operating system's file calls, behind an interface that tests can fault.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/shared_bytes.h"

namespace sitelog::env {

// After a power loss, each sector of an unsynced write has either its old or its new content.
inline constexpr std::size_t kSectorBytes = 512;
// The alignment of direct writes.
inline constexpr std::size_t kBlockBytes = 4096;

// Thread-safe. A file stays usable after it is renamed or removed.
class File {
 public:
  virtual ~File() = default;

  // Accepts any alignment. Returns fewer than `byte_count` bytes only at the end of the file.
  virtual Result<SharedBytes> read(std::uint64_t offset, std::size_t byte_count) = 0;
  // Writes the concatenation of `parts`. With Caching::kDirect, `offset` and each part's size are multiples
  // of kBlockBytes, and its address is one of get_address_alignment(). After an error, any of the bytes may
  // have been written.
  virtual Result<> write_parts(std::uint64_t offset, std::span<const std::string_view> parts) = 0;
  Result<> write(std::uint64_t offset, std::string_view bytes) { return write_parts(offset, {&bytes, 1}); }
  // Returns kBlockBytes, or 1 if the operating system copies what is written.
  virtual std::size_t get_address_alignment() const = 0;
  // Reserves disk space and extends the file with zeros to at least `byte_count`. Not during a write.
  virtual Result<> allocate(std::uint64_t byte_count) = 0;
  virtual Result<> truncate(std::uint64_t byte_count) = 0;
  virtual Result<std::uint64_t> get_size() = 0;
  // Returns the end of the last range that was ever written, even with zeros: the rest was only allocated.
  // It can be too high, up to the size if the file system does not report holes.
  virtual Result<std::uint64_t> get_written_size() = 0;
  // Makes the content and size durable. After an error, the kernel may have dropped the unsynced writes, and
  // a second call would succeed. So the caller must discard the file, or repeat those writes.
  virtual Result<> try_sync() = 0;
  // Only for the log, which can do neither. On failure the process ends, or a simulated file throws.
  virtual void sync_or_abort() = 0;
};

enum class OpenMode : std::uint8_t { kRead, kReadWrite, kCreate };  // kCreate empties an existing file.
enum class Caching : std::uint8_t { kBuffered, kDirect };

struct FileStatus {
  std::uint64_t byte_count = 0;
  std::uint64_t link_count = 0;
  std::int64_t modification_time_ns = 0;
  bool operator==(const FileStatus&) const = default;
};

// Thread-safe. Creating, renaming and removing a file are atomic, but until sync_directory returns a
// power loss may undo any subset of them. Files get mode 0600 and directories 0700.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::shared_ptr<File>> open_file(const std::filesystem::path& path, OpenMode mode,
                                                  Caching caching) = 0;
  virtual Result<bool> has_file(const std::filesystem::path& path) = 0;
  // Both paths are in one directory. Replaces `new_path`.
  virtual Result<> rename_file(const std::filesystem::path& old_path,
                               const std::filesystem::path& new_path) = 0;
  virtual Result<> remove_file(const std::filesystem::path& path) = 0;
  virtual Result<> link_file(const std::filesystem::path& old_path,
                             const std::filesystem::path& new_path) = 0;
  virtual Result<FileStatus> get_file_status(const std::filesystem::path& path) = 0;
  // `new_path` must not exist. To make it durable, sync both parents.
  virtual Result<> rename_directory(const std::filesystem::path& old_path,
                                    const std::filesystem::path& new_path) = 0;
  // Removes `directory` with its contents, if it exists. Not atomic.
  virtual Result<> remove_directory(const std::filesystem::path& directory) = 0;
  // Durably creates `directory` and its parents, unless they exist.
  virtual Result<> create_directory(const std::filesystem::path& directory) = 0;
  // Returns file names in no particular order.
  virtual Result<std::vector<std::string>> list_directory(const std::filesystem::path& directory) = 0;
  virtual Result<> sync_directory(const std::filesystem::path& directory) = 0;
  // Only for the log. Returns an error if the directory cannot be opened. A failed sync ends the process.
  virtual Result<> sync_directory_or_abort(const std::filesystem::path& directory) {
    return sync_directory(directory);
  }
};

FileSystem& get_posix_file_system();

Result<SharedBytes> read_whole_file(FileSystem& file_system, const std::filesystem::path& path,
                                    Caching caching);

// Atomically and durably replaces a small file. After an error or a crash it has the old or new content.
Result<> write_checksummed_file(FileSystem& file_system, const std::filesystem::path& path,
                                std::uint32_t format_version, std::string_view content);

// Returns the content from `bytes`, which were read from the file `path` that write_checksummed_file wrote.
Result<SharedBytes> parse_checksummed_file(const SharedBytes& bytes, const std::filesystem::path& path,
                                           std::uint32_t format_version);

// Returns nullopt if the file does not exist, and an error if it is damaged or has another version.
Result<std::optional<std::string>> read_checksummed_file(FileSystem& file_system,
                                                         const std::filesystem::path& path,
                                                         std::uint32_t format_version);

}  // namespace sitelog::env
