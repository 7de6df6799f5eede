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

## Left as it is

A copy resumes by file, and each file uses one connection. Tiered compaction can make a table file very large, and a
crash then repeats all of it.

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
