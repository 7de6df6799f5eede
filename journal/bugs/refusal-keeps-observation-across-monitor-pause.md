# A reset connection kept the monitors' observation across their pause

**Found by** a model-labelled tester of the core.

**Symptom.** A firewall reset the connections between the monitors and the primary, and the monitors paused. `dr1` acknowledged 50 transfers, crashed with `main`, and was rolled back. It was promoted without them.

**Cause.** `has_primary_stopped` took the refusal for the end of the epoch, although the standbys reported that they heard the primary.

**Fix.** A refusal counts as a stop only until a process has heard that node over 1 s after it. The other uses of a refusal only start a recovery or remove a voter, which fences and the voter protocol make safe.

**Cost.** A delayed status can refute a true refusal. A later pause of the monitors then makes a recovery wait as after an [unobserved restart](rollback-during-monitor-outage-loses-writes.md), which also lists what remains.

**Test.** `ForcedPromotionTest.RefusalOfAPrimaryThatOthersHearDoesNotKeepAnObservationAcrossAPause`.
