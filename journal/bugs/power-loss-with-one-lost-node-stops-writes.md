# After a power loss on every machine, one missing node can stop writes

**Changed** in 0.4.0. After crashes of the processes alone, writes resume. After a power loss the recovery waits until `sitelog attest`, because [a rollback looks the same](../decisions/boot-page.md); `status` names that command. The rest of this file describes 0.3.0.

It was the cost of the [wait after an unobserved restart](rollback-during-monitor-outage-loses-writes.md); 0.2.0 resumes in about 1 s. The default layout at `flushed` tolerates any one missing node.

**Found by** a model-labelled tester of that wait.

**Symptom.** Every process is killed, and all but one node return. No disk is rolled back, but writes wait for that node or a forced promotion.

## Why no evidence ends the wait

- **Execution 1.** Every machine loses power at time T. All but node M return.
- **Execution 2.** At T, the monitors, etcd and the nodes outside commit set C lose power, and node R's disk is snapshotted. C confirms more writes and then loses power. R is rolled back. All but M return.

| Layout | C | R | M |
|---|---|---|---|
| Three sites with one node each, `ANY 1 OF remote` | `a1`, `b1` | `a1` | `b1` |
| Two sites with two nodes each, `ANY 1 OF remote` | `a1`, `b1` | `b1` | `a1` |
| Default, with `dr` at `received` | `main1`, `main4`, `dr1`, which has not flushed the writes | `main1` | `main4` |

etcd and every returning disk are the same in both. In execution 2, only M has the confirmed writes. So a recovery waits in both, or loses them.

## Considered

- **A marker or a time in a node's files.** The snapshot restores it too. The length of the outage proves nothing either: a real one leaves time for execution 2.
- **Stop commits while no monitor and no node outside the commit set has saved a notice.** That tells the executions apart, but stops writes whenever the monitors and a spare standby are down together.
- **A marker of the primary's clean shutdown.** It would end the wait after a planned stop, though not after a power loss. Not built.

`rule explain` and [guarantees.md](../../docs/guarantees.md#5-a-new-primary-within-30-seconds) list the failures that wait, and `status` names the awaited and the restarted nodes.
A monitor that survives the power loss avoids the wait.

**Test.** `test_writes_resume_after_every_process_crashes_and_one_of_three_nodes_stays_down` and `test_power_loss_that_destroys_one_of_three_nodes_waits_for_an_attestation` pass.

**Review.** A model-labelled review, by reading, agrees as long as an undetectable rollback of a disk must be tolerated.
