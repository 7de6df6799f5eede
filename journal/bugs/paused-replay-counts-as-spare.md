# A standby with paused replay counted for a clause at `replayed`

**Found by** a model-labelled tester of the operations.

**Symptom.** With the replay of dr2 paused, `can-stop dr1` and `member remove dr1` succeeded, and writes stopped. An idle cluster showed the pause nowhere.

**Cause.** A voter's health reflects only its own level, and `Rule::is_satisfied` assumes acknowledgements at every level.

**Fix.** `Rule::limit_levels` leaves each standby out of the clauses whose level it [cannot reach](can-stop-ignores-lagging-spare.md). Operations are
checked with the new rule and levels. `status` and `node_replay_stalled` show a pause at once.

**Cost.** A flag in `Ack`. An idle primary refuses writes 2 s after a pause that blocks the rule, where it used to log the next one and wait.

**Test.** `PredictionsMatchTheOutcomeOfStoppingAStandby` in `tests/simulator/prediction_test.cpp`, and `ChangeThatNeedsAPausedReplayIsRefused` there.
