# Restarted witnesses cannot end a freeze without a monitor

**Found by** a model-labelled tester of the fixes to voters. 0.2.0 has it too.

**Symptom.** The monitors stopped, and `dr` was cut off. `main3` and `main4` restarted in turn with intact disks, and the link healed. All six nodes ran, but
`main1` refused writes: "only a new epoch or main3, main4 can restart them".

**Cause.** The primary admits no process while it is frozen, and an unregistered node ignores the heartbeat that ends the freeze.

**Status in 0.3.0: open.** The wait is necessary while disks can be rolled back. `main3` and `main4` are a majority of the witnesses. Behind a cut, they may have reported the freeze to a recovery that
activated a new epoch, and then have started from snapshots taken before the fence. The nodes that did not restart see the same messages in both runs, as in the case `few` of the
[other waits without a monitor](writes-stop-without-monitor.md). A write that `main1` then confirmed would be void.

**What changed.** The refusal and `docs/guarantees.md` now say that a standby that has restarted needs a monitor.

**Test in 0.3.0.** `test_restarted_witnesses_end_a_freeze_without_a_monitor` is expected to fail.

**Review.** A model-labelled review, by reading, **disagrees** that the wait is necessary if the witnesses restart in turn: the others could save the admission of each. That was not tried.

**Outcome: fixed in 0.4.0.** A restarted process keeps its token, and the primary freezes only while etcd answers a monitor. `test_local_standbys_restart_during_a_remote_outage_without_a_monitor`
passes. If a whole takeover set has rebooted instead, writes [wait for a monitor](writes-stop-without-monitor.md#what-remains).
