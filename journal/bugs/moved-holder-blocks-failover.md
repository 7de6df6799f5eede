# A node that had moved could not take part in the recovery that needed it

**Who found it.** A model-labelled tester of the fixes to promotions. [Refusing a node at another address](copied-directory-counts-as-remote.md) caused it.

**How it showed.** `main` was lost, and the only holder returned with its disk at a new address. `member set --update-addresses` is a recovery, which needed that node's report.
The only way on was to promote the other node, and lose 200 confirmed transfers.

**Cause.** The node is refused until the record has its address, and the record changed only by a recovery. The first fix had noted that as a cost, and underrated it.

**Fix.** While there is no primary and none can be promoted, the command writes a change of addresses alone to etcd, by compare-and-swap, within the epoch. It requires that the node answers at its
new address, and that nothing answers at the old one. No quorum changes: the node registers and reports like any restarted one.

**Cost.** `history` has no entry for such a change.

**Test.** `test_moved_node_that_a_recovery_needs_can_have_its_address_updated`.
