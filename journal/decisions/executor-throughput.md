# The primary's core thread

One thread executes every transfer and, at first, also wrote every stream. At the peak it was the limit in three cases: without
payloads (target 1,000,000/s), with TLS, and with payloads on a fast disk. All figures are closed-loop transfers/s on six nodes.

They come from several 32-core AMD EPYC virtual machines, on which the same build differs by up to 50%. Compare only within a row.

## Without payloads

A transfer took about 1.45 us of that thread. A profile gave 40% to the ledger, 20% to the record and the tail, 18% to `sendmsg`,
and no single function more than 11%. Annotating the largest showed two causes: cache misses on lines that an I/O thread had
just touched, and store-forwarding stalls where small structs were passed between files.

| Change | Before | After |
|---|---|---|
| Four I/O threads instead of two (not kept) | 687,000 | 717,000 |
| Link-time optimization of everything, and `PREFETCHW` | 651,000 | 742,000 |
| The same for only the executor's files, plus a hint for each key's tail entry (kept) | 404,000, 452,000 | 530,000, 509,000 |
| Large writes on other threads (kept) | 535,000, 478,000, 540,000 | 568,000, 525,000, 560,000 |

- Hinting each request's key slots and key bytes cut `memcmp` from 5.3% to 1.9% of the samples. Its effect on the rate was below
  the noise. The hint for tail entries cut the lookup from 10.6% to 3.1%, but the hints themselves then took 11%, much of it
  probably in page walks under nested paging.
- Slim LTO objects in static libraries failed to link with mold 1.10. Fat objects link with it. Linking the tests with
  `-fno-lto` to skip the step failed with GNU ld 2.40, which reported each symbol twice, so they are optimized too.
- The filter over transfer ids (8913b58) takes work from the I/O threads, not from this one. It was not measured on a cluster.

That left 756,000 to 845,000/s, spread over a dozen functions. I concluded that the target needed a different executor, with
fixed-size account rows and no `Request` objects. That was wrong.

### Second pass

`ledger_benchmark` took 366 ns for a transfer with warm caches, so cache misses were not the whole cost. Samples by source line
showed the rest: a struct was written field by field and then copied with 16-byte loads, which wait for all earlier stores. The data
is on tmpfs here, so that the core thread is the limit. Pairs ran alternately.

| Change | Before | After | Measure |
|---|---|---|---|
| Hints ahead of appends to the frame and the tail; a tighter varint loop | 1,006, 1,035, 935 | 983, 990, 921 | ns of core thread, three nodes on 8 cores |
| `gnu::flatten` on the transfer and the commit, prefetched hashes for writes, tag matching without branches | 978, 1,011, 912 | 866, 832, 898 | The same; `ledger_benchmark` 366 to 224 ns |
| Changes and versions built in place; the reply gate keeps what a release needs | 1,049,000, 1,181,000 | 1,083,000, 1,336,000 | Transfers/s; `ledger_benchmark` 182 ns |
| I/O threads remember which keys are unapplied, and skip their lookup | 1,049,000, 1,181,000 | 1,101,000, 1,266,000 | Transfers/s |
| A write hint instead of a read hint for index buckets (not kept) | 1,357,000, 1,405,000, 1,363,000 | 1,387,000, 1,221,000, 1,280,000 | Transfers/s |

- The remembered keys showed no gain on 8 cores, and were dropped at first. On 32 cores, where threads probably share no cache, they did.
- The third and fifth rows did not copy a write's key. A caller whose `ReadSet` ended before the commit then left a dangling key, and a test
  hung. The copy is back, because the saving was not worth that contract.

Together, on tmpfs: 1,343,000, 1,492,000 and 1,512,000/s, against 846,000 and 898,000 an hour earlier.

### The limit is now the disk

With six replicas on one disk, the same build confirms 812,000 to 829,000/s against 728,000 to 829,000 before, with gaps of 60 to 130 ms.
The core thread is 25% idle. The log and the ingested files are about 1.4 GB/s at 1,000,000/s, on a disk that takes 1.7 to 2.0. The
apply thread is 70% busy, and waits for the disk for most of the rest, so the tail probably fills. The target is met on tmpfs and missed there.

Not pacing the write-back of an ingested file beyond 12 MiB gave 748,000 and 835,000/s against 778,000 and 803,000, and was not kept.

## With TLS

The first peak was 73,000/s against 177,000 without TLS. OpenSSL sent each 16 KiB record with its own system call.

| Change | Before | After |
|---|---|---|
| Collect 16 records and send them with one call | 73,000 | 99,000 and 107,000, each on another machine |
| Large writes on other threads, on tmpfs | 92,000, 85,000, 84,000 | 231,000, 232,000, 232,000 |
| The same change without TLS, on tmpfs | 184,000, 163,000, 152,000 | 239,000, 225,000, 248,000 |
| The same change without TLS, on a disk limited to about 1 GB/s | 84,000, 87,000, 84,000 | 79,000, 90,000, 84,000 |

Writes of at least 96 KiB go to a pool of three threads. Smaller ones stay on the core thread, because handing one over costs a
wake-up. At 40,000/s nearly all are smaller, so the commit path has no new hop. The threshold was not tuned. The cost is CPU: at its
new peak the primary uses 4.6 to 5.0 cores, and 6.5 to 6.7 with TLS. Moving the whole transport to a thread was rejected for the two
wake-ups that it would add to every commit. Kernel TLS is not in these machines' kernel.
