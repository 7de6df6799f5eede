# Damaged disks on real processes

A model-labelled test of [the log's scan](../decisions/log-scan.md), [repair in place](../decisions/repair-in-place.md) and the
replacement of a store, before release 0.4.0. The tester wrote none of that code, except the fixes of findings 3 and 4. It used throwaway scripts on the fixtures of
`tests/integration/support`, on ext4, with about 200 transfers/s on an overloaded machine. So it says nothing about large logs or peak load.

## Findings

Random faults found nothing. Findings 1 to 4 came from reading the code, and finding 5 from a script that undid its damage.

| | Finding | Cause | Outcome |
|---|---|---|---|
| 1 | **Wrong answer.** After only `log/` was restored from a snapshot with a void tail, `LOG.READ` returned the void transfer as committed, and omitted a confirmed one. A longer tail caused a false log conflict | Nothing compared the frames below the applied LSN with the history | Fixed: the open drops that tail. `test_restored_log_volume_does_not_revive_a_void_write` |
| 2 | **Writes stopped.** The only remote node had a corrupt store of 76 MiB and 50 MiB of free space. Its replacement filled the disk | The copy paused only at `min_free_bytes`, where the node also stops acknowledging | Fixed: the copy waits until it fits. Checked again on a small tmpfs |
| 3 | **Wrong answer.** After only `store/` was restored from before a forced promotion, `AFTER ... TRANSFER.GET` returned nil for a confirmed transfer. If no frame started at the store's LSN, replay stalled instead, and `READONLY` showed a voided balance | The open compared only the log's end with the history | Fixed: such a store counts as corrupt. `test_restored_store_volume_does_not_revive_a_void_write` |
| 4 | **Wrong answer.** Finding 1 returned if a flipped bit preceded the void tail | The first fix relied on a scan that stops at damage | Fixed: `LOG.READ` refuses a void frame, and the repair replaces it. `test_void_frame_behind_damage_in_a_restored_log_is_repaired_and_never_read` |
| 5 | **Hang.** After a power loss, a read error hid the last block on every node. Their processes restarted as it ended. All then reported a loss, and only a forced promotion was offered, although every byte was intact | A new boot page takes the log's loose bound as its position, and the next process takes that for an acknowledged LSN | [Fixed later](../decisions/evidence-of-damaged-disks.md#the-inherited-bound). `test_writes_resume_once_the_last_block_is_readable_again` |

The tests of findings 3 and 4 fail on a build without the fixes.

These observations were not fixed at the time. The first and the third [have been since](../decisions/evidence-of-damaged-disks.md).

- A segment that is cut exactly at a frame boundary passes for a whole copy if `salt` is damaged too. With both faults on every holder, and after a power loss,
  the cluster resumed without the last confirmed write. Every copy of that write was destroyed, but the loss was silent. Without a reboot, the boot page detects it.
- Release 0.3.0 refuses upgraded data because of `state` or the store's version. On a node whose `state` was deleted and whose store had not been flushed since the upgrade,
  it started, and moved the new frames to `*.damaged-at-*`. It joined nothing, and the node recovered under 0.4.0.
- From the code: after a non-sparse copy of `log/`, a spare of zeros counts as written if the pattern had reached the end of the last segment. One such spare
  gives a faulty range, and two remove the bound. With one spare on each standby, the cluster recovered.
- From the code: a torn write leaves no evidence if its first sector keeps its old content and has less than 16 bytes of the pattern. The same tear on a whole commit set would need a forced promotion.

## Random faults

Fifteen default clusters ran 75 rounds under load. After each round, writes had to resume within 30 s without a command, and every member had to become a voter.
Each node had to return the last 1,000 or more confirmed transfers, and `sitelog verify` had to pass. All transfers and balances were compared at the end. Every round passed.
An injected read error was cleared once writes had resumed. The rounds ran before the fixes of findings 3 and 4.

| Rounds | Fault |
|---|---|
| 18 | On one to six nodes, at different frames: flipped bits in headers and payloads, zeroed sectors and blocks, random blocks and unreadable sectors. Some nodes instead had a damaged marker, `salt`, `state` or spare, or a cut or deleted segment. With or without a power loss, and often with more restarts right after the start |
| 18 | A power loss on one node, three nodes, one site or all nodes, which undid a prefix, a suffix or random sectors of the unsynced write |
| 13 | A snapshot of the directory, `log/` or `store/`, taken from a paused or running node, and restored without a reboot |
| 9 | A flipped, zeroed, cut or deleted store file on up to three nodes, some with log damage or a restart of all nodes |
| 5 | Damage in the last frames of a deposed primary |
| 5 | Write errors, a full disk or a stall during a repair, then a power loss |
| 4 | `main` was destroyed, and both `dr` nodes had different damage. Two rounds added a corrupt store. The other two added a power loss, and so used `attest` |
| 3 | A damaged log or store, with `crash_after_rename` set during the start. The script did not check that it fired |

## Directed cases

| Case | Result |
|---|---|
| Ten power losses with `drop_unsynced_writes`: seven on all nodes, one on each site and one on `main1` | Recovered unattended |
| The last confirmed write was destroyed on every node in 12 ways, followed by a power loss and `attest` | In 11, the recovery waited, and served the write once the bytes were put back. The twelfth is the first observation above |
| Frames of 10 MB, torn on all three nodes and damaged on one | Recovered |
| 18 kinds of damage to the store's files on the only remote node | Writes resumed within about 1 s, and all values were right |
| `cp --sparse=never` of `log/` on all nodes | Recovered |
| Three upgrades from 0.3.0 under load, with quarantined segments, torn writes and new damage | Every confirmed transfer was kept |
| Restores to a position in old frames and in new frames, from backups of both releases | Every payload was right on every node |
| 0.3.0 on upgraded and restored directories, and on their backups | It refused and changed no file. With a damaged `state` it refused too, after RocksDB had rewritten its `MANIFEST` |

Not tested: XFS, real power losses, damage to a running node's files, and a store that is corrupt on every node.

## The bound from `SEEK_HOLE`

The bound is unsafe only if a file system reports synced data as a hole. No source that was read allows that, apart from punching a hole, which
[the format](../../docs/log-format.md#limits) lists as a rollback.

| File system | Source | Preallocated space | Measured after 8 KiB of zeros were written to a file of 8 MiB |
|---|---|---|---|
| ext4, XFS | `iomap_seek_hole_iter` in Linux | A hole, unless the page cache has those pages | On ext4, 8 KiB of data. A buffered read made it 8 MiB, and `POSIX_FADV_DONTNEED` restored 8 KiB |
| tmpfs | The commits "tmpfs: undo fallocation on failure" and "shmem: add huge pages support" | Pages that are not up to date. Huge pages can make the result coarser | 8 KiB of data, also after a buffered read |
| Without support | The commit "fs: add SEEK_HOLE and SEEK_DATA flags" | Data | Not measured |

So each deviation raises the bound, which costs only availability. The log drops a file's cached pages when it opens it, and so undoes the effect of an earlier copy.
