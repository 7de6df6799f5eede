# Missing evidence proves nothing

## The problem

Model-labelled reviews of the unreleased 0.4.0 left seven suspected losses or wrong answers that needed several faults of one disk, and two reproduced hangs. One of the seven had
[lost a write](../audits/damaged-disks.md#findings) on real processes. Most had the same form: the code took the absence of something as a statement. No salt meant a copy, zeros meant an unused spare, and no
proof of a void store meant a valid one.

Each fix has a directed unit test, which fails when the guard's mutation point is enabled. The losses were reproduced in that way, and not again on real processes.

| Sequence | Rule | Mutation point |
|---|---|---|
| `salt` is damaged or deleted, and the last segment is cut at a frame boundary | A copy needs positive evidence | `take_damaged_salt_for_none`, `take_deleted_salt_for_none` |
| A power loss undoes the newest segment's rename, and the file is zeroed | A segment's name is durable before its frames count as flushed | `flush_into_spare` |
| `store/` and `state` are restored from before a forced promotion, and damage hides the frame before the store's LSN | A store of an earlier epoch than the log needs proof that it is valid | `trust_unproven_store` |
| The scrubber and the payload copier accept the void frames of a restored `log/`, and no reader compares the claim id | `Log` treats a void frame as damage | `read_void_frames` |
| `log/` is restored from a discarded history with the same epoch number | The claim id of the last frame must be the history's | `trust_log_of_other_claim` |
| An applied frame has no copy, and later damage in its segment lowers `verified_lsn` to the applied LSN | The repairer keeps every damaged range of the segment | `skip_intact_frames` |

One lead was no loss. A crash within a tick of a failed read forgets the report, but that read returned an error, and so does the next one, which reports the damage again. Until then the node is in
the same state as one whose damage nothing has read, and every proof allows for that.

## The lost salt

`load_salt` returned the same value for a missing and a damaged file, and that value meant "a copy, or a release before 0.4.0". It also enabled the unsalted markers of those releases, which a payload can imitate.
A damaged salt is now a third value, with which no marker, pattern or whole last frame is evidence. A deleted salt is recognized by the frames: only releases that write a salt write claim ids.

That makes a real copy look like a log without its salt, so the copy has to say what it is.

| Option | Result |
|---|---|
| Every rebuild saves `max-end-lsn`, and a restore passes an option | Built first. A resumed rebuild deletes that file, and writes it again by a rename. `test_old_data_is_kept_if_the_committed_copy_does_not_open` crashes the node after every rename, so it never ended. Skipping the write of an unchanged value did not help, for the same reason |
| **An empty file, `whole-copy`** | Needs no rename, and serves both. The first flush removes it |

## The zeroed spare

The writer renamed a spare and flushed frames into it without a sync of the directory, to keep every flush at one sync. The open then had to decide whether a spare of zeros was unused, and its heuristic had two exceptions.

| Option | Verdict |
|---|---|
| Remove the exceptions | A non-sparse copy of `log/` then has spares that count as written, and loses its bound |
| Write a stamp into each new spare | No cost in a flush. But the stamp becomes a new kind of evidence for the scan and for the repair, and needs a second name during its creation |
| **Sync the directory after a segment's first write** | Removes the cause and the heuristic. Only directories of earlier releases can have frames in a spare |

A probe on ext4, on a busy machine, timed a rename, a direct write of 64 KiB and `fdatasync`, 100 times for each variant in turn:

| Sync of the directory | Median, ms | Quartiles |
|---|---|---|
| None | 1.81 | 1.23 to 2.51 |
| After the write | 2.08 | 1.48 to 3.52 |
| Before the write | 2.08 | 1.47 to 3.27 |

The guess was that a sync after the write would be almost free, because the file's sync has committed the journal. The probe shows no difference between the two orders. The cost is paid once for each
64 MiB, which is about five times a second at 150,000 transfers/s. Its effect on a cluster's p99 was not measured.

## The void store

The lead suggested a second check when the node adopts the current record. That is too late: the node replays and applies the log as soon as it is open, and the store's position then belongs to the new epoch.
So the open decides. The proof is a `state` that knows the log's last epoch, or a frame of the store's epoch on either side of the store's LSN. Without one, the store is replaced, even if it was valid.
That needs a lost or old `state` and damage in exactly the last applied frame, at the end of an epoch.

## Void frames

`LOG.READ` and the repairer each had a check, and the other readers had none. Now `NodeStorage` gives `Log` one predicate, at the open and with each new history, and both checks are gone.

If `state` is older than the store, the predicate cannot know every void frame. Refusing all older frames would make an intact log unreadable after the loss of `state`. A node serves no reads in that state, so only the payload copier,
whose mistake would be permanent, waits for the record.

## A store of another history

A `store/` that was restored alone from a discarded history with the same epoch number passed the open, because a store did not record its claim id. That needs an etcd that went backwards, which the assumptions exclude.
But the result would be wrong balances without any alert, if a frame starts at the store's LSN.

| Option | Verdict |
|---|---|
| Compare the store's log time with that of the frame before its LSN | Searches a segment at each start, and misses a discarded history that ran later |
| A file in `store/` with the claim of each epoch | Adds a sync to every failover |
| **The store's state has the claim id of its last frame** | Chosen. The open compares it with the saved record, and with the log's last frame if that has the same epoch. Such a store counts as corrupt (`trust_store_of_other_claim`) |

The first version compared only after it had opened the log at the store's LSN. A unit test reproduced the suspected result: with a store ahead of the log, the node rejected the store, but reported 7,720 as verified while its frames ended at 2,600.
The comparison with the record now comes first (`open_log_at_store_of_other_claim`).

If `state` is lost too, a log that ends below the store or in another epoch shows no claim, and the node kept such a store. Each later record is now compared with it, and a difference restarts the node before it follows that record (`keep_store_of_other_claim`).
By reading, one case remains: if the log's segments are lost as well, the first open creates an empty segment at the store's LSN, which outlasts the restart. That node has recorded a loss, and its log has no upper bound.

## The inherited bound

A page that is created after a reboot must cover what earlier boots acknowledged, so it takes the log's bound. If the next process finds an intact log that ends below it, either the bound was loose or the disk was rolled back.

| Option | Verdict |
|---|---|
| Record a loss | The hang: `attest` does not help such a node |
| Keep the token | Unsafe. A view may list that token, and the primary may still count an acknowledgement from before the reboot |
| **Count the page as absent** | The node is in the state of a reboot, which is safe. The page of an unbounded log was already treated so |

The page has a flag for such a position, which the first acknowledgement or report that reaches it clears.

## The saved bound

A repair saves the bound before it writes, because it can overwrite the evidence. If a read error had hidden the marker, [the loose bound stayed](../bugs/repair-keeps-bound-of-unreadable-segment.md).
A repair writes no marker, so a marker in the old last segment or its side file is still true for everything that the node wrote before. The file now also names that segment, and the end of the frames that the repair has flushed.
The bound falls to the higher of that end and the marker.

While the marker is missing, each flush of the repair therefore rewrites `max-end-lsn`, which costs two more syncs. Deriving the end from the new segment's written size would cost nothing, but is up to 4 KiB too high, which is the same hang.

## Bugs in the unreleased code

| Bug | Found by | Fix |
|---|---|---|
| A log with no segment, a damaged `salt` and an empty store counted as new | Reading | It has no bound |
| A rebuild replaced the node's own copy of a frame that no member has intact, if that frame lay in the faulty range | `DamagedLogTest.StandbyKeepsItsOwnCopyOfADamagedFrame`, after a change of timing | It keeps the bytes of the faulty range too, except blocks of zeros |
| A rebuild that crashed after each rename never ended | `test_old_data_is_kept_if_the_committed_copy_does_not_open` | See [the lost salt](#the-lost-salt) |
