# Prepared writes: the batched executor

**Decision.** An I/O thread turns each transfer, reservation and settlement into a row of a contiguous batch. The core thread books the row, writes the position into it, and never touches the `Request`.
Every outcome but success falls back to the whole command, so the ledger's rules exist once, in `ledger/booking`.

Without payloads, six nodes now confirm 1,057,000 to 1,122,000 transfers/s instead of 755,000 to 789,000, and the whole core thread needs 0.9 µs for each.
With 2 KB payloads they confirm 376,000 to 402,000 instead of 309,000 to 358,000. **This work alone misses the target of 600,000/s**; [the limit](#what-remains) is now the work for each frame.

## Problem

The core thread needed [2.3 µs for a transfer](scatter-gather-frames.md#what-remains), half of it in the executor. It loaded about 20 cache lines that another core had written:
11 of the `Request`, 4 of key slots, and the keys and arguments. The ledger's new features had also raised `measure_execution` from about 300 to 430 ns.

## Invariants

1. If a prepared write succeeds, the whole command would have appended the same bytes and given the same reply. `PreparedWriteTest` runs random commands both ways and compares the logs.
2. Otherwise it has changed nothing. Retries, declines, expiries, stale prefetches, refusals and transfers from an account to itself all take the old path.
3. A row refers to the request's `ReadSet`, which only the old path replaces. So a request that leaves the queue, to wait for a stale or a sliced write, returns unprepared.
4. A settlement is prepared only from a reservation that is committed, and therefore immutable.
5. The result is in the row until `Request::adopt_result`. The core thread calls that itself before it answers `UNKNOWN`.
6. History and deadline rows enter the tail's index up to 32 rows late, but before their frame is finished, truncated or read by a transaction.

## Setting

Idle 32-core AMD EPYC machines (family 25, model 1), six nodes on tmpfs, 4 ms between the sites, 64 connections with 256 requests each, and every answer checked. Builds had link-time optimization, and ran alternately.
"Before" is d86af6ac. Later builds also contain that hour's changes to write admission and to the I/O threads' balance.
`measure_executor` in `ledger_benchmark` times the executor from its queue to the release of the reply, with another thread preparing the commands.

## Each change's own gain

| Change | Without | With | Measure |
|---|---|---|---|
| Accounts are decoded and encoded in place; key slots of 24 bytes instead of 80 | 336, 341 | 213, 235 | ns of `measure_execution`, on a busy machine. So the ledger's regression is gone on the old path too |
| Prepared writes | 972, 861, 870 | 689, 699, 751 | ns of `measure_executor`, in one build |
| The two together | 198, 350, 379 | 288, 330, 373 | Thousands/s with 2 KB: **no gain**. Release 0.3.0 had 131, 266 and 328. The first runs on a fresh machine suffer from the host's page faults |
| Word-wise varints, inline short copies and comparisons, vector tag matching, hints in groups of 8 | 689, 699, 751 | 520, 500, 680 | ns of `measure_executor`; not separated. Groups of 4 and 16 were within 10% of 8 |
| Those, and late indexing: history on both accounts | 1,310, 1,459, 1,445 | 876, 1,039, 1,177 | The same |
| Those, and no deletion history for deadline rows: a reservation or a settlement | 953, 983, 1,035 | 586, 604, 619 | The same |
| All, without payloads | 783, 789, 755 | 1,122, 1,069, 1,057 | Thousands/s. The core thread is saturated in both |
| All, with 2 KB | 309, 352, 358 | 402, 383, 376 | Thousands/s. Steal was 4.7% in the first run without, and at most 1.1% otherwise |

## Wrong guesses and failures

- **I took the executor to be bound by cache misses.** Removing two thirds of them gained a fifth. Callgrind then counted about 4,000 instructions for a prepared transfer, even after the tuning: 1,850 in the booking, 1,300 in the commit and 500 in the frame's checksum.
  I had estimated 2,000. No source line has more than 70.
- **GCC deleted the cache hints.** Once `Transaction::hint_keys` was no longer inlined, link-time optimization found it free of side effects and removed its calls, which cost 200 to 400 ns. `prefetch_line` now contains an empty `asm volatile`.
- **Frames of 1 MiB** instead of 256 KiB gave 268,000, 346,000 and 333,000/s against 288,000, 330,000 and 373,000. The core thread was 69 to 81% busy instead of 70 to 89%, so something else bound those runs.

| Option that was not built | Reason |
|---|---|
| A second executor on fixed-size rows | It would need its own copy of the rules, and a conversion to the stored values that costs what it saves |
| Rows inside the `Request` | Each would be on another page, and a hint that misses the TLB stalls for about 150 ns under nested paging |
| Remembering a key's index slot between its read and its write | About 100 instructions, and a concurrent eviction can give that slot to another key |
| One reply gate entry for each frame | Holding and releasing a reply take 40 to 50 ns together |
| Indexing the tail on another thread | The next transfer must find the id and the balances |

## What remains

With payloads the core thread still takes 2.3 µs for a transfer, at 90% utilization. A frame then holds 128 transfers instead of 2,000, and the kernel's work for it (wake-ups, inline sends and acknowledgements) is 0.8 to 1.1 µs of that.
The executor takes 1.0 µs there, twice its time in the benchmark, probably because those system calls empty its caches. The I/O threads need 7.3 µs.

Rewriting only the balance of an encoded account would save an estimated 250 more instructions.

## The ledger's figures

One run each, on the second machine.

| Target | Measured | Verdict |
|---|---|---|
| Reserve and settle cost at most 2.5 plain transfers | 219,000 payments/s, against 376,000 to 402,000 transfers/s: 1.7 to 1.8. The earlier 2.6 to 3.0 had a quarter of the window, which probably limited two round trips | Met by the peak. The executor alone needs 1.8 to 2.4 |
| History costs at most 30% | 260,000/s, 31 to 35% less, with 5% steal. The apply threads were 90% busy | Missed |
| A page of 1,000 entries takes under 10 ms | A median of 2.5 ms and a maximum of 8.2. With the read barrier and recent entries, 7.1 and 22.9 | Missed by the slowest recent page |
| A million expiries delay no transfer by more than 1 ms | The worst second's p99 rose from 6.9 to 10.5 ms, and its median from 4.8 to 5.9. The benchmark compares the worst of 4 seconds with the worst of 26 | Missed. |

## With the work on replication and the store

A later build added those changes, and cache hints for each batch of expiries. Its machine lost 15 to 28% to steal at this build's peak and 5 to 6% at that of 0.3.0, so the rates understate it.

| Case | Result |
|---|---|
| Peak with 2 KB, in thousands/s | 322, 279 and 377, against 219, 194 and 212 for 0.3.0. The core thread was 59 to 69% busy, or 1.8 to 2.1 µs for a transfer, and no longer the limit. The I/O threads used 2.7 to 3.3 cores |
| Reserve and settle; history | 224,000 and 253,000/s, one run each. The plain peak varied too much for a ratio |
| A million expiries, one run | They took 8.1 s instead of 24.9. The worst second's p99 rose from 6.0 to 7.6 ms, and its median from 4.6 to 4.85: still a miss. The hints' share of the gain is not separated from the store's |
