# The scrubber aborted the node when a compaction deleted its file

**Found by** a model-labelled tester of long-running clusters.

**Symptom.** Under writes, a scrub pass ended in `Assertion 'chunk_len % alignment == 0' failed`, sometimes on two replicas within 33 ms.

**Cause.** An obsolete table file is shortened in steps. The scrubber's file returned the short read as a success, RocksDB's readahead took it for the
end of the file, and its next read failed the assertion.

**Fix.** A read that ends before the size at opening is an error. Every reader outside the database uses that file class. `verify_live_file`, for the
scrubber and `verify`, ignores the error if the file is no longer live. Checkpoints hold hard links, and RocksDB shortens no file that has one.

**Cost.** None.

**Tests.** `LiveFilesTest.TableFileThatShrinksDuringItsVerificationFailsIt` and `ShortenedFileIsCorruptionOnlyWhileItIsLive`.
