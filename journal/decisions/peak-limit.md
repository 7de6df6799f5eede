# The limit of the peak

**Result:** with six nodes, the limit is **the primary's core thread**. It runs 79 to 92% of the time, and waits for a CPU for nearly all the rest. No setting lifts the peak of 420,000 to 465,000/s by more than about a tenth, and none was changed.
With two nodes, the limit is the link emulator's one thread.

## Problem

The peak [missed 600,000/s](../measurements/results-throughput.md), and no thread seemed saturated. That conclusion came from CPU time alone. The second field of `schedstat`, the time in the run queue, had not been read.

## Setting

Idle virtual machines with 32 AMD EPYC cores (family 25, model 1), six nodes on tmpfs, 4 ms between the sites, 2 KB transfers, 16,384 requests in flight, and no link-time optimization. Each run had a new cluster, and lasted 3 s after its warm-up.
A throwaway build had a switch for each variant, and sampled the primary's queues at each tick. Three machines were used, so compare only within a column. No answer was wrong.

## Where the requests wait

The ranges are those of four runs with the default settings, one of them with a link emulator that did not spin.

| Stage | Mean | Its bound |
|---|---|---|
| **The executor's queue, before the core thread** | **4,700 to 5,800 requests** | |
| Log that is not committed | 8.3 to 9.3 MB | 32 MiB; writes were never blocked |
| Log that the primary has not flushed | 1.2 to 2.0 MB | |
| Chunks that wait for a path's window | 0.4 to 3.4 MB | |
| Flow control; a full tail | Never | |

Most of the other requests wait in their sockets, behind the admission window.

| The busiest thread of each kind | Running, % | In the run queue, % |
|---|---|---|
| **The primary's core thread** | **82 to 86** | **10 to 16** |
| Its 12 write threads | 32 to 35 | 8 to 11 |
| Its 3 sending threads | 39 to 43 | 8 to 13 |
| Its log writer; its segment preparation | 31 to 35; 35 to 38 | 6 to 9; 3 to 6 |
| A remote standby's core thread | 60 to 64 | 3 to 5 |
| The link emulator, without spinning | 65 | 5 |
| The generator | 23 to 25 | 11 to 13 |

Nine to eleven cores were idle. A trace of `sched_switch` showed that in one second the core thread slept for 14 ms. It was preempted 167 times by a write thread, for 122 ms, and 75 times by a sending thread, for 26 ms.
Those are the threads that it wakes. The kernel [places them on busy cores](thread-scheduling.md) on these machines, so a host that spreads them could gain up to a sixth. That was not tested.

The core thread takes about 1.9 µs of CPU for each transfer. 600,000/s would need 1.4 µs at the same waits. Its profile:

| Part | Share |
|---|---|
| Executing the prepared transfers: accounts, the tail and the record | 45% |
| Hints for the next transfers, which are mostly cache misses | 12% |
| Sealing and sending frames; half of it wakes a sending thread | 10% |
| Waking the write threads at each commit | 8% |
| The rest of receiving and handling acknowledgements | 12% |

No function has over 8%. The machine is the next limit: at 482,000/s only 7 cores were idle, and 600,000/s would take about 30 of the 32 (calculated).

## Each variant alone

Thousands of transfers/s, with CPU steal in parentheses where it exceeded 1%.

| Variant | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Default | 451 (2%), 432 (3%) | 418, 378 | 465, 465, 455 (2%), 460 |
| No delay between the sites | 446 | | |
| The emulator does not spin | 433 (4%) | | |
| That, with buffers of 2 MiB and pipes of 256 KiB | 455 | | |
| A path's burst window of 8 MiB instead of 2 | 424 (4%) | | |
| That, with the larger buffers and pipes | 465 | | |
| One flow for each path | | 429 | |
| Frames of 512 KiB; of 900 KiB | | 425; 430 | |
| One scheduling group for all processes | | 424 | |
| Six write threads | | 456 | |
| Six write threads, frames of 480 KiB, batches of 1 ms and 900 KiB, and the larger window | | 482 | |
| [Chained wake-ups](#chained-wake-ups) | | | 458 (4%), 473 (2%), 429 (8%) |
| Those, with a burst window of 4 MiB; with at most 8 write threads | | | 426 (8%), 461 (2%); 462 |

The combination is one run. It was not adopted, because TLS needs the 12 threads, and [larger frames let a standby fall behind](batched-replication.md#the-committed-code).

## Two nodes

With `--sites main=1,dr=1`, the whole log of 1.2 GB/s passes one thread of the link emulator. At 593,000/s that thread ran 99% of the time without spinning. 12.5 MB waited for the path, the executor's queue had only 146 requests, and 20 cores were idle.
The core thread ran 83% of the time and never waited for a CPU, so it would be the next limit, at about 710,000/s (calculated). The target of 1,000,000/s is beyond both.

## The p99 at 300,000/s

| Machine | Peak, thousands/s | p99, ms | The core thread: running; in the run queue, % | Write threads in use |
|---|---|---|---|---|
| 1 | 432 to 451 | 8.1 | 77; 0 | 3 to 5 |
| 3 | 455 to 465 | 14.4, 13.1, 12.0 | 82; 2 | 7 |
| 2 | 378 to 418 | 18.8 (2%) | Not sampled | 10 to 12 |

The same thread is 77 to 82% busy at this rate, and a backlog drains only at the difference between the peak and the load. So each pause leaves a queue for two to three times its length (calculated).
No profile was taken at this rate, and the pauses themselves were not traced.

## Chained wake-ups

The core thread woke only the first blocked write thread, and that one woke the others: 25 lines, with a mailbox in `ThreadGroup`. It halved the preemptions by write threads, to 86 for 68 ms in a second, but the peak did not change.

```cpp
// IoThread::return_requests calls this instead of wake(). A running thread costs no system call.
void ThreadGroup::queue_wake(IoThread& thread) {
  if (!thread.is_blocked()) return thread.wake();
  thread_local std::vector<IoThread*> threads;
  threads.push_back(&thread);
  if (queued_wakes_.push_items(threads)) thread.wake();  // Only if the mailbox was empty.
}

// IoThread::run_pass calls this directly after its wait for events.
void ThreadGroup::run_queued_wakes(const IoThread& caller) {
  thread_local std::vector<IoThread*> threads;
  queued_wakes_.take_items(threads);
  for (IoThread* thread : threads) {
    if (thread != &caller) thread->wake();
  }
}
```

| p99 on machine 3, ms | Without | With |
|---|---|---|
| 300,000/s | 14.4, 13.1, 12.0 | 10.7, 10.3, 8.3 |
| 150,000/s | 7.8 | 7.1 |
| 150,000/s with TLS on 10,000 connections | 13.8 | 14.7 |

**It is not in 0.4.0.** The variant ran second in each pair, so the gain is unproved, and no time was left to repeat the runs. Commit c87e0196 has it, and the next commit removes it.
