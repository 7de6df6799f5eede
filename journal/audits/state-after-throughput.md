# The state of 0.4.0 after the work on throughput and the archive

[The previous state](state-after-silent-failures.md) followed the work on silent failures. [The results](../measurements/results-throughput.md) have the measured figures beside their targets.
The three branches that it lists were lost before they were merged, so the store, the site's return and the archive were built again from their designs.

## What is built

| Subject | State | Independent test |
|---|---|---|
| Throughput | [Prepared transfers](../decisions/batched-executor.md), [batched replication and unstaged writes](../decisions/batched-replication.md), [burst credit and stable I/O threads](../decisions/io-thread-costs.md), [compression](../decisions/payload-compression.md) | The executor and compression: [yes](store-and-site-return.md). Unstaged writes were read, not tried. Batched sends and admission: only the existing suites |
| Store | [Checkpoints merged in memory, and partitions that are written once](../decisions/store-partitions.md) | [Yes](store-and-site-return.md) |
| Archive | [A site's return](../decisions/site-return.md), [upload, trimming and reads](../decisions/archive.md), [restore to a time](../decisions/restore-to-a-time.md), and archive faults in the black box | [Yes](archive.md), at up to 90 MB and 2,000 transfers/s |
| Operations | [Feature levels and the handover on SIGTERM](../decisions/feature-levels.md); [host checks, spellings and `host-files`](../decisions/host-maintenance.md); runbooks for a drill and a bad batch | [Yes](operations.md) |

## Not built

- `id_retention`, with its run of 1.5 billion ids. The partition format allows it.
- The run of 3 TB. It needs a payload kind in `bench` that compresses a hundredfold, and a script.
- Golden-byte tests of the formats, which should follow the last change of a format.
- The manual's rewrite for incidents, `docs/known-issues.md`, and the trial by a new reader.
- Any run of this code on separate machines, on Intel, or with 100 and 500 million accounts.

## What is open, in order

1. **No restore after `archive skip`** of a damaged payload; see [the bug](../bugs/skipped-frame-blocks-checkpoints.md). A manifest must be able to list lost payloads. The same command would serve a backfill whose last copy is gone.
2. **[Five regressions](../measurements/results-throughput.md#regressions).** The stalls of large `SET`s [are fixed](../decisions/large-values.md#stalls-at-checkpoints), and their rate is a tenth below 0.3.0's.
   `AFTER` reads on a new cluster see disconnects, without a known cause, and a backup takes a sixth longer. The silent primary's gap is now just above its target of 400 ms, and a light load costs about 1.5 more cores than in 0.3.0, nearly all on the primary.
   The new primary serves as early as before; the extra 40 ms lie between that and its first confirmation. The suspects are burst credit and batched sends, and for the cores, I/O threads that now stay in use for longer.
3. **The peak.** The core thread is no longer the limit: without payloads, six nodes confirm over a million transfers/s. With 2 KB, the I/O threads need 7 to 9 µs a transfer, and each standby 5 µs, of which tmpfs is a quarter.
   With frames of 1 MiB a standby fell 1 GiB behind at the peak, and once by 667 MiB with the default. The cause is unknown.
4. **TLS on 10,000 connections.** Half of the write threads' time is the kernel's TCP, and a quarter OpenSSL. [A record layer of our own](../decisions/tls-records.md) helped and was removed. Between peers, a read on the core thread still waits for a concurrent write's encryption.
5. **Many accounts.** Merges still cost each replica 4 to 5.5 µs a transfer. `kResidentAccountMerges` is untuned. At 100,000/s, the p99 spiked to 33 ms in second 16, probably at the first checkpoint.
6. **Overload** with 32 requests in flight on each connection confirmed 63 to 81% of the peak, against 90%, on a noisy host and without a control run.
7. **The ledger's figures,** from one run each: history costs 31 to 35% of the higher peak (30%); a million expiries add 1.7 ms to p99 (1 ms); the slowest page of recent history took 23 ms (10).
8. **The archive's limits:** a stale copy of a location keeps its id and counts as complete until `archive verify` runs; a damaged local segment is not repaired from the archive; checkpoints upload without a rate limit; a hung directory blocks a node's shutdown; Amazon's S3 is untested.
9. **While the primary lacks an old payload,** a gateway holds `TRANSFER.RESOLVE`, `RESERVATION.GET` and a read-only `EXEC` of it.
10. **Lines.** `consensus/`, `log/` and `node/` have about 26,700, against the 23,538 that they were meant to fall below.
11. The lead that could book twice [is closed](../decisions/store-partitions.md#checkpoint-ids).
12. The two [known hangs](../../README.md#known-issues), the gateway's cost, and the [leads](leads.md).
13. **CI** takes about 35 minutes, against 30. Under heavy CPU contention the monitors rightly replace a slow primary, which fails tests that assume `main1`; the test clusters cannot turn that off.
    A new node grows by 5 MB during its first 200 writes, for a reason that was not found.

## Seen once

- Two processes of different new clusters, a node and a gateway, ended without a log line within the same 2 s of a test run. Others were cleaning up their processes on that machine, whose process ids wrap at 32,768, so a stray signal is likely. That is not proved.
- Black-box seed 3301 failed `slow_primary` and `needless_switchover`, without a violation of data, at a load of up to 290. Its record was not kept.
- `verify` of a restored cluster with blob files took over 180 s for 280 MB on the same overloaded machine.

## What the work taught

- **Merge as you go.** Every step went to one integration branch within minutes, and nothing was lost this time.
- **Builds at the lowest priority starve** behind test clusters when the host takes half the CPU time: one took 15 minutes, against 3 to 4 at normal priority. Testers now use one shared binary.
- **Run the directed simulations before pushing a change of routing.** Thousands of random seeds passed while 17 directed cases and two unit tests failed, and two of those were real bugs.
- **Reading found more than faults did.** Independent readers found a backup that could not be restored, a filter that could hide an id, and a restore that would have downloaded the whole archive.
