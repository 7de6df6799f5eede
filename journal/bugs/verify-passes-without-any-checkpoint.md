# `archive verify` passed a location that could restore nothing

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** The operator deleted a damaged manifest as advised. Every check passed, and the restore from that
location failed.

**Cause.** The command checked the manifests that it listed, and never that one of them reaches the end of the log.

**Fix.** It computes each location's [restorable ranges](../decisions/restorable-ranges.md), copies a checkpoint from a
location that restores more, and fails if a location cannot restore its end.

**Test.** `CheckpointVerificationTest.LocationWithoutCheckpointFailsOrGetsACopy` and
`AdvisesDeletingAManifestOnlyOnceAnotherReplacesIt`.

**Cost.** One more small read for each log object. The command fails between a gap and the next checkpoint.
