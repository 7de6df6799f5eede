# An unreadable last block of the log was overwritten without a report

**Found by** a model-labelled reading of the code. It was reproduced on the simulated disk only.

**Symptom.** A truncation, or an open whose scan had just read the block, wrote 0xFF over valid frames if the block that holds the log's end was unreadable. The log reported no damage.

**Cause.** `SegmentWriter::reset_end` rewrites that block, and read it through `BadBlockReader` without learning that its content was lost.

**Fix.** A truncation reports the segment for repair; it cannot fail instead, because the repair needs peers. An open fails and changes no frame, unless its scan skipped damage. The next scan then reads the block, or keeps its file.

A truncation [no longer overwrites the block](truncation-overwrites-unreadable-block.md).

**Cost.** One more restart for a sector that fails between the scan and the rewrite.

**Tests.** `DamageToleranceTest.TruncationReportsAnUnreadableBlockAndDoesNotOverwriteIt`, `LastBlockThatFailsAfterTheScanIsNotOverwritten`.
