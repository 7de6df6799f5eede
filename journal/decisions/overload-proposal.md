# Overload, liveness and the deployed path

**An unmeasured proposal, from a model-labelled reading of the code.** Nothing was built or run. Measurements are from earlier runs, and new constants are guesses. Each bug has a file in
[`bugs/`](../bugs/) and a script in `tests/reproductions`. `early-epoch-prevents-rebuild` and `merge-wait-blocks-stop` are fixed already. Request deadlines and slow archives are not covered.

**No fix below needs a message change, a feature level or an option.** An old primary or monitor keeps its old behavior during an upgrade.

## Files

Paths are under `src/`, and include a file's own header. Leave `config.h`, `request.h`, `replica_host.h` and all `.proto` files unchanged. Edit `tail.h` and `executor.h` once each.

| Owner | Files |
|---|---|
| 1. Backlog | `consensus/replica/{flow_control,lag_limit,primary}`, `consensus/health/ack_delay_meter`, `consensus/recovery/cluster_view` |
| 2. Store | `store/{applier,checkpoint/checkpoint_buffer}`, `store/rocksdb/{rocksdb_storage,checkpoint_writer}` |
| 3. Monitors | `consensus/recovery/{failure_detector,candidate_ranking,recovery_plan,operation_check}`, `consensus/health/{health_meter,cpu_meter}` |
| 4. Readers | `store/{tail/*,loader,snapshot,database,database_driver}`, `execution/{scan_cursors,reader}` |
| 5. Admission | `execution/{write_admission,executor,reservation_expirer}`, `node/client/pipeline` |
| 6. Connections | `node/client/{session,io_thread,thread_group}`, `gateway/{session,io_thread}`, `frontend/session` |
| 7. Liveness | `consensus/replica/{view_policy,standby}`, `replication/log_routing`, `net/name_lookup`, the simulator's oracles |
| 8. Speed | `benchmarks/`, `tools/bench`, `gateway/{gateway,dialer}`, `net/{stream,tls}`, `node/client/gateway_link`, `archive/store/directory_store`, `node/archive/checkpoint_uploader` |

Merge 2 before 1: a store that stops for 10 s has no usable rate. Owner 1 passes the primary's disk fault to `LogRouting::update` for owner 7.

## 1. Backlog

`replay-backlog-delays-failover`. **Invariant:** the fastest successor, and the fastest one in another site, can each replay their backlog in 5 s.

- **Enforce** in `FlowControl::update`. `AckDelayMeter` already estimates those seconds, and `AckedLog.replayed_delay_ms` reports them. From 2 s on, lower the admitted rate gradually to below the replay rate.
- **Delete** `replay_limit_`, whose floor of 100 MiB/s never limits a log of 15 MB/s. Owner 3 replaces the byte thresholds in `rank_candidate` and `get_max_replay_backlog` with the same estimate. `max_replay_lag` stays as an outer bound.
- `find_failover_blocker` checks only that a plan exists. It must also require a commit set, and an estimate under 30 s.
- **Test:** `flow_control_test`, with 15 MB/s offered and 5 MB/s replayed; `prediction_test` for the report.
- **Risks:** `guaranteed_rate` is no longer "always" admitted. A paused, rebuilding or sole slow standby must be reported, and must not slow commits. `kUnmeasuredAckDelay` is no measurement.

## 2. Store

`store-overload-stops-writes-and-fails-over`. **Invariant:** while a checkpoint advances, so does the applied LSN.

- **Enforce** in `CheckpointBuffer::add_batch`: the open generation may fill only as far as the sealed one is written, plus a margin. Only `ingest_rows` reports progress today; for merging, flushing and committing, extrapolate from the last checkpoint.
- `plan_batch` must then shrink batches, which reach a quarter of the tail. `is_store_stalled` needs no change.
- **Delete** the abrupt stop in `wait_for_merges`: delay batches increasingly between 24 and 48 excess runs.
- To bound a restart, also seal a generation after 2 s of apply work. Calibrate that against real restarts.
- **Test:** `checkpoint_buffer_test`, with a writer that advances on command; a hung writer must still block.
- **Risks:** more checkpoints mean more merges. `flush` must never wait for the pacing.

## 3. Monitors

**Invariant:** a live primary is replaced if it cannot make progress and another plan can, or if its successor would be clearly faster under the same load.

Enforce the first half in `find_improvement`.

| Bug | Change |
|---|---|
| `replay-backlog-delays-failover` | Keep a primary whose `replayed_lsn` advances, unless the successor has under half its backlog |
| `lagging-standby-keeps-cut-off-primary`, `rebuild-waits-for-hung-primary` | Add `RecoveryPlan::can_make_progress`: `can_meet_rule` without the `current_nodes_` filter. Use it also in `Rank`, `is_primary_best_candidate` and the `replaced_primary` branch of `plan_recovery`. Keep a primary whose awaited catch-up advances |
| `cut-off-primary-outranks-received-standbys` | Rank it above `has_no_known_loss`. Keep the old primary's report, which is the proof |
| `large-transactions-replace-primary` | `HealthMeter::record_activity` counts only time in which the core thread did not run. `CpuMeter` has `run_time` for each tick, so classify a stall at the next tick |

- **Delete** the special case `is_awaiting_only_replay` if the new predicate covers it. Fast failovers, handovers and operators' commands keep `can_meet_rule`.
- **Test:** `failure_detector_test`, `recovery_plan_test`, and `slow_primary_test` with a busy `SimulatedCpu`.
- **Risks:** failover loops when every candidate is equally blocked. Leave `decide_recovery` and `LogCopies`, which provide safety, untouched. One `EXEC` above 300 ms still looks like silence; if that occurs, it needs slicing.

## 4. Readers

`large-reads-stop-all-writes`. **Invariant:** no value is copied under a lock that the applier or the core thread needs.

- **Enforce** in `Tail::Reader`: find entries under the lock, pin their chunks, and copy afterwards. Eviction still advances `begin_address_`; only `TailArena::add_chunk` respects pins. Make the lock prefer writers. That alone would queue payments behind a 64 MiB copy.
- **Delete** the copies under the lock in `Loader::read` and `prefetch`, and under `lock_applied_mark` in `create_snapshot`.
- **Test:** `concurrency_test`: `set_applied_mark` returns while a reader holds a value, which stays intact. Use ThreadSanitizer.
- **Risks:** a tracked prefetch reads uncommitted entries, whose memory `truncate` reuses. Nested readers would deadlock.

`scan-evicted-below-64-scans`. **Invariant:** memory pressure refuses a new scan, and never evicts a live one.

- **Enforce** in `ScanCursors::make_space`. Refusal alone still breaks the promise of 64, so let a first page wait until its position is applied, and copy no rows. **Delete** the fixed `kMaxSnapshotBytes`; derive it from `memory_bytes`.
- **Test:** `reader_test`, with 64 scans between writes. **Risks:** a first page takes up to 1.25 s unless it forces an apply. Pinned pending runs may still exceed the limit.

## 5. Admission

`payments-never-recover-beside-bulk-writes`. **Invariant:** protection follows offered load, so high latency cannot end it.

- **Enforce** in `WriteAdmission::end_interval`: protect also while eight shallow writes are in flight, averaged over a second (`latency_seconds` divided by the time). That replaces the test of confirmed rate alone.
- **Test:** the model in `write_admission_test`, with 16 closed-loop clients and one stall. **Risk:** health checks must not slow a bulk load.

The burst above capacity has no script; write it first, with default settings. The recorded run raised `guaranteed_rate` above its load, which disabled the spare's limit. **Invariant:** overload queues in the heaviest connections' sockets.

- Thousands of connections below `kMinDeepBytes` all count as shallow. Lower that threshold in `end_interval` while queueing delay persists.
- `Pipeline::finish_request` samples only logged writes, but resends occupy the window. That may explain the slow drain on an idle machine. Count them.
- Only then try answering a byte-identical resend from its queued original, before hashing. **Risks:** reply order, and an original that is refused.

`expiry-falls-behind-at-peak`. **Invariant:** while reservations are overdue, a frame expires at least as many as the previous one created.

- **Enforce** in `execute_own_work`. Scan ids ahead, load several batches of 128 concurrently, and execute them in order. **Delete** the single `loading_reservations_` slot.
- **Test:** `reservation_expirer_test`, with delayed jobs. **Risks:** `covers_mark` must cover every batch, and a demotion must discard all. Transfers wait longer.

## 6. Connections

`stalled-readers-block-large-payments`, `read-pipelines-deadlock-gateway`. **Invariant:** a session above its share of request memory converts requests into replies, which `close_largest_session` already bounds.

- **Enforce** in one function of `frontend::Session` that derives both the input throttle and the read-ahead from the current share. Reschedule affected sessions when the share halves or recovers.
- **Delete** the separate thresholds in both `is_throttled`, `can_start_read` and `get_read_ahead_bytes`.
- **Test:** that function over all states; `limits_test` with stalled readers; one real gateway.
- **Risks:** valid pipelines get closed at 512 MiB; rescheduling 100,000 sessions at once.

## 7. Liveness

| Bug | Invariant and function | Test | Risk |
|---|---|---|---|
| `view-without-successors-blocks-failover` | `propose_view` removes no successor, short of a freeze, while the responsive voters cannot meet the rule | `primary_view_test` | Standbys fall silent on different ticks. A partial return without etcd must still commit |
| `rebuild-waits-for-hung-primary` | A stalled disk is the last source: `make_snapshot` sets the primary's `is_disk_stalled`. Delete the primary's exemption in `avoid_assigned_source` | `rebuild_source_test` | A change of source restarts the copy |
| `lost-name-server-erases-addresses` | Only a successful `run_lookup` replaces addresses. Delete both error cases | `connector_test`; replace `FollowsChangedAndDeletedName` | A deleted name's address may be reused |

Write the oracle first: keep faults in place, and require a commit within 30 s plus copy time whenever a connected group with a monitor and etcd safely could.
Build it on `CommitCondition` and `find_necessary_remedy`, not on the planner. It must fail today.

## 8. Speed

For each deployed transfer:

1. **Gateway:** one `read`, decryption, validation, three copies (`copy_arguments`, `format_command`, `write_request_frame`) and encryption. The reply takes one `write`.
2. **Primary's write thread:** decryption, a second parse, a copy, XXH3, SHA-256 and a prefetch. An unpipelined client gets a new `Pipeline` for each request.
3. **Core thread:** 1.9 µs. Each replication hop then encrypts and decrypts; six nodes write and apply.
4. **Each archive:** a log read, SHA-256, a copy, zstd unless skipped, XXH3, a synced write and a full read-back. S3 adds MD5 and TLS.

The likeliest costs, in order:

| Suspect | Evidence | Change to try |
|---|---|---|
| Four gateway threads | 150,000/s allows 27 µs each; [plain TCP takes 17](gateway.md). But eight threads reached only 104,000/s | Raise `kMaxAutomaticThreadCount` |
| Four links | Each is bound to one of the primary's 12 write threads. 475,000/s allows 8.4 µs | The same; reuse pipelines |
| The shared machine | 102,000/s without a gateway. 2,000 unpipelined connections need a mean below 13.3 ms | Separate the generator |
| TLS on links | Only `kMutual` stages records, so links make a system call for each 16 KiB | Stage them, and enlarge the read buffer |
| Archives on one disk | Whole objects are written and read back with `O_DIRECT`; checkpoints are unpaced | Smaller writes, paced |

Measure first, on an idle machine, alternating three runs and checking every answer:

```sh
sitelog cluster up --dir $D --shared-session --tls --archive
sitelog bench --config $D/cluster.toml --gateway 127.0.0.1:7486 --accounts 20000000 --poisson \
  --warmup-seconds 3 --connections 2000 --max-in-flight 1 --rate 150000 --seconds 12
```

1. Extend `time_breakdown.py` to the gateway, generator, link emulator and uploaders. Print user, kernel and runnable time for **each thread**: its sums by kind hide four saturated threads among twelve.
2. On tmpfs, run all eight combinations of gateway, TLS and archives, at 100,000 and 150,000/s. Record `is_flow_controlled`.
3. Repeat the full case with the generator on its own cores (`taskset`), with 8 and 12 gateway threads, and with `--rate 0 --connections 64 --max-in-flight 128`.
4. Split latency into the generator's queue, the gateway, the link's socket (`ss -tin`) and the commit. Run `perf record -e cpu-clock -F 2999 -g` on the busiest thread.
5. At 40,000/s on one disk, compare flush p99 without archives, with archives on tmpfs, and with archives on that disk.
