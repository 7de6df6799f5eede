// An LD_PRELOAD library that injects disk faults into the nodes of the local cluster in $DISK_FAULT_ROOT.
//
// For a file <root>/<node>/<path>:
//   <root>/faults/<node>.fault  holds "<fault> [<path prefix> [<offset>]]", and is read on every call.
//                               With an offset, fail_read affects only the reads that include that byte.
//   <root>/faults/<node>.undo/  if it exists, gets one undo log per inode with unsynced writes, from which
//                               disk.py simulates a power loss.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <memory>
#include <string>

// The C library's definition of `function`.
#define GET_REAL(function)                                                                         \
  ([] {                                                                                            \
    static const auto real = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function)); \
    return real;                                                                                   \
  }())

namespace {

constexpr std::size_t kBlockBytes = 4096;
constexpr useconds_t kStallPollMicroseconds = 2000;

// A file or directory of a node. Any other path has no faults.
class NodeFile {
 public:
  explicit NodeFile(const std::string& path) {
    const char* root = std::getenv("DISK_FAULT_ROOT");
    if (root == nullptr || !path.starts_with(std::string(root) + "/")) return;
    const std::string relative_path = path.substr(std::string_view(root).size() + 1) + "/";
    const std::size_t separator = relative_path.find('/');
    control_prefix_ = std::string(root) + "/faults/" + relative_path.substr(0, separator);
    path_in_node_ = relative_path.substr(separator + 1);
  }
  explicit NodeFile(int descriptor) : NodeFile(read_descriptor_path(descriptor)) {}

  bool has_fault(std::string_view expected_fault, off_t offset = 0, std::size_t byte_count = SIZE_MAX) const {
    if (control_prefix_.empty()) return false;
    std::string fault, path_prefix;
    off_t fault_offset = 0;
    if (std::ifstream(control_prefix_ + ".fault") >> fault >> path_prefix >> fault_offset &&
        (fault_offset < offset || static_cast<std::size_t>(fault_offset - offset) >= byte_count))
      return false;
    return fault == expected_fault && path_in_node_.starts_with(path_prefix);
  }

  void wait_while_stalled(bool is_sync) const {
    while (has_fault("stall") || (is_sync && has_fault("stall_sync"))) usleep(kStallPollMicroseconds);
  }

  // Creates <node>.stalled once a read blocks.
  void wait_while_read_stalled() const {
    if (has_fault("stall_read")) std::ofstream(control_prefix_ + ".stalled").close();
    while (has_fault("stall_read")) usleep(kStallPollMicroseconds);
  }

  // Returns an empty string unless unsynced writes are tracked.
  std::string get_undo_path(const struct stat& status) const {
    if (control_prefix_.empty() || access((control_prefix_ + ".undo").c_str(), F_OK) != 0) return "";
    return control_prefix_ + ".undo/" + std::to_string(status.st_ino);
  }

 private:
  static std::string read_descriptor_path(int descriptor) {
    std::error_code ignored_error;
    return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored_error);
  }

  std::string control_prefix_;
  std::string path_in_node_;
};

// A record is three 64-bit integers (offset, old file size, byte count) and the overwritten bytes.
void append_undo_record(const std::string& undo_path, int descriptor, off_t file_size, off_t offset,
                        std::size_t byte_count) {
  const std::unique_ptr<void, decltype(&std::free)> old_bytes(  // Aligned for O_DIRECT.
      std::aligned_alloc(kBlockBytes, (byte_count / kBlockBytes + 1) * kBlockBytes), &std::free);
  const ssize_t old_byte_count =
      offset < file_size ? GET_REAL(pread)(descriptor, old_bytes.get(), byte_count, offset) : 0;
  std::array<std::int64_t, 3> header{offset, file_size, old_byte_count};
  const std::array<iovec, 2> record{
      {{header.data(), sizeof header}, {old_bytes.get(), static_cast<std::size_t>(old_byte_count)}}};
  const int undo_descriptor =
      open(undo_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (old_byte_count < 0 || writev(undo_descriptor, record.data(), record.size()) < 0) std::abort();
  close(undo_descriptor);
}

// The prepare functions return the injected error, or 0 if the real call should follow.
// A negative `offset` is the file's current offset.
int prepare_write(int descriptor, off_t offset, std::size_t byte_count) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  const NodeFile file(descriptor);
  file.wait_while_stalled(/*is_sync=*/false);
  if (offset < 0)
    offset = (fcntl(descriptor, F_GETFL) & O_APPEND) != 0 ? status.st_size : lseek(descriptor, 0, SEEK_CUR);
  if (file.has_fault("fail_write")) return EIO;
  if (file.has_fault("full") && offset + static_cast<off_t>(byte_count) > status.st_size) return ENOSPC;
  if (const std::string undo_path = file.get_undo_path(status); !undo_path.empty())
    append_undo_record(undo_path, descriptor, status.st_size, offset, byte_count);
  return 0;
}

int prepare_sync(int descriptor) {
  const NodeFile file(descriptor);
  file.wait_while_stalled(/*is_sync=*/true);
  if (file.has_fault("fail_sync")) return EIO;
  if (struct stat status{}; fstat(descriptor, &status) == 0) unlink(file.get_undo_path(status).c_str());
  return 0;
}

int prepare_allocation(int descriptor) { return NodeFile(descriptor).has_fault("full") ? ENOSPC : 0; }

int fail_with(int error) {
  errno = error;
  return -1;
}

}  // namespace

// On 64-bit Linux, libraries may call either name of a function. The parameter names differ from glibc's.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,readability-identifier-naming)
extern "C" {

ssize_t pread(int descriptor, void* bytes, size_t byte_count, off_t offset) {
  const NodeFile file(descriptor);
  file.wait_while_read_stalled();
  return file.has_fault("fail_read", offset, byte_count)
             ? fail_with(EIO)
             : GET_REAL(pread)(descriptor, bytes, byte_count, offset);
}

ssize_t pread64(int descriptor, void* bytes, size_t byte_count, off64_t offset) {
  return pread(descriptor, bytes, byte_count, offset);
}

ssize_t write(int descriptor, const void* bytes, size_t byte_count) {
  const int error = prepare_write(descriptor, -1, byte_count);
  return error != 0 ? fail_with(error) : GET_REAL(write)(descriptor, bytes, byte_count);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count, off_t offset) {
  const int error = prepare_write(descriptor, offset, byte_count);
  return error != 0 ? fail_with(error) : GET_REAL(pwrite)(descriptor, bytes, byte_count, offset);
}

ssize_t pwritev(int descriptor, const iovec* vectors, int vector_count, off_t offset) {
  size_t byte_count = 0;
  for (int index = 0; index < vector_count; ++index) byte_count += vectors[index].iov_len;
  const int error = prepare_write(descriptor, offset, byte_count);
  return error != 0 ? fail_with(error) : GET_REAL(pwritev)(descriptor, vectors, vector_count, offset);
}

ssize_t pwrite64(int descriptor, const void* bytes, size_t byte_count, off64_t offset) {
  return pwrite(descriptor, bytes, byte_count, offset);
}

ssize_t pwritev64(int descriptor, const iovec* vectors, int vector_count, off64_t offset) {
  return pwritev(descriptor, vectors, vector_count, offset);
}

int fdatasync(int descriptor) {
  const int error = prepare_sync(descriptor);
  return error != 0 ? fail_with(error) : GET_REAL(fdatasync)(descriptor);
}

int fsync(int descriptor) {
  const int error = prepare_sync(descriptor);
  return error != 0 ? fail_with(error) : GET_REAL(fsync)(descriptor);
}

int posix_fallocate(int descriptor, off_t offset, off_t byte_count) {
  const int error = prepare_allocation(descriptor);
  return error != 0 ? error : GET_REAL(posix_fallocate)(descriptor, offset, byte_count);
}

int posix_fallocate64(int descriptor, off64_t offset, off64_t byte_count) {
  return posix_fallocate(descriptor, offset, byte_count);
}

int rename(const char* old_path, const char* new_path) noexcept {
  const int status = GET_REAL(rename)(old_path, new_path);
  if (status == 0 && NodeFile(old_path).has_fault("crash_after_rename")) kill(getpid(), SIGKILL);
  return status;
}

int statvfs(const char* path, struct statvfs* result) noexcept {
  if (NodeFile(path).has_fault("fail_statvfs")) return fail_with(EIO);
  const int status = GET_REAL(statvfs)(path, result);
  if (status == 0 && NodeFile(path).has_fault("full")) result->f_bavail = result->f_bfree = 0;
  if (status == 0 && NodeFile(path).has_fault("report_no_inodes")) {
    result->f_files = 1;
    result->f_favail = result->f_ffree = 0;
  }
  if (status == 0 && NodeFile(path).has_fault("report_read_only")) result->f_flag |= ST_RDONLY;
  return status;
}

int statvfs64(const char* path, struct statvfs64* result) noexcept {
  return statvfs(path, reinterpret_cast<struct statvfs*>(result));
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name,readability-identifier-naming)
