# How the log writes its segments

**Decision:** `O_DIRECT` into `fallocate`d segments, `fdatasync`, one flush in flight, on a thread. While writes
average at most 32 KiB, a write that enters unwritten space carries 256 KiB of zeros with it. The threshold
[later became 96 KiB](commit-latency.md), on the nodes that commits wait for.

## The problem

A commit waits for the round trip plus one flush, and the flush is the only part that we control. An earlier `fio`
run with six writers on one disk gave p50 1.10 ms into `fallocate`d space and 0.51 ms over written blocks: a sync
into unwritten space must also persist the extent change. Written blocks come from recycling old segments or from
writing zeros first, which doubles the bandwidth.

## Method

`tests/benchmarks/log_write_benchmark` runs N logs on one disk. Each gets 2,000-byte frames, four at a time, on an
open-loop schedule. Latency runs from the scheduled time to the flush callback, so it includes the wait for the
previous flush: about 1.5 flushes at the median. The variants were prototypes that issue only the system calls.
They are in commit 46e8ae4 (`--variant`), and 3d75db3 removes them.

The machine was an otherwise idle 32-core AMD EPYC virtual machine with one virtual disk. Each figure is the
median of six runs of 1.5 to 3 s, with the range in parentheses; the variants alternated within each round. The
runs are short, so p99.9 is only indicative. The same variant drifts by about 0.3 ms between runs.

## Round 1: six writers at 80 MB/s each

Each row changes only what it names.

| Variant | p50 ms | p99 ms | p99.9 ms | Unthrottled MB/s |
|---|---|---|---|---|
| Base: direct, `fdatasync`, `fallocate`, one in flight | 1.21 (0.88-1.48) | 2.53 (1.58-2.75) | 3.25 | 2,332 |
| The real `Log`, same design | 1.25 (1.00-1.38) | 2.42 (1.98-2.89) | 3.07 | 2,268 |
| Buffered | 1.30 (1.07-1.50) | 2.56 (1.87-2.91) | 3.23 | 2,175 |
| `O_DSYNC` | 1.15 (1.02-1.39) | 2.30 (1.98-2.54) | 2.91 | |
| Append, no preallocation | 1.17 (1.05-1.34) | 2.29 (1.90-2.34) | 2.93 | |
| Sparse file | 1.16 (0.97-1.40) | 2.30 (1.84-2.55) | 3.03 | |
| Prewritten by a thread, whole segment at once | 0.79 (0.71-1.06) | 20.8 (18.3-31.3) | 28.8 | |
| The same, paced, 1 MiB writes | 0.90 (0.67-1.27) | 6.12 (4.44-8.55) | 10.1 | 1,248 |
| The same, paced, 256 KiB writes | 1.01 (0.81-1.31) | 3.91 (2.63-8.30) | 6.61 | |
| Recycled | 0.74 (0.67-0.76) | 1.39 (1.33-1.45) | 1.76 | 2,224 |
| Recycled, `O_DSYNC` | 0.70 (0.67-0.76) | 1.39 (1.29-1.47) | 1.71 | |
| Recycled, two in flight | 0.85 (0.68-0.92) | 1.63 (1.34-1.71) | 2.03 | |
| Two in flight | 1.68 (1.35-1.84) | 4.17 (2.74-8.39) | 5.58 | 2,461 |
| Four in flight | 2.53 (1.98-3.37) | 6.88 (4.96-10.86) | 9.63 | |
| io_uring, submitted by the appending thread | 1.24 (1.22-1.39) | 2.26 (2.18-2.51) | 2.77 | 1,961 |
| io_uring, `O_DSYNC` | 1.16 (1.09-1.27) | 2.17 (1.99-2.39) | 2.65 | |
| io_uring, two in flight | 1.45 (1.29-1.58) | 3.01 (2.45-3.38) | 3.88 | |

Wrong guesses:

- That a second flush in flight would remove the wait for the first. It gave about a third more flushes a
  second, each slower, which suggests that they queue in the disk.
- That a background thread could prewrite unnoticed. It improves the median and ruins the tail, in proportion to
  the size of its writes. Any other bulk writer on the log's disk should be expected to do the same.
- That `fallocate` is faster than appending. It is not here. It stays because it makes a full disk fail when a
  segment is prepared instead of in the middle of one.
- That `/proc/stat` would give CPU use. The same variant read 1.3 to 2.9 cores, so this round has no CPU figures.

## Round 2: zeros inside the flush's own write

If the zeros extend a write that happens anyway, they cost bandwidth but no extra operation. p50 / p99 in ms:

| Variant | 6 x 20 MB/s | 6 x 80 MB/s | 6 x 160 MB/s | 1 x 80 MB/s |
|---|---|---|---|---|
| Base | 1.02 / 1.90 | 1.20 / 2.35 | 1.66 / 3.50 | 0.46 / 0.77 |
| `O_DSYNC` | 1.04 / 1.86 | 1.19 / 2.29 | 1.78 / 3.74 | 0.47 / 0.77 |
| 128 KiB of zeros | 0.63 / 1.47 | 1.17 / 2.56 | | |
| 256 KiB | 0.55 / 1.42 | 1.14 / 2.51 | 2.52 / 6.35 | 0.32 / 0.76 |
| 512 KiB | 0.52 / 1.63 | 0.98 / 2.69 | | |
| 1 MiB | | | | 0.31 / 1.33 |
| Recycled | 0.52 / 1.14 | 0.70 / 1.43 | | 0.29 / 0.58 |

The first round's small gain from `O_DSYNC` did not repeat. At 6 x 80 MB/s every variant used 3.1 to 3.6 cores,
load generators included. Zeros come close to recycling while the disk has bandwidth to spare, gain little at
6 x 80 MB/s and lose above that. The size of a write is the rate times the flush time, so it tells the cases apart
without a clock: about 13 and 22 KB in the two columns where zeros win, 60 and 170 KB in the others. The threshold
of 32 KiB lies between those; it was not tuned further.

## Round 3: the real `Log`

| Load | `--prewrite-bytes 0`, p50 / p99 ms | Default, p50 / p99 ms | Cores per writer |
|---|---|---|---|
| 6 x 5 MB/s | 0.75 / 1.15 | 0.56 / 1.47 | 0.07 |
| 6 x 20 MB/s | 1.06 / 1.93 | 0.66 / 1.50 | 0.17 |
| 6 x 50 MB/s | 1.20 / 2.51 | 1.32 / 2.63 | 0.18 |
| 6 x 80 MB/s | 1.34 / 2.69 | 1.38 / 2.74 | 0.18 |
| 6 x 160 MB/s | 1.76 / 3.75 | 1.81 / 4.15 | 0.17 |
| 1 x 80 MB/s | 0.45 / 0.71 | 0.31 / 0.70 | 0.40 |

Prewriting costs 0.3 ms of p99 at the lowest rate. From 6 x 50 MB/s it is mostly or wholly off, yet the default is
slightly slower. It always ran second, after a larger deletion, which may explain that; the order was not swapped
to check. Unthrottled, six logs wrote 2,250 to 2,765 MB/s. One thread read a log back with `read_frames`, 1 MiB at a
time and checksums verified, at 1,169 to 2,597 MB/s.

## Why not the others

- **Recycling** is the only clear win at 6 x 80 MB/s: 0.5 ms at p50 and about 1 ms at p99. It is not built. When
  payloads stay in the log there is nothing to recycle. It also leaves old payloads after the log's end, where
  recovery expects zeros (`log-recovery.md`), and a client can put a valid-looking future frame in a payload, so
  it needs a salted local checksum. Reconsider it for clusters that trim their segments in steady state.
- **io_uring** is within the noise, and would move the copy and the submission onto the core thread.
- **Buffered writes** are no faster, and would fill the page cache with log that is rarely read.
