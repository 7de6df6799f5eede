# Write stops during a full merge

**Decision:** the inputs of running merges do not count towards the number of sorted runs at which RocksDB delays and stops writes.

## Problem

With 100 million accounts at 120,000/s, one run [confirmed nothing for 3 s](request-measurements.md#100-million-accounts). Its logs were not kept.

## Cause

A temporary patch logged each merge, and the sorted runs after each batch.

1. RocksDB delays writes at 64 runs and stops them at 72. It counts the inputs of running merges.
2. A full merge takes all runs as inputs. One of 4 GiB lasted 109 s, of which 48 s were CPU time. Each second of load adds a run.
3. The next merge starts only when **24** runs belong to no merge, and then takes 3 to 6 s.
4. A restart cancels a merge, and the repeated full merge also takes the runs that arrived meanwhile.

So from about 40 inputs, writes can stop until a small merge ends. From 49, no small merge can start, and they stop until the full merge ends.
The tail absorbs about 3 s, and then the primary executes nothing. From 64 runs the pacing also ended, on all nodes together.

The benchmark restarts the cluster right after it creates the accounts, during a full merge. Repeating that gave the primary 39 inputs and a peak of 71 runs.
The original run had the same sequence on a slower machine. It is attributed to this cause by those conditions only.
