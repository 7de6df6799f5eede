# No failover after the disks of both `dr` nodes had hung

**Found by** a model-labelled tester of the commit rule and failover.

**Symptom.** The disks of `dr1` and `dr2` hung, and `main1` crashed 15 s later. Nothing was promoted, although stopping the same two nodes allowed it.

**Cause.** A node with a hung disk keeps acknowledging, so the primary counted it as reachable and never froze. But it cannot answer a fence.

**Fix.** A standby that reports a stalled, failing or full disk is not usable: it is unhealthy, and does not count when the primary decides
whether to freeze. A standby whose flush is stalled also defers amendments, because the save would block the thread that reports the fault.

**Safety.** A freeze is safe whenever it is issued, and a removal keeps its conditions. To the primary, a deferred amendment is a lost one. A suspect
defers none, so it still holds the current amendment when it is cleared.

**Limit.** A hung disk shows only once the node has log to flush. On an idle cluster it is found together with the primary's failure.

**Cost.** While the rule is unmet because of disk faults, a linearizable read needs a monitor, as after any other loss of those nodes.

**Tests.** `VoterViewTest.HungRemoteDisksDoNotBlockAFailover` and `FullRemoteDisksDoNotBlockAFailover`.
