# CPU on the commit path

At 3b8567e six nodes used 4.9 cores at 40,000 transfers/s, and confirmed 24,000/s for each core at the peak. The targets
were 2.5 cores and 50,000/s, with p50 4.5 ms and p99 5.0 ms on tmpfs, and 250,000/s at p99 10 ms.

All runs are on a 32-core AMD EPYC virtual machine, with 1,000 accounts, 64 connections and Poisson arrivals:
`benchmarks/measure.py --threads --dir /dev/shm/d "40k;;--rate 40000 --poisson"`. Cores are summed over the six nodes.
Unless stated, a run is 2 s after a warm-up of 1 to 1.5 s. Equal runs differed by up to 0.9 cores, because the cost of a
wake-up depends on the host.

## The floor

The machine has no cycle or cache-miss counters, so costs are CPU time. `transfer_floor_benchmark /dev/shm`, four runs
beside other load:

| Operation | Median (range), us | For each transfer | Sum, us |
|---|---|---|---|
| 2,037 bytes into a new tmpfs file | 1.57 (1.26 to 1.67) | 6 | 9.4 |
| The same through loopback TCP, both ends | 1.21 (1.18 to 1.34) | 5, and half of the client's | 6.7 |
| Receiving one request and sending its reply, with no wake-up | 5.3 (5.0 to 5.4) | 1 unless pipelined | 5.3 |
| A message that wakes a thread | 8.9 (7.9 to 21) | | |

- **At the peak** the kernel's copies alone are 16 us, and 50,000/s for each core allows 20. That leaves 4 us to parse,
  execute, replay five times and store six times; those take about 13. A disk with DMA has no file copy.
- **Cache misses, by count:** 32 lines for each of about 25 copies, which the hardware streams, and on each node about four
  dependent ones (the tail's bucket and entry, the record's start, the id filter). At 100 ns those are 2.4 us.
- **System calls:** two for each unpipelined transfer, and about 25 for each frame. One count gave 7 for each transfer.
- **At 40,000/s** the floor is 0.85 cores, plus the wake-ups. In a node, on an idle machine, one costs 24 to 30 us: half
  for the interrupt, which the waker pays, and half for going idle and returning.

The first profile agreed: 4.65 cores were 40 us for each transfer and 90,000 wake-ups a second. Copies of the payload in user
space were 5% of the samples at the peak, so I left them, and went after the wake-ups.

## Changes

One run each, in this order:

| Change | Cores | Remote standby | Wake-ups/s | p50, ms |
|---|---|---|---|---|
| Before | 4.65 | 0.90 | 90,000 | 4.57 |
| **Replay on the core thread**, up to 512 KiB | 4.00 | 0.71 | 68,000 | 4.60 |
| **Flush on a standby's core thread**, under 150 us | 3.38 | 0.43 | 45,000 | 4.61 |
| One client I/O thread, passes 150 us apart, local standbys sent to every 2 ms | 2.86 | 0.38 | 28,000 | 4.67 |
| The same, 250 us apart | 2.70 | 0.33 | 22,000 | 4.87 |

- I expected the inline flush to save 0.1 ms too. It did not, probably because frames that arrive meanwhile now wait.
- The last two rows trade latency for CPU, and latency ranks first, so they are not defaults; `clients.frame_interval` is
  the switch. One I/O thread batches by itself, and the thread count now follows the load. The longer
  send interval saved 0.04 cores on each local standby, and would delay `AFTER` there by up to 2 ms.
- With one I/O thread and no pacing, a 22 s run gave p50 4.50 ms and p99 4.98 ms. Its first four seconds had 5.2 to 5.7.
- A scheduler trace showed no wait for a core, but long turns of the critical threads while all six nodes preallocated
  their next segment together. Each now does so at a random point. Not measured alone.
- xxHash's AVX dispatch: parsing a transfer takes 205 to 218 ns instead of 408 to 531.
- Not kept: prefetching record starts in replay (0.32 and 0.34 us against 0.31 and 0.29), and the default time slice
  (3.46 cores, p99 8.6 ms, under 2% steal).

## io_uring against threads

1502830 submits the write with `RWF_DSYNC` from the core loop and completes it there; `SITELOG_FLUSH` selects the variant.
Alternating runs:

| Case | Flush | Cores | p99, ms |
|---|---|---|---|
| tmpfs | Thread | 4.20, 4.13, 4.17 | 6.3, 5.9, 5.6 |
| | io_uring | 4.32, 4.21, 4.20 | 7.1, 5.7, 60 |
| | **Inline if fast** | 3.53, 3.40 | 6.8, 5.6 |
| ext4, one disk | Thread | 3.68, 3.77, 3.99 | 24, 6.1, 8.4 |
| | io_uring | 2.96, 3.26, 3.22 | 8.8, 9.8, 11.0 |
| | **Inline if fast**, which here is the thread | 3.57, 3.83 | 5.7, 6.2 |
| tmpfs, all nodes on 2 cores | Thread | Saturated | 88, 188, 237 |
| | io_uring | Saturated | 248, 260, 108 |
| | **Inline if fast** | Saturated | 153, 140 |
| tmpfs, on 3 cores shared with other load | Thread | 2.10, 2.62, 2.03, 2.12 | 42, 34, 58, 77 |
| | io_uring | 2.31, 2.67, 2.07, 1.93 | 55, 39, 30, 119 |
| | **Inline if fast** | 2.53, 2.08, 2.07, 2.02 | 19, 42, 52, 82 |

A time limit cut off the third inline run of the first three cases.

On tmpfs io_uring hands each write to a kernel worker, which used as much CPU as the flush thread. On ext4 the nodes use
0.6 cores less, but the completion runs in kernel threads that this figure omits, and p99 was worse than in four of the five
runs with a thread. With the cores oversubscribed, no variant is distinguishable: threads that rarely sleep cost no wake-ups.
Container runtimes also block io_uring by default. So it was removed.

The inline flush has a risk: a disk that stalls would silence the node, which could then neither forward nor report the
stall. A backup thread therefore runs the core loop once a flush has taken 20 to 40 ms. The primary never flushes inline.

Serving the client sockets on the core loop too was not built. At 40,000/s the I/O thread is 66% busy and the core thread
41%, and the hand-offs are about 20 points of that, so one thread would be close to saturation at the headline rate.

## With the replication engine

Commit 9aa33ce on an idle machine, one run each, of 7 s in the first row and 2.5 s in the others. Every target is missed.

| Case | Confirmed/s | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| 40,000/s | 40,000 | 4.68 | 6.01 | 3.82 |
| The same with `frame_interval = "250us"` | 39,900 | 4.83 | 5.89 | 3.49 |
| 160,000/s | 159,000 | 4.85 | 7.62 | 8.2 |
| 250,000/s, under 2% steal | 248,000 | 87 | 242 | 14.4 |
| Closed loop | 322,000 | 12 | 24 | 14.4, or 22,400/s each |

In the three runs in which I looked, the primary sent one copy to `dr` over 16 flows to each node, although loopback is
unlimited. The forwarding adds a hop, and work on each standby. The write pool took another 0.3 cores at 40,000/s.

## One large write

The executor hinted all 262,143 keys of a request at once, which evicted each before its use. The transaction also regrew
a hash map of 16-byte slots each time. Now it hints 64 keys ahead, and uses 4-byte slots. Milliseconds from execution to
the sealed frame, `ledger_benchmark --benchmark_filter=large`, alternating beside other load. The figures before omit the
wasted hints.

| Write | Before | After |
|---|---|---|
| `DEL` of 262,143 absent keys | 9.8, 8.6, 14.6, 19.3, 34.9 | 7.8, 9.4, 8.3, 6.8, 7.7 |
| `DEL` of 262,143 present keys | 109, 110, 132, 119, 130 | 46, 51, 42, 49, 43 |
| 7,500 legs on 15,000 accounts | 3.3, 2.7, 4.0, 3.5, 6.2 | 2.7, 2.9, 2.0, 2.7, 2.7 |
