# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. Figures belong to the code of their
time; [the manual](../docs/performance.md) has the current ones.

| Subject | Entries |
|---|---|
| Protocol | [Architecture](protocol.md), [rule evaluator](rule-evaluator.md), [recovery](recovery.md), [log streams](log-streams.md), [etcd and election](etcd-client.md) |
| Commit path | [Latency](commit-latency.md), [core thread](executor-throughput.md), [tail](tail.md), [scheduling](thread-scheduling.md) |
| Clients | [Client path](client-path.md), [reads](read-path.md), [ledger commands](ledger-commands.md), [discovery](sentinel-discovery.md) |
| Log | [Writes](log-write-path.md), [torn writes](log-recovery.md), [repair](log-repair.md) |
| Store | [Payloads](payload-storage.md), [RocksDB](rocksdb-tuning.md), [large values](large-values.md), [transfer ids](transfer-id-lookup.md), [cold accounts](cold-reads.md), [large databases](large-databases.md), [scrubbing](store-scrubbing.md) |
| Network | [Transport](peer-transport.md), [packet loss](link-packet-loss.md), [relay, compression and TLS](link-bandwidth.md) |
| Catch-up | [Bandwidth](catch-up.md), [yielding](catch-up-yielding.md), [lag](standby-lag.md), [flow control](flow-control.md), [site relay](site-relay.md), [retention and rebuild](retention-and-rebuild.md) |
| Operation | [Backup](backup-and-restore.md), [verification](online-verification.md), [metrics and status](visibility.md) |
| Test tools | [Simulator](simulator.md), [black-box check](black-box-check.md), [local cluster](local-cluster.md), [link emulator](link-emulator.md), [load generator](load-generator.md) |
| Audits | [Promises](promise-audit.md), [assumptions](assumption-audit.md), [design](design-review.md), [separate machines](faults-on-separate-machines.md) |
| Measurements | [Baseline](baseline.md), [PostgreSQL and Valkey](comparisons.md) |
