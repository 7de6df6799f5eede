# Audit of the archive and the restore

A model-labelled review, by a tester who wrote none of the code. It reads the code behind [the archive's](../../docs/archive.md) and [the restore's](../../docs/backup.md) promises,
and tries each suspicion on the processes of a local cluster. The machine was overloaded, so the logs had at most 90 MB, the load was at most 2,000 transfers/s, and no target of speed was checked.
Most trials ran once. No read returned nil or wrong bytes, and every restored digest that was compared matched the cluster's.

## Bugs

All were in unreleased code. `tests/integration/backup/test_archive_limits.py` has their tests, each of which failed on the code with the bug.

| Bug | Reproduction | Cause | Outcome |
|---|---|---|---|
| A restore wrote the whole archive to the node's disk | Replace a location, and restore from a checkpoint of its fill. With 60 MiB archived and 1 to 7 MiB on each node, `log/` reached 63 MiB | The restore downloaded all log from the checkpoint's `hold_lsn`, which is the archive's start during a fill | Fixed: 3 MiB |
| `archive transfers` omitted transfers silently | Write 32 transfers, and list their time range at once: no line, and exit status 0 | An `--until` beyond the archive's end was no omission | Fixed: exit status 1 |
| `archive transfers` merged binary ids | The ids `ff fe` and `ff fd` printed alike | Bytes that are not UTF-8 were replaced | Fixed: `id_base64` |
| No write after `archive skip` can be restored | Damage an unarchived payload on every node, and skip it | The checkpoint needs the damaged segment | [Fixed later](../bugs/skipped-frame-blocks-checkpoints.md) |

## Limits that stay

| Observation | Consequence |
|---|---|
| A stale copy of a location has the same id. With 4 MiB of objects missing, `archive status` said that two sites held the log | The nodes may trim log that one site holds. `archive verify` repaired it, and the manual now says to run it |
| `restore --dry-run` accepted a cut before the first checkpoint of an archive that starts after LSN 0 | The restore then refuses, and writes nothing. The manual says so |
| A restore to a position in a stopped period gives a cluster whose archive is stopped | `archive status` reports it |
| A replacement lacked the cluster record of an older branch | `archive verify` reports it as missing, and copies it |
| By the code alone: `archive stop` lifts the hold during a fill | The nodes may then trim archived log that one location holds |

## Trials that passed

| Trial | Checked |
|---|---|
| One power loss and two kills of all nodes, each just after 17 MiB of writes and under load; then an empty `dr` | Sampled payloads on every node, `verify`, `archive verify` |
| Restore of that cluster, with UUIDv7 ids and compressed payloads, from each location; as `blob`; and from the new branch as `log`, with and without checkpoints | Digests, and sampled payloads on every node |
| A log of the real release 0.3.0, with a trimmed start and a gap | Trimming, reads, listing, the restored digest, and refusals before the first checkpoint |
| A forced promotion that discards archived commits and a checkpoint, then a replaced location | `LOG.READ` and reads across the fork, and restores of both branches |
| An empty `dr` and a backup while a replacement cannot be filled | Both ended |
| SeaweedFS paused under writes | Commits continued, and nothing unarchived was trimmed in 22 s. The one read of an old payload still succeeded, so it did not test the timeout |
| SeaweedFS paused for 40 s, or killed, during a restore | The right digest; an error after 30 s, and an empty directory |
| `payload_retention`, and the restore of a backup of a cluster with an archive | Expired payloads stayed hidden, and the others were readable |
| About 25 invalid URLs, positions, times, branches and combinations of options | Each was refused, except an empty `--branch`, which counts as none |
| The runbook [Bad batch](../../docs/runbooks.md#bad-batch), as written and twice, with legs, a return, reservations and a decline | The balances and reserved amounts were those before the batch |

## Second audit: skipped frames, stale locations and the store

A model-labelled test of commit `95922d0a`, by another tester who wrote none of the code. Most trials ran once, all on three nodes under `ANY 1 OF standbys`, with archives in directories and at most 17 MB of archived log.
No read returned nil or wrong bytes, no balance or outcome changed, and no retry booked twice.

| Finding | Status |
|---|---|
| After `archive skip` in an idle cluster, no restore passed the gap, and every check reported success | [Fixed](../bugs/idle-cluster-has-no-object-after-checkpoint.md). The tester did not run the fix |
| After a rollback of both locations, or of the only one, past trimmed log, archiving never resumes | [Open](../bugs/lost-object-blocks-fill.md). The manual had named only the end of trimming |
| One restore in that trial succeeded with an empty `lost_payload_ids`, although no location had the objects with 64 payloads | It reads no object before its checkpoint. `archive verify` reported the range, and the manual now says so |
| After a range was put back, a restore still took the checkpoint with the damaged frame | The manual now says so |
| With other bytes of one frame damaged on each node, each location's restore lost another payload | The manual now says so |
| A target between a gap and the next checkpoint is refused with advice to add a location or to restore the position before the gap | Open. The message does not say that a later target works |

| Trial that passed | Checked |
|---|---|
| Four damaged frames at once: a payload, a zeroed header, a frame without payloads and a segment's first block. Three skips, a failover and an emptied node followed | `backup` and `verify` failed without `--allow-damaged-log`. Exactly the two overwritten payloads were lost |
| Restores of that cluster before, in and after the gap; then writes, a restart, and a second backup and restore | Targets from the gap to the checkpoint were refused. Every payload on every node, a retry of every id, and the balance |
| A segment deleted on every node; a damaged last frame; `blob` payloads | The lost ids were those whose reads failed. With `blob`, none was lost |
| A range put back; expiry of the damaged payload; a flipped bit in a backup's damaged segment | `LOG DAMAGED` ended, and the next backup had no damage. The altered backup was refused |
| A rollback of one location, idle and under load, after trimming; of both, and of the only one, under load | Noticed within about 5 s. A restore from each location alone reached the last write |
| A rollback to before a gap and a restore's branch | The same digest from both locations, and every read with only the refilled one |
| 824 MiB of `SET`s of up to 512 KiB and `DEL`s on 300 keys, with 128 MiB of memory, four crashes and four power losses of all nodes | Every key on every node against an exact model, after each fault |
| A `MANIFEST` cut back by one or two flushes, four times, on two or all nodes, with 102,500 UUIDv7 and random ids | With each node as the primary, the newest 40,000 ids and a tenth of the others returned their first positions |

The first runs of the last two trials stopped, and the scripts were changed. A power loss left a torn frame on the primary, so the recovery waited for an attestation, which the guarantees allow; the second run did not meet that case.
A truncated `MANIFEST` named deleted files on every node, so no store opened; the second run put those files back in three of its four rounds.

A trial of lost log must restart the nodes: at first, their cached frames refilled a location with log that they had trimmed.

**Not tried:** S3, and a rollback in a branch of more than 768 MiB, where the refill starts at an object instead of the branch's base. Only a unit test covers that search.
