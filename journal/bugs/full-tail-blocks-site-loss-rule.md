# Standbys with tails full of uncommitted rows kept `site_loss_rule` from starting

**Who found it.** A model-labelled tester of the core, on 0.4.0.

**How it showed.** The local standbys had the level `replayed`, and less memory than the primary. After the loss of `dr` under load, no write was confirmed in 45 s.

**Cause.** A circular wait. The replay stops at a full tail, which only a commit frees. The standby reported that as a stalled replay, so no plan counted it, and nothing committed.

**Fix.** The invariant is that a replay which waits only for a commit is not stalled. `StorageStallDetector` reports no stall while the tail is full and everything committed is applied. All of the monitors' checks use that one report.

**Test.** `FullTailTest.SiteLossRuleStarts`. Its first version had a tail of 2 KiB and 1 MB of uncommitted log, and failed with the fix too: each KiB needed a round of commit and apply, which took longer than the test's 10 s. With 8 and 32 KiB it fails only without the fix.
