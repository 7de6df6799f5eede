# Open: a successor whose first seconds no monitor saw stays for 10 minutes when it becomes slow

**Who found it.** A model-labelled tester of [the same bug after a restart](monitor-restart-keeps-slow-successor.md).

**How it showed.** Every monitor was paused for 20 s just after the replacement of a slow primary. The successor's disk became slow 1 s after they resumed, and it was not replaced (3 of 5 runs). Writes continued, slowly.

**Cause.** A monitor must itself see 4 s of health. It treats a pause like slowness.

**Not tried.** Presuming health after a long pause. A resumed monitor sees the old epoch first, so the presumption would have to outlast a change of epoch.

**Avoidance.** `sitelog switchover` works at any time.

**Test.** `SuccessorThatWasHealthyIsReplacedAfterTheMonitorsPause` is skipped while it shows this.
