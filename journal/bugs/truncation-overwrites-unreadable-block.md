# A read error during a truncation overwrote confirmed log

**Found by** a model-labelled tester of request histories. It was a regression of [the tolerance of bad sectors](bad_sector_prevents_start.md).

**Symptom.** Reads failed for under 1 s while the only remote node dropped a void tail. It wrote 0xFF over up to 4 KiB of confirmed frames, and after the loss of `main` served none of 110 transfers.

**Cause.** `SegmentWriter::reset_end` rewrites the block that holds the log's end, and took three failed reads for a lost block.

**Failed attempt.** [Reporting the block for repair](unreadable-last-block-overwritten.md) made the script pass, but still destroyed the frames, which a peer may no longer have.

**Fix.** No write depends on a verdict about a read error.
- If that block is unreadable, the log continues in a new segment that starts at the cut. The old file is not changed, and is reported for repair.
- A repair had the same mistake: it zeroed the other frames of an unreadable first or last block. It now writes such a block only if the peer's frames fill it, and fetches one block more.
- The copy of void log fails at a read error after the cut, instead of saving 0xFF.

**Cost.** A segment can end early, with void frames in its unused space. A bad sector that also holds uncommitted frames is repaired once they are committed.

**Tests.** `DamageToleranceTest.TruncationReportsAnUnreadableBlockAndDoesNotOverwriteIt`, `TruncationAtAnUnreadableBlockIsDurable`, `RepairOverwritesOnlyTheUnreadableBlocksThatItsFramesFill`;
`LogRepairTest.RepairsAnyUnreadableBlock`.
