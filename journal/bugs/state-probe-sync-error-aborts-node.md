# A failed sync of the state probe aborted the node

**Who found it.** A model-labelled tester of [the probe of the state volume](hung-state-volume-is-unnoticed.md).

**How it showed.** Syncs in the data directories of dr1 and dr2 returned `EIO` for 3 s, while `log/` and `store/` worked. Both nodes aborted, and writes stopped.

**Cause.** The probe called `File::sync`, which ends the process on any error. Also, an exceeded quota at the first probe left the first file unopened, and later errors were then taken for a lack of descriptors.

**Fix.** The state probe calls `File::try_sync`, which returns the error. Its call keeps one number until a probe succeeds, so errors for 5 s are a stall. An error counts once either probe file is open. A failed sync on the volume of the log still ends the process, as a flush would.

**Cost.** The 5 s now cover the write and the sync together.

**Test.** `DiskProbeTest.StateProbeKeepsItsCallPendingAfterAQuotaErrorAndASyncError`.
