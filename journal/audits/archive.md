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
