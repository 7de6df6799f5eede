# An unreadable sector in the last segment ended every start

**Found by** a model-labelled tester of the storage.

**Symptom.** `cannot read ...: Input/output error` at each start, where a flipped bit in the same sector was repaired.

**Cause.** Every read of the log's recovery returned an I/O error as a failure of the start.

**Fix.** `BadBlockReader` returns an unreadable block as bytes of 0xFF, so the existing rules for damage apply: in the scan, the diagnosis of the tail,
spares, the quarantine, the writer's last block and the copy of void log. Zeros would pass for a torn write. A block counts only after three failures
while `log/owner` is readable, because an outage of shared storage must not cut every replica's log. The quarantine now keeps the original file and
continues on a copy, since the block may become readable again.

Three failures were too little evidence: see [the start](brief-read-error-at-start-cuts-log.md) and [the truncation](truncation-overwrites-unreadable-block.md).

**Cost.** A failed read is repeated block by block. If the block with the log's end is lost and the store has applied all the log, the node
resets, as it does if that block is zeroed.

**Tests.** `DamageToleranceTest`.
