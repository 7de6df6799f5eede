# A primary with a hung disk stays as the source of a rebuild

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** Both `dr` nodes returned empty while the disk of `main1` hung. `status` showed
`primary main1 cannot flush` beside `rebuilding from main1`. Writes resumed after 67 s, of which the copy took under 1
s. If `main1` was killed instead, they resumed within 1 s.

**Cause, inferred.** No plan meets the rule with an empty standby, so the monitors keep the primary, as in
[the case of a cut-off primary](lagging-standby-keeps-cut-off-primary.md). The primary's own entry never has
`is_disk_stalled` (`src/replication/log_routing.cpp`), so it assigns itself as the source. Each empty node takes a turn
as the relay, and gives up that source only after 35 s (`src/copy/source_failure_detector.cpp`).

**Where else to look.** The wait should grow with the number of empty nodes. A catch-up that needs only log resumed
after 4.3 s.

**Test.** [Its script](../../tests/reproductions/failover/rebuild-waits-for-hung-primary.py), which `test_open_bug` runs
as an expected failure.
