# A backup of damaged log sometimes advised only to run it again

**Status.** Fixed in 0.5.0.

**Who found it.** CI.

**How it showed.** `test_checkpoint_follows_a_skipped_frame` failed now and then, because the error lacked
`--allow-damaged-log`.

**Cause.** Two timeouts of 5 s competed. One counts from the last progress, and the other from the first failure of the
frame. Only the second marked the log as damaged. With several sources, only the last one's verdict was printed.

**Fix.** The first timeout reports damaged log too if a frame has failed since the last progress. The command remembers
that verdict of any source.

**Test.** `SourceFailureDetectorTest.FrameThatNoMemberSuppliesIsDamagedLogWhicheverTimeoutEnds`.

**Cost.** None.
