// An LD_PRELOAD library that advances CLOCK_BOOTTIME against CLOCK_MONOTONIC, as a suspension of the host
// does. The offset in seconds is the size of the file $SUSPENSION_CLOCK_PATH, which a test can change
// atomically.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (result != 0 || clock_id != CLOCK_BOOTTIME) return result;
  const char* path = std::getenv("SUSPENSION_CLOCK_PATH");
  struct stat status {};
  if (path == nullptr || stat(path, &status) != 0) std::abort();
  time->tv_sec += status.st_size;
  return 0;
}
