# `switchover` made a corrupt standby the primary

**Found by** a model-labelled tester of the fixes to reports and online changes.

**Symptom.** dr2 showed `STORE CORRUPT` and had restarted since. `switchover --to dr2` succeeded, and a confirmed transfer was unreadable until the other members had verified their stores.

**Cause.** The check of the target ignored `store_corruption`. A primary that was corrupt when it started does not restart to give up its role, which would risk a loop of restarts.

**Fix.** The monitor refuses such a target. A forced promotion still accepts it.

**Not changed.** A node that is corrupt at its start, and wins a failover, keeps the role until its reset or a switchover.

**Cost.** None.

**Test.** `SwitchoverTargetTest.RefusesOnlyTheStandbyWithACorruptStore`.
