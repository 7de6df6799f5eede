# `archive verify --archive` reported a gap as lasting damage

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** An upload was in flight at `archive stop`, so an object that never counted lay in the later gap.
Without the cluster, the command took it for the predecessor of a lost object.

**Cause.** Only the cluster supplied the list of gaps.

**Fix.** Without the cluster, the newest manifest supplies it.

**Test.** `CheckpointVerificationTest.WithoutTheClusterAManifestStatesTheGaps`.

**Cost.** None.
