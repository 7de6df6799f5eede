# `site_loss_rule` started for a restarted site that held every confirmed write

**Who found it.** A model-labelled tester of the fixes to failover. It was a regression from the fix for [old standbys](old-standby-blocks-site-loss-rule.md).

**How it showed.** Under `ANY 2 SITES OF remote`, site `c` was behind slow links, and a burst left 28 MiB of unconfirmed log in the other two sites. The primary and `c1` were killed, and `c1`
restarted after 2 s. `site_loss_rule` applied 9 s later, while `c1` was copying that log.

**Cause.** The new epoch adopted the unconfirmed log, and its start LSN counts as committed. The monitor compared `c1` with that LSN, and took it for a node with old data.

**Fix.** Each monitor also remembers the highest commit LSN that exceeded the start LSN of its epoch, which only a commit set can have produced. The status of a restarted node that holds the log
up to there is a contact with data. So the timeout of its site does not run during the copy, and is not already over when the first commit overtakes the node's last status.

**Why it is safe.** The change only adds contacts, so the weaker rule starts no sooner than before. The quorum, the choice of the log and the withdrawal of the rule are unchanged.

**Cost.** Writes wait for the copy of the adopted log, as in 0.2.0. The confirmed LSN is in memory only: a monitor that started during an epoch that has confirmed no new write may know of none.
It then counts a standby with old data as present, and writes wait for that copy too.

**Tests.** `OldStandbyTest.StandbyThatLacksOnlyUnconfirmedLogKeepsItsSite`. The mutation `weaken_for_current_standby` now removes the new contact. That contact also hides `weaken_for_slow_standby` from its random seed, so
`OldStandbyTest` now catches that mutation. `RuleOracle` still takes an epoch's start LSN
as committed, so random seeds do not detect this bug.
