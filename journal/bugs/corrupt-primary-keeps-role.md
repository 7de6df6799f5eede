# A node that was corrupt at its start won a failover and kept the role

**Found by** a model-labelled fixer, by reading. The simulator showed it.

**Symptom.** A corrupt node outranked intact ones that were loading their stores, and stayed the primary until its reset, although intact members could have served every key.

**Cause.** The ranking treated a corrupt store as a loading one. Such a primary does not restart to give up its role, which would risk a loop, and nothing else replaced it.

**Fix.** A corrupt store ranks below a loading one. The monitor switches over from a primary that has reported corruption for 10 s, if a switchover would be approved and the intact members can meet the rule.

**Cost.** One switchover.

**Tests.** `CorruptCandidateTest`. Its `SlowPrimaryIsReplacedByAnIntactStandby` passed before the fix too: a corrupt node ranked below any loaded one, so it kept no slow primary in its role.
