# Retention, expiry and rebuild on real processes

Rebuild, retention and expiry had run only in the simulator, which has neither RocksDB nor these threads. This is what
review and the first integration tests found.

| Finding | How it was found | Fix |
|---|---|---|
| The log is trimmed only up to the store's durable position, and RocksDB flushes only after 512 MiB. An idle or full node never freed expired payloads or old log | Review | Flush when that would free a segment and the durable position has not moved for 10 s, or 1 s when space is low. A fixed period would add small files under load |
| Expired blob files were never deleted | Test: a 24,606 KiB blob file was still there 27 s after its table file had gone | See below |
| A checkpoint pinned the log until the source was already refusing writes, and a failing receiver renewed the pin twice a second | Review | Release at twice `min_free_bytes`, and back off to 4 s |
| Chunk checksums covered only the network, so damage on the source's disk spread to rebuilt nodes | Review | The receiver verifies segments and table files, and tells the source. Verifying on the source would read a large file within one call's timeout |
| A file was reused by name and size, but a store that was rolled back reuses names | Review | Compare the modification time too |
| A checkpoint at the very start of a segment, with the one before it trimmed, did not show where its log ended | Review; no test reaches it | Include the empty segment |
| An interrupted copy stayed for ever if the node then caught up from the log, and a cancelled one was deleted on the core thread | Review | Rename it, and delete it on the maintenance thread |
| Trimming listed every segment ten times a second; 3 TB of payloads are about 45,000 segments | Review | Once a second, unless space is low |

## Blob files

The first guess was that the table file was still in level 0, which `DeleteFilesInRange` skips. A directory listing
showed that the table file was gone and only the blob file remained. The unit test had passed because it wrote a newer
payload: RocksDB 7.8 evidently drops old blob files only while some newer one is referenced. So a batch that advances
the expiry also writes a one-byte placeholder blob, if there is anything to free, and the idle flush makes it a file.

## A rebuild that never ended

In the [audit](../audits/promise-audit.md), a wiped node did not rejoin for 29 minutes while some node failed every 15 s. It began 44 copies. The
first design copied a whole checkpoint, with its log as files, and repeated that until a pass was small. It had three faults:

- Compaction replaced the store's files between passes, so a pass of 5 to 10 GB was followed by one nearly as large.
- A checkpoint ended with the source's process, and another source meant another copy of everything.
- It resumed by file, and a table file can be very large.

| Option | Verdict |
|---|---|
| One checkpoint, with the source pinning the log until the end | Not built. Two hours at 80 MB/s are 576 GB on a healthy node, unless payloads keep that log anyway |
| Durable checkpoints, and still several passes | Not built. Compaction still defeats the passes |
| Copy rows by key range, so that any peer can continue | Not built. Ranges from different positions need their own replay, and the receiver rewrites every table |
| Copy the store once from a durable checkpoint, and committed log by LSN from any peer meanwhile | Chosen (`88b7f41`). Logs are byte-identical and about 90% of the data, so losing the source repeats at most the other tenth |

Only a forced promotion voids committed log, so the cluster id and the last forced epoch identify a history, and a failover needs no
handling. A segment's name states its range, so the directory is the copy's whole state.

### What was wrong with it

| Finding | How it was found | Fix |
|---|---|---|
| The receiver kept asking a source that had returned empty, to reuse files that it no longer had | Review | It compares the store's id first |
| The log beyond the checkpoint could fill the receiver's disk | Review; a fault run then reached 17 GB, with 5 GB on each peer | At low space it takes a newer checkpoint |
| A receiver with a full disk repeated one read, which counted as progress, so the source never released its log | Review | Only a new highest offset counts |
| It copied all retained log, up to `max_log_bytes` that the peers kept only for this node | 37 s of a rebuild at a 200 ms round trip went into log that was then discarded | Only payload segments and `min_log_bytes`. The test's copy fell from 135 MB to under 8 MiB |
| It began with the oldest segment, which the peer trimmed before it arrived. Five passes failed in a row | The same run | Newest first, once the peer's oldest segment has changed |

The review found no way to a wrong answer or a lost write. `test_rebuild_safety.py` cuts the receiver's power after every rename of a
rebuild, and covers early reads and votes, void log on the source, damage and a full source. Four deliberate bugs each failed
their test: serving uncommitted log, an installation that does not resume, no verification, and clearing the suspicion early.

Two proposals were not built:

- **Wait until a freshly rebuilt source has applied its backlog.** One run took a checkpoint 1.6 GB behind its source's log. Unless payloads
  expire, those bytes must be copied either way.
- **Restart as soon as the store is complete, and stream the rest.** That overlaps the replay with the transfer, but if the gap then leaves
  the retention, the whole rebuild is repeated.

No design ends while the copy is slower than the log. The run that reached 17 GB got 27 to 50 MiB/s, as did two ordinary catch-ups from the
same source.

## The rebuild's rate

The first guess was the copier: a profile shows about 3 core-seconds for each GB on both sides together, 27% of it in `memmove` and
`memset`. But the rate followed the primary's `granted_catch_up_rate` in every run. The copy delays commits, because it shares the source's
disk and processors, and so it [yields](catch-up-yielding.md). The way to a higher rate is less delay for each byte.

With fio, an 80 KiB write and sync had a p99 of 0.4 to 0.7 ms on the two quieter of four machines. Beside a copy at 520 MB/s:

| The copy's requests | p99 of the write and sync, ms |
|---|---|
| 2 MiB | 6.2, 5.7, 4.0, 4.3 |
| 2 MiB, into preallocated files | 5.6, 6.8, 4.3, 4.9 |
| 512 KiB | 3.4, 3.2, 2.7, 2.4 |
| 128 KiB, into preallocated files | 1.2, 2.4, 1.9, 1.7 |

Preallocation was a wrong guess. Then a rebuild of 4.5 GB at 40,000 transfers/s, with four nodes on each 8-core machine, source and receiver on
one disk, and the sizes alternating. The figures are MB/s of log; `*` marks a run that outlasted its load, which flatters it.

| Machine | Live p99 before the rebuild, ms | 2 MiB | 256 KiB | 128 KiB |
|---|---|---|---|---|
| 1 | 9 to 15 | 294, 319 | 399, 433 | 357, 431 |
| 2 | 10 to 21 | 438, 268* | 436, 273* | 367, 373 |
| 3 | 13 to 20 | 329, 310 | 251*, 300 | 246*, 353 |
| 4 | 21 to 32 | 235*, 237* | 223*, 226* | 228*, 259* |

Small requests gained a third on machine 1, and as much on machine 2 in an earlier round (342 against 442). They gained nothing, or lost
up to a quarter, where the live load alone nearly saturated the processors. 256 KiB was kept. Chunks of 512 KiB on the wire gave 410 in that
earlier round, but would need four times the connections across the link.

Without yielding (`max_catch_up_delay = "60s"`), machines 1 to 4 copied 324*, 475, 415 and 362 MB/s, against 235*, 493, 263* and 287* with
it, and 243*, 489, 401 and 400 at `"3ms"`. Machine 1 had 14 to 18% CPU steal by then. Removing the copies in the RPC layer would save
an estimated quarter of a core, which is below this noise, so it was not built.

Finally `e865370` against `db07c93`, alternating on three new machines. The newer build also has a changed throttle.

| Machine | `db07c93`, MB/s | `e865370`, MB/s |
|---|---|---|
| 1 | 361, 466, 492 | 433, 504, 499 |
| 2 | 441, 340, 254* | 322, 535, 343 |
| 3 | 221*, 233*, 242* | 232*, 243*, 231* |

The newer build won seven of nine pairs, but the medians are 340 and 343, so this shows no gain beyond the noise.

Under crashes, the first three runs rejoined after 27, 47 and 18 s, but opened 2, 3 and 2
checkpoints where one was expected. Their source was the only other remote standby, so commits waited, and the timeout was about 1 s. That
gained nothing against an outage of 2 s, but the receiver cannot know an outage's length, and the timeout grows with what it would repeat.

## Thirty minutes: a leak, or a cache?

An earlier run at 20,000 transfers/s grew from 400 to 650 MB a node in 18 minutes. To tell a leak from a bounded cache, one standby of the
next run had `memory_bytes = "512MiB"`, so that it would reach its bound early.

Six nodes on separate virtual machines could not carry 40,000/s: their network gave 10,600 to 33,700/s. So the run had four nodes on two
8-core machines, with a relay, no added delay, `payload_retention = "10s"`, and `main2` and `dr2` in memory. Largest value in each period:

| Minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|
| Primary's memory at 2 GiB, MB | 486 | 585 | 774 | 896 | 982 | 1,047 | 1,222 | 1,318 | 1,422 | 1,776 |
| `main2`'s memory at 512 MiB, MB | 365 | 453 | 581 | 544 | 550 | 552 | 557 | 562 | 564 | 563 |
| Primary's log, MB | 1,343 | 1,276 | 1,343 | 1,276 | 1,276 | 1,343 | 1,276 | 1,276 | 1,343 | 1,276 |
| Median p99 of a second, ms | 13.7 | 13.3 | 66.8 | 66.5 | 33.6 | 34.1 | 13.3 | 26.2 | 34.7 | 17.3 |
| CPU steal on `dr`'s machine, % | 2 | 0 | 44 | 47 | 31 | 30 | 6 | 31 | 36 | 12 |

The small node is flat from minute 9, over 50 million more transfers, so the growth is the block cache and the id filter filling their share
of `memory_bytes`. The last step on the primary is the filter growing from 128 to 512 MiB. A leak in code that only a primary runs would not
show on `main2`, but the primary tracked the standby `dr1` (492 to 1,860 MB) throughout. Latency follows the steal and not the time.
All 72,000,000 transfers were confirmed without a retry, and `sitelog verify` found the replicas equal.
