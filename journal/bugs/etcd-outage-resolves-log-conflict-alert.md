# Without etcd, a conflict of histories vanished from the alert and from `status`

**Who found it.** A model-labelled tester of [the metric for that conflict](log-conflict-alert-misses-second-history.md).

**How it showed.** The nodes held two histories, etcd stopped, and the monitors restarted. `SitelogLogConflict` resolved. `status` showed no conflict and `Writes: STOPPED`, while main3 confirmed writes.

**Cause.** Both compared the nodes' records only after a read of etcd.

**Fix.** The alert keeps its value until a monitor accepts etcd's record. If no monitor can use etcd and none sees a writable primary, `status` compares the nodes' records, and reports the history of a writable primary.

**Cost.** In that state `status` also asks the nodes, and so waits for silent ones. The alert does not begin to fire while etcd is down; `SitelogNoActiveMonitor` does.

**Tests.** A case of `alerts_test.yml`, and `TwoHistoriesTest.TheyAreReportedWithoutEtcd`.
