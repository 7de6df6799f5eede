# The log's scan, and repairs in place

## Problem

Release 0.3.0 cut a log at its first invalid frame. Five mechanisms then tried to approve or undo the cut, and 31 bugs came from them. Three known ways to lose data remained:
the cut itself, a passing misread, and [zeros that passed for a torn write](../bugs/zeroed-marker-cuts-flushed-log.md).

Now the open only reads. It yields the verified end and a bound on what was ever flushed, and the quorum decides about the range between them.
[log-format.md](../../docs/log-format.md) has the table. The hard part is a bound that is both true and tight: a false one loses a write, and a loose one makes a recovery wait.

## The bound when neither a marker nor the pattern survives

Under heavy load nothing is prewritten. A torn write then overwrites the old marker, and leaves zeros where the new one belongs. So does damage that zeroes the last blocks.

| Option | True | Tight | Cost | Verdict |
|---|---|---|---|---|
| The end of the nonzero data, as the design review proposed | No: a zeroed end passes for a shorter log | Yes | None | Rejected: it keeps the known issue for every node that does not prewrite |
| No bound, or the file's size | Yes | No | None | Only the fallback. On ext4 a write into preallocated space reads as zeros until its extent conversion is journaled, so this tear should be the usual one, and a full power loss under load would often wait for an operator |
| Always prewrite | Yes | Yes | Twice the bandwidth | Rejected |
| A reservation in a second block | Yes | Only if written with nearly every flush | A second write | Rejected |
| **`lseek(SEEK_HOLE)`: the end of the written extents** | Yes | Yes | None on the write path | Chosen |

These verdicts are reasoned; no real power loss was run. The file system already records what was never written, and zeros that something wrote are data to it. A probe on ext4 and tmpfs gave the exact end after
`fallocate` and a write of 8 KiB. On ext4 a buffered read made the answer too high, 1 MiB, until `POSIX_FADV_DONTNEED`, which the log's open already calls. Too high is safe. XFS was not probed.
Only the trailing hole counts, because a compressing file system can make holes inside intact frames.

What remains undetectable is a disk that returns to an earlier state: a punched hole, a reverted sector of the last write, a deleted last segment. A seal in the previous segment would detect the last of these, for one more write in each segment. It is not built.

## The pattern

One word for each sector, `XXH3(address, salt)`, repeated. A different word at every offset would cost a hash for each 8 bytes and prove no more. A match needs 16 bytes, and the bound is put 8 bytes after its start,
because a frame's last bytes can equal the pattern by chance. No frame is shorter than 64 bytes, so that slack never creates a faulty range.

CPU time of a flush of 32 transfers of 2 KB on tmpfs, in ns for each transfer (`frame_benchmark`; median and range of alternating runs on a busy AMD EPYC):

| | Zeros (0.3.0) | Pattern |
|---|---|---|
| Without a prewrite | 625 (516 to 650) | 621 (560 to 671) |
| With prewrites | 867 (795 to 1,000) | 924 (862 to 1,021) |

So the pattern costs about 2 µs in a flush that may prewrite, where `memset` had wider stores. Only flushes that take at least 100 µs do. The bytes written and the syncs are unchanged.

## Repairs that meet an unreadable block

A repaired frame usually ends inside a block whose other bytes belong to the next frame. If the block is unreadable, writing it destroys them, although the error may end and this may be the last copy.

- Wait until further frames cover the block. Rejected: the flushed LSN then stays behind the end, and a fenced node that waits for its flush never reports.
- **Continue in a new segment, and keep the old file as a source under a second name.** A flush always progresses. The price is rewriting the rest of one segment.

The same list of sources reads the quarantined segments and the fetched tail of 0.3.0, so the upgrade needs no merge step. Their frames have no claim id, so only the epoch ties them to the history.
0.3.0 also demanded an exact copy of the preceding frame. That check is dropped, because it fails exactly when the quarantine holds the only copy. It mattered only if a discarded history had reused the epoch's number.

## Smaller decisions

- **The open erases nothing, not even a torn tail.** The first flush does. Until then the boot page can still raise the bound.
- **The bound is saved before the first overwrite, not at the open.** Otherwise a passing read error would leave a loose bound on the disk.
- **A truncation writes a marker before it cuts the file.** With the old order, a crash after `ftruncate` left a short file, which now has no bound. It costs two more syncs for each truncation and each start.
- **Valid frames of a write whose predecessor's marker survives are dropped.** Reporting them would put the flushed LSN above the bound that the same marker gives after later damage.
- **Bytes that a write repeats are read twice.** A misread would otherwise be written back over an intact frame.

## Bugs found before the release

| Bug | Found by | Fix |
|---|---|---|
| A spare that held flushed frames and was zeroed over its whole size passed for an unused one, and a write was lost | Simulator, seed 280 | Zeros in a spare mean "unused" only if the last segment shows that unwritten space reads as written. `ScanTest.WhollyZeroedSpareIsDamage` |
| With a `segment_bytes` that is no multiple of 4 KiB, a truncation failed on a full disk | `PowerLossTest` | Files are preallocated in whole blocks |
