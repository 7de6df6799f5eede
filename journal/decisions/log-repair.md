# Repairing a damaged log

## Problem

The black-box checker flipped a bit in an old segment under `payload_storage = "log"`. The node hit the mismatch 190
times, logged nothing, stayed a healthy voter, and failed `LOG.READ` there for ever. No answer was wrong, but one copy
of those payloads was gone and nobody knew. Recovery reads only the log that the store has not applied, and nothing
else looked at old segments.

## Options

These were compared on paper. Only C was built, and its cost under load was not measured.

| | Reaction to a mismatch | Cost of one flipped bit | Objection |
|---|---|---|---|
| A | Become suspect and rebuild | A copy of the whole database, and a failover on the primary | Two nodes with different damaged frames can no longer help each other, and a rebuild from a damaged source copies its damage |
| B | Replace the segment file | One segment | Segment boundaries differ between replicas, so the file would have to be assembled anyway, and swapped under readers and the writer |
| C | Overwrite the frames in place | About 256 KiB | Writes into data that is otherwise immutable |

C is safe because the repair writes the bytes that were there before. A torn write leaves each sector old or new, and
both are right except in the frame that was damaged already. An epoch and an LSN identify a frame, so the source need
not be trusted, current or even not suspect; only the cluster id must match. The one exception is the last partial
block, which the writer repeats from memory: it would undo the repair, so the repair makes it reload that block.

The damaged node does not become suspect. Suspicion means "may have forgotten how far it acknowledged", and this node
still reports its end LSN truthfully. If it is the only holder of a frame that a recovery needs, the recovery waits
instead of losing the frame. Marking it would block failovers without protecting anything.

## Reports are hints

Reporting sits inside `Log`, so no caller can forget it; only `read_bytes` has no checksum of its own, and the store
reports for it. A failed read proves little: a peer can ask for an LSN that is inside a frame, and a trim can race with
it. So a report marks a segment, which bounds the set, and the repair thread verifies that segment from its start,
bypassing the frame cache.

A first version remembered the damaged LSN until it was repaired. Review found that a truncation can reuse that LSN
inside another frame, which no peer could ever supply. Now a failing repair verifies the segment again.

Repair uses an RPC and not the log stream. A node has one subscription, which belongs to replication, and the primary
has none. The price is that the simulator does not exercise repair; unit tests on the simulated disk do, with power loss.

## Damage at start-up

A flipped bit between a segment's start and the store's applied LSN used to cut the log below the store, which
discarded the node. The applied LSN is a known frame boundary, so the scan can resume there. The danger is a log that
was rolled back: resuming finds zeros, which look like a clean end. So the scan skips only with proof that the log
reached that LSN: a valid frame there, a write marker, or a later segment. The simulator has no repair and keeps the cut,
which is why `LogOptions::can_repair` exists.

## The scrubber

A pass ends at the commit LSN of its start. Otherwise, with 80 MB/s written and 16 MiB/s read, it would never return to
the oldest segments. Reads are 256 KiB and bypass the page cache. The 16 MiB/s default is a judgement: 3 TB in about two
days, for a fifth of the bandwidth of the peak writes. Between passes it does no I/O, which a unit test asserts.

## A corrupt store

RocksDB files differ between replicas, so they cannot be patched from a peer, and the node resets. The handler only
writes `store-corrupt`, because it runs on any thread. The next open saves the suspicion, then moves the data, and moves
that file last, so a crash at any step repeats the rest.

The first test of a failing read never reached its read: RocksDB compacted the damaged file just after the restart and
found the corruption itself. There is now one test for each path.

Not done: keeping the intact log across such a reset, which would spare the copy when the log starts at LSN 0.
