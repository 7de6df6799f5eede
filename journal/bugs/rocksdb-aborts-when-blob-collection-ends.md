# RocksDB aborted when the collection of blob files ended

**Who found it.** `LargeValueTest.OverwrittenValuesAreReclaimed`, once, under AddressSanitizer on a busy machine. Release 0.3.0 has the same code.

**How it showed.** The process aborted at the assertion `!level_file.second->being_compacted` in `PickFileToCompact`. Debian's build of RocksDB keeps its assertions.
A node that overwrites values of 1 KiB or more could crash in the same way.

**Cause.** RocksDB 7.8.3 lists the table files to compact for the collection, and rebuilds that list after each pick. It skips the rebuild if `blob_garbage_collection_age_cutoff` is 0, and leaves the old list.
`update_blob_collection` set the cutoff to 0 to end a collection. `SetOptions` changes the option, and then releases the mutex while it writes `MANIFEST`. Two compactions that start in that interval pick the same file.
RocksDB 8.8 fixed it, in [pull request 11946](https://github.com/facebook/rocksdb/pull/11946).

The first guess, that a force threshold of 0 marks files which are being compacted, was wrong: the marking skips them.

**Fix.** The idle cutoff is 0.000001. It selects no file of fewer than a million, but RocksDB still clears the list.

**Tests.** A program that flushed and then switched the collection on and off, 60 times, aborted in 7 of 8 runs with a cutoff of 0, and in none of 8 with the new one. An earlier attempt never aborted, in 10 runs. Among other differences, it let RocksDB run only one compaction at a time.
`BlobCollectionTest.CollectionCanEndWhileCompactionsRun` runs the sequence that aborted.
