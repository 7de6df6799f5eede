# The scrubber and `verify` missed a damaged filter partition

**Who found it.** A model-labelled tester of the core.

**How it showed.** One bit flipped in a filter partition of a flushed table file. The scrubber found nothing, `verify` reported equal replicas, and a reset counted that copy as intact. At its next start the store did not open.

**Cause.** RocksDB 7.8.3's `VerifyChecksum` reads the top level of a partitioned filter, but not its partitions.

**Fix.** The reader gets the store's filter policy, so it reads and checks every partition when it opens the file. The scrubber, `verify`, copies, backups and restores share that function.

**Failed attempt.** The first test passed without the fix: its large batch was ingested, and an ingested file's filter has no partitions.

**Cost.** A verification reads a file's whole filter, 14 bits a key, in one request.

**Test.** `LiveFilesTest.VerificationFindsAFlippedBitInEveryBlockOfATableFile`; 13 of its flips went unnoticed before.
