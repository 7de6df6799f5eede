# An unreadable `owner` or `IDENTITY` file ended every start

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** With one bad sector in `log/owner`, `store/owner` or `store/IDENTITY`, the node exited at every start.

**Cause.** `check_data_owner` failed on any unreadable copy, and RocksDB reports a failed read of `IDENTITY` to no listener.

**Fix.** `IDENTITY` is read before the store opens, and counts like `MANIFEST`. An `owner` file counts as damaged if it is unreadable before and after a read of data from another file of its directory.
Zeros are no such data, because unwritten blocks need no disk. The file is rewritten before the log and the store open, since it is their probe for an outage.
It may have been the only sign that the volume is another member's, so the node first becomes suspect.

**Cost.** An `owner` file with a wrong checksum, which was rewritten silently, now also makes the node suspect until it has caught up.

**Tests.** `test_node_starts_although_an_owner_file_is_unreadable`, `test_node_with_an_unreadable_manifest_resets[IDENTITY]`,
`NodeStorageTest.UnreadableOwnerFileIsRewrittenAndMakesTheNodeSuspect`, `OutageOfTheLogVolumeChangesNothing`.
