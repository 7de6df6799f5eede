# A recovery and a reset waited for each other after a power loss

**Found by** a model-labelled tester of the [wait after an unobserved restart](rollback-during-monitor-outage-loses-writes.md), which caused it.

**Symptom.** Three sites had one node each. Every process was killed while the primary `a1` had an unconfirmed write. All returned, but `a1`'s store did not open, and no node was promoted.

**Cause.** The recovery awaited `a1`, whose log was the longest, and `a1` kept its data until a new epoch had copied the log. Neither wait can be dropped:
the same disks result if [the write was confirmed and `b1` rolled back](reset-trusts-rolled-back-node.md).

**Fix.** A node whose data does not open offers its log to the members. One that is not suspect, has no other source and knows the same epoch fetches the missing frames.
At first its log also had to reach the start of that epoch, which left a longer wait. It now checks each frame against the history (`TakesTheLogBeforeTheEpochFromAnUnopenedNode`).
A reported log is then as long, which ends both waits.

**Cost.** Two more peer messages. An unconfirmed tail on such a node can now become part of the next epoch, like that of any other node.

**What remains.** If the node cannot read those frames or its state file, the wait lasts until an operator empties its data directory or forces a promotion.

**Tests.** `test_unopened_primary_supplies_the_end_of_its_log`, `TakesTheLogOfAnUnopenedNodeOnlyFromItsOwnHistoryAndWithoutAPrimary`.
