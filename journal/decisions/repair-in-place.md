# A node always joins, and repairs its data in place

## The problem

In 0.3.0, opening a damaged log cut it, and a corrupt store moved the log aside as well. Both gave up acknowledged data, so a second protocol had to
approve or undo each step: the reset guard, the store attestor, log tails, the fetched tail, the quarantine feeder, and a second node implementation
for the time before the open. A model-labelled review assigned 62 of the 383 bug files to those mechanisms, seven of them open. The simulator ran almost none of that code.

## The decision

Nothing is given up before its replacement is on the disk, so nothing needs an approval.

| Damage | What the node does | Code |
|---|---|---|
| Below the end of the log | Fetches the frames and overwrites them | `LogRepairer` |
| At the end of the verified log | Appends its own later frames, or fetches the damaged one | `FaultyRangeRepairer` |
| A corrupt store | Copies a checkpoint, and keeps its log | `CopyService`, `Copier` with `kept_log` |
| A store that does not open | The same, and runs on `get_absent_store()` meanwhile | `NodeStorage` |

Both repairers use one `FrameFetcher` and one kind of request, for a member's raw stored bytes. `CopyService` starts no thread, so the simulator runs all of it.

## Options

**Who fetches the frame at a hole.** The ordinary catch-up could, with every member as a holder. But a subscription to the log waits at the holder's end instead of
being refused, so the node could not tell that nobody has the frame, and a holder serves nothing beyond its own hole. A separate object kind for raw bytes solves both.
The catch-up still runs beside it, and whichever delivers first wins.

**Requests by frame, or by byte.** Serving only verified frames would need requests that start at a frame boundary, and so a second transfer protocol for frames of up to 32 MiB.
Raw bytes reuse the engine. The receiver has to check every frame anyway, because the sender's history may be older.

**A corrupt store: a full rebuild, or only the store.** A full rebuild already kept the old data until the copy was verified. But it cannot acknowledge meanwhile,
and under `payload_storage = "log"` it copies the payloads again, which are most of the bytes. Subtracting the node's own segments from the copy took about 60 lines.

**A node without a store.** Making the `Database` optional would have touched every reader. A `Storage` that fails every call keeps one code path, and cannot pass for an empty ledger.

**A corrupt primary.** It does not restart itself: its store might not open again, and only the monitors know whether another store is intact. They already replace it after 10 s.

**Which damage lowers `verified_lsn`.** The first draft counted all confirmed damage above the applied LSN. A sector that fails again after each repair then pinned `verified_lsn`
below frames that only this node held, although the damaged frame itself had other copies, and the recovery would have waited for ever. Now only damage that no member supplies counts.

**An unbounded log after a reboot.** The design changed the directory id for damage without a bound. One start with an unmounted volume would then have left every node unprovable for good.
An infinite `max_end_lsn` already makes the report useless as evidence, so the id stays.

**The retry of the node's own read** runs on a detached thread that shares ownership of the `Log`. [An earlier attempt](../bugs/ended-error-at-cut-is-not-reused.md) failed because a restart joined that read.

## What remains

- A frame whose copies are each damaged in another sector is not pieced together.
- A node that replaces its store forwards nothing, so two such nodes in one site each copy across the link.

## One owner for the state of a repair

Most late bugs involved several damaged frames. Four classes hold parts of that state:

| Class | State |
|---|---|
| `LogRepairer` | The damaged frames below the end of the log, for each segment, and which of them no member supplied |
| `FaultyRangeRepairer` | Whether the frame at the end of the log is damaged, and whether a member supplies it |
| `EndBound` | The end of the faulty range |
| `BootPage` | A copy of that bound, or the last acknowledged LSN |

The bugs had two causes. `LogRepairer` described a segment by its first damaged frame and one end LSN, so it had to guess about the frames between them. It now keeps all damaged ranges of a blocked
segment. And the boot page did not say whether its position was a bound or an acknowledgement. It now does. [Both changes](evidence-of-damaged-disks.md) were small.

A design with one owner was considered and **not built**. `Log` would keep one set of holes, each with a start, an end and a state (suspected, confirmed, or without a supplier). The faulty range would be the last hole, and one repairer would
serve the lowest hole that is due, holes beyond the applied LSN first. `verified_lsn` and the health report would be queries of that set. It would remove one of the two fetch and retry loops, and the alternation between the first and a later
damaged frame; the estimate is 100 of about 500 lines.

Against it: the two repairs differ in more than their position. One overwrites flushed frames in a background job. The other appends through `Replica`, which must check the history, replay and acknowledge, and it must survive a read that hangs.
A hole's end is also unknown until its frame arrives, because nothing may trust a header that a search has found. So both write paths would remain, behind a new abstraction, in code that the simulator has exercised in its present form.
It becomes worthwhile when an archive is a third source of frames, because both loops would then have to change.

## Bugs in the unreleased code

| Bug | Found by | Fix |
|---|---|---|
| A new store could be installed over a log whose end a later epoch had voided | Reading | The checkpoint's position must be on the saved history, and flushed |
| The copy of the void log failed at an unreadable sector, so the promoted node never served | `test_last_holder_is_promoted_with_an_unreadable_sector_in_its_applied_log` | It copies around bad blocks |
| After a misread that had also hidden the write marker, the bound stayed above the restored log, and only a forced promotion ended the wait | `test_zeroed_block_and_marker_do_not_pass_for_a_torn_write` | The bound is read again before the first append |
| A copy waited 10 s for each member with a corrupt store before it asked the next | Simulator seed 109 | Each offer says whether the holder has an intact store |
| A replacement left an empty directory on a log volume | `test_rebuild_backup_and_store_replacement_use_the_volumes` | Removing the link removes its target |
| Standbys whose logs ended inside the primary's unreadable block never switched to a checkpoint | Simulator seeds 4053, 4391 and 4499 | The log counts as unrepairable up to the segment's last damaged frame. Counting only up to the first frame that no member supplies was tried first, and missed two damaged frames in a row (seed 5121) |
| A rebuild refused a source's damaged frames for ever if its own bytes differed, as 0.3.0 did | Simulator seeds 5909, 6119 and 7501 | It keeps its own bytes, and a link to a segment that it cannot read |
| A rebuild spent 10 s on each member before it accepted damaged frames | Simulator seeds 6193, 6499 and 6545 | It accepts them after the first failure |
| A node acknowledged writes into an empty mount point, and the old volume later passed for its log under the same directory id. A true `attest` then lost them | A model-labelled review | Each `log/` has an id, which the data directory records before the first append |
| A `log/` that was rolled back alone revived void frames below the applied LSN, and `LOG.READ` returned them | A model-labelled tester | The open drops a log's end that is older than the store's epoch and void |
| The copy of a store filled the disk of the only remote node, and writes stopped | A model-labelled tester | The copy waits until it fits |
| Damage before such void frames hid them from the open, and a `store/` that was rolled back alone revived writes that a forced promotion had voided | [A model-labelled tester](../audits/damaged-disks.md#findings) | A void frame counts as damage, and such a store as corrupt |
| A new boot page kept a bound that the log had lowered after a misread | `test_zeroed_block_and_marker_do_not_pass_for_a_torn_write` | The position of a new page follows the log |
| A new boot page took the verified end as its position, so a second start gave up the log behind a read error | Reading | The page of an unbounded log counts as absent |
| A repair never ended if the new segment was unreadable too, and linked a side file at each retry | `test_hidden_log_with_the_only_copy_is_awaited[c1-segment]` | A new segment holds no other frame, so it is written without being read |
| One zeroed block covered an applied frame that no member had, and the next one, which a member had. The repair stayed at the first, and `status` advised a forced promotion that would have given up the second | Simulator seed 2476 | Every other attempt starts at the applied LSN, which is a known frame boundary |
| The segments that a replaced store needs were renamed into `log/`, and their old directory was not synced. A power loss took them away again | Simulator seed 3016562 | Both directories are synced |
