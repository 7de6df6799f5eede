# Commit latency at 40,000/s

The target is p50 5.2 ms and p99 6.5 ms, with six replicas on one machine and one disk. After
[payloads moved to the log](payload-storage.md), it was 5.9 to 6.1 and 10.1 to 10.4 ms.

All figures are from 32-core AMD EPYC virtual machines. `docs/performance.md` has the current ones.

## Where the time goes

One run each, before the changes below:

| Variant | p50, ms | p99, ms |
|---|---|---|
| Default | 6.04 | 10.87 |
| Both remote standbys acknowledge at `received` | 4.79 | 6.15 |
| Data on tmpfs | 4.83 | 5.50 |
| 1,000/s on the disk | 4.87 | 5.63 |

So the link is 4 ms, the software and the emulator 0.8 ms, and the remote flush 1.2 ms and nearly all of the tail.

- **The software's share** is mostly wake-ups. A transfer crosses a thread or a process ten times. The primary's core thread
  was 94% busy, two thirds of it in `sendmsg`, and a quarter of all its samples were in the wake-up of the receiver. It
  seals a frame whenever it is free, so it stays busy at any rate above about 10,000/s.
- **The disk's share** is queueing. A block trace shows three dependent operations for each flush: the data, the inode
  (because an extent becomes written) and the cache flush. The virtual disk has one queue, and its completions arrive in
  groups, so a 4 KiB write waits behind other nodes' 160 KiB writes. One log alone flushes in 0.32 ms, six in 1.2 to 1.7 ms.

## A method that survives a noisy host

The first comparison ran each variant on a fresh cluster. The host's CPU steal moved between 0 and 27% within minutes, and
the same variant gave p50 5.6 and 24 ms. The tables below instead come from one cluster whose parameters changed every 2 s,
in rotation, through a temporary patch. Each cell lists the second of those seconds in each round. Steal was under 0.4%.

| Variant | p50, ms | p99, ms | Cores: primary, local standby |
|---|---|---|---|
| Every node flushes and receives at once | 5.98, 6.29, 6.41, 6.18 | 9.9, 9.9, 9.6, 7.7 | 2.17, 0.67 |
| **Flush intervals** (38b64e3) | 5.94, 5.75, 6.45, 5.94 | 13.2, 10.0, 11.5, 9.6 | 2.11, 0.59 |
| And **batched sends**: the base for the rows below | 5.86, 5.79, 5.85, 5.83 | 8.5, 10.0, 12.4, 8.6 | 2.04, 0.39 |
| **Prewriting** up to 96 KiB a write, not 32 | 5.72, 5.75, 5.67, 6.54 | 7.3, 8.6, 9.4, 9.4 | 2.07, 0.39 |
| Flush intervals of 3 ms, not 2 | 5.74, 6.38, 5.83, 5.93 | 9.2, 12.4, 10.0, 16.8 | 2.00, 0.64 |
| `clients.frame_interval = "100us"` | 5.85, 6.49, 5.75, 5.85 | 8.9, 256, 8.5, 8.7 | 2.02, 0.38 |

| Variant, second cluster | p50, ms | p99, ms |
|---|---|---|
| The base | 6.88, 5.96, 5.92 | 11.4, 10.2, 12.1 |
| No timed apply to RocksDB, as a diagnosis | 6.11, 5.90, 5.78 | 9.4, 7.8, 6.9 |
| The same, with prewriting | 5.76, 5.95, 5.75 | 7.1, 7.9, 6.9 |

The second table omits its fourth round. About 32 s into that run, and 40 GB into that machine's life, every variant fell
seconds behind, with no steal. Later runs on that machine were normal. I suspect the host's write-back, but did not confirm it.

## What was kept

- **Flush intervals.** Local standbys and the primary have 4 ms of slack, so they flush every 2 ms and leave the disk to the
  remote standbys. It gains about 0.3 ms at p50 and nothing at p99, where it was worse in these runs.
- **Batched sends.** The same members get their frames every 0.5 ms. It gains 0.1 ms and a third of a local standby's CPU.
  It costs a read with `AFTER` on such a standby up to 0.5 ms, because the commit LSN travels in the frames.
- **Prewriting only where commits wait.** With the old threshold, a remote standby's 60 KB writes never prewrote. Zeros on all
  six nodes [gain nothing](log-write-path.md); on two they save the inode write, for about 0.1 ms.
- **A random apply interval.** All six replicas ingested their 4 MB files at the same moment each second. Spreading them
  also lets one remote standby cover for the other. The diagnosis bounds the gain at about 3 ms of p99; the change itself was
  not measured alone.
- **One ext4 block group for each node of a local cluster.** The six spare segments had adjacent inodes, so every flush
  wrote the same block. Two pairs of runs gave p50 8.09 and 7.20 ms (under 5 to 6% steal), and 5.65 and 5.63 ms. That shows no
  gain. It stays because separate machines do not share that block either.

## What was not

- **A longer flush interval or a frame interval**: no gain above the noise. `frame_interval` stays off.
- **Reno instead of BBR on plain sockets.** I expected pacing to delay small writes. On tmpfs, p50 was 4.71 against 4.70 ms.
- **1 MiB of zeros at a time**: p50 6.95, 7.82, 7.03 and 5.96 ms against 6.00, 6.09, 5.92 and 6.01 with 256 KiB, on a noisier machine.
- **`FALLOC_FL_WRITE_ZEROES`** would give written extents for free, but this disk does not support it.
- **Polling instead of sleeping** would remove most of the 0.8 ms. It needs a core for each of four threads on every node, against a
  target of two cores on the primary and one on a standby. Not built.

9ef416d moved the first touch of the tail's huge pages off the core thread. Its gain was not measured alone.

## Result

Together: p50 5.53 to 5.58 ms and p99 8.3 to 9.5 ms, on another machine than the 5.9 to 6.1 and 10.1 to 10.4 ms at the top. Both targets
are missed. Six bare logs on that disk, plus the round trip, already take 4.9 to 5.3 and 5.8 to 6.9 ms. The [second study](#second-study)
continues from here.

Four I/O threads do not help 10,000 connections: p99 8.53, 9.55 and 8.54 ms against 7.76, 8.45 and 9.15 with two, for 0.4 more cores.

## Second study

A temporary patch logged each frame at seven points, and a block trace ran beside it. Mean and p99 of each step on the remote standby that
answered first, in ms, in seconds without an apply and with one:

| Step | Without | With |
|---|---|---|
| Append to arrival | 2.16 / 2.42 | 2.16 / 2.42 |
| Wait for the previous flush | 0.23 / 0.77 | 0.26 / 1.08 |
| Write and sync | 0.41 / 0.95 | 0.45 / 1.52 |
| Post to the core thread | 0.04 / 0.16 | 0.04 / 0.16 |
| Acknowledgement to the primary | 2.22 / 2.48 | 2.21 / 2.47 |
| The whole commit, p50 / p99 | 5.03 / 5.89 | 5.05 / 6.66 |
| The client, p50 / p99 | 5.38 / 6.34 | 5.40 / 8.12 |

So the apply added 0.8 ms to the commit's p99, on the disk, and another 1 ms outside the commit, which was [CPU scheduling](thread-scheduling.md).
The file system has no journal, so journal commits, which I had suspected, play no part.

### RocksDB's writes

`bytes_per_sync` leaves the last megabyte of each file to the final sync. The store's file wrapper now starts a write-back every 256 KiB
itself, nothing is preallocated, and obsolete files are deleted 1 MiB at a time, since each freed extent is a synchronous discard. The variants
rotated every 1.1 s; the first two runs are without the scheduling change.

| Variant | p99, ms | p99.9, ms |
|---|---|---|
| RocksDB's write-back | 9.85, 8.12, 9.99 | 26.8, 11.7, 13.3 |
| Own write-back, 128 KiB | 7.74, 7.44, 6.91 | 11.1, 10.2, 9.2 |
| **256 KiB** (third run only) | 7.61 | 9.9 |
| 64 KiB, at 16 MB/s at most | 7.75, 7.78, 7.39 | 9.8, 10.4, 9.5 |
| No timed apply, as a diagnosis | 6.76, 6.34 | 13.7, 8.2 |

A rate limit gains nothing over small pieces, and would need a controller to keep up with a heavy load. 128 KiB may be better here, but one piece
is in flight at a time, so it would halve the store's bandwidth on a disk with 1 ms of latency. The deletion in steps was not measured alone:
it was on in all of the first two runs, and off only for the first row of the third.

### What did not help

p50 in ms, rotating within one run, against 5.57:

| Variant | p50 |
|---|---|
| No zeros ahead of the write; 64 KiB; 128 KiB | 5.69; 5.68; 5.53 |
| The other four nodes write in pieces of 64 KiB | 5.69 |
| They flush every 1 ms | 5.64 |
| They flush every 3 ms | 5.41 |

The last gained 0.02 to 0.16 ms in four such runs, and became 09462c8. Whole runs did not confirm it, and at 100,000/s p50 was higher in each of
three pairs, so it is reverted. `RWF_DSYNC` was not built: this disk has no forced unit access, so the kernel would issue the same operations. I/O
priorities were not tried, because the trace shows requests going to the device at once; they queue in the host.

### Result

Alternating runs on an idle 32-core machine, with steal of at most 0.1%. "After" still had the 3 ms interval.

| Case | | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| 40,000/s, 15 s | Before | 5.35, 5.43, 5.38 | 8.68, 8.15, 8.24 | 12.8, 11.2, 11.6 |
| | After | 5.26, 5.54, 5.42 | 6.88, 7.70, 7.28 | 10.5, 10.5, 10.4 |
| The same for 6 s, with only the primary and the one remote standby on the disk | Before | 5.02, 5.06, 5.09 | 9.18, 9.85, 9.19 | 12.3, 12.8, 12.2 |
| | After | 4.91, 5.00, 4.97 | 6.10, 6.71, 6.55 | 8.2, 9.2, 9.2 |
| 80,000/s, 4 s | Before | 6.00, 6.32, 6.28 | 9.3, 10.0, 11.2 | 12.6, 13.4, 14.5 |
| | After | 6.18, 6.17, 6.49 | 9.9, 8.8, 10.5 | 15.4, 10.2, 14.4 |
| 100,000/s, 4 s | Before | 6.29, 6.82, 6.80 | 11.8, 13.6, 14.9 | 19.7, 17.0, 20.0 |
| | After | 6.64, 6.97, 6.91 | 10.1, 13.2, 15.4 | 11.8, 17.7, 19.0 |

The bottleneck is the shared disk, which serves one queue: the four other logs cost 0.4 ms at p50. The worst seconds are the 11th to the 16th, probably because all
six nodes then run their first compaction. Untried: a rate limit for compactions alone, and a different trigger on each node. Nothing changed from 80,000/s.

The host limits longer runs. `fio` alone, with six synced writers, held 522 MB/s for 30 s and then fell to between 420 and 490 MB/s, which is less than six
replicas write. That confirms the suspicion above. On some hosts flushes took 30 ms after about 12 GB, in every variant.

### Gaps when a standby is killed

Two earlier kills had given gaps of 24 and 34 ms. Nine traced kills of a remote standby gave at most 7.1 ms, so those were not reproduced. No gap came from
the protocol: the primary kept appending, and a change of voters writes nothing to the disk. Each gap above 3 ms came 0.1 to 0.75 s after the kill, and
was a stall of one step:

- The other remote standby received nothing for 5 to 7 ms (four kills), which is the length of a [wait for a CPU](thread-scheduling.md).
- A flush took 7 to 9 ms (three kills).

With two remote standbys the other one hides such a stall, unless it is the disk's. A run without any fault had a gap of 21.5 ms, in a flush, with RocksDB's own
write-back. So the two gaps were probably such stalls, on a host with up to 7% steal.

## All changes together

d2452ee against e8e0b69, alternating on one machine. Both builds stalled in their first 20 s run, at 38,080 and 38,600/s.

| | d2452ee | e8e0b69 |
|---|---|---|
| p50 at 40,000/s for 20 s, ms | 5.72, 5.52, 5.43 | 5.54, 5.48, 5.38 |
| p99 | 1,002, 9.27, 9.19 | 794, 7.18, 7.33 |
| p99 at 80,000/s | 13.8, 10.2, 13.9 | 8.2, 10.5, 13.2 |
| Peak, transfers/s | 134,000, 141,000, 123,000 | 156,000, 159,000, 154,000 |
| Peak without payloads | 801,000, 782,000, 807,000 | 861,000, 954,000, 789,000 |

One cost to check: with 1 MiB payloads the rate is now 258 to 277/s, against 134 to 144 on another machine, but p99 is 244 to 279 ms
against 136 to 158. Those two were not run alternately.
