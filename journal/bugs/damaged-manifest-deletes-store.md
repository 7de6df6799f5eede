# A start on a damaged `MANIFEST` deleted the store's files

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** After one flipped bit in a record's type, `aside-<time>/store` had no table or blob file.

**Cause.** RocksDB took the record for the end of the file, opened an older state, and deleted the newer files as obsolete.

**Fix.** The [strict check](manifest-zeros-drop-flush.md) refuses the type. A lost end cannot be told from a crash, so the store is first opened
read-only. If the real open would delete files, the log must be able to reproduce them from that state (`check_store_deletion`). A store with data
files but no `CURRENT` is corrupt, instead of new.

**Cost.** One read-only open at each start. A node that crashed with an unfinished blob file and also lacks a payload segment resets instead of repairing it.

**Tests.** `ManifestTest`, `StoreDeletionCheckTest` and `test_start_keeps_the_files_that_a_shortened_manifest_lacks`.
