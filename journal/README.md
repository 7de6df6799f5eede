# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. Figures belong to the code of their
time; [the manual](../docs/performance.md) has the current ones.

Each `bug-NAME.md` describes one bug: who found it, how it showed, its cause, the fix, its cost and its test. The [README](../README.md#known-issues) lists the open ones, and [leads](leads.md) the suspected ones.

| Subject | Entries |
|---|---|
| Protocol | [Architecture](protocol.md), [rule evaluator](rule-evaluator.md), [recovery](recovery.md), [log streams](log-streams.md), [etcd and election](etcd-client.md), [site-loss evidence](site-loss-evidence.md), [amendments](amendments.md), [degraded etcd](degraded-etcd.md), [slow primary](slow-primary.md), [identity](cluster-identity.md) |
| Commit path | [Latency](commit-latency.md), [core thread](executor-throughput.md), [tail](tail.md), [scheduling](thread-scheduling.md), [CPU](commit-path-cpu.md), [stalls](commit-stalls.md), [scheduling groups](scheduling-groups.md) |
| Clients | [Client path](client-path.md), [reads](read-path.md), [ledger commands](ledger-commands.md), [discovery](sentinel-discovery.md), [stale views](stale-views.md), [replies](client-replies.md), [isolation](request-isolation.md), [admission](write-admission.md), [io_uring](client-io-uring.md), [sliced writes](sliced-writes.md), [TLS handshakes](tls-handshakes.md) |
| Log | [Writes](log-write-path.md), [torn writes](log-recovery.md), [repair](log-repair.md), [unopened nodes](unopened-nodes.md) |
| Store | [Payloads](payload-storage.md), [RocksDB](rocksdb-tuning.md), [large values](large-values.md), [transfer ids](transfer-id-lookup.md), [cold accounts](cold-reads.md), [large databases](large-databases.md), [scrubbing](store-scrubbing.md), [account table](account-table.md), [merge pacing](merge-pacing.md), [write stops](merge-write-stop.md) |
| Network | [Transport](peer-transport.md), [dial timeouts](dial-timeouts.md), [packet loss](link-packet-loss.md), [relay, compression and TLS](link-bandwidth.md), [replication engine](replication-engine.md) |
| Catch-up | [Bandwidth](catch-up.md), [yielding](catch-up-yielding.md), [lag](standby-lag.md), [flow control](flow-control.md), [site relay](site-relay.md), [retention and rebuild](retention-and-rebuild.md), [complete copies](complete-copies.md), [copy engine](copy-engine.md), [discards](catch-up-discards.md) |
| Operation | [Backup](backup-and-restore.md), [verification](online-verification.md), [metrics and status](visibility.md), [settings](cluster-settings.md), [reports](operator-reports.md) |
| Test tools | [Simulator](simulator.md), [black-box check](black-box-check.md), [local cluster](local-cluster.md), [link emulator](link-emulator.md), [load generator](load-generator.md), [simulated executor](simulated-executor.md) |
| Audits | [Promises](promise-audit.md), [assumptions](assumption-audit.md), [design](design-review.md), [separate machines](faults-on-separate-machines.md), [failed fault runs](failed-fault-runs.md), [changed tests](changed-tests.md) |
| Measurements | [Baseline](baseline.md), [PostgreSQL and Valkey](comparisons.md), [a shared disk](shared-disk-measurements.md), [the request path](request-measurements.md) |
