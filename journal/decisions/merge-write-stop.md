# Write stops during a full merge

**Decision:** the inputs of running merges do not count towards the number of sorted runs at which RocksDB delays and stops writes.
Since [store checkpoints](store-partitions.md#checkpoints), the store applies this limit itself instead of changing RocksDB's.

## Problem

With 100 million accounts at 120,000/s, one run [confirmed nothing for 3 s](../measurements/request-measurements.md#100-million-accounts). Its logs were not kept.

## Cause

A temporary patch logged each merge, and the sorted runs after each batch.

1. RocksDB delays writes at 64 runs and stops them at 72. It counts the inputs of running merges.
2. A full merge takes all runs as inputs. One of 4 GiB lasted 109 s, of which 48 s were CPU time. Each second of load adds a run.
3. The next merge starts only when **24** runs belong to no merge, and then takes 3 to 6 s.
4. A restart cancels a merge, and the repeated full merge also takes the runs that arrived meanwhile.

So from about 40 inputs, writes can stop until a small merge ends. From 49, no small merge can start, and they stop until the full merge ends.
The tail absorbs about 3 s, and then the primary executes nothing. From 64 runs the pacing also ended, on all nodes together.

The benchmark restarts the cluster right after it creates the accounts, during a full merge. Repeating that gave the primary 39 inputs and a peak of 71 runs.
That run had no stop. The original one is attributed to this cause only by its sequence, and by its likeness to the run with 53 inputs below.

## Options

| Option | Verdict |
|---|---|
| **From the first delay, raise both limits by the inputs of the running merges** | Chosen. 72 runs that no merge has taken still stop writes. Nothing is counted until RocksDB delays writes |
| That, but end the pacing at 64 runs as before | Dropped unmeasured: in the run with 39 inputs, background work rose from 5 to 9 cores at those times |
| Higher fixed limits | Not built. Each restart during a merge adds inputs, so any limit can be reached |
| A limit of our own instead of RocksDB's | Not built. Its wait would also have to handle background errors and a full disk |

The price is more runs during a full merge, which cold lookups and a start must search. That was not measured.
A batch that already waits in RocksDB is not released when a merge starts, only when one ends. That needs 72 runs outside all merges.

`WritesContinueDuringAFullMergeOfManyRuns` holds a merge of 60 runs in a queue. Without the change it hangs at the 72nd run.

## Results

Six nodes on the development machine, with the layout and load of [the earlier runs](../measurements/request-measurements.md#100-million-accounts): 60 s, after a restart and with the
stores evicted from the page cache. Old is 0ed7341, and new is that with 5bedbe4's change. Each run of a pair starts from the same copy of the data, with a full merge
due on every node. Six and ten seconds of load before a restart **raised the inputs on purpose** from 39 to 47 and 53. All runs confirmed 120,000/s in the end, without a wrong answer.

| In this order | The primary's inputs | Build | p50, p99 in ms | Longest gap, ms | Logged stops: primary, all nodes | Steal |
|---|---|---|---|---|---|---|
| Uniform | 47 | Old | 15.2, 176 | 208 | 3, 12 | 8.7% |
| | | New | 11.2, 59 | 14 | 0, 0 | 6.5% |
| Uniform | 53 | Old | 1,761, 9,929 | 10,062 | 1, 14 | 2.2% |
| | | New | 9.9, 52 | 25 | 0, 0 | 4.5% |
| Zipf | 47 | Old | 6.2, 19 | 12 | 3, 5 | 1.1% |
| | | New | 12.0, **135** | 13 | 0, 0 | 9.0% |
| Zipf | 47 | New | 8.0, 34 | 13 | 0, 0 | 5.9% |
| | | Old | 15.7, 321 | 17 | 3, 3 | 9.3% |

- With 53 inputs, the old build ran normally for 23 s and then confirmed nothing until the monitor replaced the primary. The next primary had a stop too, and a second gap of over 4 s.
- **The Zipf runs show no gain.** The tail absorbed their stops, and p99 follows the steal. The run with 135 ms had 6 to 9 ms in seconds 2 to 19, almost without steal,
  and 209 ms when the host took about 8 cores.
- A restart of the new build after the run with 53 inputs found 72 runs. RocksDB logged a stop while opening. A load of 15 s then had a p99 of 16 ms and no gap above 15 ms.

## Wrong guesses

| Guess | Evidence |
|---|---|
| The request path regressed since the run with 24 ms | The old build gave 25 ms without a full merge on the primary, at 3.6% steal. Two earlier runs, briefly profiled, gave 57 and 68 ms at 5%. fd8df47 itself was not run again |
| The id filter grows at 5.4 million ids, which is second 45 | It did so in the first run, whose longest gap was 11 ms |
| The machine runs out of free memory | Page reclaim ran in the last seconds of the run with 39 inputs, at a p99 of about 20 ms |
| A small merge starts at its minimum width of 14, so that 58 inputs are safe | It started at 24 new runs |
| The [model](merge-pacing.md#fewer-rewrites) has at most 57 runs | The run with 39 inputs reached 71 |

## What remains

The threads of a commit wait for a core. The machine averages 21 busy cores. During a full merge, the generator takes 5.1, the six nodes' merges about 5.3, the primary's
I/O threads 4.3, the link emulator 0.9 and the primary's core thread 0.7. In the first new run, those I/O threads were runnable but waiting for 1.6 s in each second.

The primary's mean commit latency in ms, as the median over single seconds of five uniform runs without a stop. The count of seconds is in parentheses.

| Stolen cores | Background work under 4.5 cores | 4.5 to 6.5 | More |
|---|---|---|---|
| Under 1 | 6.5 (40) | 7.3 (53) | 8.8 (21) |
| 1 to 2.5 | 7.3 (33) | 8.6 (58) | 11.2 (39) |
| More | 11.8 (29) | 11.2 (20) | 11.9 (2) |

In a scheduler trace of 1.5 s, 154 of 173 waits above 1 ms ended while eight or more cores were idle. Most of that time was behind the generator and other
threads of the commit path, and 4% behind merges. That is the kernel's [placement](thread-scheduling.md) again.

**`SCHED_IDLE` for the merges and the id filter was not adopted.** One run of the new build switched their policy every 3 s; its p99 was 46 ms at 1.8% steal. The median p99 of a second was
15.4 ms with it and 16.4 without, which is noise. The next step is this load with a dedicated machine for each node.
