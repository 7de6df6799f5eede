# `verify` passed although a blob file was deleted

**Found by** a model-labelled tester of the backup tools.

**Symptom.** "All 6 replicas are equal" after a node's only copy of some payloads, or all its table files, had been deleted.

**Cause.** `verify` read through RocksDB, which still had the files open.

**Fix.** After its digests, each node opens `MANIFEST` and every live table and blob file by name, and verifies it with direct reads
(`verify_open_store`). Damage fails the command and marks the store as corrupt.

**Cost.** `verify` reads the store a second time.

**Test.** `test_verify_fails_for_store_files_that_are_cached_or_open`.
