# No failover after both `dr` disks hang, if a node has no log to flush

**Found by** a model-labelled tester of the fixes to voters.

**Symptom.** The disks of `dr1` and `dr2` hung, and `main1` crashed 15 s later. Nothing was promoted. It happens on an idle cluster, and under load if `dr2` is being rebuilt.

**Cause.** `Replica::find_disk_fault` notices a hung disk only by a flush of the log that does not complete, and an idle or rebuilding node flushes no log. The primary
still counts that node as usable, so it issues no [freeze](amendments.md). The recovery then needs a `dr` node, which cannot save the fence or take a copy of the log.

**Status: open.** No fix has been tried. A periodic probe write on each node would cover both cases, and [`can-stop`](bug-can-stop-counts-idle-hung-spare.md) too. For the rebuild
alone, the primary could leave out a standby whose rebuild has stalled when it decides to freeze.

**Test.** `test_failover_after_the_disks_of_idle_dr_nodes_hang` is expected to fail. The case with a rebuild has no test.
