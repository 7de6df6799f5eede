# Of two remote nodes that did not open, the stale one could be kept

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** dr2 was down while 3,000 transfers were confirmed. Both remote nodes then started with a damaged `MANIFEST` and an intact log. dr1 reset, and dr2 kept its stale log.
Site `main` was lost during the rebuild, and the transfers remained only in dr1's `aside-*`, which no command reads back.

**Cause.** `ResetWaiter` reported no position, so `ResetGuard::find_missing_site_copy` counted any later unopened member as a retained copy.

**Fix.** An unopened node reads the end of its log without changing it, and reports that, or its store's position if that is higher, as with an unmounted log volume.
The node with the highest position is kept. The epoch is compared first, so a void tail does not win. The order of the members only breaks ties.

**Cost.** Two fields in `StoreReport`, and a read of one segment before the wait. A node whose log volume has an outage exits instead of waiting.

**Remaining.** The position is the end of the valid frames of the last segment. Damage in an earlier segment does not lower it.

**Tests.** `test_stale_one_of_two_unopened_remote_nodes_resets_first`, `ResetGuardTest.UnopenedRemoteNodeWithTheHigherPositionIsKept`, `EndPositionTest`.
