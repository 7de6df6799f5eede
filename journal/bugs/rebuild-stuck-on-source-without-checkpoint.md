# A rebuild never left a primary that refused or failed checkpoints

**Found by** a model-labelled tester of the fixes to backups.

**Symptom.** Site dr returned empty while the primary was short of disk space, or lacked its store's `OPTIONS` file. dr1 and dr2 asked only
the primary and each other, and writes stayed stopped, although three members were intact.

**Cause.** A stalled rebuild gets another relay or source every 10 s. `SourceFailureDetector` needs at least 10 s on one source, and
restarted its time at each change.

**Fix.** It keeps the idle time and the last errors for each source, until the copy makes progress. Slower reassignment was rejected, because
it would delay the replacement of a relay that is at fault itself.

**Cost.** None. Only a node's own turns count, so leaving the source takes about twice the timeout in a site of two nodes.

**Tests.** `FailedSourceTest.RefusalsAddUpWhileTheStalledRebuildIsReassigned`;
`RebuildSourceTest.EmptiedSiteLeavesAPrimaryWithoutCheckpoints` in the simulator.
