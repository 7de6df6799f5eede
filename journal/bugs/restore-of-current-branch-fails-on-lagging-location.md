# A restore failed on a location that lagged behind its branch's start

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** The location had the new `branch` object, but not yet the parent's last log. The restore failed
without a remedy.

**Cause.** The archive's end was assumed to be at least the branch's base.

**Fix.** `find_log_end` continues in the parent if a branch has no object.

**Test.** `RestorableRangesTest.LaggingLocationEndsInTheParentBranch`.

**Cost.** None.
