# An unreadable sector in `MANIFEST` ended every start

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** The node exited with an I/O error at 41 starts, and never reset.

**Cause.** RocksDB reports no failed sequential read to its listeners, so `ReadErrorTracker` never counted it.

**Fix.** The [strict check](manifest-zeros-drop-flush.md) reads `CURRENT` and `MANIFEST` first, and reports its errors. The tracker's probe is now
`store/owner`, so that an unreadable `CURRENT` does not pass for an outage of the disk.

**Cost.** None. The node still exits during the 10 s that confirm the error.

**Test.** `test_node_with_an_unreadable_manifest_resets`.
