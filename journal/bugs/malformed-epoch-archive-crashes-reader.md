# A cluster record with malformed archived epochs crashed its reader

**Who found it.** The fuzz target `cluster_record`. Release 0.3.0 has the same code.

**Cause.** The old epochs are stored as parallel lists, and as indexes into a list of shared fields. Nothing checked their lengths or the indexes, so `list_epochs` threw an exception
that no caller catches. No release writes such a record, but its value in etcd has no checksum of ours.

**Fix.** `upgrade_record` refuses it. Every reader of a stored record calls that function, so a monitor reports the fault and stops acting.

**Test.** `RebuiltHistoryTest.UpgradeRefusesMalformedArchivedEpochs`.
