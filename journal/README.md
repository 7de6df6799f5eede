# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. Figures belong to the code of their
time; [the manual](../docs/performance.md) has the current ones.

Each file in [`bugs/`](bugs/) describes one bug: who found it, how it showed, its cause, the fix, its cost and its test. The [known issues](../docs/known-issues.md) list the open ones, and the leads of [0.5.0](audits/leads-0.5.0.md) and of [earlier releases](audits/leads.md) the suspected ones.

† marks an entry whose mechanism has been replaced.

| Subject | Entries |
|---|---|
| Protocol | [Architecture](decisions/protocol.md), [rule evaluator](decisions/rule-evaluator.md), [recovery](decisions/recovery.md), [recovery from proof](decisions/recovery-quorum.md), [recovery model](decisions/recovery-model.md), [log streams](decisions/log-streams.md), [etcd and election](decisions/etcd-client.md), [site-loss evidence](decisions/site-loss-evidence.md), [amendments](decisions/amendments.md) †, [the guard and views](decisions/guard-and-views.md), [degraded etcd](decisions/degraded-etcd.md), [slow primary](decisions/slow-primary.md), [identity](decisions/cluster-identity.md), [boot page](decisions/boot-page.md), [necessary waits](decisions/necessary-waits.md), [log time](decisions/log-time-median.md), [losses that no design prevents](decisions/limits-of-lost-copies.md) |
| Silent and partial failures | [Detection](decisions/failure-detection.md), [background saves and record updates](decisions/saves-and-record-updates.md), [judging by progress](decisions/judge-by-progress.md), [lookups and connects](decisions/lookups-and-connects.md), [the backlog](decisions/failover-backlog.md), [errors that may end a process](decisions/fatal-errors.md), [a proposal for overload and liveness](decisions/overload-proposal.md) |
| Commit path | [Latency](decisions/commit-latency.md), [core thread](decisions/executor-throughput.md), [tail](decisions/tail.md), [scheduling](decisions/thread-scheduling.md), [CPU](decisions/commit-path-cpu.md), [stalls](decisions/commit-stalls.md), [scheduling groups](decisions/scheduling-groups.md), [payloads off the core thread](decisions/scatter-gather-frames.md), [the standby's data path](decisions/standby-data-path.md), [batched executor](decisions/batched-executor.md), [batched replication](decisions/batched-replication.md), [payload compression](decisions/payload-compression.md), [the limit of the peak](decisions/peak-limit.md) |
| Clients | [Gateway](decisions/gateway.md), [its resends](decisions/invisible-resends.md), [its verdicts](decisions/typed-verdicts.md), [a connection's position](decisions/connection-positions.md), [withdrawn credentials](decisions/withdrawn-credentials.md), [reads on a `replayed` standby](decisions/standby-freshness.md), [wrong answers that the server cannot prevent](decisions/limits-outside-the-server.md), [conditional writes](decisions/conditional-writes.md), [client path](decisions/client-path.md), [reads](decisions/read-path.md), [ledger commands](decisions/ledger-commands.md), [reservations and history](decisions/reservations-and-history.md), [stale prefetches](decisions/stale-prefetches.md), [discovery](decisions/sentinel-discovery.md), [stale views](decisions/stale-views.md), [replies](decisions/client-replies.md), [isolation](decisions/request-isolation.md), [admission](decisions/write-admission.md), [io_uring](decisions/client-io-uring.md), [sliced writes](decisions/sliced-writes.md), [TLS handshakes](decisions/tls-handshakes.md), [the I/O threads' costs](decisions/io-thread-costs.md), [a TLS record layer](decisions/tls-records.md)† |
| Log | [Writes](decisions/log-write-path.md), [scan](decisions/log-scan.md), [frame format](decisions/frame-format.md), [repair in place](decisions/repair-in-place.md), [evidence of damaged disks](decisions/evidence-of-damaged-disks.md), [torn writes](decisions/log-recovery.md) †, [repair](decisions/log-repair.md), [unopened nodes](decisions/unopened-nodes.md) † |
| Store | [Payloads](decisions/payload-storage.md), [RocksDB](decisions/rocksdb-tuning.md), [large values](decisions/large-values.md), [transfer ids](decisions/transfer-id-lookup.md), [cold accounts](decisions/cold-reads.md), [large databases](decisions/large-databases.md), [scrubbing](decisions/store-scrubbing.md), [account table](decisions/account-table.md), [merge pacing](decisions/merge-pacing.md), [write stops](decisions/merge-write-stop.md), [checkpoints and partitions](decisions/store-partitions.md) |
| Network | [Transport](decisions/peer-transport.md), [dial timeouts](decisions/dial-timeouts.md), [packet loss](decisions/link-packet-loss.md), [relay, compression and TLS](decisions/link-bandwidth.md), [replication engine](decisions/replication-engine.md) |
| Catch-up | [Bandwidth](decisions/catch-up.md), [yielding](decisions/catch-up-yielding.md), [lag](decisions/standby-lag.md), [flow control](decisions/flow-control.md), [site relay](decisions/site-relay.md), [retention and rebuild](decisions/retention-and-rebuild.md), [complete copies](decisions/complete-copies.md), [evidence before a deletion](decisions/deletion-needs-evidence.md), [copy engine](decisions/copy-engine.md), [discards](decisions/catch-up-discards.md) |
| Operation | [Backup](decisions/backup-and-restore.md), [verification](decisions/online-verification.md), [metrics and status](decisions/visibility.md), [settings](decisions/cluster-settings.md), [reports](decisions/operator-reports.md), [their evidence of each copy](decisions/reports-need-evidence.md), [operator statements](decisions/operator-statements.md), [feature levels](decisions/feature-levels.md), [golden bytes](decisions/golden-bytes.md), [host maintenance and installation](decisions/host-maintenance.md) |
| Archive | [Upload, trimming and reads](decisions/archive.md), [restore to a time](decisions/restore-to-a-time.md), [a site's return](decisions/site-return.md), [lost payloads](decisions/lost-payloads.md), [the check before a trim](decisions/archive-trim-evidence.md), [gaps](decisions/archive-gaps.md), [when a checkpoint is due](decisions/archive-checkpoints.md), [what a location can restore](decisions/restorable-ranges.md) |
| Test tools | [Build speed](decisions/build-speed.md), [CI time](decisions/ci-time.md), [simulator](decisions/simulator.md), [its oracles and mutations](decisions/simulator-oracles.md), [black-box check](decisions/black-box-check.md), [local cluster](decisions/local-cluster.md), [link emulator](decisions/link-emulator.md), [load generator](decisions/load-generator.md), [simulated executor](decisions/simulated-executor.md) |
| Audits | For 0.5.0, [the state of the work](audits/state-of-0.5.0.md), [the review of the fixes](audits/review-of-data-and-answers-0.5.0.md), [the changed tests](audits/changed-tests-0.5.0.md), [the testers' leads](audits/leads-0.5.0.md), and the leads from reviews of [rebuilds](audits/leads-rebuild-0.5.0.md), [the archive](audits/leads-archive-0.5.0.md) and [the gateway, with a design for log time](audits/leads-gateway-0.5.0.md); [the state of 0.4.0](audits/state-of-0.4.0.md), [the final record](audits/final-record.md), [three new readers](audits/new-reader.md), [outside assumptions of 0.4.0](audits/assumptions-0.4.0.md), [the last changed tests](audits/changed-tests-final.md), the earlier states after [the new recovery](audits/state-after-new-recovery.md), [silent failures](audits/state-after-silent-failures.md) and [throughput](audits/state-after-throughput.md), [the archive](audits/archive.md), [the store and a site's return](audits/store-and-site-return.md), [operations](audits/operations.md), [their changed tests](audits/changed-tests-archive.md), [silent failures](audits/silent-failures.md), [their review](audits/silent-failures-review.md), [their changed tests](audits/changed-tests-silent-failures.md), [ledger](audits/ledger.md), [its changed tests](audits/changed-tests-ledger.md), [promises](audits/promise-audit.md), [assumptions](audits/assumption-audit.md), [design](audits/design-review.md), [separate machines](audits/faults-on-separate-machines.md), [failed fault runs](audits/failed-fault-runs.md), [changed tests](audits/changed-tests.md), [tests changed for 0.4.0](audits/changed-tests-0.4.0.md), [recovery review](audits/recovery-review.md), [gateway](audits/gateway.md), [damaged disks](audits/damaged-disks.md), [black-box check of the recovery](audits/recovery-black-box.md), [failed storage runs](audits/failed-storage-runs-0.4.0.md) |
| Measurements | [The final results of 0.4.0](measurements/results-final.md), [3 TB](measurements/three-terabytes.md), [results after the work on throughput](measurements/results-throughput.md), [where the time goes](measurements/time-breakdown.md), [the tail at 150,000/s](measurements/tail-latency-at-150000.md), [results of 0.4.0](measurements/results-0.4.0.md), [failure gaps, first pass](measurements/failure-gaps-first-pass.md), [separate machines](measurements/separate-machines-0.4.0.md), [baseline](measurements/baseline.md), [PostgreSQL and Valkey](measurements/comparisons.md), [a shared disk](measurements/shared-disk-measurements.md), [the request path](measurements/request-measurements.md) |
