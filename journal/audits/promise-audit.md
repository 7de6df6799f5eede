# Audit of the promises

A model-labelled audit, made from the promises and the user documentation without reading `src/`. It lists what
sitelog promises about correctness, names the check for each promise, and records runs of those checks under faults.

## The promises

"Black box" names a check of [`tests/blackbox`](../../tests/blackbox/README.md); **bold** ones were added by the audit. The
last column names files in `tests/integration`. For those, the audit matched test names to promises and did not review the tests.

| Source | Promise | Black box | Scenario tests |
|---|---|---|---|
| 1 | Success comes only after the rule is met | `rule_unmet`, **`audit`** | `test_ack_levels` |
| 1 | ... at the configured level | `no_lost_write`, through power losses that drop unsynced writes | `test_ack_levels` |
| 1 | A confirmed, declined or voided write survives failover, site loss and power loss | `no_lost_write`, `bench` | `test_site_loss`, `test_data_loss` |
| 1 | A stale, suspect or `received` survivor is not promoted alone | `no_lost_write` in `destroy_site_with_stale_survivor`, `restore_old_copy` | `test_data_loss` |
| 2 | Without the rule, writes wait or are refused | `rule_unmet` | `test_link_failure` |
| 2 | An unknown outcome has one answer everywhere; `TRANSFER.RESOLVE` is final | `single_outcome` | `test_link_failure` |
| 2 | `NOQUORUM`, `BUSY`, `READONLY` and an aborted `EXEC` have no effect | `refusal_has_no_effect` | |
| 2 | Only `site_loss_rule` weakens the rule, and it is withdrawn | `rule_unmet`, `rejoin` | `test_site_loss` |
| 3 | Replicas hold prefixes of one history | `prefix_logs`, `verify` | `test_primary_failure` |
| 3 | A deposed primary confirms nothing | `deposed_primary`, **`epoch_history`** | `test_primary_failure` |
| 4 | `AFTER` is at least as fresh as its position, or waits, or redirects | `fresh_reads` | `test_client_commands` |
| 4 | No read shows an uncommitted write | `committed_reads` | `test_client_commands` |
| 4 | Writes are strictly serializable, and reads on the primary linearizable | `strict_serializability` | |
| 5 | Writes resume within 30 s, also after every machine lost power | `availability` | `test_monitor_failure`, `test_data_loss` |
| commands | An id has one permanent outcome; other arguments get `CONFLICT` | `exactly_once`, `ledger_model`; ids of every age are retried in each epoch | `test_client_commands` |
| commands | Funds checks, decline reasons, atomic batches, `MULTI`, `WATCH` | `ledger_model` | `test_client_commands` |
| commands | Money is conserved, and a scan is one snapshot | `conserved_money`, `verify` | `test_client_commands` |
| commands | A position is valid on every node, and describes what was read or written | `documented_errors`, `reported_position` | |
| commands | Input beyond a limit is refused and changes nothing | None | `test_malformed_input` |
| clients | A pipeline takes effect in order | `strict_serializability` | `test_client_commands` |
| clients | `LOG.READ` gives each committed transaction once, across nodes and failovers | `prefix_logs` | `test_client_commands` |
| clients | A `replayed` standby shows every write that it acknowledged | None: a client cannot tell which standbys acknowledged | `test_ack_levels` |
| clients | Stock clients follow a failover | Its own client follows the monitors | `test_stock_clients` |
| command line | `history` lists every epoch | **`epoch_history`** | `test_admin_commands` |
| command line | `audit` shows how a transfer was confirmed | **`audit`** | `test_admin_commands` |
| command line | Switchover and changes of the rule, levels and members work online | `admin_command` | `test_admin_commands` |
| command line | Forced promotion and `store rebuild` report and record what they lose | None | `test_admin_commands` |
| command line | With every member running, they lose nothing | `no_lost_write` in `force_needless_promotion`, `rebuild_etcd_record` | `test_admin_commands` |
| command line | A second `init`, an impossible rule, an unconfirmed shorter retention and `store rebuild` without a member are refused | **`refused_command`** | `test_admin_commands` |
| command line | Concurrent changes are safe; writes continue without the nodes that `member can-stop` approves | All checks in `race_operator_commands`; `availability` in `stop_nodes_while_permitted` | |
| 1 | A confirmed write survives the loss of a site after a `member remove` too | `availability`, `no_lost_write` in `remove_remote_holder` | |
| storage | A directory that was copied from a peer is refused; one that lacks files vouches for nothing | `wrong_directory` in `seed_node_from_peer`; `no_lost_write` in `delete_files_of_remote_holder` | |
| 3, 5 | Safety depends on no lease; one working monitor is enough | The groups `combinations` and `monitor-pauses` | |
| configuration | A pause shorter than `failure_timeout` changes nothing | `brief_pause` | `test_primary_failure` |
| runbooks | Commits continue without monitors and etcd | `availability` in `kill_monitors_and_etcd` | `test_monitor_failure` |
| storage | An empty, old or damaged node returns unattended | `rejoin`, `readable_log` | `test_rebuild`, `test_repair` |
| storage | A damaged table or blob file gives no wrong answer, and is replaced | **`store_repair`**, `ledger_model` | `test_repair` |
| rebuild | A rebuild keeps its progress through crashes and failovers, and may outlast the log's retention | **`rejoin_under_faults`**, for its duration only | `test_rebuild_progress` |
| rebuild | An incomplete copy counts for no commit, failover or read | `no_lost_write` and `fresh_reads` in `interrupt_rebuild` | `test_rebuild_safety` |
| catch-up | A standby acknowledges nothing past a gap | `rule_unmet` in `lose_remote_during_catch_up` | `test_catch_up` |
| catch-up | A catch-up ends under load, and uncommitted log is no lag | `rejoin`, **`rejoin_under_faults`** | `test_catch_up` |
| catch-up | A slow source gives way to another node of its site | None: no scenario slows one machine | Unit tests only |
| storage | A full disk refuses writes and loses nothing; expiry keeps ids and outcomes | `no_lost_write` and `rejoin` in `fill_disks`; **`payload_expiry`** | `test_disk_space` |
| backup | A backup holds every earlier confirmed write, and restores to a position | **`backup`**, for the backup's own position | `test_backup` |
| configuration | A data directory, a connection, an etcd record and a command belong to one cluster and node | **`wrong_directory`**, `no_lost_write` in `swap_directories` | Also [reproduced](#reported-defects) |
| commit rules | `site_loss_rule` needs a site that a monitor and all its nodes lost for the timeout, and ends when the normal rule can be met | **`rule_weakened`**, **`rule_restored`** | The same |
| commit rules | A site that returns empty is lost until it has caught up; one with an intact node is not | `availability` and `rule_weakened` in the group `empty-site` | Simulator tests only |
| commit rules | An operator can restore the strict rule at any time; a mistyped site never counts as remote | `rule_unmet` in `restore_strict_rule`, `mistype_site` | The same |
| configuration | One host's file changes neither the retention nor the timeouts | `payload_expiry`, `rule_weakened` in the group `mistakes` | The same |
| commands | `LOG.READ` hides an expired payload | `payload_expiry` | The same |
| backup | A copy succeeds only if it is complete and current | `backup`; the damaged cases only as reproductions | The same |
| 5 | A failover finishes while one monitor reaches an etcd majority and a recovery quorum | `availability` in the group `control-plane`. The 3 s are judged only in the reproductions | The same |
| 1, 5 | Voters return without a monitor, and an old remote failure blocks no failover; neither loses a write | `availability`; `no_lost_write` in `destroy_site_with_unrecorded_voter`, `lose_holders_after_remote_outage` | The same |
| monitoring | Reports agree with what a write or a failover would do, and advise nothing destructive on a partial view | None | The same |
| runbooks | A slow primary is replaced, and no primary is if no node would do better | **`slow_primary`**, at 30 s; **`needless_switchover`** | |
| network | Forwarding, several flows and resends change no guarantee | All checks, in the group `degradation` | |
| 2 | A retry of a logged id never gets `NOQUORUM` | None; one [query](#peak-load-on-separate-machines) for confirmed ids | |
| 2, 5 | With a witness, a cut between the data sites blocks writes and moves nothing | `rule_unmet`, for the writes only | `test_link_failure` |
| 5 | `status` names what a blocked failover awaits | None | Not matched |
| assumptions | A failed `fdatasync` ends the process; an etcd that went backwards is not believed | `restore_etcd_snapshot`, for etcd | `test_primary_failure`, `test_etcd_faults` |
| performance | Latency and throughput under caps, at scale and beside disturbing clients | None: benchmarks measure them | |
| security | Roles limit commands, and no node acknowledges under another's name | None; the runs use TLS | `test_security` |
| security | A revoked key is refused, and its open connections end | None | `test_security`; a unit test for open connections |

## Method

Recorded clients send about 900 operations/s beside `sitelog bench`. Its payloads are 1,850 bytes and expire after 10 or 20 s, and 1% of its
transfers are duplicates. It offers 40,000/s in rounds of 10 s, and 120,000/s in 3 to 10% of them. "Median" is the confirmed rate of the rounds
at 40,000/s. "Mean" is log entries divided by the whole run, so it includes the outages and each round's own checks. "Paused" is the time for which
the load waited for the check's log consumer. Every run has TLS. Each node has an ext4 image that loses unsynced writes and can fill up. The
[README](../../tests/blackbox/README.md) has the commands, and [another entry](../decisions/black-box-check.md#long-runs-at-the-full-payload) the design.

## Results

This is the seventh pass. Its auditor had written none of the product, and changed the check as described here.

### A site that returns empty

The sixth pass left seed 9550 open. `9addf17` counts a site as lost while its nodes are silent or empty, and the check judged that case wrongly in two places.

| Check | What was wrong | Change (`571f327`, `d1f1a0c`) |
|---|---|---|
| `rule_weakened` | A wiped node's outage ended when its process started, so the check would have rejected `site_loss_rule` for a site without any data | It ends when the node answers a client or rejoins. A node that only lags or is suspect is still not lost, and the timeout still applies |
| `availability` | On separate machines it excused all time with an empty site, and so passed the sixth pass's waits of 27 and 34 s | It excuses that time only without `site_loss_rule` |

`rule_unmet` and `no_lost_write` needed no change. A model-labelled review by another developer accepted `571f327`, and found the old verdict on 3,000 random histories without wipes.
It also found that a wiped node which never answered a client stayed lost for ever. `d1f1a0c` corrects that as the reviewer asked, and had no review of its own.

Seed 9550 needs half an hour to grow a database whose copy takes 30 s. The new group `empty-site` gets there in 90 s, with 50 MB and a link of 8 Mbit/s. **It showed that `9addf17` was incomplete.**
If the whole log was shorter than `max_voter_lag`, the monitor took the empty nodes for current, and kept the normal rule. Seed 324 has a limit of 1 MiB and passed, and so did seed 329 with 16 MiB. `36a66b3` fixes it.

These are `python3 -m tests.blackbox run --seed SEED --clients 2 --client-rate 60`. A cell gives the verdict and the longest promised gap; the check stops waiting at 38 s.

| Seed | Further options | `0ed7341` | `9addf17` | `36a66b3` |
|---|---|---|---|---|
| 329 | `--seconds 70 --group empty-site` | **Failed**, 38 s | **Failed**, 38 s | Passed, 10.1 s |
| 325 | `--seconds 120 --group empty-site` | | **Failed**, 38 s | Passed, 5.7 s |
| 324 | The same | | Passed, 6.8 s | Passed, 6.6 s |
| 327 | `--seconds 120 --group failures`, and `--scenario` for `destroy_site`, `destroy_site_after_cut`, `destroy_site_with_stale_survivor` and `return_empty_site` | | **Failed**, 38 s | Passed, 10.3 s |

Seed 324 also passed on `36a66b3` with the peak load for 130 s, and `destroy_site_after_cut`, `return_empty_site` and `destroy_site_during_operator_command`.

A model-labelled review of every change to `src/` from `46888a5` to `b74a82b` found no way to lose data, to give a wrong answer, or to weaken the rule while a site has data and is heard. Three limits remain, all found by reading:

- A node with an old disk is not lost, even if it needs a whole copy. If it is its site's only survivor, writes wait for that copy despite `site_loss_rule`. The guarantees say so.
- A monitor that was cut from a site for `site_loss_timeout`, while the nodes still heard it, applies `site_loss_rule` as soon as it sees that site empty.
- An empty node that stops again counts as heard until `site_loss_timeout` after its last message.

### Runs on b74a82b

One change to `src/` followed, and no long run covers it: 51a0729, a leak at shutdown.

**No run lost a confirmed write or gave a wrong answer.** All are on `b74a82b`, with the [command lines](#runs), settings and machine sizes of the sixth pass.

| Where | Seed | Seconds | Median/s | Paused, s | Operations | Faults | Epochs | Slowest rejoin, s | Longest promised gap, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| Separate machines | 9820 | 1,897 | 39,900 | 18 | 1.71 M | 215 + 30 | 78 | **127 of 120** | 16.9 | **Failed** `rejoin_under_faults`, once |
| Separate machines, no images | 9821 | 255 | 39,800 | 8 | 0.24 M | 12 | 10 | 24 of 100 | 13.0 | Passed |
| Separate machines | 9834 | 367 | 39,500 | 14 | 0.31 M | 34 | 14 | 31 of 130 | 10.1 | Passed |
| One machine | 9550 | 1,850 | 39,900 | 191 | 1.66 M | 444 | 139 | 45 of 111 | 11.5 | Passed |
| One machine, blob payloads | 9800 | 625 | 39,900 | 60 | 0.56 M | 285 | 55 | 18 of 114 | 10.0 | Passed |
| One machine | 9801 | 634 | 36,200 | 91 | 0.55 M | 253 | 48 | 20 of 118 | 18.1 | Passed |
| One machine | 9802 | 636 | 34,800 | 84 | 0.55 M | 257 | 51 | 15 of 112 | 11.1 | Passed |

Seeds 9550 and 9800, which had failed, had the machine to themselves, except that the history of 9550 was checked during 9800. That one now had 719 large writes.
Seeds 9801 and 9802 **overlapped for seven minutes**, for lack of time. The images were in memory as in the sixth pass.

**Seed 9820 is open.** It and seeds 311 and 9415 were [later run on one machine](failed-fault-runs.md). After a power loss of every node, `dr1` took 177 s to become a voter again, 127 s of them undisturbed. It had its data and needed no rebuild, and writes continued through `dr2`.
For the first 84 s it fetched about 70 MB/s while the log grew by about 82, and then another fault restarted it. Its machine was probably slow: at those two starts the store took 1.4 s to open,
against 0.2 to 0.4 s just before and on its peers. Over the first two runs the hypervisor withheld 11% of that machine's CPU time, and 3 to 12% of the others'. That does not prove it, because nothing recorded the machines' speed by the minute.

Seed 9820 recorded with `--seconds 1892`. Its added faults were at the sixth pass's times, but the first eleven came 58 s later, because their plan started late. Five times a node was wiped, and once all of `dr`, which returned after 0.9 s.
`site_loss_rule` began 10 s after that wipe and ended 17 s later; in the sixth pass, writes had waited for the copy. The hosts skipped three wipes, as they do unless the cluster is healthy.
One of those was the wipe of `main`, so seed 9834 was chosen for having an early one: `--seconds 315` on the hosts, 358 on the recorder, and no added faults. Writes resumed 10.1 s after that wipe.

Seed 311 ran for the first time since its fix, with the sixth pass's options. It had 426 faults in 716 s and a longest promised gap of 10.1 s, and **failed `coverage` only**: 386 large writes of a required 500.
Its two clients send less than one such write a second, so the outages of a run that barely exceeds 600 s leave too few. The limit is unchanged, and the run was not repeated.

**Not checked:** a burst that is confirmed at 120,000/s (64,000/s at most), a database beyond 61 million transfers, and the group `empty-site` after `36a66b3`.

## The sixth pass

Its auditor had written neither the product nor the check.

### Bugs

| Seed | What happened | Outcome |
|---|---|---|
| 310 | A regression of `3482fdc`, found by reading it. Monitors did not report that they were pausing. With each stopped for 700 ms of every 4 s, each deferred to the others, none was active, and a crashed primary stayed for as long as that lasted. Each pause also restarted their timers, which hid a silent primary | **Fixed** (`a52799c`). The new scenario `pause_every_monitor` failed before, with gaps of 37 s, and now has 6.6 s |
| 311 | A second `store rebuild` ran before the nodes had adopted the first one's record, and wrote the same version and fence epoch with another claim. Every monitor stopped with "etcd went backwards", and writes stayed stopped | **Fixed** (`f286217`), with a unit test. The race is rare: seed 312 passed without the fix |
| 9550 | `dr` was destroyed and returned empty after 7.5 s, too early for `site_loss_rule`. Writes waited **30.3 s against 30**: 25.4 s for a copy of 4.2 GB, 3 s to start it and the node, and 1.6 s until the monitor made that node the primary | **Open** until [the seventh pass](#a-site-that-returns-empty). The guarantees state this wait, but it grows with the database, so a site that returns empty is worse than one that stays away. Counting an empty site as lost would end it, and would weaken the rule in more cases. The check is unchanged, and the run was not repeated |
| 9791 and 261, of earlier passes | A fault of the test. If another program has unshared its mounts, as `tests/support/private_disk.h` does, an unmount leaves the file system that was shut down alive, and the next mount returns it. An experiment gave `EIO` on `lock` with such a program, and none without; that one ran during those seeds is inferred | Fixed in the check (`a4fde41`), which uses a private mount namespace. A model-labelled review by another developer accepted it |

### Runs

**No run lost a confirmed write or gave a wrong answer.** The long runs are on `46888a5`, with TLS, 1,850 bytes, mixed ack levels and bursts in 5% of the rounds.

| Where | Seed | Seconds | Median/s | Paused, s | Operations | Faults | Epochs | Slowest rejoin, s | Longest promised gap, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| Separate machines | 9820 | 1,881 | 39,900 | 11 | 1.68 M | 216 + 30 | 75 | 80 of 130 | 15.3 | Passed |
| Separate machines, no images | 9821 | 276 | 39,900 | 17 | 0.24 M | 12 | 7 | 5 of 99 | 12.9 | Passed |
| One machine | 9801 | 621 | 20,600 | 186 | 0.49 M | 246 | 44 | 26 of 111 | 10.3 | Passed |
| One machine | 9550 | 1,847 | 26,600 | 527 | 1.49 M | 438 | 122 | 39 of 167 | 30.3 | **Failed** `availability`, once |
| One machine, blob payloads | 9800 | 625 | 14,300 | 207 | 0.43 M | 265 | 46 | 14 of 104 | 14.5 | **Failed** `coverage` only: 473 large writes of a required 500. Not repeated |
| One machine | 9802 | 614 | 24,600 | 134 | 0.49 M | 259 | 48 | 12 of 102 | 10.0 | Passed |

**One machine offered the peak but did not carry it.** Its 32 cores also ran a second cluster at 40,000/s and other tests, and the load waited for the check's log consumer.
Seed 9550 is the third pass's failed run, with the group that then held every scenario. Its `rejoin` of 126 s did not recur in seven wipes of `main`, but the store was smaller then; `dr` rejoined
in 46 s with 4.2 GB. The other three seeds ran every other group. Images in memory: three for 9550, five for 9800, and four for the others.

```sh
python3 -m tests.blackbox run --seed SEED --tls --client-rate 100 --bench-rate 40000 --bench-payload-bytes 1850 \
  --burst-probability 0.05 --max-reference-lag-bytes 200000000 --restore-round-trip --set storage.payload_retention=10s \
  --set storage.min_log_bytes=512MiB --set storage.max_log_bytes=768MiB --set storage.min_free_bytes=128MiB \
  --discard --volume-directory DIRECTORY... OPTIONS
# 9550:   --seconds 1800 --volume-bytes 20000000000 --group failures
# Others: --seconds 600 --volume-bytes 12000000000 --group degradation --group control-plane --group mistakes \
#         --group procedures --group combinations --group monitor-pauses
```

The separate machines were six virtual ones of 8 cores, a witness of 2 and a client of 8, with 4 ms between the sites and TLS but for etcd's peers. One TCP connection carried 54 to 221 MiB/s, depending on the pair.
Three machines were replaced for that before the runs, to no effect. A trial of 30 s without faults preceded them, and was not checked.

```sh
COMMON="--config cluster.toml --history history --ca-file tls/ca.crt --user payments --seed 9820"
python3 -m tests.blackbox host $COMMON --start-time $START --seconds 1800 --node main2 --monitor monitor-main2 \
  --volume-file volume.img --volume-bytes 21000000000
python3 -m tests.blackbox record $COMMON --hosts --seconds 1878 --client-rate 100 --bench-rate 40000 --bench-payload-bytes 1850 \
  --burst-probability 0.05 --max-reference-lag-bytes 1000000000 --bench-arguments '--user payments --duplicate-percent 1'
```

Seed 9820 had the levels `frpf rf`, `site_loss_rule = "ANY 1 OF standbys"`, payloads for 20 s and 2 to 3 GiB of log. The machines' own power loss covers only 8 GiB, which held etcd; a node's image lost its unsynced
writes when its host restarted. The added faults mostly avoided the rebuilds:

| Added fault | Seconds after `START` |
|---|---|
| Power loss of the witness | 50, 428, 926, 1,235 |
| Of `dr`; of `main` | 108, 1,069, 1,687; 290, 902, 1,643 |
| Of all seven machines | 198, 832, 1,552, 1,729 |
| Partitions of 7 to 18 s, two of them one way | 80, 158, 322, 865, 1,038, 1,608, 1,667, 1,700 |
| 45 to 60 s of 0.5% loss; of 3% | 225, 395, 1,025, 1,330, 1,715; 10, 805, 1,495 |

Six times a node and twice all of `dr` were wiped. The latter stopped writes for 27 and 34 s, which the check does not judge on separate machines; it is the wait of seed 9550. The wipe of `main` was
skipped, because the cluster was not healthy then.

Seed 9821 kept the nodes' data under the machines' own power loss: `--seconds 0` and no image on the hosts, `--seconds 252 --max-reference-lag-bytes 500000000`, the levels `fprf pr`, the strict rule and 1 to 1.5 GiB of log. All seven machines lost
power three times, `main` and `dr` twice each, and the witness and `main1` once. It also had a partition, and 30 s of 3% and 40 s of 0.5% loss.

Shorter runs preceded the long ones. All but 9551 are `python3 -m tests.blackbox run --seed SEED --clients 2 --client-rate 60`.

| Seed | Further options | Commit | Verdict |
|---|---|---|---|
| 301, 303, 304 | As in [the fifth pass](#findings) | `2bc2a61` | Passed |
| 310 | `--seconds 60 --group monitor-pauses` | `2bc2a61`; `a52799c` | **Failed** `availability`; passed |
| 311 | `--seconds 700 --tls --bench-rate 500 --bench-payload-bytes 1850 --restore-round-trip`, images of 4 GB, and the groups `procedures`, `combinations`, `control-plane`, `mistakes` and `degradation` | `2bc2a61` | **Failed** `availability` and every check that needs a primary at the end, such as `readable_log` of a node that had restarted |
| 312 | `--seconds 120 --group procedures --scenario rebuild_etcd_record --scenario restore_etcd_snapshot` | `a52799c` | Passed |
| 9551 | The command for one machine, with `--seconds 100 --group failures --scenario destroy_site --scenario fill_disks` | `2bc2a61` | Passed |

A rehearsal of the form for separate machines, on loopback addresses, passed; its first attempt had not started etcd.

**Not checked:** an hour on one machine at a confirmed 40,000/s, a burst that is confirmed at 120,000/s (56,000/s at most), a database beyond 60 million transfers, and a wipe of `main` on separate machines.

### Model-labelled reviews

| Change | Verdict |
|---|---|
| `55bc943`, a member stays until the others hold what it confirmed | Correct. A holder that sends no fence report can still be removed, as a dead node must be. The others of its site are then no voters until they have the log, so no failover can drop a write |
| `3482fdc`, a pausing monitor gives up the lease | **A regression**, above. It also added a comparison to `handle_admission_grant` that its message does not mention. That was redundant, because a grant is sent only while the amendment lists that very incarnation; `b4e15c9` removes it |
| `5dd7458`, `50b8f76`, `9ce2252`, `c4088e8`, `360d9fa`, `3ab834b`, `2ca3820`, `5634fe5`, `3c31171`, `3df294f` | No way to lose data or give a wrong answer was found. They change when bytes are sent, read or trimmed; the held retain LSN is never above the former one. The changes to `src/` were read, and not the tests |
| `30c2baa`, small send buffers in the overflow test | As strict: the same 18 bulks and assertions |
| `fb84b82`, the origin of an expired transfer | Correct. It chooses the attempt that the check would choose with the payload, and an attempt with other arguments still ranks last |
| `9502d7a`, the silence of a host without records | Correct: only silence that another host recorded counts. That host's monitor is still left out, which can only cause a false report |
| `1a797fa`, `failover_available` after the loss of `dr` | Correct, since the primary freezes its commit LSN. The value 0 is still asserted, in a state where it lasts |
| `9b5ce36`, `14f295d`, `b4e15c9`: a reserved port, the protocol version, and the oracle's view of a grant | As strict; the oracle has one more invariant |

## The fifth pass

It added the groups `procedures` and `combinations`. On separate machines, the hosts now record their own faults and exchange
heartbeats, so `rule_unmet`, `rule_weakened` and `availability` apply without intervals that are added by hand.

### The repeat of seed 9710

Both runs used `89cf7cc`, and the machines, settings and [commands](#peak-load-on-separate-machines) of the fourth pass, with `--burst-probability 0.1`. Each had three partitions:
the data sites for 15 s, `main` from everything for 20 s, and `dr` one way for 7 s. Seed 9710 also had 50 s of 1% and 60 s of 0.1% packet loss, and a power loss of the machines of `main`.
That is **fewer added faults than in the fourth pass**; none came after 460 s. Seed 9712 had `--seconds 0` on the hosts, `--seconds 330`, no images, 1 to 1.5 GiB of log, 45 s of 1% loss, and five power losses
of the machines of one site or both.

| Seed | Seconds | Median/s | Mean/s | Paused, s | Operations | Faults | Epochs | Slowest rejoin, s | Longest gap, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 9710 | 973 | 39,700 | 32,700 | 44 | 0.86 M | 106 + 6 | 30 | **98 of 107** | 15.5, in the cut | **Failed** through a bug in the check; the same history passes after its fix |
| 9712 | 342 | 39,600 | | 34 | | 9 | 9 | 18 of 101 | 15.7, in the cut | **Incomplete**: the machine of `main3` vanished, for an unknown reason, as the load ended. `verify`, `recorder` and `coverage` failed for that node, and nothing else did |

Bursts were confirmed at only 41,000/s in the median, and 53,000/s at most, counting the time for which they waited for the check's log consumer. In the slowest rejoin, an empty node copied
11.9 GB at 110 MB/s while the log grew by 80 MB/s.

### Findings

| Seeds | What happened | Outcome |
|---|---|---|
| 301, 303 | `member remove` of the only remote holder succeeded while the other remote standbys were paused. After the loss of the primary's site, no member had the last confirmed writes, and the removed node could not be added again | Fixed (`55bc943`) |
| 304 | The active monitor was stopped for 900 ms of each second, and the primary hung. That monitor kept its lease, and its timeouts ran at a tenth of real time. No failover began in 37 s, although another monitor was healthy | Fixed (`3482fdc`, `a52799c`) |
| 9710 | If the reference log was read after a payload's expiry, the check attributed the entry to an answered retry, and not to the earlier, equal attempt that got no reply. That gave 262 false reports | Fixed in the check (`fb84b82`), with a test that failed before. |
| 9712 | `rule_weakened` ignored the silence of the host whose own records were lost | Fixed in the check (`9502d7a`) |

Seeds 300 to 307 are `python3 -m tests.blackbox run --seed SEED --clients 2 --client-rate 60` with `--seconds` 60 to 75, on the new groups or some of their scenarios. All but 301, 303 and 304 passed. Seed 304 is `--seconds 75 --group combinations --bench-rate 3000 --bench-payload-bytes 1850`. Seed 303 is
`--seconds 60 --group procedures --scenario remove_remote_holder --scenario force_needless_promotion --scenario stop_nodes_while_permitted`, and 301 `--seconds 65 --group procedures`.

### Peak load on one machine

Two runs of `9b29ae0` shared 32 cores, which did not carry both loads. Five images were in memory, and one on the disk.

```sh
python3 -m tests.blackbox run --seed SEED --seconds 337 --tls --client-rate 100 --bench-rate 40000 --bench-payload-bytes 1850 \
  --burst-probability 0.05 --max-reference-lag-bytes 200000000 --restore-round-trip --set storage.payload_retention=10s \
  --set storage.min_log_bytes=512MiB --set storage.max_log_bytes=768MiB --set storage.min_free_bytes=128MiB \
  --volume-bytes 12000000000 --discard --volume-directory DIRECTORY...
```

| Seed | Seconds | Median/s | Paused, s | Operations | Faults | Epochs | Verdict |
|---|---|---|---|---|---|---|---|
| 9790 | 360 | 20,500 | 63 | 0.27 M | 156 | 32 | Passed |
| 9791 | 151 | 23,300 | 52 | 0.10 M | 31 | 10 | **Failed**: `dr1` could not start, because opening its `lock` file gave `Input/output error`. Only checks that need that node failed. The image may have stayed shut down, as in seed 261; that is not proven, and the run was not repeated |

**Not done:** the hour on one machine, the 30 minutes on separate machines, any run after `9b29ae0`, and a power loss of the witness's machine.
The two fixes of the check have had no independent review.

A model-labelled review found the simulator's `measure_gap_seconds` as strict as before: it keeps its limits and seeds, and omits only time in which the newest write is confirmed.

## The fourth pass

Its auditor wrote the test tools, and read parts of `src/consensus` to explain failures. It added the groups
`degradation`, `control-plane` and `mistakes`. **No completed run on a fixed product lost a confirmed write or gave a wrong answer.** These runs were short, and
shared a machine with a load average of 35 to 90.

### Peak load on separate machines

A second auditor, who had written neither the product nor the check, then ran `fd8df47` on seven virtual machines of 8 cores: 4 ms between the sites, TLS
(but for etcd's peers), `site_loss_rule = "ANY 1 OF standbys"`, `main2` and `dr1` at `received`, and `main3` at `replayed`. The witness also recorded.
Payloads expired after 20 s, the log was kept to 2 to 3 GiB, and there were no bursts. **No confirmed write was lost.**

```sh
COMMON="--config cluster.toml --history history --ca-file tls/ca.crt --user payments --seed 9710"
python3 -m tests.blackbox host $COMMON --start-time $START --seconds 900 --node main2 --monitor monitor-main2 \
  --volume-file main2.img --volume-bytes 21000000000
python3 -m tests.blackbox record $COMMON --hosts --seconds 960 --client-rate 100 --bench-rate 40000 --bench-payload-bytes 1850 \
  --max-reference-lag-bytes 1000000000 --bench-arguments '--user payments --duplicate-percent 1'
```

Seed 9710 added six partitions of 7 to 20 s, and 40 to 60 s each of 0.1, 0.5, 1 and 3% packet loss. Seed 9711 had no schedule and no images: all six nodes'
machines lost power four times, site by site within a second, and those of `main` once. The witness kept its power. Intervals were added to the
histories by hand, so that `availability` judged both runs, and `rule_unmet` four partitions.

| Seed | Seconds | Median/s | Mean/s | Paused, s | Operations | Faults | Epochs | Wiped nodes | Slowest rejoin, s | Longest gap, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 9710 | 961 | 39,900 | 33,600 | 0 | 0.83 M | 109 + 10 | 40 | 4 | 42 of 131 | 20.8, after the wipe of `dr` | **Failed** `payload_expiry` only |
| 9711 | 189 | 40,000 | 33,700 | 0 | 0.17 M | 5 | 7 | 0 | 12 of 99 | 10.6 | Passed |

- At least 200 reports of an early expiry were the check's own [clock error](#changes-to-the-check). With the measured offsets, the same history has none:
  the youngest expired payload was 20.4 s old. Seed 9711 was checked only with them.
- 55 reports said that `LOG.READ` returned an expired payload. For eight ids, `TRANSFER.RESOLVE` said `payload_expired`, and the next `POSITION` was
  the transfer's own, which precedes the expiry record. Those eight transfers were read with their payloads 55 times; in the one case that was traced, the read came
  266 s before that reply. So the position did not cover all that the reply showed. `052218d` fixes that, with a unit test that failed before.
  The fifth pass [repeated the run](#the-repeat-of-seed-9710).

None of seed 9710's 10,541 `NOQUORUM` replies to single transfers was for an id that had been confirmed.

### Reported defects

Each reported way to lose data, weaken the rule or block a failover was reproduced from its description alone, with variants: 57 cases on
local clusters. All passed, the control-plane cases on `7cdb9c9` and the others on `2be3dcd` or `789e082`. The stock-client matrix and the three defects that were
found only by reading the code were not reproduced. Three variants had found something:

| Variant | Outcome |
|---|---|
| A restore with `site = "mian"` on `main4` confirmed writes with `dr` dead | Fixed (`3ab9c13`) |
| `replay pause` paused a node of another cluster | Fixed (`55073a7`) |
| `link monitor3 nodes --one-way`, then a crash at once: the failover took 2.9 to 3.2 s, against a target of 3 s. The case's own limit was 3.2 s | 2.7 s in one run after `bf96e42` |

### Random faults

Each is `python3 -m tests.blackbox run --seed SEED --clients 2 --client-rate 60`. Seeds below 200 ran for `--seconds` 30 to 45 without background load (106: 2,000/s). The
others, but for 208, add `--seconds 50 --bench-rate 3000 --bench-payload-bytes 1850`. Scenario names stand for `--scenario` options.

| Seeds | Further options | Commits | Verdict |
|---|---|---|---|
| 115 | `swap_directories`, `mount_foreign_directory` | `e8d69ea`; `56a35cc` | **Failed** `wrong_directory` before the fix; passed |
| 117 | `promote_node_with_shorter_retention`, `shorten_site_loss_timeout_on_monitors`, `mistype_site` | `e8d69ea`; `56a35cc` | **Failed** `rule_weakened`, `rule_unmet` and `payload_expiry` before the fix; passed |
| 106, 107, 109 to 114, 118, 121 to 124, 126 | The other new scenarios, or all | `e8d69ea` to `3430d13` | Passed |
| 200, 212, 222, 223, 260; 201 | `--group failures`; with `--tls` | `2775a89` to `41fb420` | Passed; 201 after a fix in the check |
| 202, 262; 203, 263 | `--group control-plane`; `--group mistakes`, with volumes or `--tls` | `2775a89` to `e9663d1` | Passed; 262 after a fix in the check |
| 205, 206, 253 | `slow_every_candidate` | `4f520ab`, `2be3dcd` | Passed |
| 220, 221 | `fail_nodes_under_cap`, `destroy_site_under_cap`, `cut_random_node_links`; 221 with `--tls` | `72b6ba4` | Passed |
| 207, 211, 224, 240 to 242, 250, 261 | Various groups and scenarios | `4f520ab` to `e9663d1` | Passed; 261 at the second attempt |
| 204, 208 | `slow_primary_disk`, `pause_primary_repeatedly`; 208 also `hang_disk` | `4f520ab`, `e6679f6` | **Failed** `slow_primary`: a successor that became slow within 8 s stayed for 10 minutes. Fixed (`3806e9d`) |
| 210, 251 | `--tls` | `e6679f6` to `2be3dcd` | **Failed** `availability`: without etcd, a standby that returned from a pause stayed uncounted. Fixed (`bf96e42`) |
| 252 | `--group degradation` | `2be3dcd` | **Failed** `slow_primary`: another node's past stall ruled out every successor. Fixed (`bf96e42`) |
| 204, 210, 251, 252 | As above | `e9663d1` | Passed; 208 on `2be3dcd` |
| 270 to 274 | As 220 and 221; all groups without and with `--tls`; `--group control-plane` | `04c43c5` | Passed |
| 264 | `degrade_site_link`, `isolate_primary`, `lose_remote_during_catch_up`, `outlast_log_retention`, `pause_primary_briefly` | `41fb420` | **No verdict**: stopped at its time limit. With 49 Mbit/s of load on a 10 Mbit/s link, which promise 5 excludes, a new write took about 30 s |

Seed 230 ran the README's command for the peak load on `72b6ba4`, with `--seconds 22` and `fail_nodes_under_cap`, `slow_primary_disk` and
`destroy_site_under_cap`. It passed with 1.2 million transfers, and took 12 GB of images, about 4 GB of other memory and 14 cores.

The form for separate machines passed one rehearsal on seven loopback addresses: 45 s of faults at 1,000/s, on `04c43c5`.

### Changes to the check

| Change | Reason | Model-labelled review |
|---|---|---|
| Logs are compared with and without payloads (`b472a60`) | `LOG.READ` now hides expired ones | As strict for what is observable. One expired payload ends the comparison of payloads for its whole digest |
| A foreign log must keep its frames, not its bytes | A node opens it before a peer can refuse the cluster id | Right, with `state` and `owner` compared too; added |
| `brief_pause` first restarts a primary that stalled recently | A second stall in 120 s now replaces it | The same assertion, but **narrower**. `pause_primary_repeatedly` covers the second stall |
| The recorder asks another monitor after `LOADING` | That documented reply to `AUTH` ended its clients in seed 201 | Drops no check |
| `slow_primary` allows for the documented backoff | Seed 204 failed again on its fifth slow primary in a row | A first version avoided the backoff, and was **rejected**. This one is the reviewer's proposal |
| No crash of a `received` standby while the other site is wiped | A new scenario did that in seed 262, and the cluster rightly refused to promote | Correct: every node of one commit set is then suspect, so promise 5 requires the refusal. No assertion or random draw changes. `test_received_standby_that_lost_power_is_not_promoted_alone` covers the refusal. Slightly **narrower**: one `received` node spares all the stale ones |
| A host's log reads are converted to the recorder's clock | `payload_expiry` compared monotonic clocks that differed by up to 1.2 s | Not reviewed |

The first attempt of seed 261 failed in the set-up: an image was still shut down after its remount, probably because another process's mount
namespace held it. Three starts lost a port to another run's probe, which `2be3dcd` fixes.

## The third pass

It began on `e865370` and found two ways in which a full disk ended a node. `5707c1d` and `1998814` fix them. The latter is the last change to
`src/`, and has had only [short runs](#repeated-full-disks). **One [failure](#failures) is open:** a wiped site took 126 s to rejoin, against 90.

**No run of any pass lost a confirmed write, gave a wrong answer, or left replicas that differ.**

### Separate machines

Six virtual machines of 6 cores, a witness and a client; 4 ms between the sites; `relay`. Every 15 s, a seeded schedule hits the primary, a node, a
pair, a site or every host with a power loss, kill, pause, full disk, wipe or switchover. About every 90 s, a partition, 0.1 to 3% packet loss or a
power loss of one site's virtual machines was added, at times chosen away from the wipes. `rule_unmet`, `availability` and `rejoin` do not
apply, so gaps are reported and not judged. Eight of 20 machines sent under 120 MiB/s of plain TCP, and were left out before the runs.

| Commit | Seed | Levels¹ | Settings | Seconds | Median/s | Mean/s | Paused, s | Operations | Faults² | Epochs | Wiped nodes | Slowest rejoin³, s | Longest gap, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `e865370` | 9610 | `frpf rf` | `site_loss_rule` | 1,892 | 39,700 | 32,800 | 18 | 1.71 M | 196 + 21 | 64 | 8 | 79 of 128 | 23.7 | Passed |
| `e865370` | 9611 | `rffp pf` | XML, compression, blob | 1,894 | 39,500 | 28,700 | 21 | 1.66 M | 207 + 21 | 68 | 13 | 122 of 204 | 30.5 | Passed |
| `e865370` | 9612 | `fprf rf` | `site_loss_rule`; no images⁴ | 432 | 39,500 | 31,300 | 12 | 0.39 M | 2 + 21 | 12 | 0 | 18 of 99 | 3.4 | Passed |
| `5707c1d` | 9613 | `frpf rf` | `site_loss_rule` | 1,885 | 39,700 | 30,600 | 9 | 1.73 M | 199 + 19 | 66 | 13 | 87 of 136 | 39.6 | Passed |

¹ Of `main1` to `dr2`: `r` received, `f` flushed, `p` replayed. ² Scheduled faults, counted on each host that they hit, and added ones.
³ The undisturbed time that came closest to its [limit](../decisions/black-box-check.md#rejoining-while-faults-continue). ⁴ The machines' own power loss covers only 8 GiB. In
the long runs that held etcd, and a node's image lost its unsynced writes when the host restarted. This run kept the nodes' data there too, and all its added faults were such power losses.

Every gap over 20 s followed the wipe of a whole site. Writes then wait for one copy of the database, as the guarantees say. In the three
long runs, 75,000, 1,040,000 and 95,000 requests of `sitelog bench` got no final answer; in the first two, nearly all were in bursts.

### One machine

32 cores, with three images in memory and three on the one disk; the default rule at the start, `relay`, payloads in the log, all scenarios, and
`--restore-round-trip`. An hour's ids do not fit, so the hour is two consecutive runs on new clusters. The fix landed between them.

| Commit | Seed | Levels | Settings | Seconds | Median/s | Mean/s | Paused, s | Operations | Faults | Epochs | Slowest rejoin, s | Longest promised gap, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `e865370` | 9549 | `prff fp` | | 1,834 | 39,900 | 29,100 | 117 | 1.65 M | 435 | 100 | 44 of 130 | 9.5 | Passed |
| `5707c1d` | 9550 | `pppr pf` | `site_loss_rule`, no witness | 1,821 | 39,900 | 31,300 | 113 | 1.65 M | 381 | 105 | 126 of 190 | 14.6 | **Failed** `rejoin`, once |

Together they had 106 power losses, 45 wipes, 6 periods of packet loss and 6 full disks, and each restored its last backup.

### The formerly failed seeds

Each ran once on each commit, on a virtual machine of 8 cores, with the check of `fef9d2e` and the README's command for the peak load (9421:
15,000/s). Three images of 7 GB were in memory and three on the disk, as before. The second pass's command lines were not kept, so their TLS, bursts
and duration may have differed. The load saturates these machines, and the second pass confirmed more, 16,200 to 37,600/s. A cell gives `e865370`, then `5707c1d`.

| Seed | Seconds | Median/s | Paused, s | Faults | `e865370` | `5707c1d` |
|---|---|---|---|---|---|---|
| 9100 | 334; 381 | 15,700; 30,700 | 73; 69 | 77; 85 | Passed | Passed |
| 9111 | 316; 314 | 26,300; 26,300 | 31; 37 | 47; 52 | Passed | Passed |
| 9113 | 310; 341 | 18,500; 20,800 | 69; 74 | 86; 89 | Passed | Passed |
| 9114 | 342; 315 | 13,000; 19,400 | 60; 50 | 57; 61 | Passed | Passed |
| 9115 | 330; 330 | 14,700; 18,900 | 49; 55 | 46; 46 | Passed | Passed |
| 9121 | 327; 313 | 15,200; 15,900 | 91; 95 | 77; 72 | Passed | Passed |
| 9123 | 324; 317 | 13,300; 19,700 | 134; 116 | 37; 48 | Passed | Passed |
| 9410 | 321; 321 | 16,100; 18,000 | 36; 25 | 89; 89 | Passed | Passed |
| 9411 | 353; 321 | 14,100; 16,000 | 155; 134 | 61; 61 | Passed | Passed |
| 9412 | 335; 333 | 20,800; 21,700 | 97; 101 | 68; 73 | Passed | Passed |
| 9413 | 345; 329 | 23,800; 20,000 | 81; 72 | 69; 69 | Passed | Passed |
| 9414 | 318; 344 | 18,500; 15,800 | 44; 43 | 99; 85 | Passed | Passed |
| 9415 | 148; 327 | 16,300; 19,300 | 46; 61 | 12; 69 | **Failed** | Passed |
| 9416 | 319; 323 | 20,800; 20,700 | 108; 108 | 45; 54 | Passed | Passed |
| 9421 | 318; 325 | 14,800; 14,800 | 5; 3 | 89; 94 | Passed | Passed |

### Repeated full disks

Seed 9415 fills a disk only once, so its pass says little about the fix. It therefore ran three or four times on each commit with `--scenario fill_disks`.

| Commit | Fills in each run | Verdicts |
|---|---|---|
| `e865370` | 22, 3, 17 | **All failed**, on the same assertion |
| `5707c1d` | 10, 22, 7 | **Failed**, passed, **failed**. None aborted; a node exited for [another reason](#failures) |
| `1998814` | 23, 22, 22, 23 | All passed |

The runs on `1998814` were started by the author of that fix, with the check unchanged. A passing run deletes its logs, so they do not show whether a node had to wait;
`test_node_waits_for_space_to_open_its_store` does, and fails without the fix.

Seeds 9415 and 9416 also ran on `1998814` with all scenarios, and **both failed through a mistake in the set-up**. Three sparse images of 7 GB had filled their 16 GB tmpfs, so
the loop devices failed writes. In 9416 those three nodes stopped, as a failed sync requires. In 9415 a rebuild could not write, and the run was ended. With a tmpfs of 22 GiB and nothing else changed, both passed.

### Rehearsals

| Commit | Where | Seed | Seconds | Confirmed of 40,000/s | Verdict |
|---|---|---|---|---|---|
| `db07c93` | Separate machines, one of them slow | 9601 | 739 | 20.4 M in all | **Failed** `rejoin_under_faults`: 248 s against 111, and twice 190 against 115. Stopped before the final reads |
| `4f5de67` | The same machines | 9601 | About 440 | | **Stopped**: two standbys were 3 GiB behind and losing ground |
| `d6aafba` | The slow machine replaced | 9601 | 729 | 39,850 | Passed; four wiped nodes rejoined in 11 to 37 s |
| `db07c93` | One machine | 9514 | 166 | 39,900 | Passed |
| `4f5de67` | One machine, blob | 9504 | 294 | 8.8 M in all | Stopped at the rehearsal's memory limit of 20 GB; not checked |
| `d6aafba` | One machine; four scenarios | 9510 | 360 | 39,900 | Passed |

In seed 9601, three standbys fetched from `main2` at 27 to 50 MiB/s each, even after the load had ended. I blamed the throttle, wrongly:
the grant was mostly 600 MiB/s. Plain TCP left `main2`'s machine at 60 to 95 MB/s, and its neighbours at 310 to 410. The product's fault was that
every standby stayed with that source, although the primary had bandwidth to spare. `e865370` replaces a slow source of log. **A rebuild still keeps
a slow source**, as the catch-up page says; this one had collected 19 GB of log. The pass on `d6aafba` came from replacing the machine, so it says
nothing about that fix.

## Failures

Of the second and third passes. The first two ended a process; the others were waits or refusals.

| Seeds | What happened | Outcome |
|---|---|---|
| 9415 with only `fill_disks`, on `5707c1d` | A standby's flush failed, space appeared briefly, and the node restarted within its process. The disk was full again when RocksDB wrote its manifest, and **the process exited** with `cannot open the store`. The storage page promises that a node resumes by itself | **Fixed** (`1998814`): every start that fails for lack of space is repeated after a second. Leaving that to systemd would not help a node that runs without it |
| 9415, on `e865370` | The primary aborted when its disk filled, on RocksDB's assertion `!mems.empty()`: a failed atomic flush rolled back a column family that had picked no memtable. The failover worked. Nothing restarts a local node, so `rejoin`, `verify` and the final reads of that node failed | **Fixed** (`5707c1d`): at most one flush is queued |
| 9550, on `5707c1d` | `rejoin`: `main` was wiped with a store of 4.5 GB, and took 126 s against 90. The relay copied for 32 s, the other three then copied about 11 GB each in 56 to 68 s, and the last 20 s were probably replay. No copy was repeated. Writes continued, at a p99 of 977 ms in the one status that was kept | **Open.** The others wait for the relay's whole copy, and about half of their bytes were log that arrived meanwhile. The limit ignores the database's size, and `rejoin_under_faults` passed; I left it unchanged |
| 9601, on `db07c93` and `4f5de67` | Three standbys stayed with one slow source; see [above](#rehearsals) | **Fixed for the log** (`e865370`), with unit tests only. **Open for a rebuild** |
| Separate machines, on `e8e0b69` | A wiped node did not rejoin until the load stopped, 29 minutes later. It began 44 copies: each pass over the store was nearly as large as the last, and each failure of the source meant a new copy. No check judged it | **Fixed** (`88b7f41`, `d6aafba`). `rejoin_under_faults` now judges it, and fails `fef9d2e` with 269 s against 155 |
| 9113, 9115, 9121, 9123, 9410, 9411, 9416 | `rejoin`, with `max_voter_lag = "1MiB"` under overload. Uncommitted log counted as lag, so writes alternated with `NOQUORUM`. For 9123, 9416 and one run of 9115 this cause is inferred | **Fixed** (`db07c93`) |
| 9113, 9412 | A switchover was refused: its target had 4 to 9 MB to replay, with `max_voter_lag = "1MiB"` | **Fixed** (`db07c93`) |
| 9100, 9111, 9114, 9414, 9421 | `rejoin`: the node on the slowest image had not caught up after 90 s. I blamed the test machine's disk, which was only half right | **Fixed** in the product: the throttle yielded to an overload (`bb037dd`), replay waited for blob files (`ae75aa5`), and a rebuild copied log that it then discarded (`d6aafba`) |
| 9415, on `e8e0b69` | `rejoin` after a rule change. The last status was healthy | **Cause not found** |
| 3712 | `main` returned with empty disks, and writes waited 34 to 35 s for four copies across the link. With one copy (`4160b30`) it failed three more times: an earlier scenario had left a 200 ms round trip, and the copy ran at 45 MB/s | **Fixed** by a wider window. 13 to 18 s in five runs of the unchanged check, two on `e8e0b69` |
| 7816 | `verify` met an injected bit flip first, because the check's second log pass skipped a trimmed log | **Fixed in the check** (`cd36785`). Passes twice |
| 9113, 9102 | A rebuild restarted whenever its source lagged, 19 times in 92 s, and ended only when the load stopped | **Fixed** (`bdc404d`). Since then 9102 passes twice and 9113 twice in three runs; the third is in the next row |
| 9102 | A switchover was refused on a healthy cluster, because heartbeats of different ages looked like lag | **Fixed**: the check uses the primary's view |
| 9100 | No write for 39 s, with the link capped at 10 Mbit/s under 83 MB/s of load | **A documented limit of promise 5**, not a pass. The cap is now a tenth of such a load |

## Not checked in the third pass

- An unbroken hour at 40,000/s, a whole hour on `5707c1d`, and any long run on `1998814`. Six replicas of an hour's ids take about 80 GB, and twice that in a merge.
- Blob payloads in a long run on one machine, whose disk does not carry three such nodes, or in a long run on `5707c1d`.
- A burst that is confirmed at 120,000/s: these machines reached 72,000/s. A database beyond 62 million transfers.
- A machine that is much slower than its peers, since the fix for that.
- Torn writes inside a 4 KiB block, and a failing `fdatasync`. The simulator and the scenario tests inject those.
- Late expiry, a restore to a position between backups, and the promises with "None" in the first table.

## The second pass

It ended on `e8e0b69`, without `rejoin_under_faults`; `607e7e6` has a row for each group of runs.

| Commits | Where | Load | Passed |
|---|---|---|---|
| `4160b30` to `e8e0b69` | Separate machines, 10 to 30 minutes | 40,000/s | 5 of 5 |
| `4160b30`, `e8e0b69` | 8 cores, 35 to 60 minutes | 1,500 to 4,000/s | 3 of 3 |
| `d2452ee` to `e8e0b69` | 8 cores, 4 to 5 minutes | 8,000 to 15,000/s | 21 of 22 |
| `d2452ee` to `bdc404d` | 8 cores, 3 to 5 minutes | 40,000/s | **10 of 29** |
| `e8e0b69` | The same; with all images in memory; with 100 bytes and no images | 40,000/s | **3 of 15**; 3 of 4; 3 of 3 |

## The first pass

It used 100-byte payloads at 40,000/s, and runs of 100 to 310 s on new clusters; `d8ba0e8` has a row for each run. No run lost a
confirmed write or gave a wrong answer.

| Commits | Where | Runs | Failed |
|---|---|---|---|
| `9d75817`, `66773f6`, `88183cf` | Separate machines; one machine | 7; 33 | 0; 7 |
| `bc415bf` | Separate machines, three of them with 850 bytes; one machine | 9; 44 | 0; 2 (3712 and 7816, above) |

| Seeds | What happened | Outcome |
|---|---|---|
| 3500, 3502, 7803 | `cluster start` failed for a wiped site: the etcd member, removed and added under a new id, panicked with `tocommit is out of range`. The likely cause is a heartbeat for the old id, which Debian's etcd does not discard | `13b54a3` repeats the replacement. The seeds pass |
| 3704, 7701, 7702, 7801 | With the link capped at 10 Mbit/s under 11 MB/s of load, no new write was confirmed for 36 to 38 s, until the cap was lifted. In 7701 four standbys each fetched the same 10 MB across the link during a recovery. In 3704 and 7801 both remote standbys stayed 5 MiB behind after it | `bc415bf` sends a recovery's log across once and restarts a slow stream later. The seeds pass, 7702 with a gap of 26.6 s. An overloaded link still delays writes without any failover, so the guarantees now state that condition |

Two mistakes of the audit's own set-up:

- The first runs of 3500, 3600 and 3700, which are not in the tables, could not restart a node: `Address already in use`. Those machines'
  ephemeral ports include the local cluster's. In the run that was inspected, a dial to the dead node had connected to itself and left the
  port in `TIME_WAIT`. The runs then moved to a network namespace with Linux's default range.
- One reset of the separate machines started empty nodes while the previous cluster's monitors still ran. `sitelog init` refused, and
  the monitors stopped acting, as documented. That start was discarded before any recording.

## Reviews of changed tests

Model-labelled, each by a reviewer who had not written the change.

| Change | Verdict |
|---|---|
| `9d75817`, `reach_fetch` writes on six connections | Correct and as strict: the same 6 MB, link rate, wait condition and assertions |
| `849944b`, 500 more accounts in the corrupt read test | As strict: the account still lies in the damaged block, or the assertion on its read would fail |
| `bc415bf`, `StreamRestartsAfterSilenceButNotWhileDuplicatesArrive` | Correct, and it bounds the restart on both sides, but for the new, longer timeout between sites. `eab6e40` then added a test of the short timeout |
| `490cf18`, `QueueOverflowDisconnectsBothSidesWithoutReentry` | As strict for one connection. It no longer runs the default of four |
| `66773f6`, the log consumers above | As strict: every byte is hashed, and the checked workload is decoded |
| `cd36785`, the second log pass | Stricter: it reads a superset |
| `e7f2835`, expired payloads, retries of old ids, pauses of the background load | As strict or stricter. A result must give the paused time and the confirmed rate |
| `7967c2d`, the link cap grows with the load; concurrent reference reads; `--restore-round-trip` | Approved, but **weaker** above 12.5 MB/s. So seed 9100 counts as a limit of promise 5, and seed 3712 is judged without the new option |
| `8cdd457`, the clients outlast the background load | As strict: no check or limit changes |
| `88b7f41`, `d6aafba`: helper functions of the rebuild tests move to `support/rebuild.py` | As strict: the same conditions and timeouts |
| `db07c93`, `FlowControlTest`; `d6aafba`, `CheckpointTest`: a new argument | As strict: no assertion changes |
| `2e8103f`, `memory_bytes = "1GiB"` in two rebuild tests; a third is split and renamed | As strict: no assertion changes, and the larger blob files make the awaited partial file possible |
| `ae75aa5`, `trim_log` moves to `TestReplica` | As strict: an error now throws |
| `8f839c3`, the simulator's test list becomes a loop | As strict: `simulator_site_return` still runs |
| `f0dcbc6`, `rejoin_under_faults`, `store_repair` and large values | Stricter. It changes each seed's order of scenarios, so old seeds are repeated with the check of `fef9d2e` |
| `e837849`, a run continues after it has failed `rejoin` | As strict: the same limit and verdict |

The fourth pass's auditor reviewed these:

| Change | Verdict |
|---|---|
| `6b7140b`, the corrupt read damages a transfer | As strict. No test now reads a damaged account block while accounts are not resident |
| `11adad9`, the simulator's oracle for frozen commits | **Weaker**: it caught only actual losses, and no possible ones. `bf96e42` restores that |
| `bf96e42`, `is_rightly_blocked` counts amended voters | Correct. It excuses more runs, but only if a real commit set is suspect |
| `78da055`, two catch-up tests cap every path | The same limits. The slow spare is now in another site than the fast standby |
| `ca3b933`, followers copy from the relay at once | The same limits and seeds. One test no longer asserts why a void frame was refused |
| `fa55d8e`, a removed bottleneck's queue drains | Correct: a fault that has ended must not go on delaying. No limit changes |

`e07fe6e` only adds large values to the workload, and had no review.
