# A status of the wiped primary erased its report of an acknowledgement

**Found by** a model-labelled tester of the [fix for stale acknowledgements](stale-acknowledgement-hides-rollback.md), on real processes.

**Symptom.** Only `main1` reported that `dr1` had flushed 50 transfers. `main` confirmed them behind a cut and crashed, `main1` returned empty, and `dr1` returned on an older disk. It was promoted without all 50.

**Cause.** A monitor read the acknowledgements from the last status of the primary's node, which the next process of that node replaced.

**Fix and cost.** Each acknowledgement raises the standby's [highest flushed LSN](unverified-process-acknowledgement-hides-rollback.md), which the monitor keeps until the epoch ends.

**Tests.** `WipedPrimaryDoesNotEraseItsReportOfAnAcknowledgement`; the mutation `ignore_acknowledged_log`.
