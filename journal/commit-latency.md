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
are missed. Six bare logs on that disk, plus the round trip, already take 4.9 to 5.3 and 5.8 to 6.9 ms. Untried: a rate limit for
RocksDB's compactions and for its deletion of files, and a cache or buffered reads for payloads.

Four I/O threads do not help 10,000 connections: p99 8.53, 9.55 and 8.54 ms against 7.76, 8.45 and 9.15 with two, for 0.4 more cores.
