# One slow read error suspended the reuse of quarantined log

**Who found it.** A model-labelled tester of [the repeated reads](transient-read-error-ends-reuse.md), which caused it.

**How it showed.** After the loss of `main`, one read failed after 7 s, and a forced promotion 10 s later lost 877 of 1,225 confirmed transfers. So did a slow read of the frame at the cut, which a member had supplied meanwhile.

**Cause.** The next read waited four times as long as the failed one had taken, and only one read runs at a time.

**Fix.** The delay is 1 s again, and the frame at the cut is [not read](ended-error-at-cut-is-not-reused.md).

**Cost.** A later sector that keeps failing is read once a second while the log does not grow.

**Test.** `QuarantinedLogTest.DoesNotReadTheFrameAtTheCut`. Only the reproduction covers the delay.
