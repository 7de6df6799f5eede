# A switchover failed if the remote standbys needed over 2 s to save a fence

**Who found it.** A model-labelled tester of [the fix for slow saves](slow-fence-save-keeps-primary-that-cannot-commit.md).

**How it showed.** With 750 ms for each disk call in `dr`, `switchover` failed, the old primary was activated again, and writes stopped for about 10 s (4 of 4 runs).

**Cause.** `Recovery::is_operation_stalled` drops a request after 2 s without progress.

**Not tried.** The longer timeout for nodes with slow disks. It would widen the [wait for the primary or `dr`](no-failover-primary-and-dr.md) during every such switchover.

**Test.** `SwitchoverWaitsForASlowSaveOfTheFence` is skipped while it shows this.

**Outcome in 0.4.0.** Fixed by [the decision](../decisions/saves-and-record-updates.md). An operation is not dropped while a report is pending and no plan could resume writes. The test passes, and `test_switchover_waits_for_the_saves_of_dr_nodes_that_stay_reachable` shows it on real processes.
