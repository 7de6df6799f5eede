# A standby below `min_free_bytes` kept accepting log

**Found by** a model-labelled tester of storage.

**Symptom.** Both `dr` nodes showed `its disk is full`, and acknowledged 117 MiB more, until a write failed. They then blocked a failover.

**Cause.** A full node only stopped extending its credit. The live stream may exceed the credit by a margin, and each flush moved that margin on.
A rebuild did not check the limit at all.

**Fix.** A full node appends no frame, and the downloads of its rebuild pause. It still takes a newer checkpoint, which can free space. The primary
[stops counting on it](no-failover-after-dr-disks-hang.md).

**Cost.** A rebuild that fitted only by using the reserve now waits for space.

**Tests.** `VoterViewTest.StandbysBelowMinFreeBytesAcceptNoLogUntilSpaceReturns` and `RebuildPausesBelowMinFreeBytes`. The earlier test's fault also
failed the writes, which hid the bug.
