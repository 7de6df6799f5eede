#pragma once

#include "env/file_system.h"
#include "log/log_types.h"

namespace sitelog::log {

// Makes an unreadable block look like any other damage, so that recovery can skip or cut it.
//
// A block counts as unreadable only if it fails repeatedly while `probe_path`, a file on the same disk, is
// readable. An outage of the whole disk stays an error, because it may end. With an empty `probe_path`, so
// does every failed read. If `loss_approval` is set, it must also approve each such block. A read fails if it
// meets more than `max_bad_block_count` of them.
class BadBlockReader {
 public:
  BadBlockReader(env::FileSystem& file_system, std::filesystem::path probe_path,
                 const LossApproval* loss_approval = nullptr, std::size_t max_bad_block_count = SIZE_MAX)
      : file_system_(file_system),
        probe_path_(std::move(probe_path)),
        loss_approval_(loss_approval),
        max_bad_block_count_(max_bad_block_count) {}

  // As File::read, but each byte of an unreadable block is 0xFF. Zeros would pass for a torn write.
  Result<SharedBytes> read_bytes(env::File& file, std::uint64_t offset, std::size_t byte_count) const;
  Result<SharedBytes> read_file_start(const std::filesystem::path& path, std::size_t byte_count) const;
  Result<SharedBytes> read_whole_file(const std::filesystem::path& path) const;
  // Returns a file whose reads are those of read_bytes.
  std::shared_ptr<env::File> wrap_file(std::shared_ptr<env::File> file) const;

 private:
  bool can_read_probe() const;
  // These require a range within the file.
  Result<> append_range(env::File& file, std::uint64_t offset, std::size_t byte_count,
                        std::string& output) const;
  // Returns whether the block was readable.
  Result<bool> append_block(env::File& file, std::uint64_t offset, std::size_t byte_count,
                            std::string& output) const;

  env::FileSystem& file_system_;
  const std::filesystem::path probe_path_;
  const LossApproval* const loss_approval_;
  const std::size_t max_bad_block_count_;
};

}  // namespace sitelog::log
