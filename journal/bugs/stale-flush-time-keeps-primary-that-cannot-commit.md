# An old flush time kept a primary that cannot commit

**Who found it.** A model-labelled tester of [the fix for a long wait for reports](long-report-wait-blocks-failover.md), which reopened this route.

**How it showed.** The disks of `dr` became slow after the last write, and main1 was then cut off from `dr`. It was elected again 11 times, and writes stopped for 65 s.

**Cause.** The recovery took flushes of up to 60 s ago as evidence of a fast disk, and did not wait for the saves.

**Fix.** A recovery with the same cause as the current epoch ignores that evidence.

**Cost.** The first attempt is still wasted. A repeated one waits up to 6 s also for lost nodes with fast disks.

**Test.** `SlowFenceSaveTest.RepeatedRecoveryWaitsForDisksThatWereFast`, and the mutation `trust_old_flush_time`.
