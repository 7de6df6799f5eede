# Catch-up yields to commits

## The problem

A catch-up ran at a fixed `catch_up_rate`. Its source is usually the only current remote standby, so every commit waits for the same disk.
Live p99 was 10 to 47 ms during a catch-up, and 13 s in the worst second of a rebuild. No fixed rate is right: the virtual disks here
take 1,400 MB/s or more for some seconds, and 300 to 500 once the host's cache is full.

## The signal

| Signal | Verdict |
|---|---|
| The source's flush time | Blind to the link and the processors, and to whether commits depend on that source at all. Not built |
| End LSN minus commit LSN, from the heartbeat | One sample in 100 ms, and it grows with the load as well as with the delay. Not built |
| The delay from append to commit, on the primary | Chosen. It is what clients see, whatever is shared, and one rate in the heartbeat serves the log and checkpoints |

An absolute target would be wrong for every other round trip, so the limit is the usual delay plus `max_catch_up_delay`.

## The controller

Every 100 ms, `CatchUpThrottle` multiplies the rate by limit / delay (at least 0.5, at most 0.95) if the delay is above the limit, and
otherwise adds 2.5% of the maximum. A catch-up starts at the floor and grows by a quarter until its first decrease. The constants come from
a queue model, which is now the unit test, and from traces of real runs. They were not swept.

What changed after the first version:

| First version | What happened | Now |
|---|---|---|
| The 75th percentile of each interval | Without any catch-up it varied by over 2 ms between intervals, and the median by under 1 | The median. The two were not compared on a quiet machine |
| The usual delay could fall at any time | It sank towards the best interval, from 5.12 to 4.88 ms in one run, which used up a quarter of the tolerance | It moves only without a catch-up or at the floor |
| A floor of 9/8 of the log's rate, and a token bucket of one tick | By reasoning, after a black-box laggard whose cause turned out to be its disk: late ticks lose more than an eighth | 5/4, and three ticks |
| The same floor for a rebuild | On separate machines, passes of 8.1 and 6.6 GB followed each other at about 100 MB/s. The network may have been the limit too | Twice the log's rate, so passes halve |
| Checkpoint requests reserved their send times in advance | With 16 requests, a new rate would apply seconds late | Each waiting request reads the current rate |

At the floor the usual delay rises by 2% in each interval. So a delay that the catch-up does not cause, such as a longer route, slows it
only for seconds, and a new primary needs no history. That failed for a delay that varies, as under overload, and the rate stayed at the floor.
[Another entry](standby-lag.md#2-the-throttle-stayed-at-its-floor) has the detection that was added, its alternatives and their numbers.

## Against the fixed rate

The fixed rate is the same binary with `max_catch_up_delay = "60s"`. Four nodes on an 8-core virtual machine, 40,000 transfers/s, source and
target on one disk that is capped at 400 MiB/s, runs alternating. p50 and p99 are the medians over the seconds of the catch-up.

| Case | Variant | The gap closes at, MB/s | p50, ms | p99, ms |
|---|---|---|---|---|
| Log, 3.6 GB | Fixed | 209, 208, 205 | 19.0, 18.9, 17.5 | 68, 62, 61 |
| | Yielding | 140, 131, 130 | 8.2, 8.5, 8.3 | 39, 18, 19 |
| Checkpoint, 2.9 GB | Fixed | 207, 196, 209 | 28.0, 39.5, 31.4 | 86, 88, 87 |
| | Yielding | 108, 96, 132 | 8.8, 16.4, 8.5 | 22, 44, 31 |

Without a catch-up, p99 was 10 to 17 ms, and 33 in two runs with 15% CPU steal or more. Five yielding runs outlasted their load by up to
a few seconds, which flatters their rates. Yielding costs a third to a half of the rate on a saturated disk.

## What it does not fix

- **The tail.** It controls the median. A disk that stalls for 100 ms at a time still gives a bad second; the worst of a 21 GB rebuild with
  source and target on one disk had a p99 of 232 ms, where it had been 13 s on another machine of the same type.
  In twelve later runs of the capped log case above, p99 was 17 to 28 ms in seven and 39 to 55 ms in five, so the table shows its better mode.
- **Freeing segments.** The source discards as fast as it sends. Not trimming on the source gave no clear gain in four pairs of runs on busy
  machines (p99 9.9 against 10.5, 14.5 against 12.1, 16 against 32, and 80 against 73 ms), so deferring it was not built.
