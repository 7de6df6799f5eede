# Finding damage in the store

## Problem

Nothing read an old blob file, so damage there showed only when a payload was needed. The scan that built the id filter
had read all transfer tables at each start, and [storing the filter](transfer-id-lookup.md#storing-the-filter) ended that too.
A bad sector gives an I/O error rather than a wrong checksum, and the node then failed the same reads for ever.

## Scrubbing

| Option | Verdict |
|---|---|
| RocksDB's `VerifyChecksum` on the database | It reads no blob file, and cannot resume |
| Whole-file checksums | Existing files have none |
| The check that a rebuild applies to each file, with direct reads that sleep for `scrub_rate` (chosen) | Resumes by file number, and shares its passes' bookkeeping with the log's scrubber |

A false alarm would reset every replica. So only files that RocksDB lists as live are read, a failure counts only if the file is
still live afterwards, and a test scrubs each kind of intact file. The repair is the existing reset: tables differ between
replicas, so no peer has a copy of one.

## I/O errors

Resetting at the first error is wrong, because shared storage can fail for all replicas at once and come back. A range
counts as corrupt if it is unreadable at two errors at least 10 s apart, while `CURRENT` can be read before and after each check.
The first error is saved in a file, because an error in a compaction restarts the node every few seconds.
RocksDB 7.8 reports the bytes that it got rather than those it asked for, so the check reads 4 MiB from the offset.

The test makes one file unreadable on one node and the whole store on another. Only the first resets.

## A file that cannot be opened

The scrubber retried such a file every second, for ever, and so never verified a later one.

| Option | Verdict |
|---|---|
| Treat it like an unreadable range | Wrong permissions or a descriptor limit can affect every replica, and the file may be intact |
| Skip it at the first failure | A brief shortage of descriptors would skip many files for a day |
| Three attempts, then log an error and skip it until the next pass (chosen) | A missing file is still corruption, and a failed read is still repeated |

The test replaces a blob file with a link to itself and removes a later table. The old build fails it.

## The assertion after a write error

Three of 180 runs with random write errors had aborted in `RollbackMemtableFlush` ([assumption-audit.md](../audits/assumption-audit.md)).
From RocksDB's source, the path that can do so is a failed atomic flush that rolls back a family for which it had picked no
memtable, which needs several queued flush requests. The assertion guards a loop that would do nothing, and the node was about
to reopen its store anyway, so the cost is a process restart instead of an internal one.

The store now requests no periodic flush while the last is unfinished. RocksDB's own requests can still queue, so this
makes the abort rarer at best. The experiment was not repeated.
