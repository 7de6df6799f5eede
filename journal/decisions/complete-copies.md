# A copy counts only once it is known to be complete

Five ways were known for a copy to succeed without all the data. The four tests of `test_complete_copies.py` cover them, and each fails on
`3b8567e`.

## A deleted segment looked like a trimmed one

A rebuilt node's segments have both ends in their names, so the listing showed a deleted one as a gap. The store's payload ranges could not
settle it: they were joined across up to 16 MiB without payloads, and across any gap once there were 256, so they could cover trimmed log.

| Option | Verdict |
|---|---|
| A durable list of trimmed ranges | Not built. It is one more file to copy and repair, and existing directories have none |
| Search the transfers for a payload in each gap, at every start | Exact, but the time of a restart would grow with the database |
| Never join ranges across a whole segment | Chosen. Then a gap in a range is a loss. The search remains for ranges of earlier releases, and runs once, because it splits them |

The cost is that the number of ranges has no fixed bound. It is at most half the number of segments ever written, and 1 under a steady load.

The first plan was to reset a node with a gap, as for a missing first segment. But earlier rebuilds copied gaps, so every node could have
the same one, and all would reset at once. A gap between two segments is now a damaged segment, which is reported and repaired in place.

Two siblings turned up. The copy of payloads into blob files skipped gaps silently. And a segment that was deleted under a running node
passed the scrubber, which read it through a cached descriptor.

## A damaged MANIFEST

An open RocksDB never reads its `MANIFEST`, and a checkpoint copies it byte for byte. Now the source opens each new checkpoint read-only,
and resets if that fails; the receiver opens its copy too. Opening is not enough: RocksDB takes a damaged record length for the end of the
file, and opens an older version. So the check also compares the position, and each file's size. A unit test flips a bit in every fifth byte.

A rebuild checks its copy before it commits it and again before it installs it, and keeps the old data until the node has started.

## A backup below the commit LSN

The obvious fix was to ask the monitors too. But they learn of a commit a heartbeat after the client does, so a primary that dies just
after a confirmation would still give a backup without it. A recovery quorum of standbys does not help either: the end of its longest log may be
uncommitted, and deciding that is a recovery. So a backup needs the current primary, and `--allow-stale` states that less is acceptable.

## A damaged backup manifest

`restore` skipped it with a warning. It now refuses to default to an older backup. The unreadable manifest's position is unknown, so the
order comes from the directory names, which therefore ascend even if the clock is set back.
