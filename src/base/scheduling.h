// Tells the CPU scheduler which threads a commit waits for. Linux may queue a woken thread behind a running
// one for several timer ticks, even while other cores are idle. See journal/decisions/thread-scheduling.md.
//
// Both functions act on the calling thread and on the threads that it starts later. They need no privilege,
// leave a real-time or idle policy that an operator chose, and ignore a refusal: only speed depends on them.
#pragma once

namespace sitelog {

// For a thread that works in short bursts. From Linux 6.12 it preempts a thread with the default time slice
// when it wakes up. Its share of the CPU does not change.
void request_short_time_slice();

inline constexpr int kBackgroundNiceIncrement = 10;

// For a thread that computes for milliseconds while no request waits for it. It preempts no other thread, and
// its nice value is `nice_increment` above that of the process's main thread.
void lower_thread_priority(int nice_increment = kBackgroundNiceIncrement);

}  // namespace sitelog
