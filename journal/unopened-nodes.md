# What a node knows whose data does not open

Several fixes gave such a node one position, and made it silent where that position was uncertain. Silence meant "no log" to `promote`, and "any log" to a recovery.

## The model

The node knows two bounds of the end of its data, and always reports both.

| Its log | Lower bound | Upper bound |
|---|---|---|
| The last segment is readable | The end of its valid frames, or the store's position | The same |
| It has unreadable blocks, but the write marker and the spares are readable | The end of the valid frames before the first such block, or the store's position | The marker's end LSN, in the saved epoch |
| The marker or a spare is unreadable | The same | None |
| It has no frame | The store's position | None: the volume may be unmounted |

Each write overwrites the previous marker, so no write was flushed after one whose marker remains.

1. **Proceeding without the node takes its upper bound.** A recovery that must allow for a rolled-back disk, a forced promotion and the node's own reset need another log that reaches it. A recovery quorum that does not depend on the node needs none.
2. **Relying on the node takes its lower bound.** Another unopened node gives up its data only if that bound reaches its own upper bound, or the end of all confirmed log.
3. **A cut is not a reset.** A cut at an unreadable block keeps the log before it. If that reaches the node's upper bound, or the end of all confirmed log, no site loses a copy, so the cut needs no other copy outside the primary's site. Its approval does not permit a reset.

A node without frames applies rules 1 and 2 to its own reset as before: it has nothing to move aside but its store, and never counts another log as including its own.

## The waits that follow

Without an upper bound, or with a confirmed range that only this node may hold, the others cannot tell a harmless fault from one that hides the only copy:
[an empty `log/`](bug-standby-without-log-blocks-power-loss-recovery.md), [an unreadable marker](bug-bad-sector-on-standby-blocks-power-loss-recovery.md#what-remains),
[an unreadable spare](bug-unreadable-spare-stops-writes.md#what-remains) and [two unopened nodes](bug-unreadable-sector-deadlocks-remote-resets.md#what-remains).
