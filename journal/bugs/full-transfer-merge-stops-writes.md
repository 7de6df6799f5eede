# A merge of all transfers that did not fit stopped writes

**Who found it.** A model-labelled fixer, from a lead of [a run at the peak load](../audits/failed-fault-runs.md#seed-31044-20-minutes-at-the-peak-load).

**How it showed.** Two nodes flushed a few hundred transfers at a restart, and then took 15,000/s with 60 MiB of spare disk. Both stopped writes at 72 sorted runs, and resumed when space was added (one run).
Without the small first run they did not stop. Nothing was lost.

**Cause.** RocksDB 7.8.3's `PickCompactionToReduceSizeAmp` runs before the other pickers, ignores `max_merge_width`, and merges all runs unless `newer_bytes * 100 < percent * oldest_bytes`.
`kUnlimitedNewRunPercent` was only 1,000 times the oldest run. By inference, restarts that cancel this merge also explain the 229 runs at the peak load.

**Fix.** The percentage is the largest possible, 43 million times the oldest run, also for suspended merges of accounts. It applies from the open, so also to an existing store.
After a first run of 1 KB that is still only 43 GB. So while the oldest run is below 1 MiB, `update_transfer_merges` lowers it to 100, if the transfers take at most 4 GiB and half the spare space.
The first merge then takes all 24 runs, and the next merge of all runs is over 40 TiB away.

**Cost.** That one early merge, and two changes of options. An existing store with an oldest run below 1 MiB makes it after the upgrade. No format changes.

**What remains.**

- RocksDB's 64-bit product wraps around from an oldest run of 4 GiB. For each TB of newer runs, 5 in a million sizes of that run then select the merge (calculated).
  A percentage that follows the oldest run would need the metadata of every file, read periodically under RocksDB's mutex.
- A store that never has room for the early merge keeps its small oldest run, unless an ordinary merge takes it. The limit is then 43 GB for each KB of that run.

**Tests.** In `deferred_merge_test.cpp`, `TransferWritesContinueAfterASmallFirstRun` hangs without the fix, and `ASmallFirstRunOfTransfersIsMergedOnceIfTheMergeFits` covers the early merge.
The run at the peak load was not repeated.
