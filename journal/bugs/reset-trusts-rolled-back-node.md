# A reset trusted a rolled-back node, and discarded the only log with the confirmed writes

**Found by** a model-labelled tester of the [wait after an unobserved restart](rollback-during-monitor-outage-loses-writes.md).

**Symptom.** While `c1` and the monitors were down, `a1` and `b1` confirmed 50 transfers and crashed. `b1` was rolled back. `a1` had a damaged store or an unmounted `log/`.
It moved its data aside and reported as empty, and `b1` was promoted without the transfers.

**Cause.** The reset counted a node that had restarted as intact, although its own data ended later. With `log/` unmounted, the monitors also took the store's position for the end of the data.

**Fix.** The intact members must be a quorum without any one that has restarted and is unverified, unless an intact log includes all the data of the resetting node.
That node [supplies its log](unopened-primary-deadlocks-recovery.md) to them. A node whose log has no frame claims no end of its data, to the members or to the monitors.

**Cost.** One more field in `StoreReport`. If such a log is really destroyed, and no monitor saw the crash, its node and the recovery wait until an operator empties the data directory.

**What remains.** A data directory that is wholly unmounted looks destroyed, so its node starts empty and is not awaited.

**Tests.** `test_unopened_primary_supplies_the_end_of_its_log`, `test_primary_without_its_log_volume_is_awaited`.
