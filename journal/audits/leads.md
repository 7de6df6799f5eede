# Suspected bugs

What model-labelled testers and fixers suspected, and what became of it. Unless it says otherwise, each lead comes from reading the code.

## Lost data or a wrong answer

The leads about damaged and restored disks [are closed](../decisions/evidence-of-damaged-disks.md).

So are those about [a store of another history that is ahead of the log](../decisions/evidence-of-damaged-disks.md#a-store-of-another-history) and about [filter files that outlive their checkpoint](../decisions/store-partitions.md#checkpoint-ids).

Those about the examples ended with their failover wrappers, which [the gateway](../decisions/gateway.md) replaced.

## Hangs

None is open. A model-labelled reviewer settled the 23 leads of this section before release 0.4.0. A verdict comes from reading the code, unless it names a run or a test.

### Real

Each is in the [known issues](../../docs/known-issues.md).

| Lead | Evidence | Test |
|---|---|---|
| A firewall that rejects a running primary passes for a crash, so it is fenced even while the needed standbys' state volumes hang | `FailureDetector::find_failover` accepts stalled reporters after a crash, but not after a silence | None: `cluster link` cannot reject connections |
| Through a gateway, a `SETTLE` or `RETURN` of an absent id makes the writes behind it repeat | 250, 1,000 and 4,000 pipelined `SETTLE`s took 1.4, 5.9 and 23.2 s, against 0.02, 0.04 and 0.16 s directly (one run, at a load average of about 90). So the time is linear, not quadratic | None: tests assert no speed |
| `status` names only the reboots when committed log is missing too | [Reproduced](../bugs/status-omits-missing-committed-log.md) | Expected to fail |
| A restored `log/` keeps its void tail if earlier damage stops the second scan, and the node may report a false log conflict | `drop_restored_void_log` returns if that scan ends at or below the epoch's end. A node with a conflict serves nothing | [Fixed](../bugs/restored-damaged-log-reports-conflict.md) |
| The first append after a start on an empty mount point saves the log's id on the core thread | `NodeStorage::append_frame`. The other half of the lead is fixed: a job now removes an obsolete rebuild | None: only its timing differs from a reported stall |
| New: a location that is rolled back within the window of concurrent uploads can keep a hole | `upload_counted_object` checks only the object that was last when that upload began. Objects 1 to 12 begin after X; 1 to 5 count; the rollback keeps X; 6 to 12 then count too | None: it needs control of each upload's order |

### By design

| Lead | The manual says so in |
|---|---|
| A torn write can leave no evidence, and then counts as a faulty range | [Log format](../../docs/log-format.md) |
| A running node with damage and no store blocks a forced promotion, until it has replaced its store, or is stopped and named | [Forced promotion](../../docs/runbooks.md#forced-promotion) |
| An attestation ends with a restart within the process | [Attestation](../../docs/recovery.md#attestation) |
| Release 0.3.0 starts on upgraded data whose `state` was deleted, and joins nothing | [Upgrades](../../docs/upgrades.md#from-030-or-earlier), which excludes a return |
| `site_loss_rule` applies neither to hung disks nor to a standby that catches up after a pause or a partition | [Commit rules](../../docs/commit-rules.md#after-the-loss-of-a-site) |
| A successor that is slow at once stays for 10 minutes. A node's own pause also restarts its timer of 10 s for a stalled rebuild, because the pause explains the lack of progress | [A slow primary](../../docs/slow-primary.md), for the first part |
| Statuses need bandwidth: the busiest connections of an idle default cluster sent 10 to 16 KB/s (one run) | [Peer protocol](../../docs/peer-protocol.md#sessions) |
| `verify` can fail a node whose disk calls take over 1 s, because a longer hold would stall writes | [Verify](../../docs/command-line.md#verify) |
| A crash forgets up to 60 s of a payload's age, which only delays its expiry | [Payload expiry](../../docs/storage.md#payload-expiry) |
| Parallel backups wait for each other, because a source keeps one checkpoint for each caller | [Backups](../../docs/backup.md): one at a time from each node |
| A recovery can choose a corrupt node while the intact ones cannot meet the rule. The monitors replace it after 10 s once they can | [A corrupt store](../../docs/storage.md#a-corrupt-store) |
| Damage outlasts its read error, because `LogRepairer` reads its own copy again only after every tenth failed fetch | [Scrubbing and repair](../../docs/storage.md#scrubbing-and-repair) |

### Not reproduced

A switchover's dry run was once refused just after a standby's restart. All 12 were accepted when each followed a restart as soon as the cluster was healthy. An earlier refusal is the check's purpose, and changes nothing.

### Ended with their code

- The three leads of `ResetGuard`. A corrupt node now [keeps its log](../decisions/repair-in-place.md) and replaces only its store, so it waits for no other member's log and fetches nothing first.
- The lead of `AmendmentAuthor`. A freeze now ends only when etcd holds a newer view, and a standby saves a view only after it has flushed the log that was committed when that view was issued.
- The lead of the ioredis wrapper. The examples pass their options to ioredis itself, and do not enable auto-pipelining.

## Failed fault runs

[Each](failed-fault-runs.md) has been examined. The one of `availability` was [a bug](../bugs/saturated-link-delays-recovery.md). The two failures of seed 31044 came from wrong checks, which were replaced.

[Three storage tests](failed-storage-runs-0.4.0.md) failed on an overloaded machine during the work on 0.4.0, and their causes are unproved.

## Not tried

- For 0.4.0, what the audits of [the recovery](recovery-black-box.md#not-tested), [damaged disks](damaged-disks.md#directed-cases) and [the gateway](gateway.md#not-tested) list as not tested. The black-box runs precede every fix after `cbc24ba4`.
- Piecing a frame together from copies that are each damaged in another sector. The product does not do that.
- Payload expiry during the copy of old payloads, on real processes. The simulator has it.
- Owner files on real volumes.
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
- The [review of the tests of 0.4.0](changed-tests-0.4.0.md) left two gaps. No script sets `SITELOG_PREVIOUS_BINARY`, so `test_previous_release_refuses_upgraded_data_and_backups` is skipped; it passes when that is set. `make test` runs 100 seeds for each core, not 150.
- Most cluster tests [keep a slow primary](changed-tests-final.md#slow-primaries), so they cannot notice a needless replacement.
- Only the simulator, with its own model of `DiskProbe`, checks that a hung disk is noticed within the documented 3 s.
- The simulator passes time 0 to `store rebuild`, and has no model of diverging histories.

## Seen once while testing 0.4.0

- Under ThreadSanitizer, on a machine with a load of 150 and 45% CPU steal, the monitors replaced a slow primary during `test_rolling_restart_under_load`, and `test_rebuilt_node_can_be_the_primary_over_tls` got `BUSY`. Those clusters now keep a slow primary.
- `SitelogSiteLossUnprotected` resolved once after a rollback of etcd, with all nodes down and restarted monitors. Those monitors had only the old record, which the [assumptions](../../docs/guarantees.md#assumptions) exclude. It was not examined further.
- A simulation with altered timing advised a forced promotion that the oracle found unnecessary. After the loss of etcd and `store rebuild`, one node had a torn write beyond the end of the old primary's log, and that primary had kept its token. Whether the monitor or the oracle is wrong is undecided.
