# `verify` passed a table file that keeps its store from opening

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** One bit of the property `global_seqno` of an ingested file changed. `verify` passed, and the node's next start found the store corrupt.

**Cause.** RocksDB leaves that property out of the block's checksum, and compares it with the manifest only at an open.

**Fix.** The check of a table file, which the scrubber and copies use too, requires the value 0. Ingestion never writes another.

**Test.** `LiveFilesTest.VerificationFindsAFlippedBitInTheSequenceNumberOfAnIngestedFile`.

**Cost.** None.
