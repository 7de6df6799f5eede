# 3 TB through three nodes

One run of `benchmarks/long_run.py` passed 3.03 TB of log through three nodes in 86 minutes, with all of it archived in two locations. It ended with a restore from the archive alone.
No answer was wrong. [Capacity](../../docs/capacity.md#3-tb-of-log) has the summary.

## What was run

- **Load.** 47.2 million transfers between 1,000 accounts, with UUIDv7 ids and payloads of 64,000 bytes. A payload repeats its id, so the archive holds the log 370 times smaller, at 175 bytes a transfer. The nodes' log was not compressed.
- **So this tests the log's size, and not the store's.** The store had 5.1 GB. The same log in transfers of 2,000 bytes has 1.5 billion rows and 180 GB of store.
- **Nodes.** Two in `main` and one in `dr`, with their data on tmpfs, `memory_bytes = "2GiB"`, `local_log_bytes = "256MiB"` and `frame_interval = "2ms"`. No delay was emulated between the sites. The archives were two directories on one disk.
- **Machine.** The nodes, etcd and the generator shared 12 cores of a virtual machine, whose other 20 ran builds and tests. The host's CPU steal varied from nothing to over 4 cores.
- **Build.** The first 0.31 TB used an earlier build. The measurements below and the rest of the run used 3681aa27 with the fixes of trimming and of the S3 client, without link-time optimization. Later changes of 0.4.0 were not in it.

## Results

The measurements ran at 4,000 transfers/s, which is 257 MB/s. Each is one sample.

| | At 10% (0.31 TB) | At 100% (3.01 TB) |
|---|---|---|
| CPU steal of the machine around that time, in cores | About 1 | 4 to 5 |
| p50 and p99 for 20 s | 3.0 and 10.3 ms | 22 and 119 ms |
| p50 and p99 during the rebuild's load | 3.1 and 24 ms | 8.0 and 37 ms |
| Log on a node | 2.8 to 3.0 GB | 2.3 to 3.7 GB |
| Store on a node, and its files | 0.53 GB, 190 | 5.1 GB, 1,370 |
| Each archive, and its files and directories | 0.85 GB, 22,000 | 8.2 GB, 212,000 |
| Longest gap when the primary is killed | 143 ms | 263 ms |
| The killed node is a healthy voter again | 1.5 s | 8.8 s |
| A wiped standby is a healthy voter with its recent log | 8.9 s | 23.3 s |
| One archive is missing for 8 s: its lag, and the time to catch up | 2.1 GB, 2.7 s | 2.1 GB, 3.2 s |
| `TRANSFER.GET` of a random old transfer: count, p50 and p99 | 1,459; 4.0 and 8.9 ms | 2,000; 6.6 and 20 ms |
| `LOG.POSITION` of a random time, then `LOG.READ`; mean | 28 ms | 59 ms |

Each sample has up to 1,000 transfers whose confirmations the script had recorded, and 1,000 that it found in the log at random times. It reads them from random nodes, and compares the amount, the position and every payload byte.
The generator also checked all balances and its own sample after each run of at most two minutes, except the few runs that were interrupted.

| Log so far, in TB | MB/s | Steal in cores | Resident GB of a node: median, highest | Its log in GB: median, highest | The three nodes' CPU seconds for each GB |
|---|---|---|---|---|---|
| 0.33 to 0.6 | 494 | 1.9 | 1.17, 1.42 | 3.3, 4.7 | 12.2 |
| 0.6 to 1.2 | 712 | 0.6 | 1.24, 1.39 | 3.8, 6.6 | 12.5 |
| 1.2 to 1.8 | 696 | 0.8 | 1.27, 1.39 | 4.2, 7.8 | 12.4 |
| 1.8 to 2.4 | 654 | 1.5 | 1.30, 1.46 | 3.6, 5.6 | 12.6 |
| 2.4 to 3.0 | 581 | 2.2 | 1.30, 1.44 | 3.3, 5.4 | 12.7 |

In this closed loop no request failed and no failover happened. The longest gap was 1.2 s. The script paused the generator for 4.4 s in all, because an archive lagged by over 4 GB.

### The end

| Step | Result |
|---|---|
| Stop and start the whole cluster | 1.5 s |
| Upload a checkpoint to both locations | 38 s |
| `sitelog verify` | 43 s; the replicas are equal |
| Wipe every node and etcd, and `restore` | 55 s, for the checkpoint and 3.6 GiB of log. Writable after 72 s |
| The restored state | The digest of `verify`, all 1,002 balances and a sample of 2,000 transfers are equal. 20,000 new transfers pass the generator's checks |

The script forced that checkpoint just before the end. With the default interval of 6 hours, the restore would have replayed all 3 TB.

### Latency at 100% is not explained

The latencies, the failover and the return of the killed node were all worse at 100%, when the machine was overloaded. To separate the log's age from that, the restored cluster then alternated with an empty one.
The load average had passed 120 by then, so this can rule out only a very large effect:

| Three runs each | 3 TB | Empty |
|---|---|---|
| p99 for 8 s, in ms | 337, 706, 889 | 1,079, 1,113, 257 |
| Longest gap of a failover, in ms | 1,104, 460, 483 | 800, 420, 661 |
| Return of the killed node, in s | 3.4, 3.5, 3.8 | 4.3, 2.7, 3.4 |

The better evidence against an effect of age is the CPU time for each GB, which rose by 4%, and the start of the rebuilt node, which opened its new store and log in 0.3 s. **A p99 at 3 TB on a quiet machine remains unmeasured.**

## What grows with the log

| Item | Growth | Bound |
|---|---|---|
| The store | 108 bytes a transfer, and one partition file for each 2.3 GB of log | None, because `id_retention` is not built |
| A rebuild, a checkpoint's upload, `verify` and a restore | With the store. The rebuild copied 5.1 GB of store and 5.3 GB of new log in 19 s | The same |
| Open store files | With the partitions; about 510 on a standby and 900 on the primary | 2,048 |
| Each ingestion's pass over the partitions' metadata, in `load_partition_index` | With the partitions. It was not visible at 1,400 | None |
| `LOG.POSITION` in the archive | It searches the objects, and took twice as long at 100%, on the busier machine | Not examined |

## A bug: trimming could not keep up

Above 750 MB/s, each node's log grew by about 100 MB/s although both archives held it, from 6 to 12 GB in a minute, and to 16 GB on the primary. On an idle cluster it then shrank by 760 MB/s.
`SpaceReclaimer` freed 2 MiB every 2 ms plus the time of the call, and held at most 1 GiB for each pass of a second. Only low disk space ended that pacing, and it also deletes the log that is kept for absent members. Release 0.3.0 has the same pacing.

Both sizes now grow with the log's rate, from 384 MiB/s on. After that, the log stayed below 7.8 GB at up to 817 MB/s. The effect of the larger steps on a disk with `discard` was not measured.

## Failed attempts

| Attempt | Result |
|---|---|
| Payloads of exactly 64 KiB, or pipelined requests | Above 64 KiB a connection moves to the low-priority thread for large requests, of which these nodes had one. It took about two thirds of a core at 400 MB/s. The run uses 64,000 bytes on 400 unpipelined connections |
| tmpfs with huge pages | No gain: preparing segments took 18 to 31% of the cores instead of 9% |
| The rule `ANY 1 OF remote` during the closed loop | The other standby fell more than `max_log_bytes` (4 GiB here) behind. Its rebuild was slower than the log, and made the primary keep 19 GB. The closed loop now waits for both standbys |
| Room for one checkpoint in each archive | The restored cluster uploads another, so the archives reached 37 GB instead of 27. The script now counts both |
