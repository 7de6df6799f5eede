# `verify` passed although a cached value was damaged on the disk

**Found by** a model-labelled tester of the backup tools.

**Symptom.** A flipped bit in a blob file went unnoticed if a client had read that value.

**Cause.** The scan did not fill RocksDB's caches, but it read from them.

**Fix and cost.** As in [verify-misses-deleted-blob-file](verify-misses-deleted-blob-file.md), whose reads also bypass the page cache.

**Test.** `test_verify_fails_for_store_files_that_are_cached_or_open`.
