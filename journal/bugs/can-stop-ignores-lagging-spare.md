# `can-stop` counted a spare that was a minute behind

**Found by** a model-labelled tester of the operations.

**Symptom.** dr2 trailed by 85 MiB on a 20 Mbit/s link. `can-stop dr1` said yes, and no write was confirmed for 36 to 39 s.

**Cause.** Reports and checks evaluated the rule over the names of the healthy voters, which may trail by `max_voter_lag` for any time.

**Fix.** `AckDelayMeter`, on the primary, estimates for each standby and level the time to acknowledge the committed log. `AckForecast` evaluates the rule
over those times, for the primary's refusal, the reports and the checks of operations. The estimate is made on the primary because the nodes'
heartbeats differ in age. A limit in bytes was rejected: the same backlog takes 0.1 s on one link and a minute on another.

The first version of the check of operations took a standby without an estimate for ready. The seeded test showed that this approved a removal
while the spare was stalled, so that now applies only to a node that holds the log of a second ago. A simulated bottleneck was no usable model of lag
in that test: without congestion control, its queue grew until the catch-up stopped. The test uses a small window and a delay.

**Cost.** New fields in `Ack` and `AckedLog`. `can-stop` says no while the spare needs more than 1 s. A lag that is under a second old and within `window_bytes` is not seen.

**Test.** `PredictionsMatchTheOutcomeOfStoppingAStandby` in `tests/simulator/prediction_test.cpp`.
