# A monitor whose writes never reached etcd kept the lease

**Who found it.** A model-labelled tester of 0.3.0, with a smaller MTU on the switch port of the active monitor's host.

**How it showed.** When the primary was killed, no failover followed in 60 s. Writes resumed 0.2 s after that monitor was killed too.

**Cause.** Lease renewals are small, but a claim carries the record twice. The monitors' ranking ignored failed calls to etcd, reads included.

**Fix.** A monitor whose last read failed, or whose write was lost, [ranks lower](../decisions/judge-by-progress.md#monitors) and gives up the lease.
In the same namespaces, writes resumed after 5.9 s. An operator's command whose activation is lost now reports an unknown outcome; it had blamed a copy of the log.

**Tests.** `PartialNetworkTest.MonitorWhoseClaimIsLostGivesUpTheLease`, `MonitorWhoseReadsFailGivesUpTheLease`,
`OperationWhoseActivationIsLostLeavesTheClusterWritable` and `OnlyMonitorKeepsTheLeaseThroughLostWrites`.
