# Standbys that did not rejoin under load

## The problem

On `e8e0b69`, 3 of 15 black-box runs at 40,000 transfers/s passed on 8-core virtual machines. Nearly all others
[failed `rejoin`](../audits/promise-audit.md#failures): 90 s after a fault, some node was not a current voter. Such a run leaves no core idle and
confirms 12,000 to 27,000 transfers/s. `main2`'s volume lies behind two loop devices; it was 96% busy at about 100 MB/s of writes and 150 flushes/s.

The first guess was that the test machine is too slow. Sampling each node's flush lag and replay lag, the granted rate and the disks every 3 s
pointed to the product instead. Five causes follow; a sixth was in the rebuild (`d6aafba`). All measurements below are on such machines, with the variants alternating.

## 1. Uncommitted log counted as lag

Lag was the distance to the end of the primary's log. An overload keeps 2 to 4 MiB in flight, so with `max_voter_lag = "1MiB"` every standby
lagged, and writes alternated with `NOQUORUM`.

| Option | Verdict |
|---|---|
| Require `max_voter_lag` to be well above `max_uncommitted_bytes` | What the documentation said. It forbids the setting and leaves the cause |
| Measure from the commit LSN | The standbys that commits use can no longer lag. A spare on a longer route still does: 15 ms is over 1 MiB |
| Also require a delay of over a second | Chosen (`db07c93`). A voter that lags by a second costs a failover at most a second of log |

`standby_lag_test.cpp` has a case for each half. No later run failed in this way, but four of those seeds then failed for causes 2 and 3.

## 2. The throttle stayed at its floor

The [throttle](catch-up-yielding.md) accepts the usual delay plus 1 ms. Under overload the delay varies by tens of milliseconds, and one quiet
interval resets the usual one. So gaps closed at 10 MB/s, and rebuilds were granted 20 to 140 MB/s, with no benefit to commits.

The queue model of the unit test, with a live log of 80 MB/s, a floor of 108 MB/s and at most 32 MiB queued:

| Variant | Granted MB/s with a random delay of 7 to 12 ms | 7 to 17 ms | 30 to 130 ms | p99 behind a bottleneck of 250 MB/s, ms |
|---|---|---|---|---|
| Before | 172 | 116 | 111 | 9.3 |
| A floor of twice the log's rate | At least 168 | At least 168 | At least 168 | 1,002 (queue not bounded) |
| Overload if 20 of 30 intervals are too slow at the floor (`bb037dd`) | 172 | 116 | 285 | 9.3 |
| **20 of 40** (`1d2c8d2`) | 193 | 261 | 285 | 9.3 |
| 20 of 60 | 172 | 299 | 272 | 139 |
| 10 of 30, counting only rising delays | 172 | 195 | 369 | 13.0 |

After an overload is detected, the limit is the 75th percentile of those delays for 5 s.

- The higher floor removes code, so I expected to keep it. But it overloads any path below three times the live rate, and rebuilds already had it.
  In seed 9416, two rebuilds in turn took 95 s with it and about 45 s with the detection. It changes one constant and was not committed.
- A looser trigger takes the catch-up's own queue for an overload, and the higher limit then sustains that queue. The same holds for any design
  that learns a high percentile without expiry.
- If the usual delay stays fixed during an overload, a longer route is never learned.

Real catch-ups at 40,000/s (`benchmarks.catch_up peer`). p99 is the median over the seconds of the catch-up.

| Case | Variant | The gap closes at, MB/s | p99, ms |
|---|---|---|---|
| Four nodes, 3.6 GB | Before | 302, 258, 202¹ | 14, 18, 19 |
| | 20 of 40 | 406, 314, 309 | 13, 14, 18 |
| The same, source and target on a disk capped at 400 MiB/s | Before | 121, 120, 133; 131, 138, 103¹ | 17, 20, 49; 55, 23, 24 |
| | 20 of 30; 20 of 40 | 128, 133, 133; 132, 132, 101¹ | 21, 46, 39; 47, 21, 28 |
| Six nodes with TLS, 1.7 GB | Before | 64, 60, 60 | 42, 42, 38 |
| | 20 of 30 | 82, 94, 58¹ | 25, 27, 40 |
| Six nodes without TLS | Before | 83, 164, 190 | 29, 17, 16 |
| | 20 of 30 | 126, 139, 89 | 24, 16, 28 |

¹ Outlasted its load.

So an ordinary catch-up is protected as before, and its rate follows the host more than the variant. The cost: on a machine that is already
overloaded, commits get no protection for 5 of every 7 s.

## 3. Replay waited for blob files

With `payload_storage = "blob"`, a batch left the tail only after its payloads had been read again and written to RocksDB. On `main2`, replay
then matched the live rate at best, and stayed 0.2 to 3 GB behind.

`benchmarks.catch_up replay` with blob files, on a volume like `main2`'s: 1.7 GB at 40,000/s.

| Variant | The backlog closes at, MB/s |
|---|---|
| Before | 59¹, 74¹, 125 |
| Write-back in pieces of 4 MiB instead of 256 KiB while the tail is full (`2b67a77`, removed by `f34cc49`) | 76¹, 147, 130 |
| **Payloads stay in the log during a backlog, and are copied afterwards** (`ae75aa5`) | 399, 388, 402 |
| Skip only payloads that have already expired | Not built: it helps only if the retention is shorter than the backlog |

Larger pieces left seeds 9115, 9123, 9410 and 9414 failing. The chosen design does the same work later; if payloads expire meanwhile, as in
these runs, some of it is never done. It reuses the ranges of `payload_storage = "log"`, so no format changed.

Without a backlog it costs nothing. Three nodes on one disk at 40,000/s had a p99 of 20, 23 and 23 ms against 24, 22 and 23, and 385 to 449 MiB
of log against 449. A node that never has spare bandwidth keeps its segments, as under `"log"`. If one of those is damaged after the peers
have trimmed theirs, that node needs a rebuild.

## 4. Two synced writes for each small segment

A batch was sized for the rest of the old segment even if it started a new one. Ten small segments now take 10 writes instead of 19
(`5fc12f1`). Its effect on a real catch-up was not measured alone.

## 5. A slow source was never replaced

This was found on separate machines. Every lagging standby of a site fetched from one peer whose network did 60 to 95 MB/s, and fell further
behind. The throttle was blamed first, but it was granting 600 MiB/s.

Two standbys miss 15 s at 20,000/s, and their peer's disk is capped at 70 MiB/s:

| Variant | Result |
|---|---|
| Before | 825, 812 and 790 MB behind after 40 s |
| **After 10 s at no more than 9/8 of the log's rate, take the site's next current node** (`e865370`) | Current after 14, 14 and 16 s |

A receiver that is itself slow rotates through its site's nodes, and takes no more from each than a current standby would. Two extensions were not built:

- Falling back across the link. A slow receiver would restart a stream there every 20 s, and repeated windows have
  [stalled a congested link](../audits/promise-audit.md#the-first-pass) before.
- Judging a rebuild's source. Its remaining bytes rise with each pass, and another source means another copy of the store.

## The failed seeds

Each row is one run of each seed, with the check of `fef9d2e`.

| Build | Passed | Failed `rejoin` |
|---|---|---|
| 1, 4, the higher floor and the larger pieces | 9113, 9114, 9121, 9411, 9412, 9413, 9415, 9421 (at 15,000/s) | 9115, 9123, 9410, 9414 (cause 3), 9416 (cause 2), 9111 |
| The overload detection instead of the higher floor | 9114, 9416 | |
| Also 3 instead of the larger pieces | 9115, 9123, 9410, 9414 | 9111: its rebuilds spent 41 of 100 s copying log that the source was trimming |
| Also `d6aafba`, which fixes that, and 5 | 9111, 9114 | |

The margin is small: in the last run of 9111, a destroyed site needed about 73 of the 90 s.
