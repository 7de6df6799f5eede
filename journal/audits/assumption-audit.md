# Audit of the assumptions about etcd, RocksDB, OpenSSL, Linux and Redis

A model-labelled review, by a reviewer who wrote none of the code. RocksDB and etcd were checked against their source
at the tags that Debian ships, 7.8.3 and 3.4.23. The most productive step was to read each project's later release
notes for fixes that those versions lack. The OpenSSL, Linux and Redis rows of that first pass rest on the
contracts as the reviewer remembered them. A [second pass](#second-pass-against-the-sources) opened their sources, and found
eight mismatches that memory had passed.

## Bugs

| Bug | Evidence | Fix |
|---|---|---|
| A scan skipped the rest of a level, and reported success, if a file failed at its first block. `ACCOUNT.SCAN` could omit accounts. The transfer id filter could omit ids, so a retry would pay twice | `MergingIterator::SkipNextDeleted` drops the status (upstream #11782). Both `DamagedScanTest`s failed | `ignore_range_deletions`, which avoids that code. Compaction does not use it in 7.8 |
| After a flush hit a full disk, the node often aborted, or never applied its log again. After an I/O error it never did | [Experiment](#write-errors-in-rocksdb); upstream #11872 | Turn RocksDB's recovery off, and reopen the store once its disk accepts writes |
| A failed sync in the store could leave a manifest that names a deleted file, which resets the node | The same experiment | It ends the process, as a failed sync of the log does |
| A repair could write void bytes over frames that a truncation had replaced and flushed meanwhile | `RepairNeverRestoresTruncatedFrames` failed. A stress version with 3,000 truncations had passed, so the test now holds the repair's write | The repair excludes truncation |
| etcd can answer a linearizable read with old data after a pause. A deposed primary could pass a read barrier, or a node could register below the current fence | `requestCurrentIndex` resends one request id (upstream #20418, fixed in 3.4.42). Not reproduced | [Those reads go through etcd's log](#stale-reads) |
| The history filled etcd's request limit, and then no failover could finish | Arithmetic: an entry with a configuration is about 500 bytes, and a link that flaps under `site_loss_rule` writes one each time | [An archive](#the-history) |
| A forward jump of the primary's wall clock expired payloads on every replica | Review; it was documented | Ages count the node's running time. The price is that its downtime delays expiry |
| Damage in a blob file spread to rebuilt nodes and backups, and nothing else reads an old one | Review | The receiver verifies it. RocksDB has no public reader, so a test flips each byte of a real file to pin the layout |
| Two restores of one backup, or a restore after `store rebuild`, reused epochs, so another cluster's positions were valid | Review | A random gap of up to 2,000,000 epochs. A gap from the clock would need a right clock |

## Write errors in RocksDB

A program wrote numbered batches to the real store, through both the memtables and ingestion, while `write` and
`fdatasync` failed. It then ended without closing the store, reopened it and compared every column family with the
stored position. It flushed far more often than a node does, so the rates overstate production's.

| Faults | With RocksDB's recovery | With reopening |
|---|---|---|
| One period of `ENOSPC`, up to 2.7 s | Of 45 runs, 24 aborted and 9 accepted no write for 15 s, with `ResumeImpl` waiting for a flush that nothing had scheduled | Of 87 runs, none |
| `ENOSPC` or `EIO` at random, every 10 ms | Of 799 runs, 31 aborted and 14 left a store that did not open | Of 180 runs, 3 failed the assertion in `RollbackMemtableFlush`, and every store opened. This excludes the intended exits after a failed sync |

No run left a store that opened with wrong contents, so the atomic flush and the atomic ingestion hold. A compaction
that finds no space is still left to RocksDB: replicas fill up together, and reopening would restart them all in a loop.

`FullDiskDeathTest` had passed with RocksDB's recovery. It required that the same open store resume, which is
the contract that RocksDB cannot keep. It now reopens and replays after a reported failure, as a node does, with the same
workload and comparisons; and the first write after that must succeed, where it used to retry without limit.

## Stale reads

Logging every read would cost etcd 12 syncs a second on an idle cluster. A stale read is harmless as the base of a
compare-and-swap, so only the reads for a barrier or a registration are logged. etcd logs a transaction that has a write
in either branch, so the read carries a deletion in a branch that never runs. A put would be refused at a full quota.

## The history

| Option | Objection |
|---|---|
| Drop old epochs | Positions, truncation, repair and catch-up from LSN 0 need each epoch's start for as long as its log or its positions exist |
| Compress the record in etcd | The expanded record would outgrow the 8 MiB limit of a peer message |
| Keep old epochs outside etcd | A second replicated structure for the one fact that everything else is checked against |
| Delta-encode old epochs, and share their primaries and configurations | Chosen |

The newest 128 KiB stay whole. An older epoch loses its claim id, the milliseconds of its time and, unless it was forced,
its cause. A test fits 75,000 epochs of a flapping cluster at the peak load. The record is still not bounded. With
every epoch but the last archived, 2,000 simulator seeds and the backup, audit and history tests passed in a single run.

### At the limit

The second pass wrote long histories into a local cluster's etcd. One run each, five clusters at once on a shared machine:

| Record | Epochs | etcd's request limit | `switchover` command | Failover after SIGKILL | Idle CPU of a monitor |
|---|---|---|---|---|---|
| 700 KiB | 72,000 | 1.5 MiB, the default | 0.40 to 0.47 s | 0.37 s | 6% |
| 766 KiB | 78,000 | The default | 0.41 to 0.47 s | 0.34 s | 7% |
| 770 KiB | 79,000 | The default | "the recovery made no progress: " | None | 24%, and etcd 101% |
| 3,000 KiB | 307,000 | 10 MiB | 1.5 to 1.9 s | 1.8 s | 27% |
| 4,900 KiB | 502,000 | 10 MiB | 3.2 to 4.0 s | 3.2 s | 40% |

`python3 -m tests.benchmarks.long_history EPOCH_COUNT` repeats the switchovers. On e865370 and 8 cores they took 0.47, 0.55 and 0.46 s at
75,000 epochs, and 4.03, 3.53 and 3.47 s at 500,000.

So the way out works, but nothing led to it. Up to the limit, `status` said "Failover: available"; beyond it, only
"recovery is in progress". And a claim is smaller than an activation, so a switchover could fence a healthy primary that
no epoch could then replace. Now `status`, `doctor` and an alert warn at half. At 750 KiB, online changes are refused while
automatic recoveries still have 17 KiB. `etcd.max_request_bytes` exists because the warning must end once the limit is
raised. Comparing only the revision would double the capacity, but would give up the defence against a restored etcd.

## Assumptions that hold

| Assumption | Checked against |
|---|---|
| etcd's database stays small | The active monitor compacts it, so the deployment guide needs no flag |
| A 750 KiB record can be replaced; compactions and leases work through the gateway | Tests on a real etcd |
| A read of `kPersistedTier` skips the memtables | `has_unpersisted_data_` is set by the first write without a WAL, and never cleared |
| A manual atomic flush omits no column family (upstream #11148) | The store's mutex excludes writes |
| An ingested file cannot hide behind older data under universal compaction (fixed in 9.0) | With a snapshot held, `AssignLevelAndSeqnoForIngestedFile` chooses level 0 and a new sequence number |
| Duplicate keys in a `MultiGet` are safe (upstream #12295) | It needs one duplicate to fail, and then the whole result is discarded |
| A segment is trimmed only after the store has durably released its payloads | The position is read before the ranges, and a checkpoint pins the log first |
| A short write is continued or fails the flush; a new name is durable before anything depends on it; a failed sync is never retried | `log/posix_file_system.cpp` and its callers |
| A repeated `SSL_write` has the same bytes; the error queue is cleared before each call; `SIGPIPE` is ignored | `net/stream.cpp`, `cli/main.cpp` |
| `MULTI`, `HELLO`, `ROLE` and Sentinel replies and events have Redis's shapes | The code, and the tests with four stock clients |

One more assumption was false but costs only time: in 7.8, `MultiGet` reads data blocks from disk even with
`kBlockCacheTier`.

## Second pass: against the sources

| Interface | What was read |
|---|---|
| OpenSSL | Tag 3.0.19 (Debian ships 3.0.22): the pages of `SSL_get_error`, `SSL_write` and `SSL_pending`; the record layer's read, write and alert functions, `SSL_get_error`, the buffer BIO and `check_cert` |
| cpp-httplib 0.11.4 | Its TLS client. Debian builds it with `poll`, so descriptors above 1,024 work |
| Linux | The pages of `fsync`, `open`, `write`, `fallocate`, `rename`, `statx` and `fcntl`; ext4's `ext4_should_use_dio` |
| Redis | `multi.c`, `rejectCommand` and Sentinel's address query in 7.2.5; the Sentinel code of Jedis, go-redis and Lettuce, go-redis's retry rules and Lettuce's handshake. Those three clients were not run |

| Mismatch | Effect | Fix and test |
|---|---|---|
| OpenSSL reports a fatal error once, and forbids further calls. `Stream` dropped one that followed data in the same read | A damaged record looked like a clean end, or the connection lingered | The error is kept. `ReportsDamagedRecordThatFollowsData` failed before |
| `SSL_has_pending` does not announce a consumed close_notify | A client's half-close after its last request went unnoticed | `ReportsCloseNotifyThatFollowsData...` failed before |
| Nothing sent close_notify | OpenSSL 3 clients see an orderly close as a truncation | `ShutdownIsNoTruncationForTheClient` failed before |
| ext4 with `data=journal` ignores `O_DIRECT` without an error, and a failed sync is reported only once | The restarted node could acknowledge log that only the page cache held. Not reproduced: that needs a failing device | A direct open drops the cached pages. `DirectOpenDropsCachedPages` |
| `fallocate` may fail with `EOPNOTSUPP` | No second segment could be created | It extends the file instead. `AllocatesWithoutFallocate` injects that with seccomp |
| Syncing a directory needs read permission | A node did not start under a parent of mode 0711 | `AcceptsExistingDirectoryInUnreadableParent` |
| A renamed certificate or key was called durable without a directory sync | A power loss could undo `sitelog certificates` | Synced; no test |
| Redis Sentinel always names a primary, and Jedis relies on it: it asks once and then only listens | After a null and the return of the same primary, it could keep an older address for ever | That connection gets `+switch-master`. `AnnouncesThePrimaryOnce...` |

For Jedis, announcing every return of a primary to everyone would be simpler, but ioredis reconnects and resends on each
such event, which can apply an `INCRBY` twice.

A seeded program sent 20,643 random key-value, `MULTI` and `WATCH` commands, over two connections and both protocol
versions, to sitelog and to Redis 8.8, and compared the replies (errors by their code). It found two differences, and both
stay. sitelog refuses an invalid argument when it is queued, so that `EXEC` runs nothing where Redis runs the rest. And
`EXEC` with arguments gets `ERR` and leaves a failed transaction open, where Redis discards it.

These held: a repeated `SSL_write` may be longer, never shorter; the staging buffer takes 16 whole records, so a write
into it never blocks halfway; one mutex covers each call together with its `SSL_get_error`; direct I/O is aligned to 4 KiB;
a failed direct write is treated as partly done; no node forks.

### Revocation

| Option | Objection |
|---|---|
| A list of revoked public keys | The smallest, and covers every certificate of a key. But etcd reads only a CRL, and a key that etcd accepts can rewrite the record |
| A CRL with the current certificate | A renewal keeps the key, so the thief uses last year's certificate |
| Serial numbers derived from the key | They would no longer be unique |
| A CRL with every certificate that the name ever had | Chosen. It costs the directory `replaced/` |

The list never expires and a missing one is tolerated, because either would otherwise stop a cluster whose keys are safe.
Certificates that were replaced before this change are not on record; replace the CA if one of those is still valid.

At first the list applied only to new connections, and the runbook asked for a rolling restart. Peer sessions last for months, so a
missed restart left a thief connected. Closing every session when the list changes would be shorter, but interrupts commits.
Instead each process checks the files' times every second, and looks up each session's certificate on each tick and each caller's on each call.

## Changes to tests

| Change | Verdict |
|---|---|
| The certificate message in `test_security.py` | As strict: the same text, JSON-escaped |
| `StatusDoesNotShowAnOlderHeartbeatAsLag` | As strict: the input follows the new source of the lag, and the old heartbeat would still give 8 MiB instead of 100 |
| `test_resolve_unknown_outcome` | Correct: it reaches `committed` and `voided` through `TRANSFER.RESOLVE`. Its earlier form was never committed, so it could not be compared |
| `LogOracle::observe_node` counts only what the primary's own process flushed | Correct, since only that process can confirm. It tightens `check_commit_set` and drops only a false requirement from `check_activation`. The later `check_recovery_quorum` only adds a check |
| `test_backup.py`, `test_rebuild.py`, `test_disk_space.py` after their first commit | Formatting and extracted functions; no limit or assertion changed |
| The corrupt-store tests in `test_repair.py` | Stricter: the read, the compaction and the id scan each have a case that names its path |

## Weaknesses that remain

- If the segment with the oldest unexpired payloads is deleted by hand, start-up does not notice. Reads of them fail.
- The history ends at about 500,000 epochs, and a recovery takes seconds long before that.
- Without birth times (`statx` then returns a dummy), only the inode number reveals a copied data directory.
- etcd keeps the open connections of a revoked key until it restarts.
- Debian's RocksDB keeps its assertions, so a write error can still end the process.

## Third pass: amendments, the replication engine and the request path

A model-labelled review of the changes from 3b8567e to 7cdb9c9, by a model that wrote none of them. It read most of `consensus/`,
`replication/`, `execution/`, the etcd client, the account table, backup and restore, the transport and most of `node/`. It did not read
the Sentinel server, `http/`, the administrative reports, the load generator or the link emulator.

### Bugs

| Bug | Sequence | Evidence | Fix |
|---|---|---|---|
| An admission did not supersede the node's earlier process beyond its epoch, which could lose a confirmed write | `dr2` hangs. A second process starts from a snapshot of its disk without monitors, and is admitted with the same start count. In the next epoch the amendment is gone. The first process resumes, the second acknowledges a write, `main` is lost, and the first reports as an intact `dr2` | Review only: the simulator runs one process for each node | c787f32: it registers before it joins the next epoch |
| Without monitors, the primary made a voter of a suspect standby that was far behind | `dr2` returns empty, no monitor is active for 1 s, and `main` is lost. `dr1` had been a quorum, but the failover now waits for the whole catch-up | 21 s in a small simulated case | c787f32: only a standby that has caught up is added |
| The quorum of unnamed directories counted a report that an admission had voided | It needs a member that is upgraded late, and an admission during a recovery | Review | c787f32 |
| A node whose committed log conflicts with the record still supplied rebuilds | It keeps its sessions and its history id, and a copy takes log from every standby of the source's site. The copier checks no epoch | Review | 025741d: it serves nothing |
| A `Receiver` sent cancellations from its destructor, after the node's network was destroyed | The node stops during a catch-up, and its last flush fails | The simulator crashed when a test ended during a catch-up; `DestructionDuringACatchUpSendsNothing` failed | a945346 |
| One failed `statvfs` counted as a full disk, and so deleted the log that is kept for absent members and `LOG.READ` | | Review | dec6595 |
| Four bulk threads could hold 768 MiB of client buffers, where the manual says 512 MiB | Each had a floor of 192 MiB | Its test had been given more clients | 7ad7d1b |

### Assumptions that hold

| Assumption | Checked against |
|---|---|
| etcd answers a read-only transaction once its database exceeds the quota, so a monitor can still read the alarm | etcd 3.4.23 with a quota of 1 MB, filled until it refused a put. The reviewer had expected a refusal. The integration test only raises the alarm |
| A second thread may run an `io_context` with the concurrency hint 1 | `scheduler.ipp` of Asio 1.22.1: the hint keeps the locks. It makes posts private to the posting thread until its handler returns, so the inline flush must post nothing before it blocks, and does not |
| A hedged compare-and-swap is applied at most once | Each copy compares the revision of the key that it writes. Without a record there is no such guard, and only one copy is sent |
| The account table never returns or keeps a stale row | By reading: every removal raises the page's dropped LSN under its lock, and snapshots are taken only between writes |
| A damaged frame length cannot make a receiver wait for bytes that never come | The frame's prefix has its own checksum |

RocksDB's read-only open, `SSL_get_finished` and the new `io_uring` flags were not checked against their sources.

### Weaknesses that remain

- If hosts of an abandoned etcd return with a quorum at configured addresses, a hedged read can reach them. That monitor then reports
  that etcd went backwards and stops acting, and can keep preferring that endpoint. The runbook requires that they are stopped or gone.
- A freeze whose witnesses have failed ends only with a new epoch, so in that case commits need a monitor.
- The simulated file system makes the rename of a directory durable at once, so only review covers the syncs that install a rebuild.

## Fourth pass

Model-labelled. It read the Sentinel server, the HTTP routes, the store's inspection and batched reads, and most changes from 89cf7cc
to f262be6 and the backup's move to the engine, largely before they were committed. It did not read later commits, 955b26c or 7d541da.
It found no lost write or wrong answer.

| Mismatch | Effect | State |
|---|---|---|
| RocksDB's `SanitizeOptions` replaces a `soft_pending_compaction_bytes_limit` of 0 by the hard limit | A paced merge could block the other families' compactions | Reported; 94d78f8 addresses it, and was not reviewed |
| `SSL_has_pending` is true for a partial record | From 5b08327, a peer connection polled on the core thread until the rest arrived, and read the session without its writer's lock | 2ca3820; `PartialRecordIsNoBufferedInput` failed before |
| The admission grant and the backup's messages changed within protocol version 2 | The handshake accepts 89cf7cc, but admissions and backups between the two builds would fail | Open, from reading. Do not mix these builds |

RocksDB's read-only open, `SSL_get_finished` and the `io_uring` flags are still not checked against their sources.
