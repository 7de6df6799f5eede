# The expected stall was 0 ms without a spare

**Found by** a model-labelled tester of the operations.

**Symptom.** The disk of dr2 hung. `status` and the metric reported 0 ms, and the loss of dr1 then stopped writes.

**Cause.** `status` took every node that the monitor reached for a spare, while the primary's estimate skipped a standby without a usable one.

**Fix.** One computation over the [estimated delays](can-stop-ignores-lagging-spare.md) gives both the stall and the standbys without a spare.

**Cost.** `PrimaryStatus.expected_stall_ms` is gone.

**Test.** `PredictionsMatchTheOutcomeOfStoppingAStandby` in `tests/simulator/prediction_test.cpp`.
