# A new epoch keeps a dead member eligible for another 10 minutes

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** `main3` failed, a switchover followed after 8.5 minutes, and the other nodes lost power after 10.5
minutes. `main3` was still eligible, and no node was promoted in the 45 s observed. Without the switchover, writes
resumed after 0.6 s.

**Cause, inferred.** `choose_eligible_nodes` keeps each formerly eligible node, and the constructor of `ViewPolicy` sets
every entry of `ack_times_` to the start of the epoch.

**Where else to look.** Epochs that are less than 10 minutes apart keep a dead member eligible without a limit.

**Test.** [Its script](../../tests/reproductions/failover/new-epoch-restarts-absence-timer.py), which `test_open_bug`
runs as an expected failure.
