# Rebuild, repair and backup as state machines

## The problem

A rebuild ran on up to 67 threads with blocking calls and the global file system, so the simulator had a model in its place: a timer, and
then a copy of the source's disk. Backup and repair had their own requests and their own choice of a source. Two audit findings were open
([promise-audit.md](../audits/promise-audit.md)): a rebuild kept a slow source (seed 9601), and an empty site needed the time of two copies (seed 9550).

## The design

| Question | Options | Choice |
|---|---|---|
| How do the two sides agree? | Calls to open, renew, list and close, or one repeated poll that states what is missing | The poll. It replaced five requests, and its loss or repetition needs no handling, because a request for a checkpoint has an id |
| What is a backup? | Its own copier, or a rebuild whose log has an end | The same copier. A backup thereby keeps its log when the source changes, which is 90% of its bytes, and survives a restart of the source |
| How are bytes fetched? | A fetcher of its own (`ca3b933`), or one `Receiver` of the engine for each file | The engine. The first duplicated its pacing and its choice of holders, and its chunks did not yield to the live log in the scheduler |
| How does a backup reach the engine? | Sessions for a guest, or subscriptions carried by RPCs | RPCs, in about 40 lines. Their data bypasses the node's scheduler, so only the rate limit protects commits, as before |
| What does a relay forward? | The growing prefix of each file, or complete files | Complete files. They are verified, and one is a small part of a real store |
| How do its followers survive the relay's restart? | A new checkpoint of the relay, or the old one | The relay links the copy's files into a checkpoint for each follower before it installs them. A new one would have another store id, and share no file |

## What the simulator found once it ran this code

| Finding | Fix |
|---|---|
| A suspect node offered no checkpoint. After a loss that left only suspects, and a trimmed log, a forced promotion never finished. `3b8567e` has the same refusal; the model ignored it | A suspect's store holds only committed changes, so it may supply a rebuild |
| The followers reported fewer remaining bytes than their relay for a moment, so the role moved, and two nodes crossed the link | Remaining bytes do not move the role among nodes that all need a checkpoint |
| When the role moved, a follower took a new checkpoint although the new relay had the same one | Every poll names the checkpoint, and the assigned holder takes over if it has it |
| The receiver chose the checkpoint's id. When it had asked two holders, both had that id, and it mixed the files of two stores (seed 7575 on `8dba8c2`) | The holder chooses the id |
| A poll of a dead relay waited for its timeout, which added 3 s while commits waited | A request to a disconnected peer fails at the next tick |

A model-labelled review found a hazard of reading from several holders: a node whose committed log conflicts with the record keeps its history
id, so it could have supplied void log. A node now serves nothing unless it is registered and has no such conflict.

## An empty site

Three nodes of `dr` return empty, with 1.04 GB to copy each. The two builds alternated on a busy machine, so the rate limit was set low enough to
be the bottleneck. Seed 9550 itself was not repeated.

```sh
python3 -m benchmarks.catch_up site-rebuild --dir /dev/shm --fill-rate 100000 --limit-gb 0 --gap-gb 0.7 \
  --up "--sites main=2,dr=3 --set replication.catch_up_rate=80MB --set storage.segment_bytes=16MiB \
  --set storage.min_log_bytes=0B --rule 'ANY 1 OF standbys'"
```

| Build | The relay has rejoined after, s | All three, s |
|---|---|---|
| `3b8567e` | 13.6, 13.4, 13.4 | 27.0, 26.8, 26.6 |
| `dec6595` | 14.4, 13.6, 13.7 | 15.1, 14.2, 14.2 |

## The 21 GB gap

`benchmarks/run-catch-up peer awaited rebuild peer peer` on `9b58283`, with 32 idle cores and no steal. No run had an error or a wrong answer.
`3b8567e` did not run beside it, so these show no gain or loss.

| Case | Seconds | The gap closes at, MB/s | p99 before, ms | p99 during, ms | Worst second's p99, ms |
|---|---|---|---|---|---|
| `peer` | 39.4, 39.3, 39.2 | 535, 537, 538 | 7.0, 17.2, 16.7 | 11.1, 11.5, 11.3 | 28, 23, 15 |
| `awaited`; fio then copied 851 MB/s | 39.3 | 538 | 6.0 | Refused | |
| `rebuild` | 65.3 | 327 | 8.6 | 12.8 | 148 |

Both misses are open. `peer` ran at `catch_up_rate` throughout, so the throttle, which watches the median, never yielded; a third of that rate
is above the target and could be traded for p99. `awaited` took as long as two of the three [earlier runs](catch-up.md), whose limits were measured
at 560 and 691 MB/s. Whether the disk or the transfer limits it was not established.

## Size

The result is not smaller. These directories grew by about 900 lines, of which the checks in [complete-copies.md](complete-copies.md) are a part.
The threads and the chunk requests went, but forwarding and the replacement of a slow source came, and a state machine is longer than a
blocking loop.

## Backups as guests

`c4088e8` reverses the choice of RPCs above. A node lists eight peers without an address, and the administrator's credentials open a session as a free one.
A backup's reads thereby pass the node's sender and scheduler in the lowest class. The requests `read` and `damage`, their adapter, the pool of 24 blocking
connections for each source, and two token buckets went: 97 lines fewer in `src/`. Its speed was not measured, and the throttle still does not lower a backup's rate.

| Lines of C++ | `3b8567e` | `5dd7458` |
|---|---|---|
| Checkpoint copies and repair, without the backup command | 2,489 | About 2,900 |
| Fetching and serving log, source selection, throttle | 1,114 | About 1,600 |

The source selector stays because the engine elects no relay, and the throttle because the scheduler sees no disk. `Standby::avoid_assigned_source`,
the timeouts in `mirror.cpp` and `HolderSet` each replace a checkpoint's stalled source, and could become one.

`slow_source_test.cpp` gives each kind of copy a first source of 100 KB/s. The repair failed it: with only 256 KiB in flight, its holder never looked
saturated. The estimate now includes the next request. By the same arithmetic, a repair still gives some work to a holder above 640 KB/s.

## Black-box seeds

Seed 264 passed once, with its [unchanged command](../audits/promise-audit.md#random-faults), on a working tree shortly before `c4088e8`. The run took about 95 s,
and the longest promised gap was 13.2 s, for the failover on the 10 Mbit/s link. No change was aimed at it, so why it had timed out is not established.

Seed 9550 takes 30 minutes and was not repeated. In its place, `main` was wiped with a store of 5.5 GB under 40,000 transfers/s, and rejoined in 20.7 s
against the limit of 90 (one run on `9b29ae0`; 6% steal, p99 37 ms, no error). Unlike the seed, this has no other faults, no ext4 images and default acknowledgement levels.

```sh
python3 -m benchmarks.catch_up site-rejoin --dir /dev/shm --disk-dir /var/tmp --disk-nodes dr1 main2 main3 \
  --fill-rate 500000 --limit-gb 0 --gap-gb 4.5 --seconds 90 --up "--tls --set storage.min_log_bytes=512MiB"
```
