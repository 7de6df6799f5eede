# With nearly 2 s for each remote disk call, a primary that could not commit was elected again

**Who found it.** A model-labelled tester of [the fix for slow saves](slow-fence-save-keeps-primary-that-cannot-commit.md).

**How it showed.** Each disk call in `dr` took 1.85 s, `dr` acknowledged at `received`, and main1 was cut off from it. The second recovery replaced main1, and the first write took 45 to 57 s (2 of 2 runs, on a loaded machine).

**Cause, not confirmed.** The reports arrive just after the recovery's limit of 6 s.

**Not tried.** A longer limit, which would [delay other failovers](long-report-wait-blocks-failover.md).

**Further cases,** from a model-labelled tester of the state volume's probe. If only that volume's syncs take 6 to 7 s on the needed standbys, a node is promoted, but writes stop until the fault ends; the cause is unknown.
With syncs of 14 s, [that probe](slow-state-probe-delays-fence.md) adds 5 s. The test covers neither.

**Test.** `RecoveryWaitsForDisksJustBelowTheStallTimeout` is skipped while it shows this.

**Outcome in 0.4.0.** Fixed by [the decision](../decisions/saves-and-record-updates.md). The recovery waits for a node that it hears saving, and the test passes. On real processes with these delays, one recovery replaces main1, and writes stop for 19 s (2 of 2 runs). With syncs of 6.5 s on the needed standbys, writes resume after their two saves, in one epoch (`WritesResumeOnceTheNeededStandbysHaveSaved`). A sync of over 5 s still is a disk fault, as `docs/storage.md` says, so no recovery starts that needs such a node while it reports that fault, [unless the primary has crashed](slow-state-probe-delays-fence.md).
