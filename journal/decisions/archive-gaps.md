# A gap only where no member can supply the log

**Problem.** Three functions made gaps, each from one node's log: the first trim record, `archive start` and `archive skip`. They [left out intact log](../bugs/skip-is-advised-for-intact-log.md), or [waited for ever](../bugs/archive-never-starts-after-payload-loss.md). None worked [below the head](../bugs/lost-object-blocks-fill.md).

**Invariant** (`GapPlanner`). A gap is made only if no member can supply the log. A member that does not report may supply any log, unless the operator states that it is destroyed.

## Evidence

| Option | Result |
|---|---|
| Only let every member fail as the uploader | It needs no new field. But it cannot tell that a member is still copying, and `archive start` would have to stall first |
| Only let every member list its segments | A node does not know of damage until it reads the frame |
| **Both** | Chosen. The lists choose the uploader, and decide absent log. A member that lists the log must try it |

The primary makes a gap by itself only for log that the nodes deleted on purpose, or lost before the archive began. Any other loss needs `archive skip`, because a backup may have that log.

`--destroyed` is a new option. Without it, either a node that is down for a minute permits a gap, or a lost site blocks archiving until its members are removed.

The gap of a stop still covers the whole stop, as the manual says, although nodes may have parts of it. No restore could use a part after the deleted log, because it precedes the next checkpoint. A first version archived the part before it. That was dropped as a change of documented behavior. The nodes and the checkpoints keep all payloads of the gap.

## Lost objects

The hash chain cannot be computed across a lost object, and an intact object is never overwritten.

- If a later object that has counted survives, the gap ends at it, and records its previous chain hash (`end_chain`, level 2). The next branch's base is treated the same.
- Otherwise the head returns to the last surviving object, and the log that the members still have is archived again with a new chain. An object that was uploaded after the loss has the old chain, so a second gap covers it.

Both kinds of gap have an `end_chain`, which also marks their payloads as lost. A first version dropped such a gap from the stores' coverage. The stores then expected its payloads in blob files, and `verify` failed.

One gap up to the old head would have served both cases. It was rejected because it leaves out up to `local_log_bytes` that the members still hold.

An uploader now also copies objects beyond the head that never counted, so they prevent a gap too.
