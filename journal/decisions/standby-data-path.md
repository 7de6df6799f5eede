# The standby's data path

## Problem

At 289,000 transfers/s a remote standby's core thread was 79% busy ([time breakdown](../measurements/time-breakdown.md)), and five standbys used two thirds of the cluster's CPU.
The targets are 600,000/s, and 22 µs of CPU for each transfer on six nodes. **Both are missed.** This entry says what a standby's time consists of, and which ideas do not reduce it.

## Setting

One idle 32-core AMD EPYC machine of family 25. It is not that of the time breakdown, so compare only within this entry. Six nodes on tmpfs, 4 ms between the sites,
payloads of 2 KB, 64 connections with 128 requests each, and every answer checked. The primary already [defers its payload copies](scatter-gather-frames.md).
Each variant was a switch in a throwaway build, and ran for 3 s. Costs are the threads' CPU time for each transfer.

## Where the time goes

At the closed-loop peak, in ns, on a remote standby:

| Thread | Frames split into chunks | Whole frames | Largest parts |
|---|---|---|---|
| Core | 2,200 to 2,350 | 1,700 | `recv` 670 to 810, of which the copy is 400; joining 325 or 34; waking other threads 180 to 300 |
| Send pool, for forwarding | 850 to 1,000 | 700 | |
| Log writer | 850 | 800 | Staging 310, the kernel's copy 220, its page lookups 220 |
| Segment preparation | 800 to 900 | 800 | tmpfs allocates and clears each page |
| Replay | 750 | 700 | The tail's index 200 |
| Apply | 750 | 750 | Collecting and sorting rows 240; the rest is RocksDB |

The kernel takes about 3 µs of these 5.5, for TCP and tmpfs. On six nodes, that alone nearly fills the target of 22 µs.
The id filter also rescans the store each time that it grows, which ends once it has its full size.

## Each variant alone

One run each, except for the control. Differences within the control's range mean nothing.

| Variant | Thousands/s | Six nodes, µs | Outcome |
|---|---|---|---|
| Control, with the handoff below; three runs | 341 to 349 | 48.2 to 51.8 | |
| No handoff; two runs | 347, 370 | 48.8, 49.6 | See below |
| **A chunk never splits a frame** | **403** | **41.9** | Built in [the sender](scatter-gather-frames.md). It removes the join, and makes chunks, reads and wake-ups fewer |
| One flow for each path | 387 | 43.5 | The same cause: only several flows split frames |
| Replay on the log writer's thread, after each flush | 360 | 49.2 | Not kept; a stalled disk would also stop replay |
| Waking the replay thread at most once a millisecond | 365 | 49.3 | Not kept |
| Replay prefetches the next two records | 343 | 51.1 | Not kept. Replay took 720 to 750 ns, as before |
| `SO_RCVLOWAT` until a chunk is complete | 331 | 53.6 | Not kept. Probably a busy thread does not sleep between packets anyway |
| A frame cache of 8 MiB instead of 64, so that receive buffers stay cached | 353 | 52.0 | Not kept |
| Sparse segments instead of `fallocate` | 330 | 51.9 | Not kept. The whole cost moves to the log writer, and no space is reserved |
| tmpfs mounted with `huge=always` | 350 | 48.5 | Not a change of the product. Preparation falls from 850 ns to under 90. With whole frames, one run gave 37.2 µs against 40.6 |
| Two threads in the link emulator | 346 | 52.0 | Not kept |
| Its receive buffers and pipes four times as large | 344 | 52.2 | Not kept; they would also hide a backlog from the sender |

The primary's core thread was 83 to 92% busy in all of these, so it sets the rate. Neither the link emulator nor the generator was the limit at 400,000/s; they were not tested at 600,000/s.
The generator costs 4.5 µs for each transfer, on several threads.

## Handoff of flushes and replay: built and removed

In f76d6323, `HandoffPolicy` left both to their own threads once the core thread was over 70% busy for 100 ms. Forwarding already moves to the send pool above 300 MB/s, for chunks of at least 40 KiB.

A handoff lowers the utilization that started it, so it ended on the log's rate instead: below 70% of the rate at its start, or below 128 MB/s.
A first version had no such floor. A node that had served a catch-up would then have kept the handoff under a light load, where [it doubles a standby's CPU](commit-path-cpu.md).

I expected it to halve the core thread's time. It does not, because the old limits already handed off most of the work at the peak: flushes above 150 µs, and replay above 512 KiB.
At 300,000/s in an open loop, with split frames, the median was 13 ms with it and 96 ms without, in one run each. That gain did not repeat with whole frames.
These runs alternated on a noisy host; an asterisk marks those with more than one stolen core:

| | Without the handoff | With it |
|---|---|---|
| Peak, thousands/s | 342\*, 361, 393 | 310\*, 368, 383 |
| Six nodes at the peak, µs | 41.9\*, 40.9, 39.1 | 43.7\*, 40.6, 41.9 |
| A remote standby's core thread at the peak, ns | 1,970\*, 2,000, 1,850 | 1,850\*, 1,710, 1,750 |
| p99 at 300,000/s, ms | 36, 107\*, 24 | 626\*, 49, 34 |
| Six nodes at 300,000/s, µs | 46.1, 45.6\*, 45.6 | 48.5\*, 47.0, 48.8 |

It takes a tenth off the core thread, adds 1 to 3 µs to the cluster, and improves neither the rate nor the latency, so it was removed.
On this machine a remote standby's core thread would saturate at 500,000 to 540,000/s without it, and at 570,000 with it (calculated). Try it again once the primary exceeds 500,000/s.

## Collecting rows

A batch of 64 MiB exceeds the CPU cache, and `RowCollector` read its entries up to three times before the sort. It now computes each sort prefix during the first pass, and prefetches whole entry headers.
For 300,000 rows on a loaded machine, in ns for each row; the medians of 15 alternating runs, with the minima in parentheses:

| Ids | Before | After |
|---|---|---|
| Random hexadecimal | 177 (142) | 104 (87) |
| With a shared prefix of 14 bytes | 240 (229) | 106 (90) |

That saves 0.4 to 0.8 µs on six nodes, which is too little to see in a cluster's run.

## The log's writes

A standby wrote 1.1 bytes for each byte of log at the peak, with its store, so nothing is prewritten there. At 40,000/s it wrote 1.5.

A microbenchmark wrote segments to tmpfs, 256 KiB at a time. The machine was so loaded that only the ratios count. Medians of 7 runs, in ns for 2,200 bytes:

| | Allocate | Write | Free |
|---|---|---|---|
| Today | 1,414 | 971 | 427 |
| Without the staging copy | 1,384 | 849 | 453 |
| Sparse | 1 | 1,879 | 430 |

- **Staging stays.** The microbenchmark understated it. In three runs of the cluster, writing straight from the frames took the log writer from 750 to 850 ns down to 530 to 630,
  and six nodes from between 40.6 and 41.9 µs to between 38.9 and 40.1. But only tmpfs accepts such writes: a disk needs the copy, to align the bytes for `O_DIRECT`.
- **Segments are not recycled.** Unwritten space is [evidence of a torn write](../../docs/log-format.md#opening-a-log), so a recycled segment would need the pattern first, which costs as much as clearing it. By default, no segment is deleted either.
- **Huge pages are not forced** with `MADV_COLLAPSE`. That would only help tmpfs, where it would also report unwritten space as written.
- **The directory sync at a segment change** takes 94 µs on a virtual disk, at most 130 in 60 tries, beside 275 µs for the write and its sync. That is once for each 64 MiB, or 3 ns for each transfer.

## What remains

| Cost on each standby | Change |
|---|---|
| Apply, 750 ns | [Partitions that are written once](store-partitions.md) |
| Receiving and forwarding, 1.4 µs | Fewer bytes: compress each payload once |
| tmpfs, 1.3 µs | None. A disk with DMA does not have it |
| With TLS, a standby's core thread decrypts, and encrypts small chunks | Decrypt on other threads. Not measured here |
