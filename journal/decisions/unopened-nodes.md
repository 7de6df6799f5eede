# What a node knows whose data does not open

Several fixes gave such a node one position, and made it silent where that position was uncertain. Silence meant "no log" to `promote`, and "any log" to a recovery.

## The model

The node knows two bounds of the end of its data, and always reports both. `read_data_end` computes them.

The **lower bound** is the store's position or, if higher, the end of the frames that the node has just verified without a gap, from the segment with that position on.
Without a store's position it verifies the last 1 GiB. Damage in the applied part of that segment is reported as a partial loss, because it may hide payloads.

| Its log | Upper bound |
|---|---|
| Ends cleanly, or in a torn write | The end of its valid frames, or the store's position |
| Has damage or unreadable blocks, but the write marker and the spares are intact | The marker's end LSN, in the saved epoch |
| Has lost the marker or the start of a spare, has data after an invalid frame but no marker, or has a `fetched-tail` | None |
| Has no frame | None: the volume may be unmounted |

Each write overwrites the previous marker, so no write was flushed after one whose marker remains. `DataEndTest.BoundsHoldAfterRandomDamage` checks both bounds.

1. **Proceeding without the node takes its upper bound.** A recovery that must allow for a rolled-back disk, a forced promotion and the node's own reset need another log that reaches it. A recovery quorum that does not depend on the node needs none.
2. **Relying on the node takes its lower bound.** Another unopened node gives up its data only if that bound reaches its own upper bound, or the end of all confirmed log.
3. **A cut is not a reset.** A cut at an unreadable block keeps the log before it. If that reaches the node's upper bound, or the end of all confirmed log, no site loses a copy, so the cut needs no other copy outside the primary's site.
   Its approval permits no reset, and no cut at a lower LSN.
4. **Otherwise the node fetches first**, until rule 3 holds.

A node without frames applies rule 2 to its own reset as before: it has nothing to move aside but its store, and never counts another log as including its own.

## Why fetching first is safe

The site must at no instant hold less confirmed log than before. Let X be the end of the log that the cut keeps.

- **Which log.** A node saves an epoch's record before it acknowledges a frame of that epoch. So every write that was confirmed with its copy is on the saved history, below its upper bound, below the guard's required position,
  and below the start of any later epoch. The node fetches from X to the first of these three.
- **The right frames.** The source's history has the saved epoch with the same claim id. Each frame has a valid checksum, follows the previous one, and has the epoch that the saved history prescribes. One process writes an epoch, so that identifies it.
  A node whose kept log is void in its saved history fetches nothing.
- **Crashes.** Until `fetched-tail` is synced and renamed, no file has changed. After that, every open cuts, appends the file's frames, flushes them, and only then removes the file.
  While it exists the node reports no upper bound. `NoCrashDuringTheCutShortensTheLog` crashes at each file operation.
- **The error ends.** The log is then not cut, and takes only fetched frames that continue its last frame. They are like frames that it has received and not yet acknowledged.
- **Evidence.** A cut makes the node suspect, as before, and steps 1 and 2 of the reset still apply.

Rejected: installing the frames as segments, or repairing in place. Both change files under a recovery that has already listed them, and a write destroys a block whose error may end.

## The waits that follow

Without an upper bound, the others cannot tell a harmless fault from one that hides the only copy:
[an empty `log/`](../bugs/standby-without-log-blocks-power-loss-recovery.md) and [an unreadable marker](../bugs/bad-sector-on-standby-blocks-power-loss-recovery.md#what-remains).
A node that needs a whole reset fetches nothing, so [two such nodes](../bugs/unreadable-sector-deadlocks-remote-resets.md#what-remains) can still wait for each other.

Not covered: damage before the verified range does not lower the lower bound, and a last write with a zeroed sector passes for a torn one. So does an end of the log that is zeroed together with its marker.
