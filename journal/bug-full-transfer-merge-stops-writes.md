# Open: a merge of all transfers that does not fit stops writes

**Who found it.** A model-labelled fixer, from a lead of [a run at the peak load](failed-fault-runs.md#seed-31044-20-minutes-at-the-peak-load).

**How it showed.** Two nodes flushed a few hundred transfers at a restart, and then took 15,000/s with 60 MiB of spare disk. Both stopped writes at 72 sorted runs, and resumed when space was added (one run).
Without the small first run they did not stop. Nothing was lost.

**Cause.** `kUnlimitedNewRunPercent` is only 1,000 times the oldest run. Beyond that, RocksDB picks a merge of all runs before any smaller one. By inference, restarts that cancel this merge also explain the 229 runs at the peak load.

**Prototype.** It sets the percentage to `UINT_MAX`, and requests one early merge of all runs while the oldest is below 1 MiB and that merge is cheap. The reproduction then stayed writable.

**Test.** `DeferredMergeDeathTest.TransferWritesContinueAfterASmallFirstRun` is skipped while writes stop.
