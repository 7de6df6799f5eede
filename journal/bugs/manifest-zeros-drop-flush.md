# A zeroed sector in `MANIFEST` silently removed a flush's rows

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** The node, and a backup from it, lacked a confirmed transfer. As the primary, it spread a wrong balance to the other nodes.

**Cause.** RocksDB's log reader takes a header of zeros for preallocated space, and skips the rest of the 32 KiB block. If the next block starts with
a record, nothing is reported, and a later flush's `state` row vouches for rows that are gone.

**Fix.** `manifest_verification` checks every record's checksum itself: before each open, in the check of a copy or a backup, before a checkpoint, in each
scrub pass and in `verify`. An open store must be valid up to its synced size. A closed one may end in zeros or an incomplete record, as after a crash.

**Cost.** One more read of `MANIFEST`, at most about 64 MiB, each time. A store that 0.2.0 already reopened has a new `MANIFEST`; only `verify` finds that loss.

**Test.** `ManifestTest.ZerosOrAnotherTypeAtTheStartOfAFlushAreCorruption`.
