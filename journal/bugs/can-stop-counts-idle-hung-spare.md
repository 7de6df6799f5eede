# `can-stop` counted a spare whose disk hung while the cluster was idle

**Who found it.** A model-labelled tester of the fixes to storage.

**How it showed.** With no writes, the disk of `dr2` hung. `member can-stop dr1` said yes, and the next transfer was not confirmed.

**Cause.** A node noticed a stalled disk only by a flush of its log that did not complete, and an idle node flushes nothing.

**Fix.** After each 0.5 s without a flush, the thread of `DiskProbe` overwrites and syncs one block of `log/write-probe`. A call that is pending for as long as
a stalled flush, 2 s, is the same disk fault. So is a write that keeps failing, unless the disk is full. The write and the sync are timed separately, and any flush of the log
restarts the timer, so a slow disk counts as hung less readily than it does under load.

**Options that lost,** by reasoning. Empty frames from the primary would not reach a rebuilding node, and would grow the log. A fault that lasts until a probe is fast
would refuse all writes for as long as the disks are merely slow. An unlinked file would leave nothing behind, but a file system may skip its sync.

**Cost.** An idle node writes 4 KiB twice a second; a node that flushes log writes no probe. An idle primary with a hung disk is now replaced, and an idle node whose sync fails now exits,
as both do under load. A hang still goes unnoticed for up to 3 s, and one of a separate `store/` volume until the store has work. An idle spare whose disk is slow, but completes
each call within 2 s, still counts as ready.

**Tests.** `test_can_stop_notices_the_faulty_disk_of_an_idle_spare`, `DiskProbeTest`, `ProbeStallTest`, and the simulator's `HungDiskTest`.
