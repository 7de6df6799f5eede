# Restore to a time, and the archive's objects

**Problem.** Losing both sites lost everything since the last backup, and a backup held every retained payload: 3 TB after ten hours of the peak. [The archive's design](archive.md) left the object format, the checkpoints and the restore open.
[The format](../../docs/archive-format.md) and [the commands](../../docs/backup.md) are in the manual.

## Invariants

1. A reader returns only verified bytes. "Not found" means that every location answered and lacks the object; a missing directory or bucket is an outage.
2. A manifest exists only after each of its chunks was read back, and each file passed its own checksums on the node.
3. A restore applies only frames that are contiguous, chained, and of the epoch and claim id that the branch's record gives. It never ends early without an error.
4. A time is accepted only if the archive holds the first later frame and the log just before that frame.
5. The restored node holds `list_required_ranges` of its store, as any node does. It therefore needs no special state: its primary finds another cluster's trim record and starts a child branch, as after a forced promotion.
6. A repair writes only a copy that the hash chain confirms. If two valid copies differ and no trusted hash decides, both stay.

## Cost of an object

Objects of 16 MiB, with records of 2,150 bytes of which 300 are row data. The figures are MB of log for each CPU second, from four runs on a shared machine with a load average near 90, so they are low. SHA-256 ran at 1,610 MB/s and MD5 at 655 MB/s when it was idle.

| Payloads | Stored size | Encode | Decode and verify |
|---|---|---|---|
| Random bytes | 100% | 487 to 565 | 521 to 644 |
| Random hexadecimal digits | 54% | 233 to 318 | 440 to 513 |
| One repeated byte | 6% | 588 to 710 | 513 to 632 |

With the upload and the read back, random payloads gave 346 to 368 for a directory and 168 to 188 for S3, not counting the server. So 650 MB/s take about 1.9 or 3.9 cores (calculated).
Eight threads wrote 500 to 617 MB/s to a directory on that machine's disk. SeaweedFS 4.18 took 0.19 to 0.28 s for each of eight concurrent writes, and 0.04 to 0.10 s for a read. Neither was measured on an idle machine, and the gains below were not measured singly.

- The read back compares bytes, and decodes only if they differ. That saves a second SHA-256.
- Requests have `UNSIGNED-PAYLOAD` and a signed `Content-MD5`, which saves a third.
- A block that does not shrink by an eighth turns compression off for the next 15.
- The previous chain hash is only in the header, so objects are encoded in parallel and completed in order.

## Decisions

| Question | Choice | Options that lost |
|---|---|---|
| Who takes checkpoints | The site's uploader, from its own store | A timer that runs `sitelog backup`: it is off until someone installs it, and needs a disk for the mirror |
| Reusing files | Hash every chunk, and read the stored one back | Trusting names and times, as a backup does: one damaged chunk would spoil every later checkpoint. The price is one read of the store on each side, 8 MB/s on average for 180 GB (calculated) |
| Deleting checkpoints | Chunks are shared only within a month, whose directory can be deleted | One pool of chunks, as first proposed: it needs a collector, keys that may delete, and a lock against uploads |
| Directories of log objects | Two levels, with 100 MB of log in each leaf | 16 GiB in one: at a light load it would hold millions of files, and each lookup lists it |
| Direction of verification | Backwards from the logged hash | Forwards: the first altered object looks valid, and the blame falls on the next |
| No `--time` | The end of the archive, with an error at a hole | The end of the contiguous log: one lost object would silently discard all later writes |
| Old payloads | They stay in the parent's objects, and the replay trims every 8 segments | Copying them needs the disk that the archive is meant to save |
| Finding an id offline | Reading the log | An index for each object doubles the format for a rare query. A running cluster has `TRANSFER.GET` |
| The time of the last backup | Each member keeps it in a file | A logged key would make a backup write, and fail without a quorum |

Backups and the archive share `create_restored_node` and `replay_log`. Rebuilds, backups and checkpoints share `create_store_checkpoint`, `FileWriter`, `FileVerifier` and `check_copy`.
The transport is not shared: `Copier` negotiates with nodes that can fail and trim, and none of that applies to immutable objects.

## Failures and wrong guesses

| Finding | Change |
|---|---|
| Block checksums covered the uncompressed bytes. A test that flips every bit found one in the zstd frame header that changed nothing, so an altered object passed | They cover the stored bytes, which also keeps damage away from zstd |
| `FileSystem::sync_directory` ends the process on failure, which is right for the log. A failing archive volume would have ended the node | The directory store has its own sync, which returns the error |
| SeaweedFS gave 49 MB/s in three runs. It was a stall of 14 s while a new server assigned its first volumes | The store's test has a longer timeout |
| A test assumed that payloads from before the archive's start travel with checkpoints. The uploader archives kept segments, so only `archive stop` or more than 64 gaps leave such payloads | The test uses a stop |
| One failed request ended a restore of any length | Commands repeat a request for 30 s, if the location has worked before |

## Trials

These ran by hand at a load average near 200, so their times mean little. Every node was killed under 5,000 writes/s, once with each `payload_storage`.
A restore from the newest checkpoint and a replay from LSN 0 gave the same state digest. With payloads in the log, replaying 302 MB left 57 MB in the data directory, and the archive ended about 2 s before the kill.
With blobs, the restored cluster's `sitelog verify` exceeded 180 s on 280 MB, and passed on 31 MB. The likely cause is its low thread priority on that machine, but that is not proven.
After a forced promotion that discarded 32 archived transfers, the parent branch restored them and the child did not.

## Limits

- `archive verify` repairs from the other location, not from a node's log. It reads all of the history each time.
- A checkpoint fails while a retained payload is in a gap and unreadable on its node.
- Payloads in a gap are read again for each checkpoint, and stored again each month.
- Amazon S3 itself was not tested. Over HTTPS, only a listing and the refusal of an unknown certificate were, by hand.
- The speed of a restore, of `archive verify` and of a checkpoint was not measured on an idle machine, nor a checkpoint's effect on p99. Checkpoints have no rate limit.
