# Catch-up: bandwidth and its cost to commits

A standby must close 20 GB at 400 MB/s or more without taking the live p99 above 10 ms, and as fast as the hardware allows
when commits wait for it. The final figures are in [the manual](../../docs/catch-up.md).

Unless a section says otherwise: one 32-core machine, 40,000 transfers/s, `benchmarks/catch_up`, the named nodes on the one disk
and the others in memory. "p99" is the median of the p99s of each second.

## First run at 20 GB

| Case | Result | Disk write / read, MB/s |
|---|---|---|
| `dr2` from `dr1`, both on the disk | The gap closed at 495 MB/s; p99 rose from 10.3 to 23.2 ms | 1,991 / 1,940 |
| `dr2` awaited, from `main1`, both on the disk | 745 MB/s, a stall of 27.7 s | 1,948 / 2,304 |
| Replay | 705 MB/s | 1,819 / 2,264 |

So the rates were met, and the work was the latency, and links on which one TCP flow is the limit.

## Reading ahead

The source read 1 MiB, sent it, and only then read again. It now reads up to 4 MiB while the previous batch is sent. On a machine
with a load average of 60 to 96 and a 2 GB gap, alternating runs gave 246, 212 and 310 MB/s before, and 250, 305 and 317 after.
That is within the noise. On a quieter machine, reads of 512 KiB reached 453 MB/s, and 1 MiB the paced 630.

## Several connections, only for a backlog

Between virtual machines one flow carried 56 to 197 MB/s, and four 110 to 314. A session had one bulk connection unless
`cross_site_connection_count` was raised, which [triples p99 under loss](link-packet-loss.md), and inside a site it always had one.
Every session now has `catch_up_connection_count` of them, and a bulk leaves the first only if it or the queue is 512 KiB or more.

The first version looked only at the size of the bulk. A live stream on a flow of 57 MB/s then stayed on one connection for ever,
32 MiB behind, because its frames were 256 KiB. Hence the queue.

An awaited copy across the 4 ms link, in alternating 4 s samples: 204, 195 and 186 MB/s with one connection, and 208, 248 and 278 with
four. The whole 20.6 GB took 65.9 s, at 312 MB/s; just before, the link had carried 196 MB/s in one flow and 314 in four.

## The latency: two wrong guesses, then `discard`

**Guess 1: the source's 4 MiB reads delay its flushes.** Single 5 s runs on a shared machine, with nothing being trimmed, seemed to agree:

| `dr2` in | Variant | MB/s | p50 / p99, ms |
|---|---|---|---|
| | No catch-up | | 5.2 / 8.4 |
| Memory | Reads of 4 MiB | 632 | 6.9 / 11.9 |
| Memory | Reads of 1 MiB | 630 | 6.1 / 7.7 |
| `dr1`'s disk | Reads of 4 MiB | 497, 591 | 9.3 / 16.6, 9.1 / 15.0 |
| `dr1`'s disk | Reads of 2 MiB | 498 | 10.1 / 17.0 |
| `dr1`'s disk | Reads of 1 MiB | 374 | 11.6 / 18.6 |
| `dr1`'s disk | Reads of 1 MiB, and a sync after each 512 KiB written | 361 | 5.9 / 8.1 |

A fixed small read loses the rate on a busy disk. The source reads whatever has been granted, so the fetcher now grants in steps of
512 KiB: reads are small while the disk keeps up, and grow when it does not. By itself, with a 5 GB gap on a quiet machine:

| | Before | After |
|---|---|---|
| p50 / p99 in ms, `dr1` on the disk | 5.74 / 14.6, 5.70 / 15.3 | 5.54 / 16.0, 5.56 / 14.8 |
| Both on the disk | 6.67 / 18.7 | 6.22 / 17.0 |

It was kept for the median, but p99 did not move.

**Guess 2: splitting each read and write into smaller system calls.** Pieces of 256 KiB to 1 MiB cut the rate to 305 to 354 MB/s and
left p99 at 15 to 20 ms. Dropped.

**The cause.** In the failover scenario, p99 during the same catch-up was 10.3 and 9.9 ms, not 15. The only difference on `dr1` is
that a dead member stops it from trimming. The source of a catch-up deletes about nine segments a second, and the file system is
mounted with `discard`. A probe that writes and syncs 48 KiB every 0.6 ms, while another process deletes nine 64 MiB files a second:

| Deletion | p50 / p99 of the sync, ms |
|---|---|
| None | 0.58 / 1.2 |
| Nine in a row, as the maintenance thread did | 0.60 / 20.4 |
| Evenly spaced | 0.53 / 8.8 |
| Truncated in steps of 4 MiB | 0.55 / 2.4 |
| Truncated in steps of 1 MiB | 0.59 / 1.5 |

`SpaceReclaimer` keeps a removed segment open and truncates it by 2 MiB every 2 ms. It never shortens a file that still has a name, and
frees everything at once when space is low. Recycling segments was not tried: recovery relies on unwritten space reading as zeros.

| p99 before and during the catch-up, ms | Without | With |
|---|---|---|
| `dr1` on the disk | 10.1, 16.0 and 9.3, 14.8 (5.8 GB) | 10.0, 10.1 (20.9 GB) |
| Both on the disk, 5.8 GB | 7.5, 17.0 | 9.7, 12.9 |

These are separate machines of one type, and other changes to the commit path landed in between. The catch-up now adds almost nothing on
a disk of the source's own; what remains is the p99 of a commit path that has only one remote standby.

## The awaited copy

With `dr2` in memory it ran at 1,118 MB/s, with the single thread of the link emulator and `dr2`'s core thread both polling. On the
source's own disk it ran at 631 MB/s, and at 422 with reads of 16 MiB, which use half the window. One read and one synced write are in
flight, where fio's limit has eight. More depth would need reads that do not start at a known frame boundary, and a larger window for
torn writes. Both were built later, as the next section describes.

## Pipelining the awaited copy: a small gain, and the wrong limit

The stall of 27.7 s was 1.5 times gap / bandwidth, and the guess was that one read and one write in flight caused that. No thread was busy,
which seemed to agree.

For more reads in flight, the source must know later frame boundaries. Stitching raw ranges together would have moved the checksums to the
core thread and repeated the log's parser, so `LogServer` remembers a boundary for each MiB that it appends instead. The largest write went
from 2 to 8 MiB, and shrinks near a segment's end, where it would otherwise leave 4 of 64 MiB unused on average. That widens the coarse
fallback of the [torn-write diagnosis](log-recovery.md), but not the marker's proof. A second write in flight would break the diagnosis,
and was [no faster](log-write-path.md).

An empty awaited node copying 2 to 3 GB without a load, source and target on one disk, variants alternating, MB/s:

| Reads in flight, largest write | 32 cores, a busy host | 32 cores | Three 8-core machines, mean of nine runs |
|---|---|---|---|
| 1, 2 MiB | 275, 280, 412 | 844, 585, 708 | 877 |
| 3, 2 MiB | 446, 385, 536 | 869, 595, 925 | 877 |
| 1, 8 MiB | 469, 608, 358 | 1,062, 1,080, 872 | 897 |
| 3, 8 MiB | 657, 747, 693 | 784, 1,082, 931 | 906 |
| fio's copy | 640 | 896 | 582 to 1,780 |

Doubling the window gave 651, 779 and 762 against 712, 641 and 779, and granting after every write 562, 675 and 676. Both were dropped.

At 21 GB the gain is within the noise. One binary with and without both changes, alternating: stalls of 43.3, 40.2 and 44.6 s with, and 53.8,
34.7 and 50.6 s without. Half an hour earlier the new code took 32.9, 35.8 and 37.7 s, and a single run of commit d2452ee between them
took 29.9 s. With 5.7 GB on a virtual machine, new against d2452ee was 8.2, 9.0 and 6.6 s against 9.0, 8.1 and 7.8. After a site loss
with 10.7 GB it was 27.9, 29.5 and 28.3 s against 33.1, 13.1 and 24.5. The changes stay for the short copies above, where the disk's
latency is the limit.

The guess was wrong for 20 GB. `iostat` shows the disk 95 to 99% busy, and after some seconds its rate falls to 300 to 500 MB/s while a read's
latency triples. fio's rate falls in the same way, probably because the host's write cache is full. The limit of about 1,150 MB/s came from
a 3 GB run that never reaches that state. The benchmark now measures a file of the gap's size: 472 to 729 MB/s. It does so after the
scenario, when the disk may be slower than during it, so the ratios of 0.74 to 1.25 are rough. Against the old limit they would be about 2.

## Rebuild

The receiver wrote each segment and then read it back to verify it, a third of the disk traffic. It now verifies frames as they arrive.
The copy ran at 415 MB/s before (6 GB, on a shared machine) and 431 after (21 GB, on a quiet one), so the gain is not established.

## Earlier figures that were not repeated

Before yielding and pipelining, one run each. With 16 nodes in 4 sites, in memory, at 20,000/s, a gap of 1.3 GB closed at 517 MB/s. Between
8-core virtual machines with a 20.6 GB gap, the awaited copy took 65.9 s at 312 MB/s, on a link that carried 206 to 314. An unawaited one
closed the gap at 158 MB/s, and raised p99 from 23 to 46 ms.

## Pacing had no feedback

In the last runs with source and target on one disk, the rate of a catch-up alternated between the paced 630 MB/s and about 250, in phases
of 10 to 20 s. The likely cause is the virtual disk, which a 3 GB run of fio does not show; that was not confirmed. The rebuild keeps six
requests of 2 MiB in flight regardless, and for some 20 s commits fell behind the load, with a p99 of 13 s. Between virtual machines,
a catch-up that filled the source's network had a worst second of 5.7 s. The heartbeat already carries the primary's end and commit LSNs,
so a standby could lower its rate while their difference is large. It needs a floor, or a closed-loop load would starve the catch-up.
That was [built later](catch-up-yielding.md), on another signal.

## Black-box runs

Four seeds ran the catch-up, rebuild and retention scenarios for 150 s each on a virtual machine. Three failed because a killed node could
not listen on its port again: that machine's ephemeral ports, 16384 to 32767, overlap the range that the check uses. In a network namespace
with Linux's default range, the same three seeds passed unchanged.

## All cases at 21 GB, and a suspected regression

Replay, failover and the empty node had run only at 3.7 to 5.7 GB on 8 cores, where the gap closed at 620 to 927, 300 to 452 and 408 to 507 MB/s.
At 21 GB on 32 cores without CPU steal, replay is slower (502, 662), and the others are not. The resumable rebuild cost no speed: one run each
copied 375 MB/s on 0a9325c and 414 on db07c93.

`peer` closed the gap at 530 MB/s with a p99 of 8.4 ms on db07c93. On 4f5de67, whose throttle [stops yielding to an overload](standby-lag.md), it had
297 MB/s and 159 ms, but at 18% steal. Six alternating runs each at 3.7 GB on two 8-core machines, with up to 10% steal, showed no difference:

| Commit | The gap closes at, MB/s | p99, ms |
|---|---|---|
| db07c93 | 325, 152, 161, 139, 163, 156 | 11.1, 20.4, 19.5, 36.4, 16.1, 20.9 |
| d6aafba, with that throttle | 155, 149, 155, 230, 154, 177 | 21.2, 19.7, 21.0, 14.5, 23.5, 17.8 |

Ten of the twelve outlasted their load. e865370 then had 471 MB/s and 9.0 ms without steal. Whether the throttle added to the 159 ms is unknown.

## Every run before the replication engine

| 120,000 transfers/s for 20 s; `dr2` takes 150 MB/s; then `dr1` dies | On (default) | Off |
|---|---|---|
| Largest lag of `dr2` | 161, 165 MB | 1,883, 1,864 MB |
| Stall; the target is under 5 s | 0.94, 0.96 s | 12.8, 12.7 s |
| Confirmed/s in the burst | 75,800, 76,700 | 120,000, 119,900 |
| p99 in the burst | 5.4, 4.9 s | 30, 9 ms |
| CPU steal | 4%, 0% | 11%, 0% |

These are two runs of `burst` and `burst-unlimited` on the machine below, with all data in memory.

The runs below need `fio`, about 60 GB of disk and 80 GB in `/dev/shm`, and take one to four minutes each:

```sh
benchmarks/run-catch-up peer failover replay empty rebuild awaited site-loss burst burst-unlimited
```

The virtual machine has 32 AMD EPYC cores and one disk, and the emulated link a 4 ms round trip. The load is 40,000 transfers/s (82 MB/s)
and the gap 21 GB. The nodes that are not on the disk keep their data in memory, in place of disks of their own. Payloads expire after 10 s,
so that the log fits; `empty` and `rebuild` keep them, and have four nodes. No run had an unanswered request or a wrong answer. Where memory was sampled,
no node used over 1.3 GB.

Each cell lists every run of commit e865370. A run in parentheses is of the earlier db07c93. p99 is the median of the p99s of each second during the
catch-up. The targets are 400 MB/s, a p99 of 10 ms, and replay at five times the live rate.

| Case | On the disk | The gap closes at, MB/s | p99, ms | Worst second's p99, ms | CPU steal, % |
|---|---|---|---|---|---|
| `peer`: `dr2` returns | `dr1` | 389, 307, 471 | 10.8, 22.7, 9.0 | 43, 74, 63 | 14, 11, 0 |
| `failover`: the primary crashes meanwhile; no confirmation for 0.14 to 0.19 s | `dr1` | 356, 522 (509) | 14.1, 8.1 (7.8) | 186, 184 (212) | 5, 1 (0) |
| `replay`: `dr2` acknowledges at `replayed`, and replays 5.8 to 9.1 times the live rate | `dr2` | 400, 662 (502) | 21.2, 6.1 (6.4) | 75, 7 (8) | 11, 0 (0) |
| `empty`: an empty node copies the log | `dr2` | 289, 504 (427) | 25.6, 6.2 (10.1) | 76, 7 (13) | 6, 0 (0) |
| `rebuild`: it copies a checkpoint, at 308, 409 (414) MB/s | `dr1`, `dr2` | 242, 327 (332) | 33.5, 12.0 (12.5) | 1,924, 76 (372) | 5, 0 (0) |

The runs with 5% steal or more outlasted their load, which flatters their rates. So did db07c93's `replay`.

In the next two cases, writes wait for `dr2`, and get `NOQUORUM` within 6 ms. The target for `awaited` is under 45 s and at most 1.2 times gap / limit.
The limit is the rate at which fio copies 20 GB on that disk just after the run.

| Case | On the disk | Stall, s | Limit, MB/s | Multiple of gap / limit | CPU steal, % |
|---|---|---|---|---|---|
| `awaited`: `dr1` dies as `dr2` returns | `main1`, `dr2` | 51.4, 39.6, 38.7 | 472, 560, 691 | 1.15, 1.06, 1.27 | 14, 3, 0 |
| `site-loss`: `main` is lost meanwhile, and `ANY 1 OF standbys` applies | `dr1`, `dr2` | 57.6 | Not measured | | 3 |
