# A node reported a full disk for ever after its failed write was voided

**Found by** a model-labelled tester of storage.

**Symptom.** A primary was cut off while its log writes failed. After the failover and the disk's recovery, it showed `its disk is full` and fetched no log.

**Cause.** Only a successful flush cleared the failure. The truncation left nothing to flush, and a full node requests no log.

**Fix.** A failed flush counts only while unflushed frames remain. If the disk still fails, the next frame shows that again.

**Cost.** None.

**Test.** `DiskMaintenanceTest.FailedFlushStopsCountingAsAFullDiskOnceItsFramesAreVoided`.
