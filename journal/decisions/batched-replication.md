# Batches for a fast log, and writes without a copy

**Decision.** Above 128 MiB/s the primary collects frames for 0.5 ms, and sends chunks of up to 1,000 KiB. A standby receives a large chunk at its offset within a disk block, and writes it from there.
The event loop wakes one sending thread for all recipients. A catch-up always [outruns the log](../bugs/catch-up-slower-than-log.md). Segments are still not recycled.

## Problem

Five standbys used two thirds of the cluster's 39 µs for each transfer, against a target of 22 ([their data path](standby-data-path.md)). Part of that is for each chunk and not for each byte:
a wake-up costs about 10 µs in a virtual machine, and each chunk causes four or five on every standby.

The rule for [whole frames](scatter-gather-frames.md#whole-frames) also had a feedback loop. It used each path's own rate, which lags by a second and is half the log's.
Below the threshold, chunks have 32 KiB, which the core thread sends itself, so the rate stays low. On 12 overloaded cores the cluster stayed at 48,000 to 50,000/s in that state,
and confirmed 72,000 to 86,000/s with congestion detection switched off. That may be the unexplained TLS peak of 56,000/s.

## Design

- **`FastLogDetector`** is a leaky bucket on the log's offsets, so it reacts within 12 ms at 300,000/s, on the primary and on a forwarding standby alike. It changes only when and in which sizes bytes are sent.
  Below 128 MiB/s nothing changes, except during a backlog of over 6 MiB. The limits of the simulated failure tests are unchanged, and two new ones apply them at 300,000/s.
- **Writes.** `WriteGatherer` passes the whole blocks of a large range to `pwritev` where they are, if the file accepts their address, and stages the rest. The bytes on the disk, their order and their syncs are as before.
  `O_DIRECT` needs a range's page offset to equal its block offset. So a connection reads only the first KiB of a large chunk, asks the log for that offset, and moves that KiB. The offset is a hint:
  chunks in flight during a segment change are staged. tmpfs accepts any address. **On a disk, the primary still stages its own frames.**
- That move also keeps a chunk at the end of a receive buffer from being copied into fresh memory.
- **`WritePool`** lets each woken thread wake the next.

## Measurements

One 32-core AMD EPYC machine (family 25, model 1) for each table, six nodes on tmpfs, 4 ms between the sites, 2 KB transfers, no link-time optimization, and every answer checked.
Runs last 3 s after 2 s of warm-up. Costs are CPU time for each transfer.

### The committed code

One build had a switch for each change, and the runs alternated. "Off" disables batching, unstaged writes, the move, chained wake-ups and the emulator's second thread. It keeps the new detector, the larger reads
and the catch-up limit, so it is not an earlier commit. The closed loop has 16,384 requests in flight. Steal was at most 1.2 cores, and no answer was wrong.

| | Off | On | Target |
|---|---|---|---|
| Peak, thousands/s (one result without the changes was lost) | 351, 402 | 441, 447, 459 | 600 |
| Six nodes at the peak, µs | 54.9, 50.9 | 41.4, 42.4, 41.5 | 22 |
| A standby at the peak, µs | 7.3, 6.8 | 5.1, 5.3, 5.0 | |
| A remote standby's core thread at the peak, µs | 1.71, 1.69, 1.63 | 1.32, 1.26, 1.30 | |
| The primary's core thread at the peak, µs | 2.05, 1.97, 1.91 | 1.87, 1.87, 1.79 | |
| p99 at 300,000/s, ms | 13.3, 12.2, 17.0 | 10.9, 9.3, 9.8 | 10 |
| p99 at 40,000/s, ms | | 5.2, 5.5 | 5.0 |

Each change alone, in one run against the three above:

| Without | Peak, thousands/s | Six nodes, µs | Own gain |
|---|---|---|---|
| Unstaged writes | 432 | 48.7 | 1.2 µs on each standby, and 1.0 on the primary |
| The same on one disk at 100,000/s | | 69.4 against 64.6 | 1.2 µs on each standby, none on the primary; p99 8.9 ms against 10.5 |
| The emulator's second thread | 384 | 41.9 | 16% of the peak: **one thread was the limit**. In `link_benchmark` one carries 2,000 MB/s in large messages |
| Batching | 462 | 41.9 | None in the peak, whose frames are full anyway; 0.1 to 0.2 µs each on a standby's core and sending threads. Not isolated in the open loop |
| Chained wake-ups | 445 | 41.1 | None that one run shows |

Staging cost four times the 0.3 µs of [the earlier entry](standby-data-path.md), and I do not know why. If that is peculiar to this build or processor, the gain elsewhere is smaller.

A standby now spends, in µs: core thread 1.3, segment preparation 0.85, replay 0.65, forwarding 0.6, log writer 0.6, and store 0.9 to 1.3. With tmpfs mounted `huge=within_size`, preparation vanishes: 479,000/s and 35.5 µs, in one run.
A remote standby that was paused for 0.2 s at 300,000/s had no lag 2.5 s later, and the run's p99 was 17 ms. Emulator buffers of 2 MiB gave 450,000/s, and a p99 of 9.2 ms at 300,000/s.

**Open: at the closed-loop peak a standby can still fall behind.** It happened in the warm-up run, where the lag was 667 MiB at the end, and in none of the three measured ones. With full frames of 512 or 900 KiB it happened in all three runs
(926 to 1,167 MiB, at 432,000 to 510,000/s), so frames keep their 256 KiB. I did not find out whether the granted rate, which follows the log's with a delay, or the reads from the disk limit that catch-up.

### Prototype

The closed loop had 8,192 requests in flight. Each variant was a switch, and each figure is one run. Steal was at most 0.5 cores. The first six runs on the fresh machine were dominated by the host's page faults, and are left out.

| Variant | Peak, thousands/s | Six nodes, µs | A standby, µs | At 300,000/s: p50; p99, ms |
|---|---|---|---|---|
| Before | 353 | 46.9 | 6.35 | 59; 189 |
| Larger emulator (two threads, 2 MiB buffers) | | | | 87; 290 |
| Also batches, and no staging | 381 | 34.7 | 4.03 | 17; 44 and 7.2; 23 |
| The same with the old emulator | 339 | 39.4 | 5.07 | |
| Batches of 1 ms | | | | 8.0; 107 |
| `frame_interval` of 0.5 ms instead of batches | | | | 21; 73 |
| Batches without the 0.7 ms between frames (kept) | | | | 6.7; 14.7 |
| Replay never on the core thread | 371 | 36.8 | 4.67 | |
| Replay always on the core thread | 383 | 35.1 | 4.03 | |
| No congestion detection | 336 | 42.7 | 5.52 | 6.6; 11.9 |
| Reno instead of BBR | | | | 7.2; 12.4 |
| `vmsplice` | 329 | 40.0 | 5.22 | 6.3; 126 |
| tmpfs mounted with `huge=within_size` | 376 | 28.7 | 3.04 | 10.7; 28 |

In both runs with 4.03 µs, and in several open-loop runs, a standby had fallen behind and was requesting its log, which moves cost from the standbys to the primary. That exposed the limit on catch-ups.

At 40,000/s the p50 and p99 were 4.81 and 6.0 ms before, 4.70 and 6.0 with a second emulator thread, 4.71 and 5.8 with its larger buffers too, and 4.63 and 5.5 without congestion detection.
Mistaking a busy process for a queue in the network may cost 0.3 ms there; that remains open.

## Not built

A microbenchmark on a loaded machine (family 25, model 17), in ns for 2,200 bytes:

| Loopback TCP, the sender's time in two runs | 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|
| `send` | 1,330, 1,840 | 1,180, 1,210 | 1,020, 660 |
| `vmsplice` and `splice` | 1,010, 1,070 | 710, 660 | 350, 340 |
| `MSG_ZEROCOPY`, which copies on loopback | 1,520, 1,590 | 1,380, 1,090 | 1,180, 960 |

| A segment on tmpfs | Allocate | Write the pattern | Write | Free | Sum |
|---|---|---|---|---|---|
| New, as today | 1,010 | | 640 | 290 | 1,940 |
| Recycled, with the pattern | | 700 | 620 | | 1,320 |
| Recycled as it is | | | 620 | | 620 |

- **`vmsplice`** saved a standby's sending threads 0.1 to 0.2 µs in the cluster, and nothing that shows in the total. It cannot work with TLS, and the kernel does not say when it has finished with the pages.
  My first prototype also used it for clients' sockets, whose buffers are reused at once, and the generator found 115 wrong answers.
- **Recycling without the pattern** would save about 8 µs on six nodes, but weakens two guarantees. After a torn write, nothing would show where the log ended, so each would leave a faulty range up to the segment's end.
  Expired payloads would also stay in the spare file.
- **Recycling with the pattern** keeps both, but the pattern depends on the segment's start LSN, which is unknown while it is a spare. It would need a new format, gain under 4 µs on tmpfs only, and double the bytes written to a real disk.
  Mounting tmpfs with huge pages gains as much with no code.
- **Replay stays as it was:** on the core thread up to 512 KiB, where the frame is still cached, and on its own thread above that. Batches pass that size from about 460,000/s, and earlier in the primary's site,
  so the handoff now happens where the core thread needs it. The core thread still verifies each payload's checksum.
- **Larger buffers in the emulator** gave no gain that the runs could separate from noise, and would hide a backlog from the sender in the fault tests.
- **`guaranteed_rate` and `max_uncommitted_bytes`** keep their defaults. The first applies only once a spare standby is 128 MiB behind. The second allows 600,000/s up to a commit delay of 25 ms (calculated).
