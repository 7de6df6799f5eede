# A copy is deleted only on evidence

## Problem

Model-labelled testers showed that a rebuild deleted 487 of 499 intact payloads, and that one crash made both remote nodes refuse intact stores.
The commit protocol was not at fault. Five places each decided from their own belief which bytes were worth keeping:
"not in my verified log", "a trim record calls it archived", "my setting says that payloads are in the log", and "the file could not be read, so it is absent".

## Invariant

A node keeps every byte of log and every payload until it has present evidence of a verified copy.
`store::list_undeletable_log(state, evidence)` is the only statement of that rule. Evidence is what the caller has just verified: the objects of the archive locations, or the files of the new directory.

| Caller | Its evidence |
|---|---|
| Trimming | The locations' objects |
| The source of a rebuild, and the backfill | None. The new node gets all archived log that a member still has, and trims it on its own evidence |
| The handover of a rebuild (`keep_old_log`) | The verified segments of the copy |
| A restore | None from a backup; the objects that it has listed from an archive |

`list_required_ranges` remains, but answers another question: which missing log makes a node incomplete.

## Options for the old directory of a rebuild

| Option | Verdict |
|---|---|
| Keep `replaced/` until the backfill ends | Rejected. It keeps a second store for hours, and no node can read or serve its bytes |
| Link the whole faulty range as segments | Rejected. Its end is no frame boundary, which the backfill needs, and it can hold void frames |
| Link it up to its last intact frame of the current history | Chosen. The damaged frames before that one have known boundaries and cannot be void, so they are ordinary damage. The rest stays in a file |
| Append the frames beyond the copy's end as a segment | Rejected by reading: a resumed copy would take them for committed log. They become a side file, from which the new log continues its faulty range |
| Keep the old blob files beside the new store | Rejected. Nothing could read them, and they would never expire. The node instead refuses an incomplete store, and writes its payloads into the source's damaged frames |

## An error is never "absent"

`scripts/check_ignored_errors.py` rejects `value_or` and comparisons with `true` or `false` on the results of file system functions.
A first version rejected every comparison with `true` or `false`; 6 of its 15 findings of that kind were JSON values and optionals, so it now follows the call.
A deleted `operator==` would catch only the comparisons. The script goes by names, so it misses a result that is passed to another function first.

## Costs

- A rebuilt node copies up to `local_log_bytes` (16 GiB) of archived log. It does so after it has become a voter, unless it must take the whole log with the store.
- A node whose store holds payloads takes the old log with the store, so it becomes a voter later, and it waits while no member is complete.
- The handover opens the copied store once more, and reads the faulty range, if there is one.
- A node with payloads in blob files that is rebuilt from a member which has trimmed them to the archive moves its old store to `aside-<time>/`, and an operator must delete that.
  Importing the payloads into the new store was rejected, because it copies terabytes. Waiting for a check of the archive was rejected, because an outage of the archive would block the rebuild.
