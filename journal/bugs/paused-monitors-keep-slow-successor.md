# A successor whose first seconds no monitor saw stayed for 10 minutes when it became slow

**Who found it.** A model-labelled tester of [the same bug after a restart](monitor-restart-keeps-slow-successor.md).

**How it showed.** Every monitor was paused for 20 s just after the replacement of a slow primary. The successor's disk became slow 1 s after they resumed, and it was not replaced (3 of 5 runs). Writes continued, slowly.

**Cause.** A monitor had to see 4 s of health itself. It treated a pause like slowness.

**Rejected.** Presuming health after a long pause. A resumed monitor sees the old epoch first, so the presumption would have to outlast a change of epoch. It would also miss a cut, and several short pauses.

**Fix.** The primary measures its own 4 s of health and its time in the role (`TenureMeter`), and reports both. The monitor's detector has no state any more. That also removes the
[presumption after a restart](monitor-restart-keeps-slow-successor.md), and its needless switchover.

**Tests.** `SuccessorThatWasHealthyIsReplacedAfterTheMonitorsPause` and `SuccessorThatWasNeverHealthyStaysAfterTheMonitorsRestart`.
