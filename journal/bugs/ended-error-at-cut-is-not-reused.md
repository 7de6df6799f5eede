# Open: the frame at a cut is not reused after its error has ended

**Who found it.** A model-labelled tester of [the fix for a blocked restart](quarantined-sector-blocks-rebuild.md), which caused it. 0.2.0 reuses nothing, and loses the same.

**How it showed.** After the loss of `main`, dr1 cut its log at a checksum mismatch that then ended. A forced promotion lost 924 of 1,020 confirmed transfers, which were intact on its disk.

**Cause.** The reuse never reads the frame at the cut.

**Failed attempt.** Reading it again once the log had stopped growing ended this loss. But that sector is the likeliest to fail slowly, and its read then [blocked a rebuild](retried-sector-blocks-rebuild.md) and [the reuse of later frames](slow-read-error-delays-reuse.md), which lost writes too. It was undone.

**Not tried.** A read on a thread of its own that no restart waits for.

**Test.** `QuarantinedLogTest.RetryReadsTheFrameAtTheCutOnceItIsIntact` is skipped while it shows this.

## Outcome in 0.4.0

Fixed. The node reads the frame again every second, on a thread that no restart joins, and asks the members beside it.
Tests: `test_last_holder_loses_nothing_to_a_misread_that_ends`, `test_no_restart_waits_for_a_retried_read`, `FaultyRangeRepairTest.MisreadThatEndsNeedsNoMember`.
The design is in [repair-in-place.md](../decisions/repair-in-place.md).
