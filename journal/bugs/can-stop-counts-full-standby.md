# `can-stop` counted a spare with a full disk

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** The disk of dr2 filled on an idle cluster. `can-stop dr1` said yes, and writes then got `NOQUORUM`.

**Cause.** A voter with a disk fault stayed healthy until it lagged.

**Fix.** A standby with a disk fault has no [estimated delay](can-stop-ignores-lagging-spare.md), so it is ready for no clause.

**Cost.** None.

**Test.** `PredictionsMatchTheOutcomeOfStoppingAStandby` in `tests/simulator/prediction_test.cpp`.
