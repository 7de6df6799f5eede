# A copy of a node's directory acknowledged for that node's site

**Who found it.** A model-labelled tester of the runbooks.

**How it showed.** A copy of `dr1`'s directory ran in `main`, at other addresses. The two processes displaced each other, and the copy's acknowledgements
counted as remote. After the loss of `main`, 5 or 6 of about 850 confirmed transfers were absent.

**Cause.** The handshake accepted a node at any address if it knew the cluster id, so that a node could move with its disk. A copy knows that id too.

**Fix.** Every session must come from the `peer_address` that the acceptor lists, which for a member is the record's. The other direction dials that address anyway.
A node that has moved is like one that is down, until `member set --update-addresses`; the runbook already had that step.

**Rejected.** Refusing only the registration leaves the copy's sessions displacing the real node's. Refusing the copy only while the recorded address
answers fails during a cut, which is when a local copy would be the only "remote" voter.

**Cost.** A moved node no longer reports to a recovery before its address is updated, which [needed a further fix](moved-holder-blocks-failover.md).
A copy whose host resolves the recorded name to itself needed [another fix](copy-with-same-host-name-counts-as-remote.md).

**Tests.** `test_node_address.py`. `HandshakeTest.AcceptsNodeThatMovedWithItsData` asserted the bug, and is replaced by
`RefusesProcessOfSameClusterAtAnotherAddress` and `AcceptsMovedNodeOnceItsAddressIsUpdated`.
