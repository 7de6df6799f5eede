# Leads of the testers of 0.5.0

Model-labelled testers ran release 0.4.0 on real processes while the fixes of 0.5.0 were written. Their finds are in
[bugs](../bugs). This page has what they suspected and had no time for, and what held. A lead comes from reading the code
unless it says that it was seen. Nobody has checked the leads against 0.5.0, so a fix may have ended some.
[Earlier leads](leads.md) have their own page.

## Clients and the gateway

### Leads

- A transaction of only reads with `WATCH` or `CHECK` counts as a write without an id (`src/gateway/operation.cpp`), so a
  crash of the primary gives it `UNKNOWN`. The manual promises nil or a resend.
- Seen once: with `hold_timeout = 5s`, two cuts and four pauses of the gateway, it logged three times that a request had
  no reply. The gateway's own pause may make `is_stuck` abandon a healthy primary.
- Seen once: `TRANSFER.RELEASE` of an absent id drops its `PAYLOAD`, and a retry with another payload gets no `CONFLICT`.
- Seen once: a declined batch that is repeated with `FORCE` gets the first `DECLINED` and not `CONFLICT`. The manual does
  not say which is right.
- A request that is refused for its size before its name has arrived sets `has_refused_watch_`, so the next unrelated
  `EXEC` gets `EXECABORT`.
- A role that is raised in the file does not reach open connections of a gateway. A connection whose password the primary
  has withdrawn keeps reading from standbys that still accept it.
- No procedure changes a gateway's own password. It reads the file once, so it loses each node that a rolling restart reaches.
- A gateway that starts without a primary, while only a minority of the nodes runs, selects no cluster id. It then serves
  no standby read and no login.
- If a standby is promoted during a read, `classify_refusal` uses the later state. A `REDIRECT` could then be returned at
  `hold_timeout` as the last refusal.
- With TLS, a connection beyond `max_connection_count` gets no error line (`src/frontend/listener.cpp`).

Not tried: redis-py after 4.3.4, go-redis, Jedis, Lettuce, direct Sentinel clients in a failover, random packet loss,
payload expiry, and the ledger at a large load or size.

### What held

- 2,819 pipelines on four gateway connections, through both kinds of `store rebuild`, a switchover and a forced promotion
  that discarded nothing. The only error was `UNKNOWN` for an `INCR` in flight.
- A forced promotion that discarded a dictionary, a transfer and a scan's node, after which the old nodes returned. The
  gateway never showed discarded data. Resumed nodes showed it to direct clients for under 0.1 s, which the assumptions exclude.
- 192,000 replies to random pipelines on 16 gateway connections, with and without TLS, under 40 kills, stops, switchovers,
  pauses and cuts. No `INCR` was repeated or lost, no read missed its connection's write, and nothing hung, crashed or leaked.
- The Python and JavaScript examples with TLS and a user; the snapshot examples only up to the start of the feed.
- The connection commands of node-redis 6 and of redis-py 4.3.4, except `client_info()`, and `redis-cli --pipe`, `--scan`
  and `redis-benchmark`.

## Replication, failover and storage

### Leads

- A [full tail](../bugs/full-tail-blocks-site-loss-rule.md) should also make `switchover` refuse that standby at any level,
  and lower its rank in a failover. No trigger is known if all hosts have the same `memory_bytes`.
- `member can-stop` should approve emptying the last node of a site that has the old payloads. The
  [fix of `member remove`](../bugs/member-remove-drops-site-payloads.md) covers that.
- Each flush visits and sorts the metadata of all partitions, and the archive's checkpoint manifest lists every file.
  Neither was measured at 100,000 files. An id filter of over about 200 GiB alone has
  [too many files to be copied](../bugs/many-store-files-abort-copy-source.md).
- Seen in four runs: rebuilt nodes logged `no peer supplies it` for old log that every peer had, about when the archive took
  that log.

Not tried: a torn write beyond the primary's log, TLS, wrong clocks, power losses that drop unsynced writes, the peak rate,
and a hung store volume.

### What held

These ran on four cores of a heavily loaded machine.

- Two recorded histories of 130 and 150 s, each with three concurrent fault injectors and operator commands. One had two
  sites without a witness and a `site_loss_rule`. The other had compression, mixed levels and small buffers. The only report
  was [a false alarm of `verify`](../bugs/verify-fails-after-archived-backfill.md).
- 16 random runs with over 135 rounds of up to four overlapping faults, on 3 to 7 nodes with six rules, including over 20
  forced promotions. About 1.6 million transfers were confirmed. The retries, the balances, sampled payloads and `verify`
  were right, and writes resumed within 3 s of each heal. That checker was not tested with mutations.
- 3.7 million transfers with UUIDv7 ids under 25 faults, with a table cache that was too small. All 74,000 retries got their
  first position.
- An active monitor with a round trip of 1.4 to 2.7 s to etcd. Failovers took 3 to 6 s.
- The only remote standby paused for 0.9 s of every 1.5 s. The longest gap was 1.7 s.
- A cut or a loss of large packets between two remote nodes that lag or are empty. They caught up within 17 s.

## The operator's tools

### Leads

- Seen in 2 of 100 samples, in two of three runs: with three locations, `archive status` fails and says that the healthy,
  slowest one `is being filled`. `Coordinator::add_problems` compares each end with `archived_lsn`, which the faster two raise.
- Seen once: a node whose newest segment is unlinked stays a healthy voter until `verify` reads it, so it acknowledges
  `flushed` into a file without a name. A deleted `state` is noticed only at the next start. No write was lost.
- Seen once, perhaps for lack of CPU: `backup --node` of a primary whose newest segment had just been unlinked did not end in 25 s.
- Seen: `archive transfers --id` prints nothing and succeeds for an id that the archive lacks, without saying where the archive ends.
- `--only-site` and `archive stop` are in the log, so a restore or a forced promotion can bring them back. The runbook
  "Restoring" does not check `archive status`.
- After the nodes lose old payloads in a gap or before the archive's start, every checkpoint fails in
  `list_unarchived_segments`, although older checkpoints have those segments. An uploader that still copies them fails too,
  with a backoff of up to 10 minutes, and is not replaced.
- `archive transfers --id` of a reservation that began in a gap prints only its end, and succeeds.
- `promote` counts discarded archived transactions only if the current branch has objects, so a second promotion right after
  a first can report none.
- The step `DEBITS ALLOWED` of the runbook "Bad batch" also lifts blocks that existed before.
- An archive that is added to a log with over 64 gaps starts after the older ones (`kMaxInitialGapCount`).

Not tried: upgrades and the way back, S3, systemd, the runbooks "Log conflict", "Full etcd" and "Long history", address
changes, and payload expiry across a forced promotion.

### What held

- 13 random runs with a backfill during archiving, with wipes, member changes, outages, emptied locations, backups and chains
  of restores. Each ended with reads on every node, `verify`, audits and a restore from each location. The only failures were
  three of `archive verify --dry-run` for a missing object, which fit a `record/` that is missing after an outage.
- Nine kinds of damage to the files of a running standby, and eight on the primary. No read was wrong, and each node passed
  `verify` after a restart.
- 883 switchovers after a `store rebuild` and a forced promotion. Audits, restores and old positions stayed right.
- `store rebuild --destroyed` and the return of a site with new etcd members, in two sites without a witness (one run, no load).
- `backup --node` of a paused standby fails after 36 s, and works with `--allow-stale`. A removed `replayed` standby redirects every read.

## The fixes of 0.5.0

Two more model-labelled testers ran builds with the fixes (5d8a3677 and e063c758), on a very busy machine. The fixes of three
of their finds (9529b59d, 692cf156 and 0e27d99e) came too late for them to test.

### Leads

- `drop_restored_void_log` truncates all later log if it meets a void frame below the applied LSN and the last segment is
  empty. That probably raised the loss in [one find](../bugs/old-backup-segment-overwrites-log.md) from 8 to 24 payloads.
- In `merge_nested_segments`, a longer foreign segment without an end in its name makes the node's own segment `.nested`.
- `verify` must read the header of every trimmed object within 10 minutes. The peak rate makes 430,000 objects a day, so on
  S3 it may always time out.
- Seen once: `archive skip` of lost objects gave up the log from LSN 0 to 29.6 million, although the nodes had it from
  12.4 million on. A restore then lost 900 payloads, of which only about 380 were gone on the nodes.
- `*.unverified` files are removed only when a backfill ends. That includes an end by forgetting archived log, and never
  happens without a backfill.
- The backfill forgets archived log while its only holder is briefly down, if another member has no backfill.
- Seen: `backup --allow-damaged-log` took a source that lacked more payloads than another member.
- Release 0.4.0 deletes a `replaced/` that has the marker `has-last-payloads`.
- A closed session whose write is undecided counts as a gateway's connection until the outage ends. Five were seen from one client.
- While one location is unreachable, the other can lack the payloads of a gap, and neither `archive status` nor
  `archive verify` can tell. This lead is from the author of another fix.

Not tried: power losses, the replacement of a corrupt store, the combination of frames, `restore_trimmed_gap`, S3,
`can-stop --host`, and the checks of etcd in `doctor`. The recorded histories had no TLS, users, S3, wrong clocks, restores,
packet loss between a gateway and a node, or rates above about 4,000 requests/s.

### What held

Each of these ran once.

- About 45 kills during the installation of a rebuild, on a node with blob files and separate volumes. The blob file was
  always kept, but each late crash leaves an empty `aside-*/`. The run ended before the move to that directory had completed.
- Four rebuilds while 12% of their syncs failed.
- From 0.4.0 to the new build and back, with an archive and during a backfill. Release 0.4.0 verified and restored the new
  build's backups and archive.
- Three rounds of a switchover, a rebuild and a kill of the primary, under load with an archive. No report raised a false alarm.
- A restore from a complete backup into emptied locations, and reads on a node that was still copying archived log.
- A backup's segments with discarded frames in a missing range, if they were not nested in the node's own segments.
