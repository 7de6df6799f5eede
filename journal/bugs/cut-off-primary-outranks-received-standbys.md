# Rebooted `received` standbys never replace a cut-off primary

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** Five standbys at `received` returned from a power loss with the whole log, and the primary reached
only the monitors. No write was confirmed in the 35 s observed, and `switchover` refused the standbys as suspect. At
`flushed`, writes resumed after 4.9 s. They resumed after 6.5 s if the primary rebooted too.

**Cause, inferred.** `has_no_known_loss` ranks above `has_commit_set` (`src/consensus/recovery/candidate_ranking.cpp`).
The monitor's probe therefore chooses the old primary, which cannot meet the rule, and starts no recovery. Only a view
ends a node's knowledge of a loss, and no view can list these nodes without a recovery.

**Where else to look.** Three sites, if both other sites are at `received`, lose power and are cut off from the
primary's site.

**Test.** [Its script](../../tests/reproductions/failover/cut-off-primary-outranks-received-standbys.py), which
`test_open_bug` runs as an expected failure.
