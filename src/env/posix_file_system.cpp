#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <system_error>

#include "base/check.h"
#include "base/encoding.h"
#include "env/buffer_pool.h"
#include "env/file_system.h"

namespace sitelog::env {
namespace {

using std::filesystem::path;

tl::unexpected<Error> make_errno_error(std::string_view action, const path& file_path) {
  return wrap_error(convert_errno(), "cannot {} {}", action, file_path.native());
}

bool is_on_tmpfs(int descriptor) {
  struct statfs status {};
  return ::fstatfs(descriptor, &status) == 0 && status.f_type == TMPFS_MAGIC;
}

std::span<iovec> remove_prefix(std::span<iovec> vectors, std::size_t byte_count) {
  for (; !vectors.empty() && byte_count >= vectors[0].iov_len; vectors = vectors.subspan(1))
    byte_count -= vectors[0].iov_len;
  if (!vectors.empty())
    vectors[0] = {static_cast<char*>(vectors[0].iov_base) + byte_count, vectors[0].iov_len - byte_count};
  return vectors;
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, path file_path, Caching caching)
      : descriptor_(descriptor),
        path_(std::move(file_path)),
        alignment_(caching == Caching::kDirect ? kBlockBytes : 1),
        address_alignment_(alignment_ == 1 || is_on_tmpfs(descriptor) ? 1 : alignment_) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { ::close(descriptor_); }

  Result<SharedBytes> read(std::uint64_t offset, std::size_t byte_count) override {
    const std::uint64_t aligned_offset = align_down(offset, alignment_);
    const std::size_t capacity = align_up(offset + byte_count, alignment_) - aligned_offset;
    const std::shared_ptr<char> buffer = allocate_aligned(capacity);
    std::size_t size = 0;
    // An unaligned size means that a direct read reached the end of the file.
    while (size < capacity && size % alignment_ == 0) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor_, buffer.get() + size, capacity - size,
                                                       static_cast<off_t>(aligned_offset + size)));
      if (count < 0) return make_errno_error("read", path_);
      if (count == 0) break;
      size += static_cast<std::size_t>(count);
    }
    return SharedBytes(buffer, {buffer.get(), size})
        .make_slice(std::min(offset - aligned_offset, size), byte_count);
  }

  Result<> write_parts(std::uint64_t offset, std::span<const std::string_view> parts) override {
    std::vector<iovec> vectors;
    for (const std::string_view part : parts) {
      if (!part.empty()) vectors.push_back({const_cast<char*>(part.data()), part.size()});
    }
    for (std::span<iovec> rest = vectors; !rest.empty();) {
      const auto vector_count = static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX));
      const ssize_t count =
          TEMP_FAILURE_RETRY(::pwritev(descriptor_, rest.data(), vector_count, static_cast<off_t>(offset)));
      if (count < 0) return make_errno_error("write", path_);
      offset += static_cast<std::uint64_t>(count);
      rest = remove_prefix(rest, static_cast<std::size_t>(count));
    }
    return {};
  }

  std::size_t get_address_alignment() const override { return address_alignment_; }

  Result<> allocate(std::uint64_t byte_count) override {
    // On a file system without fallocate, glibc writes one byte into each block, which O_DIRECT refuses.
    const int flags = ::fcntl(descriptor_, F_GETFL);
    ::fcntl(descriptor_, F_SETFL, flags & ~O_DIRECT);
    int error_number = EINTR;
    while (error_number == EINTR)
      error_number = ::posix_fallocate(descriptor_, 0, static_cast<off_t>(byte_count));
    ::fcntl(descriptor_, F_SETFL, flags);
    if (error_number == 0) return {};
    return wrap_error(convert_errno(error_number), "cannot allocate {}", path_.native());
  }

  Result<> truncate(std::uint64_t byte_count) override {
    if (TEMP_FAILURE_RETRY(::ftruncate(descriptor_, static_cast<off_t>(byte_count))) == 0) return {};
    return make_errno_error("truncate", path_);
  }

  Result<std::uint64_t> get_size() override {
    struct stat status {};
    if (::fstat(descriptor_, &status) != 0) return make_errno_error("stat", path_);
    return static_cast<std::uint64_t>(status.st_size);
  }

  Result<std::uint64_t> get_written_size() override {
    for (off_t offset = 0;;) {
      const off_t data_offset = ::lseek(descriptor_, offset, SEEK_DATA);
      if (data_offset < 0 && errno == ENXIO) return static_cast<std::uint64_t>(offset);
      offset = data_offset < 0 ? data_offset : ::lseek(descriptor_, data_offset, SEEK_HOLE);
      if (offset <= data_offset) return get_size();
    }
  }

  void sync_or_abort() override {
    const Result<> result = try_sync();
    SITELOG_CHECK(result.has_value(), "{}", result.error().message);
  }

  Result<> try_sync() override {
    if (::fdatasync(descriptor_) == 0) return {};
    return make_errno_error("sync", path_);
  }

 private:
  const int descriptor_;
  const path path_;
  const std::size_t alignment_;  // Of offsets and sizes.
  const std::size_t address_alignment_;
};

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open_file(const path& file_path, OpenMode mode, Caching caching) override {
    int flags = O_CLOEXEC | (mode == OpenMode::kRead ? O_RDONLY : O_RDWR);
    if (mode == OpenMode::kCreate) flags |= O_CREAT | O_TRUNC;
    const int descriptor = ::open(file_path.c_str(), flags, S_IRUSR | S_IWUSR);
    if (descriptor < 0) return make_errno_error("open", file_path);
    if (caching == Caching::kDirect) {
      // A file system may refuse O_DIRECT (tmpfs before Linux 6.6) or ignore it (ext4 with data=journal).
      ::fcntl(descriptor, F_SETFL, O_DIRECT);
      // It then keeps the pages of a failed sync as clean, and the next process would take them for durable.
      ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    }
    return std::make_shared<PosixFile>(descriptor, file_path, caching);
  }

  Result<bool> has_file(const path& file_path) override {
    if (::access(file_path.c_str(), F_OK) == 0) return true;
    if (errno == ENOENT) return false;
    return make_errno_error("access", file_path);
  }

  Result<> rename_file(const path& old_path, const path& new_path) override {
    if (::rename(old_path.c_str(), new_path.c_str()) == 0) return {};
    return make_errno_error("rename", old_path);
  }

  Result<> remove_file(const path& file_path) override {
    if (::unlink(file_path.c_str()) == 0) return {};
    return make_errno_error("remove", file_path);
  }

  Result<> link_file(const path& old_path, const path& new_path) override {
    if (::link(old_path.c_str(), new_path.c_str()) == 0) return {};
    return make_errno_error("link", old_path);
  }

  Result<FileStatus> get_file_status(const path& file_path) override {
    struct stat status {};
    if (::stat(file_path.c_str(), &status) != 0) return make_errno_error("stat", file_path);
    return FileStatus{static_cast<std::uint64_t>(status.st_size), status.st_nlink,
                      status.st_mtim.tv_sec * std::nano::den + status.st_mtim.tv_nsec};
  }

  Result<> rename_directory(const path& old_path, const path& new_path) override {
    return rename_file(old_path, new_path);
  }

  Result<> remove_directory(const path& directory) override {
    std::error_code error;
    std::filesystem::remove_all(directory, error);
    if (error) return wrap_error(convert_system_error(error), "cannot remove {}", directory.native());
    return {};
  }

  Result<> create_directory(const path& directory) override {
    std::error_code error;
    const path absolute_path = std::filesystem::absolute(directory, error);
    if (error) return wrap_error(convert_system_error(error), "cannot resolve {}", directory.native());
    const path parent = absolute_path.parent_path();
    if (::access(parent.c_str(), F_OK) != 0 && errno == ENOENT)
      SITELOG_RETURN_IF_ERROR(create_directory(parent));
    if (::mkdir(absolute_path.c_str(), S_IRWXU) != 0) {
      if (errno != EEXIST) return make_errno_error("create the directory", directory);
      // Another user created it. A sync needs read permission, which a parent of mode 0711 withholds.
      if (::faccessat(AT_FDCWD, parent.c_str(), R_OK, AT_EACCESS) != 0) return {};
    }
    // Also if it exists: the process that created it may have ended before this sync.
    return sync_directory(parent);
  }

  Result<std::vector<std::string>> list_directory(const path& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename().native());
    }
    if (error) return wrap_error(convert_system_error(error), "cannot list {}", directory.native());
    return names;
  }

  Result<> sync_directory(const path& directory) override {
    return open_and_sync(directory).and_then([](const Result<>& synced) { return synced; });
  }

  Result<> sync_directory_or_abort(const path& directory) override {
    return open_and_sync(directory).map(
        [](const Result<>& synced) { SITELOG_CHECK(synced.has_value(), "{}", synced.error().message); });
  }

 private:
  // The outer result is that of the open, and the inner one that of the sync.
  static Result<Result<>> open_and_sync(const path& directory) {
    const int descriptor =
        ::open(directory.empty() ? "." : directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) return make_errno_error("open the directory", directory);
    Result<> synced;
    if (::fsync(descriptor) != 0) synced = make_errno_error("sync the directory", directory);
    ::close(descriptor);
    return Result<Result<>>(tl::in_place, synced);
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace sitelog::env
