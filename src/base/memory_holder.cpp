#include "base/memory_holder.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstddef>
#include <system_error>

#include "base/types.h"

namespace sitelog {
namespace {

// The sanitizers assume that a new process has its own copy of their state.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kCanShareAddressSpace = false;
#else
constexpr bool kCanShareAddressSpace = true;
#endif

// Shares the thread-local storage of the parent's thread, so it makes only raw system calls.
int wait_for_parent(void* parent_exit) {
  syscall(SYS_prctl, PR_SET_NAME, "memory-holder");
  syscall(SYS_ppoll, parent_exit, 1, nullptr, nullptr, 0);
  return 0;
}

}  // namespace

Result<> start_memory_holder() {
  if (!kCanShareAddressSpace) return {};
  alignas(std::max_align_t) static std::array<std::byte, 64 * kKiB> stack;
  static pollfd parent_exit;
  parent_exit = {.fd = static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)), .events = POLLIN};
  if (parent_exit.fd < 0) return make_error("pidfd_open failed: {}", std::generic_category().message(errno));
  Result<> result;
  if (clone(wait_for_parent, stack.data() + stack.size(), CLONE_VM, &parent_exit) < 0)
    result = make_error("clone failed: {}", std::generic_category().message(errno));
  close(parent_exit.fd);
  return result;
}

}  // namespace sitelog
