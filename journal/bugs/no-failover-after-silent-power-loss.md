# No failover if the primary and a needed standby lose power silently, and only the standby returns

**Outcome in 0.4.0: a documented wait that `sitelog attest` ends without a loss.** It is no longer a forced promotion, and `status` names the command. With `storage.assume_no_rollback` there is no wait, and
a crash of the processes alone causes none. The wait itself is necessary, as shown below. The tests are `AttestationEndsTheWaitAfterASilentPowerLossOfBothSites`,
`AttestationEndsTheWaitAfterASilentRebootJustAfterTheLossOfASite` and `PermanentAttestationFailsOverAfterAPowerLossOfBothSites`. The rest of this entry describes 0.3.0.

It is the cost of the [fix for cut-off monitors](rollback-during-monitor-outage-loses-writes.md); 0.2.0 fails over.

**Found by** the author of that fix, and a model-labelled tester of it.

**Symptom.** Both data sites lose power without a shutdown, and only `dr` returns. Or `main` is lost silently, and a `dr` voter's host loses power between about 1.5 s before that and the fence, 5 s after it.
The recovery waits for `main` or a forced promotion: "dr1 restarted, and this monitor did not observe the last commits".

**Cause.** The monitors heard neither the primary nor that standby for over 1 s, and neither had refused a connection or been fenced.

**Why it must wait.** In another run, both are only cut off from the monitors and from the other `dr` node. They confirm writes and crash, and the standby's disk is rolled back to the start of the cut.
The monitors, etcd and that disk are the same in both runs, and a failover loses those writes in the second: 100 of 100 on real processes.

**Narrowed.**

- [An orderly shutdown](host-shutdown-cancels-observed-stop.md) of the primary's host causes no wait.
- A rollback needs a restart. So if a monitor hears the new process while its observation is valid, and that process has all the observed log, later silences and pauses do not matter while it runs.
  With `dr1` restarted and then paused for 2 s during the loss of `main`, no write succeeded for 35 s; now one does after 12.5 s.

**Considered, not built.** The host's boot time does not show when it lost power. A marker on the disk is rolled back with it. A standby that stops acknowledging when it hears no monitor would end commits without monitors.

**The black-box check** promises no failover in this wait. Its scenarios expect writes after the restart of a standby only while the primary runs, once every node has returned, or from standbys that did not restart.

**Tests.** `FailoverFollowsASilentPowerLossOfBothSites` and `FailoverFollowsASilentRebootJustAfterTheLossOfASite` are skipped while they show the wait. For the narrowing:
`PauseOfAnObservedNewProcessDoesNotBlockAFailover`, `ObservedNewProcessDoesNotVouchForTheNextOne` and the mutation `forget_checked_process`.
