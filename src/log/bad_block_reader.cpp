#include "log/bad_block_reader.h"

#include <algorithm>

#include "base/encoding.h"

namespace sitelog::log {
namespace {

constexpr int kAttemptCount = 3;

class WrappedFile final : public env::File {
 public:
  WrappedFile(BadBlockReader reader, std::shared_ptr<env::File> file)
      : reader_(std::move(reader)), file_(std::move(file)) {}

  Result<SharedBytes> read(std::uint64_t offset, std::size_t byte_count) override {
    return reader_.read_bytes(*file_, offset, byte_count);
  }
  Result<> write(std::uint64_t offset, std::string_view bytes) override {
    return file_->write(offset, bytes);
  }
  Result<> allocate(std::uint64_t byte_count) override { return file_->allocate(byte_count); }
  Result<> truncate(std::uint64_t byte_count) override { return file_->truncate(byte_count); }
  Result<std::uint64_t> get_size() override { return file_->get_size(); }
  void sync() override { file_->sync(); }
  Result<> try_sync() override { return file_->try_sync(); }

 private:
  const BadBlockReader reader_;
  const std::shared_ptr<env::File> file_;
};

}  // namespace

Result<SharedBytes> BadBlockReader::read_bytes(env::File& file, std::uint64_t offset,
                                               std::size_t byte_count) const {
  Result<SharedBytes> bytes = file.read(offset, byte_count);
  if (bytes || bytes.error().code != ErrorCode::kIo || !can_read_probe()) return bytes;
  const Result<std::uint64_t> file_bytes = file.get_size();
  SITELOG_RETURN_IF_ERROR(file_bytes);
  std::string output;
  if (offset < *file_bytes)
    SITELOG_RETURN_IF_ERROR(append_range(file, offset, std::min(byte_count, *file_bytes - offset), output));
  return SharedBytes(std::move(output));
}

Result<SharedBytes> BadBlockReader::read_file_start(const std::filesystem::path& path,
                                                    std::size_t byte_count) const {
  return file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect)
      .and_then([&](const auto& file) { return read_bytes(*file, 0, byte_count); });
}

Result<SharedBytes> BadBlockReader::read_whole_file(const std::filesystem::path& path) const {
  const auto file = file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  return (*file)->get_size().and_then(
      [&](std::uint64_t byte_count) { return read_bytes(**file, 0, byte_count); });
}

std::shared_ptr<env::File> BadBlockReader::wrap_file(std::shared_ptr<env::File> file) const {
  return std::make_shared<WrappedFile>(*this, std::move(file));
}

bool BadBlockReader::can_read_probe() const {
  return !probe_path_.empty() && env::read_whole_file(file_system_, probe_path_, env::Caching::kDirect);
}

// Block by block, because each failed read of a real disk can take seconds.
Result<> BadBlockReader::append_range(env::File& file, std::uint64_t offset, std::size_t byte_count,
                                      std::string& output) const {
  std::size_t bad_block_count = 0;
  for (const std::uint64_t end_offset = offset + byte_count; offset < end_offset;) {
    const std::uint64_t next_offset = std::min(end_offset, align_up(offset + 1, env::kBlockBytes));
    const Result<bool> is_readable = append_block(file, offset, next_offset - offset, output);
    SITELOG_RETURN_IF_ERROR(is_readable);
    if (!*is_readable && ++bad_block_count > max_bad_block_count_)
      return make_error("more than max_bad_block_count={} blocks are unreadable", max_bad_block_count_);
    offset = next_offset;
  }
  return {};
}

Result<bool> BadBlockReader::append_block(env::File& file, std::uint64_t offset, std::size_t byte_count,
                                          std::string& output) const {
  const auto can_read = [&] { return file.read(offset, byte_count).has_value(); };
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<SharedBytes> bytes = file.read(offset, byte_count);
    if (bytes) {
      output += bytes->get_view();
      return true;
    }
    if (!can_read_probe()) return tl::unexpected(bytes.error());
    // The error can end just before the approval.
    if (attempt_count >= kAttemptCount &&
        (loss_approval_ == nullptr || ((*loss_approval_)(bytes.error().message, can_read) && !can_read())))
      break;
  }
  output.append(byte_count, '\xFF');
  return false;
}

}  // namespace sitelog::log
