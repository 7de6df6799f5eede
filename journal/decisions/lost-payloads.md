# Checkpoints and backups of a log that is damaged on every node

**Problem.** After `archive skip`, every checkpoint and every backup failed at the damaged frame, so [no later write could be restored](../bugs/skipped-frame-blocks-checkpoints.md).
The stores had applied that frame. Only its payloads were affected, and usually only one of them.

## Invariants

1. A copy carries a frame unverified only after its source has failed three times to repair it from any member. Any other damage still fails the copy.
2. A copy lists each such frame, and has every byte that its source had. So each intact payload in the frame stays readable.
3. A read checks the payload against the checksum in its row, so it returns the right bytes or an error.
4. No replay passes such a frame: it lies in a gap of the archive, and below a backup's `log_start_lsn`.

## Design

A rebuild already had this mechanism: the file `store/<begin>-<end>.log.damaged`, and a segment with the same bytes. The archive's checkpoints and backups now use it, so neither manifest has a new field.
The restored cluster is in the state of the old one. It shows `LOG DAMAGED`, its empty nodes copy the damage, and an operator can still put the frame back.

| Option | Outcome |
|---|---|
| **Carry the damaged frames** | Chosen. In the test, one payload is lost |
| A list of lost ranges in the store's state | It loses the intact payloads of the frame, and needs a new store format, a log record and a case in each reader |
| Use the list of missing payloads | The backfill would never end, and `member remove` and `can-stop` would wait for it |
| A backup accepts damage by default | An operator could then delete the earlier backup with the last intact copy. `--allow-damaged-log` is explicit, and the error names it |
| `verify` accepts damage in a gap | `archive stop` makes gaps too, and nobody has given up their frames. It takes the same option |

The archive's checkpoints need no option, because nothing deletes the earlier ones. A restore takes the newest, even if an earlier one has the frame intact, because the replay from that one can take days. It names the lost payloads.

## What failed

- The first version's restore refused its own checkpoint: the download verifies each segment's frames, which I had overlooked.
- The bug's test was flaky, which failed a CI run. It stopped the cluster as soon as the log was flushed, and a store applies a batch after about a second. If no store had applied the frame, the recovery
  rightly waited: 11 of 24 runs on a loaded machine. With a wait for the stores, 0 of 21 failed.

## Not built

- Nothing ends `LOG DAMAGED` while the payload is retained, and its read gets `TRYAGAIN` for ever. A later repair stays possible that way.
- A backfill whose last copy is gone still cannot be abandoned.
