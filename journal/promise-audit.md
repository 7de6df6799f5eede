# Audit of the promises

A model-labelled audit, made from the promises and the user documentation without reading `src/`. It lists what
sitelog promises about correctness, names the check for each promise, and records runs of those checks under faults.

## The promises

"Black box" names a check of [`tests/blackbox`](../tests/blackbox/README.md); **bold** ones were added by the audit. The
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
| security | Roles limit commands, and no node acknowledges under another's name | None; the runs use TLS | `test_security` |
| security | A revoked key is refused, and its open connections end | None | `test_security`; a unit test for open connections |

## Method

Recorded clients send about 850 operations/s beside `sitelog bench`. Unless stated, its payloads are 1,850 bytes and expire after 10 or
20 s, and 1% of its transfers are duplicates. Rates are medians over its 10 s rounds; "paused" is the time for which it waited for the
check's log consumer. Each node has an ext4 image that loses unsynced writes and can fill up. The [README](../tests/blackbox/README.md)
has the commands, and [another entry](black-box-check.md#long-runs-at-the-full-payload) the design. `e8e0b69` is the last change to `src/`.

**No run lost a confirmed write, gave a wrong answer, or left replicas that differ.** Every [failure](#failures) is a wait or a refusal.

### Separate machines

Six nodes of 6 cores, a witness and a client; 4 ms between the sites; TLS; `relay`. Every 15 s, a seeded schedule hits the primary, a
node, a pair, a site or every host with a power loss, kill, pause, full disk, wipe or switchover. In the first and the last two runs, a
partition, 0.1 to 3% packet loss or a power loss of the virtual machine was also added about once a minute; in the second, for the first
10 minutes. All runs passed. `rule_unmet`, `availability` and `rejoin` do not apply, so gaps are reported and not judged.

| Commit | Levels of `main1` to `dr2`¹ | Settings | Seconds | Of 40,000/s | Of 120,000/s | Paused, s | Log entries | Operations | Faults² | Epochs | Longest gap, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `4160b30` | `frpf rf` | `site_loss_rule` | 1,864 | 21,900 | 22,200 | 553 | 38.4 M | 1.53 M | 203 | 64 | 59.0 |
| `d3c36a6` | `frpf fp` | XML, compression | 1,373 | 39,700 | 53,500 | 4 | 44.2 M | 1.23 M | 143 | 43 | 14.8 |
| `b3f0a95` | `rffp pf` | XML, compression, blob | 599 | 39,900 | | 0 | 19.9 M | 0.51 M | 66 | 23 | 8.3 |
| **`e8e0b69`** | `frpf rf` | `site_loss_rule` | 1,895 | 39,700 | 46,900 | 9 | 56.2 M | 1.69 M | 178 | 63 | 64.0 |
| **`e8e0b69`** | `rffp pf` | XML, compression, blob | 1,876 | 39,800 | 43,100 | 25 | 57.0 M | 1.97 M | 190 | 60 | 14.6 |

¹ `r` received, `f` flushed, `p` replayed. ² Scheduled faults, counted on each host that they hit. In the second run, `dr2`'s machine was
also lost, unplanned, and replaced by an empty one; its records until then were lost with it.

The three longest gaps of the fourth run, 64, 43 and 25 s, each began when both `dr` nodes were wiped and returned before
`site_loss_timeout`. Writes waited for one copy of the database (7.3 GB in the longest), as the guarantees say; 461,433 requests of
`sitelog bench` in that run got no final answer.

### One machine

Virtual machines of 8 cores. Three images are in memory and three share the one disk, `main2`'s through a second loop device. A run at
40,000/s saturates the machine, and a `rejoin` failure ends it early. At 15,000/s and 40,000/s, 3 to 10% of the rounds offer 120,000/s,
except in the 15,000/s runs before `e8e0b69`; at most 45,000/s were confirmed.

| Commit | Seeds | Seconds each | Offered/s | Confirmed/s | Paused, s | Passed |
|---|---|---|---|---|---|---|
| `4160b30` | 9010: TLS, 1,295 faults, 287 epochs, 2.98 M operations | **3,654** | 1,500; 40,000 in 8 rounds | 1,430; 8,000 | 0 | 1 of 1 |
| `d2452ee` to `d3c36a6` | 9200 to 9208: TLS, 200 bytes, no expiry | 300 | 8,000 | 7,500 to 7,900 | 0 to 3 | 9 of 9 |
| `cee9ad5` to `d3c36a6` | 9300 to 9307: mostly wipes and rebuilds | 240 | 15,000 | 12,600 to 15,000 | 0 to 3 | 8 of 8 |
| `d2452ee` to `bdc404d` | 9000, 9100 to 9124 (16 seeds), and 13 repeats of failed ones | 200 to 300 | 40,000 | 16,500 to 39,900 | 0 to 121 | **10 of 29** |
| **`e8e0b69`** | 9401: TLS, mixed levels, 694 faults, 169 epochs, 1.87 M operations | **2,117** | 1,500; 40,000 in 10 rounds | 1,470; 11,100 | 2 | 1 of 1 |
| **`e8e0b69`** | 9402: 788 faults, 189 epochs, 1.88 M operations | **2,112** | 4,000; 40,000 in 4 rounds | 3,990; 21,300 | 0 | 1 of 1 |
| **`e8e0b69`** | 9420 to 9424: TLS | 300 | 15,000 | 14,900 | 0 to 6 | **4 of 5** |
| **`e8e0b69`** | 9410 to 9416, and 8 repeats of failed seeds | 300 | 40,000 | 16,200 to 37,600 | 0 to 66 | **3 of 15** |
| **`e8e0b69`** | 9100, 9111 and twice 9114, with all six images in memory | 300 | 40,000 | 15,100 to 27,500 | 22 to 104 | **3 of 4** |
| **`e8e0b69`** | 3712 twice and 7816, as in the first pass: 100 bytes, no images | 150 | 40,000 | 24,000 (7816) | 0 | 3 of 3 |

The two long runs on `e8e0b69` each had about 100 power losses and restored their last backup. Their longest gap while writes were promised
was 12.6 s. Three runs were stopped unfinished, to move to a newer commit or another seed, and are not counted. Four short trials on
`d2452ee`, one of them on separate machines, passed.

## Failures

| Seeds | What happened | Outcome |
|---|---|---|
| 3712 | `main` returned with empty disks, and writes waited 34 to 35 s for four copies across the link. With one copy (`4160b30`) it failed three more times: an earlier scenario had left a 200 ms round trip, and the copy ran at 45 MB/s | **Fixed** by a wider window. 13 to 18 s in five runs of the unchanged check, two on `e8e0b69` |
| 7816 | `verify` met an injected bit flip first, because the check's second log pass skipped a trimmed log | **Fixed in the check** (`cd36785`). Passes twice |
| 9113, 9102 | A rebuild restarted whenever its source lagged, 19 times in 92 s, and ended only when the load stopped | **Fixed** (`bdc404d`). Since then 9102 passes twice and 9113 twice in three runs; the third is in the next row |
| 9115, 9121, 9123; on `e8e0b69` 9113, 9115, 9121, 9410, 9411, 9416 | `rejoin`, with `max_voter_lag = "1MiB"` under overload. Every standby is 2 to 4 MiB behind, which is less than `max_uncommitted_bytes`, so writes alternate with `NOQUORUM`. For 9123, 9416 and one run of 9115 this cause is inferred: the last status was healthy | **Open.** Uncommitted log should not count as lag. The configuration page now says to keep the setting well above that limit, as the default is |
| 9100, 9111, 9114; on `e8e0b69` those, 9414 and 9421 | `rejoin`: `main2` had not caught up after 90 s. I first blamed the catch-up, but it was always the node on the slowest image. With only that image moved to memory, 9111 and 9114 still failed after a site was wiped; in 9111 the source ended the copies, probably for lack of space | **Open.** The test machine's disk is the likely cause of most: with all images in memory, 3 of 4 runs passed, though at lower rates. In the fourth, a rebuild's checkpoints expired and it did not end in 90 s |
| 9415, on `e8e0b69` | `rejoin` after a rule change at 40,000/s. The last status was healthy | **Open; cause not found** |
| 9102 | A switchover was refused on a healthy cluster, because heartbeats of different ages looked like lag | **Fixed**: the check uses the primary's view |
| 9113; on `e8e0b69` 9412 | A switchover was refused: its target had 4 to 9 MB to replay, with `max_voter_lag = "1MiB"` | The refusal is documented. The check is unchanged, and fails |
| 9100 | No write for 39 s, with the link capped at 10 Mbit/s under 83 MB/s of load | **A documented limit of promise 5**, not a pass. The cap is now a tenth of such a load |
| Separate machines, last run | `main1` was wiped in the second minute and **did not rejoin until the load stopped**, 29 minutes later. It began 44 copies. A pass of 5 to 10 GB took a minute or more, and the next one was nearly as large. A crash of the source, or its full disk, meant a new copy; some node failed every 15 s. An empty node had needed 11 minutes on `d3c36a6` | **Open.** No check judges it, and writes continued. A rebuild under load needs a source that stays up for all its passes, which at 3 TB is hours |

After their `rejoin` failure, three runs also failed `coverage` for having only one fault. One failed `recorder`, and one lost its reference log (9114).

## The formerly failed seeds on `e865370`

Each ran once, on a virtual machine of 8 cores, with the check of `fef9d2e` and the README's command for the peak load (9421: 15,000/s). Three images
of 7 GB were in memory and three on the disk, as before. The earlier command lines were not kept, so their TLS, bursts and duration may have differed.
The load saturates these machines.

| Seed | Seconds | Confirmed/s | Paused, s | Faults | Epochs | Verdict |
|---|---|---|---|---|---|---|
| 9100 | 334 | 15,700 | 73 | 77 | 14 | Passed |
| 9111 | 316 | 26,300 | 31 | 47 | 15 | Passed |
| 9113 | 310 | 18,500 | 69 | 86 | 22 | Passed |
| 9114 | 342 | 13,000 | 60 | 57 | 14 | Passed |
| 9115 | 330 | 14,700 | 49 | 46 | 14 | Passed |
| 9121 | 327 | 15,200 | 91 | 77 | 21 | Passed |
| 9123 | 324 | 13,300 | 134 | 37 | 10 | Passed |
| 9410 | 321 | 16,100 | 36 | 89 | 21 | Passed |
| 9411 | 353 | 14,100 | 155 | 61 | 21 | Passed |
| 9412 | 335 | 20,800 | 97 | 68 | 16 | Passed |
| 9413 | 345 | 23,800 | 81 | 69 | 22 | Passed |
| 9414 | 318 | 18,500 | 44 | 99 | 23 | Passed |
| 9415 | 148 | 16,300 | 46 | 12 | 5 | **Failed** |
| 9416 | 319 | 20,800 | 108 | 45 | 18 | Passed |
| 9421 | 318 | 14,800 | 5 | 89 | 20 | Passed |

In 9415 the primary aborted when its disk filled: RocksDB's `RollbackMemtableFlush` asserts `!mems.empty()`.

## Rehearsals of the third pass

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

## Not checked

- An unbroken hour at 40,000/s, or on `e8e0b69`. Six replicas' ids fill one machine's disk in about 6 minutes at that rate.
- A burst that is confirmed at 120,000/s: these machines reached 73,000/s. A database beyond 57 million transfers.
- Torn writes inside a 4 KiB block, and a failing `fdatasync`. The simulator and the scenario tests inject those.
- Damage to the store's table and blob files, late expiry, a restore to a position between backups, and the promises with "None" in the
  first table.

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

`e07fe6e` only adds large values to the workload, and had no review.
