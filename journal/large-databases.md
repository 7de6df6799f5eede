# What grows with the database

## Problem

Restart time, failover time and memory must not grow up to 3 TB, which no machine here holds. So each thing that can grow
was made large by itself: accounts ([cold-reads.md](cold-reads.md)), the ids for each byte of memory
([transfer-id-lookup.md](transfer-id-lookup.md)), the ids on one disk, and the number of segments.
[docs/capacity.md](../docs/capacity.md) has the figures.

## Segments

The guess was that 45,000 files would slow the start or exhaust descriptors. They did neither. Opening the log lists the
directory and reads no old segment, the open segments are capped, and the scrubber finds each next segment in a map. With
54,900 segments a restart took 3.4 s against 3.1 s with 5,300. Trimming visits every segment once a second; on an idle node
with 55,000, no thread but the core thread used over 0.2% of a core. Nothing was changed, except that `segment_bytes` may
now be 64 KiB, so that the run can be repeated.

The first attempt filled the log in a closed loop and got only 12,800 segments from 8,000,000 transfers, because one write
is never split between segments. A fixed low rate gives segments of the configured size.

## A merge that does not fit

Three nodes, each with 24 GB of disk, were filled with ids at about 550,000/s. At 200,000,000 ids (16 GB) the cluster stopped
taking writes, and was still stopped over 10 minutes later. A merge of the large runs needed more than the free 8 GB. It filled
the disk, so the node refused log; it failed and freed the space; and it started again, 54 times on the primary. Replicas
hold the same data, so all had the same merge due. The documentation asked for that much free space, but a merge is optional
and should not stop a node.

| Option | Verdict |
|---|---|
| RocksDB's own check of free space | It applies only while a "no space" error is recorded, so after the disk has filled |
| `SetMaxAllowedSpaceUsage` alone | A flush that reaches the limit fails too |
| Leveled compaction, whose merges are small | Nearly twice the background CPU time ([rocksdb-tuning.md](rocksdb-tuning.md)) |
| That limit, updated every second from the free space, with the same large offset added to it and to each compaction's need (chosen) | Only compactions are refused |

The update has its own thread: a write can wait for a compaction, so a limit that only writes update could stay too low after
space returns.

Restarted on the same disks with the change, the nodes deferred that merge and kept 8 GB free. Merges of new transfer runs
are chosen first, so they continue. A deferred merge of all accounts is chosen before the smaller ones, so it stops writes
once 48 runs wait.

## Ids

From 20,000,000 to 200,000,000 ids, a restart took 0.4 to 1.0 s at every size. The longest gap at a failover was 69 to 106 ms at
the smallest size and 163 to 230 ms at the largest, where a deferred merge had left more runs and the CPU steal was higher.
Two runs had gaps of 1.3 s. Their primary had restarted seconds before and had no id filter; when the test waited for the
filter, the gaps did not recur. Memory rose from 0.7 to 1.8 GiB as the caches filled.

Unexplained: three of six steady runs at 40,000/s paused for 50 to 430 ms about every 2 s. The guess was the benchmark's
eviction of the page cache, but one run paused without it and the next did not with it. The machines' first access to fresh
memory and the tunnel between them were not ruled out, and neither was the store. No run on one machine, with up to
40,000,000 ids, showed it.
