# Stalls of the commit path

**Decision:** a node keeps spare segments for about a second of log, at most six, and prepares them on up to three threads.
All flows read into one arena, and a background thread takes the page faults of that arena and of the frame buffers.

## The problem

At 120,000 transfers/s on tmpfs, single stalls of about 100 ms set p99. All runs here are on one 32-core AMD EPYC virtual machine:
a fresh default `sitelog cluster up`, then `sitelog bench --rate R --poisson --seconds S`, with no warm-up. Cores are summed over the six nodes.

`perf record -a -g -e cpu-clock -e sched:sched_switch -e sched:sched_waking` covered 3.7 s of a run with p99 527 ms. Its 44 longest
waits, of 42 to 213 ms, were flushes that waited for the only spare segment, or threads behind such a flush. All six nodes had them.

The guest returns free memory to its host, so the first touch of a page faults in the host too: 6.9 to 7.1 us a page, against 2.3 to 2.5 us for
memory that was just in use. `fallocate` on tmpfs touches every page, and took about 170 ms for 64 MiB. A segment lasts 270 ms at that rate, and
the jitter between replicas used up to half of it. The same run had 8,000 to 15,000 page faults a second on each standby's core thread, probably
because each of 16 flows from each peer had its own receive buffers.

So the stall depends on what used the memory in the seconds before, which is why equal runs differ so much.

## Changes

| Change | Reason |
|---|---|
| Several spares, prepared in parallel | One thread allocates about 370 MB/s of untouched memory, and 250,000/s are 500 MB/s |
| One receive arena, prefaulted, with huge pages | Using more flows touches no more memory. Small frames are copied out, and so are all frames while 32 buffers are retained, so that sparse live frames cannot pin unbounded memory |
| Plain writes go to the pool only above 300 MB/s, and a finished job wakes nobody | At 40,000/s the forwarding standby's pool used 0.18 cores, mostly for wake-ups |
| No prewritten zeros while flushes average under 0.1 ms | Such a flush waits for no metadata |

## Results

Three alternating rounds. The variants were temporary switches on fb84b82. CPU steal is in parentheses.

| 120,000/s for 4 s | p99, ms | Longest gap, ms |
|---|---|---|
| Before (89cf7cc) | 17.8 (4.8%), 39.2 (1.9%), 8.3 (0.9%) | 8, 20, 5 |
| After | **334** (4.3%), 9.7 (3.0%), 12.6 (1.1%) | 13, 5, 8 |
| After, with one spare | 15.7 (4.3%), 9.0 (1.9%), 8.5 (1.3%) | 6, 6, 6 |
| After, without prefaulting | 26.1 (11.4%), 19.3 (4.3%), 16.9 (0.9%) | 7, 7, 8 |

| 40,000/s for 3 s | Cores | p50, ms | p99, ms |
|---|---|---|---|
| Before | 3.48, 3.31, 3.36 | 4.57, 4.62, 4.63 | 6.07, 6.34, 5.75 |
| After | 3.01, 2.91, 3.33 | 4.55, 4.54, 4.60 | 5.74, 5.98, 6.57 |
| After, every large write on the pool | 3.67 (3.2%), 3.08, 3.41 | 5.00, 4.53, 4.74 | 9.52, 5.64, 8.17 |
| After, always prewriting | 3.36 (2.8%), 2.92, 2.92 | 4.86, 4.50, 4.54 | 9.62, 5.20, 5.90 |

- **These rounds show no gain from the spares.** The old build had no long stall in them either, probably because the memory had just been
  in use. The evidence for the spares is the trace alone. The comparison needs untouched memory before each run.
- Prefaulting has a lower p99 in two rounds of three. The pool's threshold saves 0.1 to 0.2 cores. Omitting the zeros gains nothing measurable.
- **The run with 334 ms is unexplained.** One second had that p99, with no gap above 13 ms, so only some connections waited. It was not traced.

Single runs of the new code, of 4 to 5 s:

| Load | Confirmed/s | p50, ms | p99, ms | Gap, ms | Cores | Steal |
|---|---|---|---|---|---|---|
| 120,000/s | 120,000 | 4.7 | 8.1 | 5 | 5.5 | 0.1% |
| The same on 10,000 unpipelined connections | 119,800 | 6.3 | 15.3 | 9 | 7.9 | 4.4% |
| 250,000/s, traced, untouched memory | 248,600 | 38 | 170 | 32 | 13.2 | 0.1% |
| Closed loop, profiled, untouched memory | 277,500 | 13 | 31 | 17 | 13.1 | 1.3% |
| The same on 89cf7cc, half an hour earlier, 3 s | 184,100 | 14 | 166 | 158 | 11.3 | 2.9% |
| Then on 3b8567e, not profiled | 215,600 | 16 | 102 | 133 | 11.1 | 1.8% |

In both old builds the preparing thread was 61 to 88% busy at the peak. So a peak on tmpfs partly measures the host's page faults.

## Open problems

- **At 250,000/s, threads wait for a core although half of the cores are idle.** The primary's threads together spent 1.9 s of each second
  runnable, up to 15 ms at a time, mostly behind the write pools, the link and the generator. None of that trace's listed long waits was for a spare.
  The kernel's [placement](thread-scheduling.md) is the suspect. Preparing segments took 5.0 of the 13.2 cores.
- `FrameAssembler` copies a frame that was cut into several chunks, into fresh memory.
- The core thread can start an inline flush while the flush thread is in a slow one, and then waits until its backup thread takes over.
- At 40,000/s, three quarters of the client I/O thread's time and two thirds of the core threads' are system calls. A reply costs 8 us,
  of which 5.5 are the client's receive path and wake-up, which loopback runs in the sender. Sending the second remote copy in batches might
  save 0.3 cores; it was not built.
- The pause of 26 to 49 ms on fresh machines did not occur in any of 14 runs at 40,000/s, on either build.
