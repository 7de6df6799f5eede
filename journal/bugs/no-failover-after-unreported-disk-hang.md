# No failover after both `dr` disks hung, if a node had no log to flush

**Found by** a model-labelled tester of the fixes to voters.

**Symptom.** The disks of `dr1` and `dr2` hung, and `main1` crashed 15 s later. Nothing was promoted. It happened on an idle cluster, and under load if `dr2` was being rebuilt.

**Cause.** `Replica::find_disk_fault` noticed a hung disk only by a flush of the log that did not complete, and an idle or rebuilding node flushes no log. The primary
still counted that node as usable, so it issued no [freeze](../decisions/amendments.md). The recovery then needed a `dr` node, which could not save the fence or take a copy of the log.

**Fix and cost.** The [disk probe](can-stop-counts-idle-hung-spare.md). The primary freezes at most 3.5 s after the disks hang. A relay of a rebuild whose disk hangs is now replaced
after that time too, instead of after its trial.

**Tests.** `test_failover_after_the_disks_of_idle_dr_nodes_hang`, and the simulator's `HungDiskTest`, which has the case with a rebuild too. The mutation `ignore_disk_probe` fails it.
