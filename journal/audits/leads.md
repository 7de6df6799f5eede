# Suspected bugs

What model-labelled testers and fixers suspected, and nobody has reproduced. Unless it says otherwise, each comes from reading the code. Within a group, the worst is first.

## Lost data or a wrong answer

The leads about damaged and restored disks [are closed](../decisions/evidence-of-damaged-disks.md).

So are those about [a store of another history that is ahead of the log](../decisions/evidence-of-damaged-disks.md#a-store-of-another-history) and about [filter files that outlive their checkpoint](../decisions/store-partitions.md#checkpoint-ids).

Those about the examples ended with their failover wrappers, which [the gateway](../decisions/gateway.md) replaced.

## Hangs

| Lead | Where |
|---|---|
| A firewall that rejects all connections of a running primary passes for a crash. If the needed standbys' state volumes hang, the fence then stops writes that could have resumed with that primary | `FailureDetector::find_failover` |
| Through a gateway, each `SETTLE` or `RETURN` of an absent id makes all writes in flight behind it repeat. A pipeline of such commands takes a round trip for each, and a number of attempts that is quadratic in the connection's window | `WriteOrder::is_undecided` |
| A torn write leaves no evidence if its first sector keeps its old content and has less than 16 bytes of the pattern. On a whole commit set, that needs a forced promotion | `diagnose_tail` |
| A running node with lasting damage and no store blocks a forced promotion, and cannot be its target, until its store is replaced | `choose_forced_end` |
| `log/` is restored with a void tail that has a frame boundary at the applied LSN, and earlier damage stops the second scan. The tail then stays, and the node may report a false log conflict | `NodeStorage::drop_restored_void_log` |
| The first append after a start on an empty mount point saves the log's id on the core thread, and so does the removal of an obsolete rebuild. A stalled disk then stalls that thread | `NodeStorage::append_frame`, `CopyService::supervise_rebuild` |
| An attestation ends when the node reopens its storage within the process, as after the replacement of a store | `sitelog attest` |
| If a rollback leaves the longest log below a known commit, and the primary is down, `status` [names only the reboots](recovery-black-box.md#findings) as the reason. Its remedy is right | `explain_wait` |
| Release 0.3.0 starts on upgraded data if `state` was deleted and the store was not flushed since the upgrade. It moves the new frames aside and joins nothing; 0.4.0 recovered (one run) | The upgrade |
| `site_loss_rule` does not apply to a site whose disks hang (documented, and required by `SiteWithOneIntactNodeIsNotLost`), nor while a standby that returned from a pause or a cut catches up | `PeerTable::is_node_lost` |
| If every member has an unrepairable segment, a corrupt node waits for ever. | `ResetGuard` |
| Under recurring stalls of over 1 s, a second replacement of a slow primary waits for the backoff of 10 minutes, and a standby's timer for a stalled rebuild restarts | `SlowPrimaryDetector` |
| Statuses need about 10 KB/s on each connection, so a smaller share of a link would queue them | `NodeStatus` |
| A crash of the primary between the end of a freeze and a standby's flush of the uncommitted tail can block the failover | `AmendmentAuthor` |
| The fetch before a cut took 135 s for 11 MB at 3 Mbit/s. With equal logs, a corrupt `dr` node waits for one with a full disk | `ResetGuard` |
| The second hold of `verify` fails a node whose disk calls take over 1 s, and the next `verify` is then often refused | `verify.cpp` |
| Each crash forgets up to 60 s of a payload's age | `PayloadClock` |
| One of four switchover dry runs was refused just after a standby's restart | `operation_check.cpp` |
| While the other remote node lags by about 1 s, a corrupt node does not reset, and a member verifies its store again and again (one run) | `ResetGuard` |
| Two parallel backups during a rebuild waited about 60 s for their sources' checkpoints (one run) | `backup` |
| A recovery just after the monitors' start chose a corrupt node over the repaired one, which was not yet connected to any standby | `Recovery` |
| With ioredis's auto-pipelining, `call("Multi")` in mixed case hangs the client, and a `Buffer` as a command's name ends the process | `examples/` |
| A source counted as damaged for 90 s after its read error had ended (one run) | `LogRepairer` |

## Failed fault runs

[Each](failed-fault-runs.md) has been examined. The one of `availability` was [a bug](../bugs/saturated-link-delays-recovery.md). The two failures of seed 31044 came from wrong checks, which were replaced.

[Three storage tests](failed-storage-runs-0.4.0.md) failed on an overloaded machine during the work on 0.4.0, and their causes are unproved.

## Not tried

- For 0.4.0, what the audits of [the recovery](recovery-black-box.md#not-tested), [damaged disks](damaged-disks.md#directed-cases) and [the gateway](gateway.md#not-tested) list as not tested. The black-box runs precede every fix after `cbc24ba4`.
- Piecing a frame together from copies that are each damaged in another sector. The product does not do that.
- Payload expiry during the out-of-order copy of payloads.
- Kept freezes without a monitor, and the limit of 32 freezes.
- The transfer of an unopened node's log tail with a kill, a concurrent forced promotion or standbys at `received`. A forced promotion when damage hides the end of such a log. Owner files on real volumes.
- `CLIENT KILL` after a backward step of the clock.
- The package's units under systemd. They pass `systemd-analyze verify`.
- go-redis 9, Jedis and Lettuce, which neither Debian 12 nor conda-forge has.
- The manual repair of an unmounted volume. Inode exhaustion on XFS, real quotas, and `fsfreeze`.

## Tried, and held

- A corrupt standby keeps no slow primary in its role, because it [ranks below](../bugs/corrupt-primary-keeps-role.md) the intact ones.
- A direct change of address to a file-level copy, while the old primary or standby was only paused, lost nothing (one run each): the copy is suspect. One during another operator's recovery was not tried.
- `member add` under `ALL OF remote` moves the primary to `dr`, because only a primary there can commit before the new node has its copy. The dry run says so, and `switchover` returns it.
- An old value after `DEL` and a restart did not show in two runs against an exact model, without the scrubber.
- RocksDB 7.8.3's read-only open has no fault beyond its [reader of `MANIFEST`](../bugs/manifest-zeros-drop-flush.md).
- Five recorded histories on 3 to 5 sites with 7 to 20 nodes, of over 600,000 operations, broke no promise on 0.2.0. Nor did 982,577 operations under the faults of the fixes to voters and freezes.
- Seven recorded histories of 3.1 million operations and 355 epochs on b183086, with overlapping faults, power losses and continuous scrubbing, lost no write and showed no wrong value.
- `AT RISK` showed falsely once during a switchover, and in none of 2,226 later samples. New variants of a hung verifier and of a blocked core thread held.
- On dcc257d, three histories of 2.0 million replies and 332 trials of lasting partial faults lost no write. All 18 alerts fired on a real Prometheus over TLS, and seven `LOG.READ` consumers kept exact balances through 147 random faults.
- On 5dc3fbb, three histories of 1.8 million replies and 200 epochs broke no promise, and 394,000 replies equalled an exact model through 40 faults. The etcd runbooks with `etcdctl`, a return to 0.2.0, and `CLIENT KILL` between users held.
- The upgrade from 0.2.0 with TLS, and the package's contents. redis-py 7.4.0 and go-redis 5.2.9 in the failover sequences.
- The runbook for a full etcd, a record of 200,000 epochs, 30 random upgrades from 0.1.0, and a power loss after 12 backups and 5 restores.

## Tests that are narrower or stricter than the product

- A [review of the changed tests](changed-tests.md) left four gaps. No test runs node-redis's `createSentinel`. ThreadSanitizer ignores races in callbacks from RocksDB. A node whose `/health` returns 200 may refuse `LOG.READ` for 30 s. The black box's background load pauses while its consumer lags.
- The simulator exempts a node from the check of a forced promotion once any operation has named it as destroyed. Nothing limits the runs that end early because every copy or every current store is lost, and the guarantees do not state the second case.
- No cluster test covers a wholly unreadable segment whose read error ends before the first repair write.
- The [review of the tests of 0.4.0](changed-tests-0.4.0.md) left two gaps. No script sets `SITELOG_PREVIOUS_BINARY`, so `test_previous_release_refuses_upgraded_data_and_backups` is skipped. `make test` runs 100 seeds for each core, not 150.
- Only the simulator, with its own model of `DiskProbe`, checks that a hung disk is noticed within the documented 3 s.
- The simulator passes time 0 to `store rebuild`, and has no model of the reset guard or of diverging histories.

## Seen once while testing 0.4.0

- Under ThreadSanitizer, on a machine with a load of 150 and 45% CPU steal, the monitors replaced a slow primary during `test_rolling_restart_under_load`, and `test_rebuilt_node_can_be_the_primary_over_tls` got `BUSY`.
- No script sets `SITELOG_PREVIOUS_BINARY`, so CI skips the test that 0.3.0 refuses upgraded data. It passes when that is set.
- `SitelogSiteLossUnprotected` resolved once after a rollback of etcd, with all nodes down and restarted monitors. Those monitors had only the old record, which the [assumptions](../../docs/guarantees.md#assumptions) exclude. It was not examined further.
- A simulation with altered timing advised a forced promotion that the oracle found unnecessary. After the loss of etcd and `store rebuild`, one node had a torn write beyond the end of the old primary's log, and that primary had kept its token. Whether the monitor or the oracle is wrong is undecided.
