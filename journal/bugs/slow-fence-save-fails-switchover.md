# Open: a switchover fails if the remote standbys need over 2 s to save a fence

**Who found it.** A model-labelled tester of [the fix for slow saves](slow-fence-save-keeps-primary-that-cannot-commit.md).

**How it showed.** With 750 ms for each disk call in `dr`, `switchover` failed, the old primary was activated again, and writes stopped for about 10 s (4 of 4 runs).

**Cause.** `Recovery::is_operation_stalled` drops a request after 2 s without progress.

**Not tried.** The longer timeout for nodes with slow disks. It would widen the [wait for the primary or `dr`](no-failover-primary-and-dr.md) during every such switchover.

**Test.** `SwitchoverWaitsForASlowSaveOfTheFence` is skipped while it shows this.
