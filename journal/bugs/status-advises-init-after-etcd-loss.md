# `status` advised `init` after etcd lost its data

**Found by** a model-labelled tester of the runbooks.

**Symptom.** etcd and three disks were lost, and the three nodes with the ledger were still down. `status` said "the cluster is not
initialized. Next: sitelog init". `init` succeeded, and the empty nodes served a new cluster at the old addresses, without any of the 20
confirmed transfers.

**Cause.** `status` and `init` both took "no node that answered has a record" for "no node has one".

**Fix.** `init` requires every node of the file to answer and to be empty. It waits 5 s for nodes that have just been started. A node with
log but no record, as after damage to its state file, counts as having data. `status` advises `init` under the same condition, and
otherwise names the silent nodes. Requiring one answer, or a majority, is not enough: the empty replacements can be all who answer.

**Cost.** `init` no longer works before the nodes run. The deployment guide already started them first.

**Tests.** `test_init_needs_every_node_to_answer`, which fails on 0.2.0, and `test_status_advises_init_once_every_node_is_empty`, in
`tests/integration/failover/test_etcd_loss.py`.
