# With two histories, `status` showed the primary as a standby

**Who found it.** A model-labelled tester of the fixes to reports.

**How it showed.** After a restore of etcd and a forced promotion, nodes of a history with a higher epoch returned. `status` printed `Writes: accepted` and `Primary: none`.

**Cause.** The command chose etcd's record, but kept the primary that it had derived from the other history's.

**Fix.** It derives the primary from the nodes of the chosen history. It has no cost.

**Test.** The last case of `ReportTest.NodesOfTwoHistoriesGetALogConflictInsteadOfARebuild`.
