// An LD_PRELOAD library that advances the clock with the number $SHIFTED_CLOCK_ID. The offset in seconds is
// the size of the file $SHIFTED_CLOCK_PATH, which a test can change atomically.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  const char* shifted_clock_id = std::getenv("SHIFTED_CLOCK_ID");
  if (result != 0 || shifted_clock_id == nullptr || clock_id != std::atoi(shifted_clock_id)) return result;
  const char* path = std::getenv("SHIFTED_CLOCK_PATH");
  struct stat status {};
  if (path == nullptr || stat(path, &status) != 0) std::abort();
  time->tv_sec += status.st_size;
  return 0;
}
