# A node whose store did not open ignored a member that was added later

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** dr2 was destroyed, and dr1 had a damaged `MANIFEST`. The operator added dr3, which became a current voter, and removed dr2. dr1 kept waiting, also after a restart, and
logged `"dr3" is not a peer of dr1`.

**Cause.** `ResetWaiter` took its peers, members and rule from the saved record only. Since [the fix that keeps the only remote copy](reset-discards-only-remote-copy.md),
it needs an answer from a member outside `main`.

**Fix.** A member with a later epoch than the query's adds its configuration and primary to its report, and the waiting node adopts them in memory.
The recovery quorum is still that of the node's own last epoch. Requiring one of the adopted epoch would make a stale node and a corrupt primary wait for each other.
That epoch now also follows from the log, so a node without a state file no longer takes any one intact member for a quorum.

**Cost.** One field in each of `StoreQuery` and `StoreReport`.

**Remaining.** At least one member of the saved record must answer at its saved address.

**Tests.** `test_unopened_node_resets_once_an_added_member_holds_the_log`, `ResetGuardTest.UnopenedNodeNeedsARecoveryQuorumOnlyOfItsOwnLastEpoch`.
