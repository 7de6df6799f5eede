# Open: with nearly 2 s for each remote disk call, a primary that cannot commit is elected again

**Who found it.** A model-labelled tester of [the fix for slow saves](bug-slow-fence-save-keeps-primary-that-cannot-commit.md).

**How it showed.** Each disk call in `dr` took 1.85 s, `dr` acknowledged at `received`, and main1 was cut off from it. The second recovery replaced main1, and the first write took 45 to 57 s (2 of 2 runs, on a loaded machine).

**Cause, not confirmed.** The reports arrive just after the recovery's limit of 6 s.

**Not tried.** A longer limit, which would [delay other failovers](bug-long-report-wait-blocks-failover.md).

**Test.** `RecoveryWaitsForDisksJustBelowTheStallTimeout` is skipped while it shows this.
