# A rolled-back witness revived a freeze that had ended

**Found by** a fixer as a lead.

**Symptom.** In the simulator, `main2` was the only witness of a freeze. The monitors were cut off, the freeze ended, and commits resumed. After a crash of every node, `main2` returned with its disk from the freeze, and was promoted without those commits.

**Cause.** A freeze counts without a restarted witness only if the monitor has not observed that node, and [a cut did not cancel the observation](rollback-during-monitor-outage-loses-writes.md).

**Fix and cost.** Those of that bug. A monitor that did observe the commits refuses a shorter log.

**Test.** `RolledBackWitnessDoesNotReviveAnEndedFreeze`.
