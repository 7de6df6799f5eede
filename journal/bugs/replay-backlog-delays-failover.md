# A failover waits for the standbys' replay backlog

**Status.** Open. The script was not run again on 0.5.0, because it needs 12 idle cores. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** The standbys' disks took 30 ms longer than the primary's for each write. After 50 s of 40,000
transfers/s between `HISTORY` accounts, they were 450 MiB behind in their replay, and `status` said
`Failover: available`. The primary was killed. Writes resumed after 90 s and 12 epochs, against a promise of 30 s.

**Cause, inferred.** `max_replay_lag` counts bytes, and flow control admits 100 MiB/s even beyond it
(`src/consensus/replica/flow_control.cpp`, `lag_limit.cpp`). This log grew by 15 MB/s and replayed at 5 MB/s, so nothing
slowed it. A new primary whose replay waits for a checkpoint counts as stalled, and `find_improvement` replaces it with
a node that is equally far behind.

**Where else to look.** `max_replay_bytes` bounds a restart in bytes too. After a crash of all nodes with 1.6 GiB of
small `MSET`s in the log, one run needed 31 s.

**Test.** [Its script](../../tests/reproductions/limits/replay-backlog-delays-failover.py), which `test_open_bug` runs
as an expected failure.
