# Payloads off the primary's core thread

**Decision.** Frames stay contiguous. The core thread leaves a gap for each payload, and the frame's first readers fill it. Fast paths send whole frames.
The closed-loop peak rose from 258,000 to 278,000/s to between 303,000 and 339,000/s, and is 368,000 to 383,000/s with twice the generator's window.
**The targets of 600,000/s and 45,000/s for each core are missed:** the core thread is still the limit, and a core of the six nodes confirms 26,000/s.

## Setting

Two idle 32-core AMD EPYC machines (family 25, model 1), six nodes on tmpfs, 4 ms between the sites, 2 KB transfers, every answer checked, and none wrong.
Each run is 3 s after 1.5 s of warm-up, on a fresh cluster. One build on each machine had a switch for each change, so "before" is this tree without the changes, not 0.3.0.
Machine A lost at most 1.1 cores to steal. Machine B lost up to 12; its runs that lost more than 1.5 are left out unless marked. Rates are in thousands/s, and each figure is one run.
The generator's window is 64 requests on each of 64 connections; "deep" is 128. Nothing was measured on Intel.

## Problem

At 289,000/s the core thread was 93% busy. A profile gave these ns for each transfer:

| Part | Before | Deferred payloads | Also whole frames, and the trials marked * below |
|---|---|---|---|
| Copying the payload | 483 | 42 | 45 |
| Stalls in cache hints | 381 | 449 | 474 |
| `execute_transfer`; `commit` | 430; 257 | 428; 321 | 447; 279 |
| Waking other threads | 377 | 309 | 209 |
| Receiving acknowledgements | 247 | 218 | 79 |
| Inline sends and interrupts | 237 | 193 | 109 |
| All | 3,347 | 2,837 | 2,255 |

The copy was a seventh of the thread. I had guessed 1,400 ns, from the rate without payloads on another processor.

Nothing else bound the peak. On machine A these changed it by less than the noise: a second thread or larger buffers in the link emulator, eight I/O threads, and four sending threads.
The generator used 1.5 cores. Its default window costs about 8% at the new peak, since 4,096 requests at 400,000/s allow only 10 ms. A standby's core thread is about 60% busy.

## Deferred payloads

`FrameBuilder::defer_payload` records the gap, and shares the request's argument buffer. `SharedBytes::get_view` performs the copies (`base/deferred_copies`), so no reader can see a gap.
Under load those readers are the sending threads and the log writer, which wake up for the frame anyway; they share the work in groups of 16.
At light load the core thread sends the frame itself, and so copies as before. No thread is added, and no interface of the log or the transport changes.

- **Ownership.** A frame never refers to a request. It owns each argument buffer until the copy, so a timeout, a disconnect or a demotion may free the request at once.
- **Bound.** A flush completes a frame, so `max_uncommitted_bytes` bounds the payloads that are retained.
- **Exceptions.** The core thread still copies payloads below 256 bytes, and those of an `EXEC` with several commands. It also completes a frame that it sends itself:
  one below 40 KiB (4 KiB with TLS), any while it sends under 300 MB/s, and any that `replication.compression` compresses.

| Option | Outcome |
|---|---|
| Copy at the seal, on the core thread, with cache hints | 331 against 334 without, and 356 deferred (A, deep) |
| Scatter-gather chains, with payload slabs on the I/O threads | Not built. It would also save the 565 ns that the copy now costs the sending threads, which is 1.5% of the cluster's CPU, and nothing more on the core thread. It changes every consumer of a frame, and pins slabs for as long as frames are cached |
| No reference count: hold each request until its frame is complete | Not built. It saves about 50 ns, but every path that returns or destroys a request would have to complete frames first |

## Whole frames

This was the largest gain, and I had not expected it. Under load, queues in the processes look like congestion, so a path uses all 16 flows and divides each frame into chunks of 0.4 ms at its
measured rate. That rate lags by a second, and is shared among a site's standbys. Each chunk cost a wake-up and an acknowledgement, and each standby joined the frame again.
From 128 MiB/s on, a path no longer divides frames.

**It has a cost.** In the simulated network, with 340 MB/s on flows that are each capped at 500 Mbit/s, the p99 is 11.4 ms instead of 6.2. Loads up to 60,000 transfers/s are unaffected.
Telling a cap on each flow from a busy process would remove this trade-off; that is open.

## Each change's own gain

| Change | Without | With | Machine |
|---|---|---|---|
| `vzeroupper` after xxHash | | Not measured; an earlier trial on Intel gave 1.45 times | |
| Deferred payloads | 286, 289; deep 334, 370 | 315; deep 356, 405 | A. The last pair has the trials below |
| | 321 | 339, 303, 339 | B, with all other changes |
| Whole frames, at every rate, deep | 341, 348, 349; 48 to 52 µs of CPU | 403, 403; 42 and 45 µs | A. The second also has a larger link emulator |
| Both, with the threshold | 278, 258, 260 | 301, 298, 313 | B |
| Cache hints spread between requests, instead of a burst for each 16 | 301, 298, 313 | 339, 303, 339 | B |
| TLS writes from 4 KiB on are handed off under load, at 150,000/s offered | 95 confirmed | 148, at a p99 of 121 ms | B, with 3.3 and 4.5 cores of steal |
| A SHA-256 context for each thread, with two hints on the I/O threads that were not kept * | 393; 5.1 µs of their user time | 405 to 424; 4.4 to 4.5 µs | A, deep |

Deferring moves the copy, and spreads each frame over more caches. In the last pair on A, the cluster's CPU rose from 33 to 36 µs for each transfer.

At 40,000/s all changes together leave the latency as it was (B): medians of 4.86, 4.80 and 4.86 ms against 4.88, 4.68 and 4.86, and a p99 of 6.15, 6.36 and 6.50 against 6.57, 5.98 and 6.61.
With TLS, one pair gave a p99 of 6.5 ms without the hand-off of small writes and 7.6 with it, although the sending threads did no more work. Repeat that.

## Trials that were not kept

| Trial | Result (A, deep) |
|---|---|
| Frames of 512 KiB * | 405 to 424 with all trials, against 403 to 414 for whole frames of 256 KiB. One run with all but this gave 341, with 1.1 cores of steal |
| Handing off plain writes from 8 KiB on, and a fourth sending thread * | 405, against 424 without |
| Larger thread caches and slabs in jemalloc * | 405, against 411 without |
| `frame_interval` of 250 µs | 421 against 405; one run |
| Only one flow | 418 against 405 |
| A second thread and larger buffers in the link emulator * | No gain at the peak. The second thread lowers the median at 40,000/s by 0.2 ms, which is the emulator's own delay |

## What remains

- **Open loop.** With the larger emulator and whole frames at every rate, A held 300,000/s at a p99 of 10.8 and 11.2 ms, and 150,000/s at 9.7 and 12.4 ms.
  The committed code with the default emulator held 300,000/s on B at 34 and 49 ms, and with a second emulator thread at 192 ms. Machine, threshold and emulator are not separated yet.
- **The core thread** needs 2.3 µs, and 600,000/s allows 1.67. About 1.2 µs are in the executor, which loads requests, key slots and tail entries that other cores wrote.
  Next is a compact, contiguous batch of prepared transfers, so that the thread does not touch a `Request`; then one wake-up for a frame's three sends.
- **The I/O threads** need 6.4 µs: SHA-256 1.4, sockets 1.2, the payload's copy 0.4, and no other part above 0.3. Hashing two payloads at once might save 0.6 µs of the cluster's 39.
