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

The target is missed. What remains is spread over a dozen functions. Reaching it needs a different executor, with fixed-size
account rows that are updated in place and no `Request` object for each transfer. That was not built: the payload is the workload.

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
