# A hung volume under `state` was unnoticed, and a switchover then stopped writes

**Who found it.** A model-labelled tester of storage.

**How it showed.** Syncs in dr2's data directory hung while its `log/` and `store/` worked. `status` showed it as healthy, and `can-stop dr1` said yes. With dr1 stopped, a switchover stopped writes, because dr2 could not save the fence.

**Cause.** [The disk probe](can-stop-counts-idle-hung-spare.md) wrote only in `log/`, and [the check of the data directory](full-state-volume-stops-writes-at-switchover.md) only called `statvfs`, which shows no hang, `EIO` or exceeded quota.

**Fix.** A second `DiskProbe` overwrites and syncs one block in the data directory every 2 s, whether or not log is flushed. It also creates an unsynced temporary file, which fails under an exceeded quota. A call that is pending or keeps failing for 5 s is a stalled disk.

**Options that lost,** by reasoning. The log's limit of 2 s would depose a primary for a pause of its root file system, which delays no commit. A probe only where the device numbers differ would miss a directory's quota. A real save of a file needs two syncs and a journal commit beside the log.

**Cost.** One thread, and one sync of 4 KiB every 2 s. Such a node [still counts for commits](hung-state-volume-stops-working-commits.md). The fault goes unnoticed for up to 7 s. So does, until the next save, a quota with room for one block but not for `state`, or a directory without write permission.

**Tests.** `test_can_stop_notices_the_hung_state_volume_of_a_spare_under_load`, `DiskProbeTest.StateProbeStaysPendingWhileNoFileCanBeAllocated`, `ProbeStallTest.StateVolumeIsStalledAfterFiveSecondsDespiteFlushes`. The simulator has one disk for each node, and does not model this probe.
