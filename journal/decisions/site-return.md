# A site returns in minutes

**Problem.** After a site was destroyed, an empty node counted for the rule only once it had the whole database. Old payloads are 94% of that: 3.5 hours for 3.18 TB at 2 Gbit/s, against
12 minutes for the store (calculated). If the log was retained from LSN 0, the node replayed all of it, and two nodes within `max_voter_lag` each fetched their own copy across the link.

## Invariants

1. A recovery's proof concerns only log at or above a store's position. The backfill changes only log below it, and no token, view or `verified_lsn`. So an incomplete node is an ordinary voter.
2. Every byte of `store::list_required_ranges(durable state)` is in a segment, or in `log/missing-payloads`. Any other gap is damage. A range leaves the file only after its segment is durable, or after the *durable* store has dropped it.
3. There is one representation of what a node must hold: `list_required_ranges`. Expiry and the archive shrink it, and the backfill only intersects with it, so such log is neither fetched nor reported.
4. No automatic step discards the last copy. A rebuild hard-links the node's old segments into the copy. A node that keeps payloads in blob files takes no store from an incomplete member.
5. A missing range is never "trimmed" to a reader.

Invariant 4 has one exception. A node that a forced promotion resets moves its log to `aside-<time>/`, where the operator must fetch it.

## Decisions

| Question | Chosen | Alternative, and why it lost |
|---|---|---|
| Which rebuilds defer the log | All. That deleted the copier's first step, with its handling of expiry | Only those of empty nodes: a node with old data can have only incomplete sources, so it needs the mechanism anyway |
| What is deferred | Everything below the checkpoint's LSN, including `min_log_bytes` and the part of the checkpoint's own segment | Only whole payload segments: the defaults would leave 1 GiB and up to 64 MiB before the node counts, which is more than a small store |
| A log of at most `window_bytes` | Accompanies the store, as before | Always deferring: a small cluster would pass through the incomplete state for no gain |
| A source with blob files | Defers nothing | It would trim the deferred log as soon as it had copied the payloads |
| Who crosses the link | The member of the site with the lowest name, decided from the polls that the nodes exchange anyway | The primary's `SourceSelector`: it would need ranges in each `Ack`, and nothing would be copied without a primary |
| The rate | The catch-up throttle, with a minimum of 1 MiB/s | Its usual minimum of 1.25 times the log's rate: a link without that much spare capacity would stay overloaded for hours |
| The last-copy check | In `LogCopies`, on every plan | At the approval only: empty members become incomplete during the recovery that removes the last holder |
| A switchover to an incomplete node | Allowed; the gateway asks the standbys | Refusing it would block a failback for hours |
| Backfill as ordinary damage | No | Hours of false alerts, in which real damage is hidden |

A holder can drop log that this node's store still requires: it was switched to blob files, or its ranges are narrower because its segments have other boundaries.
Once this store has applied everything that the holder had, expiry cannot be the reason, and the node replaces its store by the holder's.

## Bugs found before the release

| Found by | Bug | Fix |
|---|---|---|
| Directed simulation | With holders at 10 KiB/s, the log was read 1.0 to 1.9 times. Four parallel downloads waited behind each other for over 2 s, counted as stalled, and were requested again elsewhere | One download below 1 MiB/s |
| Directed simulation | A relay that was cut off from the other site copied from its follower, which took that for progress and waited another 10 s for each segment | A relay that has stalled once is not waited for again |
| `StandbyLagTest` | A new cluster's voter whose first acknowledgement was late counted as empty | Only a node that no view lists takes a checkpoint in place of retained log |
| `StoreReplacementTest` | A store's copy wrote for up to two ticks before it was compared with the free space | Its size is known before the first download |

## Results

Both nodes of `dr` return empty to an idle cluster with two nodes in `main`, 1.07 GB of log and a store of 55 to 69 MB. The link has 100 Mbit/s, and the segments have the default size of 64 MiB.
The runs alternated, on a machine with a load average of 140 to 210 and 24 to 40% CPU steal.

```sh
python3 -m benchmarks.catch_up site-return --gap-gb 1 --fill-rate 30000 --rate 0 --limit-gb 0 --link-mbit 100 \
  --up "--sites main=2,dr=2 --set storage.memory_bytes=256MiB"
```

| Build | The rule is met, s | Both nodes are complete, s | MB on the link |
|---|---|---|---|
| Release 0.3.0 | 127.3, 127.9, 110.8 | 128, 129, 114 | 1,306, 1,309, 1,245 |
| This design | 12.3, 11.3, 9.3 | 134, 131, 143 | 1,147 in each run |

The rule is met 10.3, 11.3 and 11.9 times sooner; the fastest old run against the slowest new one gives 9.0. The link carries the log and the store once. Completion takes 2 to 26% longer.
The store alone needs 5 to 6 s on this link, so the ratio cannot much exceed 20 with these payloads. Smaller segments, and the effect of the backfill on commit latency, were not measured.

## Limits

- The primary's own backfill has no rate limit, because its engine's pacer is off.
- A node that returns with its disk, but hours behind, still fetches the retained log in order before it counts.
- If the last copy is destroyed, `verify` and `backup` fail until the payloads are restored by hand or expire. No command declares them lost.
- A node that was switched from blob files back to the log accepts an incomplete store, and so gives up its blob files.
