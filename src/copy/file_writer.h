#pragma once

#include <span>

#include "copy/copy_host.h"
#include "copy/file_verifier.h"
#include "env/buffer_pool.h"

namespace sitelog::replication {

inline constexpr const char* kPartialExtension = ".partial";

// Returns how many bytes of the store file `path` an interrupted FileWriter has written durably.
std::uint64_t find_resume_offset(const CopyDisk& disk, const std::filesystem::path& path);

// Writes one segment or store file of a copy, which gets its name only once it is durable and verified.
// Blocks.
class FileWriter {
 public:
  struct Outcome {
    Result<> status;
    std::uint64_t kept_bytes = 0;  // The prefix that need not be copied again.
  };

  // `offset` is 0 or the result of find_resume_offset. `disk` must outlive the writer.
  FileWriter(const CopyDisk& disk, std::filesystem::path path, std::uint64_t offset, FrameCheck check = {});

  // Invalid frames give ErrorCode::kCorruption.
  Result<> append_parts(std::span<const SharedBytes> parts);
  // `status` is an error if bytes are missing. A segment then keeps its valid frames, under a name that says
  // so.
  Outcome close_file(Result<> status);

 private:
  Result<> write_buffer();
  Result<> publish_file(const std::filesystem::path& path, std::uint64_t byte_count);

  const CopyDisk& disk_;
  const std::filesystem::path path_;
  const std::filesystem::path partial_path_;
  std::uint64_t offset_;  // Of the buffer.
  std::shared_ptr<char> buffer_ = env::allocate_aligned(disk_.chunk_bytes);
  std::size_t buffered_bytes_ = 0;
  FileVerifier verifier_;
  std::shared_ptr<env::File> file_;
};

}  // namespace sitelog::replication
