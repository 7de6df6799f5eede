# A pause of the monitors kept their observation of nodes that were silent when it began

**Found by** a model-labelled tester of the [wait after an unobserved restart](rollback-during-monitor-outage-loses-writes.md).

**Symptom.** The nodes were paused 2 s before the monitors, and resumed first. `dr1` acknowledged 50 transfers, crashed with `main`, and was rolled back.
When the monitors resumed, they promoted `dr1` without the transfers.

**Cause.** A pause cancelled only the observations of processes that were reachable when it began. A silent process can resume during the pause.

**Fix.** A pause of over 1 s cancels every observation, unless the epoch could commit no more when it began: the primary's host refused connections,
or its node had reported a later process or a fence. A standby's refusal is no such evidence, because the primary can admit its next process.

**Cost.** If the primary's host goes silent, the needed standby restarts, and every monitor also pauses for over 1 s, the failover waits for another node of that commit set.

**Tests.** `MonitorPauseThatBeginsWhileTheNodesAreSilentCancelsTheObservation`; the mutation `trust_silent_primary`.
