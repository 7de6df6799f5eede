# One unwritable block of the disk probe stopped writes

- **Found by** a model-labelled tester of the fixes to failover. [The probe](can-stop-counts-idle-hung-spare.md) caused it; no release has it.
- **Showed** as 35 s without writes while `dr2` was down and only `log/write-probe` of the idle `dr1` failed.
- **Cause.** A failed write counts as a pending call, and the probe repeated it on the same block. The fault made the primary refuse the writes whose flush would have cleared it.
- **Fix.** After a failed write the probe turns to a second file, and back. The disk counts as failed only while both fail.
- **Cost.** One more block, after a failure.
- **Test.** `test_one_unwritable_probe_block_is_no_disk_fault`.
