# The final record of 0.4.0

A model-labelled test by a tester who wrote none of sitelog. It lists what the brief and the manual promise, records what clients send and
get back while nodes fail under load, and checks that record against each promise.

## Result

Nine runs of build f0ad0a33 recorded **25 minutes, 102 million confirmed transfers and 1.6 million other operations, through 365 faults and operator commands and 125 epochs.**
In all that was checked, no confirmed write was lost, none was booked twice, and no reply was wrong. The longest time without a write, while writes were promised, was 10.1 s against the limit of 30.

- **The target of 150,000 transfers/s was missed.** Eight runs offered it. The best confirmed a mean of 116,000/s, and all nine a mean of 68,000/s, outages included.
- **Four runs failed a check, each through a defect of the test.** [The runs](#the-final-runs) say what that left unchecked.
- Two defects were found and fixed before these runs. One about speed, [the guaranteed rate](#deep-pipelines-get-less-than-the-guaranteed-rate), is open.
- When this was written, `src/` differed from that build in one expression of the output of `archive status`.

## The promises

"Mixed" names a check of [`tests/blackbox`](../../tests/blackbox/README.md), and "bulk" one of the [high-rate recorder](#method). [The earlier audit](promise-audit.md#the-promises) lists the promises about
operators' mistakes and reports, which this record does not repeat.

| Source | Promise | Mixed | Bulk |
|---|---|---|---|
| Brief 1 | Success comes only after the rule is met, at the configured level | `rule_unmet`, `audit` | `rule_unmet` |
| Brief 1 | A confirmed write survives every failover, power loss and loss of a site | `no_lost_write` | `no_lost_write`, `epoch_history`, `final_balances` |
| Brief 2 | Without the rule, writes wait or are refused, and a refusal has no effect | `rule_unmet`, `refusal_has_no_effect` | The same |
| Brief 2 | An unknown outcome has one answer on every replica | `single_outcome` | `single_outcome`, `final_balances` |
| Brief 3 | Replicas hold prefixes of one history | `prefix_logs`, `verify` | `prefix_logs`, `entry_bytes` |
| Brief 3 | A deposed primary confirms nothing | `deposed_primary`, `epoch_history` | The same |
| Brief 4 | `AFTER` is at least as fresh as its position, and no read shows an uncommitted write | `fresh_reads`, `committed_reads` | |
| Brief 5 | Writes resume within 30 s if standbys that meet the rule survive | `availability` | |
| Guarantees | Writes are strictly serializable, and reads on the primary linearizable | `strict_serializability` | The same, for writes |
| Guarantees | Only `site_loss_rule` weakens the rule, and it is withdrawn | `rule_weakened`, `rejoin` | |
| Guarantees | An empty, rolled-back or damaged node returns unattended, and gives no wrong answer meanwhile | `rejoin`, `rejoin_under_faults`, `store_repair`, `readable_log` | `final_balances` |
| Commands | An id has one permanent outcome, whatever its age | `exactly_once` | `exactly_once`, `single_outcome` |
| Commands | Funds checks, batches, transactions, conditions and deadlines behave as described, and money is conserved | `ledger_model`, `log_time`, `conserved_money` | `ledger_model` |
| Commands | A reservation ends exactly once, and never settles late | `ledger_model`, `exactly_once`, and `sitelog bench --workload reserve` | |
| Clients | A pipeline runs in order, and `LOG.READ` gives each transaction once on any node | `strict_serializability`, `prefix_logs` | `connection_order`, `prefix_logs` |
| Gateway | A transfer gets no error before `hold_timeout`, takes effect once, and does not overtake an earlier write | `gateway_errors`, `gateway_order`, `gateway_availability` | `gateway_errors`, `connection_order` |
| Security | All of this holds with TLS and passwords | Every check | Every check |
| Archive | Commits never wait for a location, and a node trims only what two locations hold | `availability`, `archive_trim` | |
| Archive | A read of archived log returns verified bytes, `REDIRECT` or `TRYAGAIN` | `archived_payload` | `single_outcome`, through retries of old ids |
| Archive | The archive recovers from outages, crashes and forced promotions, and `archive verify` judges it rightly | `archive_progress`, `archive_verify` | |
| Backup | A backup, or one location, restores a cluster with every write up to its position | `backup` | `final_restored_balances` |
| Upgrades | SIGTERM hands the primary over, and a rolling restart loses nothing and gives a gateway's clients no error | Every check, in new scenarios | Every check |

## Method

The project's black box records about 1,000 operations a second, and leaves higher loads to `sitelog bench`, which reads back only a sample.
So I added a recorder that keeps **every** attempt of the high load. Three loads run together on six nodes, three monitors, three etcd members and one gateway, with 4 ms between the sites:

| Load | What it sends | How it is checked |
|---|---|---|
| Bulk | Pipelined transfers with random ids, between 2,000 accounts of which one has a seventh of the debits. Half of its 96 connections use the gateway. It retries old ids in each epoch, and never resends 30% of the pipelines that fail | Operation by operation |
| Mixed | The black box's clients: every kind of write and read, reservations included, on the primary, on each standby and through the gateway | Operation by operation, against a model of the ledger |
| `sitelog bench` | Reservations and their settlements | By its own checks of every reply, a sample and the balances |

A bulk transfer is a function of its id. Readers fetch the whole log from random nodes, and compare every byte of each entry with that function. The checker then joins replies and entries by id,
recomputes every logged balance, and compares the last balances on each node and on a restored cluster. The times of a bulk operation are those of its pipeline, so its real-time checks are coarser than the mixed ones.

In runs with *volumes*, each node has an ext4 image, and a power loss drops its unsynced writes and its boot page. All data is in memory, so the runs say nothing about the speed of disks.

### What I changed in the black box

The driver wraps `tests/blackbox`. It needs NumPy and is not in the repository. Nobody else has reviewed these changes.

| Change | Reason |
|---|---|
| Seven scenarios with SIGTERM: the primary, its site, the gateway, a rolling restart, and a handover during a cut, a standby's failure or the site's destruction | The black box had none |
| A scenario in which one location loses its newest objects | The refill of such a location is new |
| `promote_with_damaged_store` makes a backup read the store after a deleted blob file too | See the third finding |
| Commands may take 400 s instead of 120 | `verify` and `restore` read up to 30 million transfers. No promise limits them |
| Log consumers hash whole spans. One that is 128 MiB behind skips ahead, and its second pass reads only the last 43 MiB | They could not follow the load. `sitelog verify` and the bulk readers cover the rest |
| The `archived_payload` probe follows `LOG.READ` to its last page, and skips the first transfer after other load | It read one page, and failed wrongly when other load lay between two old transfers |
| The final reads use eight connections | One connection read about 100 archived payloads a second on a busy machine, and timed out |

### The checkers can fail

On the record of an early run, the mixed checker rejected all 75 edits of `mutations.py`, each under its expected check. The bulk checker rejected 14 edits, one for each of its checks, on that record and on that of run 4, and noticed a flipped bit in each byte of a log entry.

## The final runs

The runs had 24 of the machine's 32 cores, and shared six of those with builds and simulations. Each run was also checked on them while the next had the load. The load average was 70 to 145, and CPU steal 3 to 41%.
The bulk load offered 150,000 transfers/s with payloads of 64 bytes, except in run 4, which offered 100,000/s with 1,856 bytes. `sitelog bench` offered 2,000 payments/s.
Runs 1 to 7 and 9 had TLS and an archive on two S3 servers. The seed of run `n` is 3700 + `n`, except that run 9 repeats run 2.

| Run | Faults | Seconds | Bulk transfers, millions | Mean rate | Mixed operations | Faults and commands | Epochs | Longest promised gap, s | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 1 | SIGTERM, a rolling restart, crashes and pauses of primaries and the gateway | 180 | 21.0 | 116,000 | 215,000 | 50 | 25 | 4.6 | Failed: (a) |
| 2 | On volumes: reboots, rollbacks, a cut segment, `attest` and `store rebuild` | 181 | 10.8 | 59,000 | 174,000 | 72 | 13 | 1.7 | Failed: (a), (b) |
| 3 | Partial and one-way cuts, lost large packets, silent power loss, hung and slow disks, an isolated site; three acknowledgement levels | 177 | 15.0 | 84,000 | 163,000 | 68 | 15 | 10.1 | Failed: (a) |
| 4 | 2 KB transfers on volumes: reboots, SIGTERM, a pause, a wiped node | 111 | 2.9 | 26,000 | 138,000 | 27 | 9 | 0.6 | Passed |
| 5 | On volumes, with `site_loss_rule`: a site is destroyed five times | 174 | 12.8 | 73,000 | 219,000 | 27 | 12 | 9.9 | Passed |
| 6 | A hung location, crashes between an upload and its trimming, a rolled-back location | 250 | 21.9 | 88,000 | 277,000 | 7 | 7 | 0.7 | Passed |
| 7 | On volumes: a damaged log, id filter and table file, full disks, interrupted rebuilds | 127 | 6.1 | 48,000 | 111,000 | 28 | 8 | 0.3 | Failed: (c) |
| 8 | A backup and its restore, random faults with operator commands, a crash of everything | 120 | 4.7 | 38,000 | 150,000 | 29 | 24 | 1.4 | Passed |
| 9 | As run 2, but it ended before `store rebuild` | 186 | 6.6 | 35,000 | 198,000 | 57 | 12 | 2.4 | Passed |

| Failure | Cause | What it left unchecked |
|---|---|---|
| (a) `recorder` | The mixed clients' final reads timed out. They read about 400 archived payloads a second through the test's S3 server, which is one Python process | Most reads of each id on each node after the run. Every recorded operation passed, and so did `verify`, the restore and, in runs 1 and 3, the bulk balances on all six nodes |
| (b) The bulk checks | `store rebuild` starts an epoch of 41 bits, which overflowed a field of my recorder. It then asked for the log at positions that never existed | The log entries of the last 3.1 million bulk transfers, and the final balances. The first 7.7 million passed when I checked them alone, and every confirmed position lies inside its epoch. The mixed operations passed throughout |
| (c) `cluster_command` | My plan isolated a node in a cluster that has no links inside its sites, and the command refused | The last two scenarios, `archive verify` and the restore. Everything recorded passed |

A tenth run of 28 s at 20,000/s, which no total includes, had a `store rebuild` and a forced promotion with the corrected recorder. It passed.

I changed the test while these runs were in progress. From run 4 on, the final reads had 200 s instead of 40, and covered every id of unknown outcome but only a tenth of the others. The bulk load also paused when the reference log lagged.
Pauses for that, or for lack of memory, took 21 s in all. From run 7 on, `replication.guaranteed_rate` was 4 GiB, for the reason below.

| In the nine runs | Count |
|---|---|
| Bulk attempts, each recorded | 126,029,951 |
| Bulk transfers confirmed; compared with the log; confirmed through the gateway | 101,887,507; 98.8 million; 45,379,642 |
| Retries of confirmed ids that were confirmed again | 4,738,707 |
| Ids that were only ever refused, and must be absent; ids that are logged without a confirmation | 157,283; 121,130 |
| Bulk attempts in the five periods in which the rule was certainly unmet | 50,400 |
| Mixed operations; through the gateway | 1,646,127; 364,790 |
| Of those: `AFTER` reads; linearizable reads; reservation writes; late settlements | 395,218; 365,968; 85,139; 39,040 |
| Payments that only `sitelog bench` checked, which are 2% of the load | 2,280,000 |
| Power losses; kills; link faults; pauses; SIGTERMs; wipes; isolations | 122; 61; 50; 49; 21; 12; 5 |
| Slow, hung or full disks; damaged files; rollbacks of disks; faults of a location | 6; 5; 4; 2 |
| Restores from an archive; from a backup | 7; 1 |

A command that names a site or a group counts once. The verdicts are against the promises alone: with several overloaded clusters on one machine, these runs measure no speed.

### Deep pipelines get less than the guaranteed rate

[The manual](../../docs/clients.md#sharing-a-node) said that a node does not slow deep pipelines while the whole load is below `replication.guaranteed_rate`, which is 100 MiB/s of log.
In run 6, the pipelines were held near 95,000 transfers/s, or 22 MB/s of log. They waited 380 ms while single transfers took 35 ms. Run 4 was held near 57 MB/s. With the key at 4 GiB, both kinds waited about equally long, on a slower machine.

By reading, `WriteAdmission` guarantees 1.5 times that rate in *request* bytes, and even a tiny transfer counts as about 1 KB. It also converts the rate to a window with the baseline latency instead of the current one.
So the statement holds only for transfers of about 2 KB at the usual latency. I made no controlled experiment. The code is unchanged; the manual now states that limit, and lists it as a known issue.
This and the shared machine are the likely reasons for the missed rate.

## Not covered

- The brief's 2 KB transfers above 28,000/s, any load near the peak, and databases beyond 22 million transfers.
- Separate machines, real disks, torn sectors, failing syncs and wrong clocks. The S3 server is the test's own.
- On the final build: an outage of both locations, a slow location, a damaged archived object, and a forced promotion under the full load. Only 96 reads of old payloads were probed directly.
- Payload expiry and compression, `archive skip`, a restore to a time, upgrades between releases, `ACCOUNT.HISTORY`, `TRANSFER.RETURN`, currencies, blocks and RESP3.
- More than one gateway, more than about 100 connections of the bulk load, and two sites without a witness.

## Findings before the final runs

Thirteen runs with the bulk load and two of the unchanged black box ran on earlier builds, at 5,000 to 100,000 transfers/s on a shared and overloaded machine. They checked 30 million bulk transfers.
None lost a write or gave a wrong value. Six of them failed a check:

| Runs | Finding | State |
|---|---|---|
| 3 | **`archive verify` called an intact archive damaged** after failovers in quick succession. It demanded the cluster record of every epoch in every location, but an uploader writes only those of its own epochs | Fixed in 62ebbd3f |
| 1 | **A scan that met a damaged table file answered `ERR`,** where every other read answers `REDIRECT` or `TRYAGAIN` | Fixed in f9a12894. I confirmed the answer to a later page on real processes |
| 1 | A node does not notice at its start that a blob file is missing, and can become the primary. `verify` found it a minute later, and the node then declared its store corrupt | Left as it is. The scenario in `tests/blackbox` skips its read after a deletion, so it can fail `verify` in the same way |
| 1 | A trial of the load had only one fault, and so failed `coverage` | No defect |

One of the first three also failed twice through the test's own defects, which [the changes above](#what-i-changed-in-the-black-box) remove. Both are still in `tests/blackbox`.

I read the batched sends, write admission, the unstaged log writes, and the last changes of the store, the archive's refill and the I/O threads, and found no defect. These experiments tried them:

| Code | Experiment | Result |
|---|---|---|
| Write admission and the gateway | Twelve connections pipelined up to 600 transfers of 10 bytes to 1 MiB, each spending what its predecessor credited, beside a steady load and batches of 7,500 legs, through seven changes of primary | No error and no overtaking in 90,000 writes |
| Unstaged writes, batched sends | Payloads of 8 KiB on volumes, in bursts above 128 MiB/s, with power losses of every node and a destroyed site | 789,000 transfers passed |
| Checkpoint ids | Checkpoints after every 12 MiB of log, with power losses, rollbacks and damaged filter files | No id was booked twice in 3.7 million transfers and 113,000 retries |
| Checkpoints of large values | 60,000 `SET`s of 32 KB through four crashes of the primary | All were read back |
| The refill of a location | Each location in turn lost its newest objects, and the primary crashed within 3 s | Both were refilled, and `archive verify` and a restore passed |
