# Without a primary, one standby's `TRIMMED` was final

**Who found it.** A model-labelled reviewer, by reading the fix of [retained log reported as trimmed](gateway-reports-retained-log-as-trimmed.md). It was not reproduced on real processes.

**How it showed.** After 5 s without a primary, a `READONLY` consumer of a gateway was told to skip log that another standby had.

**Cause.** The gateway asked only current standbys, and none is current without a primary.

**Fix.** It then asks every readable standby.

**Test.** `EveryStandbyIsAskedForTrimmedLogWhileThereIsNoPrimary`.
