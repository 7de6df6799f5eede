# A reset gave up the only remote copy

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** With dr2 down, one flipped bit in a table file made dr1 move its log aside. Writes stopped, and the loss of `main` then lost confirmed transfers.

**Cause.** `ResetGuard` asked only for a recovery quorum, which the primary alone is.

**Fix.** If the intact members that hold the log are all in one other site, which cannot meet the rule alone, the node waits. The log that they must hold follows what the node
acknowledges meanwhile. If every copy outside that site is damaged, one is kept: a running node's first, then the last member's. A node whose
data does not open follows the same rule, and now answers queries, so that two such nodes do not wait for each other.

**Cost.** A running node that is the only member outside a site never resets without an operator. One whose data does not open keeps writes stopped while the other remote node is down.

**Remaining.** The only member outside
a site still resets if its data does not open, since nothing can serve that copy.

**Tests.** `ResetGuardTest.KeepsTheOnlyCopyOutsideASite`, `OtherSiteMustHoldWhatWasAcknowledgedDuringTheWait`, `ExactlyOneOfTwoDamagedRemoteNodesResets`; `test_reset_safety.py`.
