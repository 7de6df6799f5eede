# A freeze kept its first witnesses

**Found by** a model-labelled tester of the commit rule and failover.

**Symptom.** `main4` was down when `dr` was lost, and then returned. `main2` stopped, and `main1` crashed. `main3` and `main4` had both
saved the freeze, but neither was promoted. And without monitors, a freeze whose only witness had failed could not end.

**Cause.** The witnesses were chosen once, 0.3 s into an outage that can last for days.

**Fix.** The primary issues a further freeze, at the same LSN, when a healthy standby is no witness, or when fewer reports would be a majority of the
healthy ones. An amendment lists the old freeze too until the new witnesses have saved the new one, so a crash during the change finds a
majority of one of them. It [stays for longer](replaced-freeze-blocks-failover.md) if the new one lacks one of its witnesses. Only healthy standbys become witnesses, because one that is far behind can stay suspect for hours.

**Safety.** Each freeze has its own sequence, witnesses and end, which is the first amendment without it. A recovery needs more than half
of the witnesses of *one* freeze fenced while they hold it, and never adds up reports of different freezes. The primary confirms nothing until, for
*every* freeze that it has issued, half of its witnesses have saved its end. So the intersection argument of [amendments](../decisions/amendments.md) holds
for each freeze alone, and the commit LSN cannot move between two freezes that overlap. Of two freezes with the same witnesses the primary
tracks only the later, whose end implies the earlier one's. So the choice of witnesses affects only progress.

**What cannot proceed.** Suppose that `main2` is the only witness, and fails, and then `main3`, `main4` and `dr` return without a monitor. They cannot
tell that from a cut behind which a monitor has promoted `main2`. Naming absent standbys as witnesses would end this wait, but a standby
that failed long ago would then block a failover. So without an active monitor, the primary issues no freeze whose witnesses are at most
half of its site's voters, unless it only adds witnesses.

**Rejected on paper.** Replacing the witnesses within one freeze: the old majority could still report it. Only adding witnesses: one
that fails again would then block a failover that had been possible.

**Cost.** Two state file writes on each standby for each change. If the monitors and most of the primary's site fail before `dr` does, there is no
freeze until a monitor returns. `Amendment.freeze` became the list `freezes`, which reads the stored single field unchanged.

**Tests.** `voter_view_test` in the simulator. `AmendmentOracle` checks every confirmation against every freeze, and the mutations
`forget_replaced_freeze` and `merge_freeze_reports` remove the new guards.
