// A library that delays a process's file calls. Only `sitelog cluster up --slow-disks` preloads it into a
// node; it is not linked into any program.
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "tools/disk_delay/disk_delay.h"

namespace sitelog::disk_delay {
namespace {

using Clock = Control::Clock;

constexpr Clock::duration kPollInterval = std::chrono::milliseconds(1);

const Control* attach_control_file() {
  const char* const path = std::getenv(kControlPathVariable);
  Control* const control = path != nullptr ? map_control_file(path) : nullptr;
  if (control != nullptr) control->pid = getpid();
  return control;
}

const Control* const kControl = attach_control_file();

// The process's own log is not on the slow disk.
bool is_on_disk(int descriptor) {
  struct stat status {};
  return descriptor > STDERR_FILENO && fstat(descriptor, &status) == 0 &&
         (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode));
}

bool is_stalled(Clock::time_point now) {
  const Clock::duration elapsed_time = now - kControl->start_time.load();
  const Clock::duration period = kControl->stall_period;
  return (period.count() > 0 ? elapsed_time % period : elapsed_time) < kControl->stall_duration.load();
}

// Polls, so that a heal releases the calls that wait.
void wait_for_disk(int descriptor, bool is_read) {
  if (kControl == nullptr ||
      (kControl->delay.load().count() == 0 && kControl->stall_duration.load().count() == 0))
    return;
  if ((is_read && !kControl->includes_reads) || !is_on_disk(descriptor)) return;
  const Clock::time_point call_time = Clock::now();
  for (Clock::time_point now = call_time; now < call_time + kControl->delay.load(); now = Clock::now())
    std::this_thread::sleep_for(std::min(kPollInterval, call_time + kControl->delay.load() - now));
  while (is_stalled(Clock::now())) std::this_thread::sleep_for(kPollInterval);
}

}  // namespace
}  // namespace sitelog::disk_delay

// Defines `function`, whose first parameter is `descriptor`, as a delayed call of the next definition.
#define DEFINE_DELAYED(function, is_read, parameters, arguments)                                   \
  extern "C" auto function parameters->decltype(function arguments) {                              \
    static const auto next = reinterpret_cast<decltype(&(function))>(dlsym(RTLD_NEXT, #function)); \
    sitelog::disk_delay::wait_for_disk(descriptor, is_read);                                       \
    return next arguments;                                                                         \
  }

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,readability-identifier-naming)
DEFINE_DELAYED(pread, true, (int descriptor, void* bytes, size_t size, off_t offset),
               (descriptor, bytes, size, offset))
DEFINE_DELAYED(pread64, true, (int descriptor, void* bytes, size_t size, off_t offset),
               (descriptor, bytes, size, offset))
DEFINE_DELAYED(write, false, (int descriptor, const void* bytes, size_t size), (descriptor, bytes, size))
DEFINE_DELAYED(pwrite, false, (int descriptor, const void* bytes, size_t size, off_t offset),
               (descriptor, bytes, size, offset))
DEFINE_DELAYED(pwrite64, false, (int descriptor, const void* bytes, size_t size, off_t offset),
               (descriptor, bytes, size, offset))
DEFINE_DELAYED(pwritev, false, (int descriptor, const iovec* vectors, int count, off_t offset),
               (descriptor, vectors, count, offset))
DEFINE_DELAYED(pwritev64, false, (int descriptor, const iovec* vectors, int count, off64_t offset),
               (descriptor, vectors, count, offset))
DEFINE_DELAYED(pwritev2, false, (int descriptor, const iovec* vectors, int count, off_t offset, int flags),
               (descriptor, vectors, count, offset, flags))
DEFINE_DELAYED(fdatasync, false, (int descriptor), (descriptor))
DEFINE_DELAYED(fsync, false, (int descriptor), (descriptor))
// NOLINTEND(readability-inconsistent-declaration-parameter-name,readability-identifier-naming)
