# `SitelogLogConflict` was silent while `status` showed a conflict

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** After a restore of etcd and a forced promotion, the nodes of the first history returned with a record ahead of etcd's. `status` showed `LOG CONFLICT`, but no metric did. It also called the running etcd `unreachable`.

**Cause.** A node finds a conflict only in a record that it is sent, and the monitors had stopped. The command compared the nodes' records itself.

**Fix.** While a monitor rejects etcd's contents, an HTTP request makes it query the nodes for their records. It compares them with the command's function, and exports `cluster_histories_conflict`. No decision uses these records. The column `ETCD` says `unusable`, because its flag has several causes.
An alert on every rollback of etcd would have been false with one history, and a monitor may not use the command's RPC.

**Cost.** An unregistered node answers a monitor's `RecordQuery`. The alert needs a running monitor, comes one scrape late, and names no node.

**Tests.** `NodeRecordsTest`, `test_monitor_exports_a_conflict_of_histories`, and the case with two histories in `alerts_test.yml`.
