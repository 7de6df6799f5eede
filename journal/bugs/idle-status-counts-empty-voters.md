# An idle cluster with empty remote voters reported that it accepted writes

**Found by** a model-labelled tester of the runbooks.

**Symptom.** dr1 and dr2 restarted empty, with a minute of log to fetch. `status`, `can-stop` and `/primary` reported no problem, and the next transfer got `UNKNOWN`.

**Cause.** Both were within `max_voter_lag`, and the primary refused writes only after a commit had stalled. An idle primary has none.

**Fix.** The stall timer also runs while the [ready](can-stop-ignores-lagging-spare.md) voters cannot meet the rule. Refusing at once was rejected: a
short delay of the last remote voter would fail writes that commit a moment later. The `Site loss` line has
[its own fix](site-loss-status-hides-single-site-writes.md).

**Cost.** Such writes get `NOQUORUM` instead of waiting. For the first 2 s, writes are still reported as accepted, as under load.

**Test.** `IdlePrimaryRefusesWritesThatItsRemoteVotersCouldNotAcknowledge` in `tests/simulator/prediction_test.cpp`.
