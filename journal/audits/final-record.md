# The final record of 0.4.0

A model-labelled test by a tester who wrote none of sitelog. It lists what the brief and the manual promise, records what clients send and
get back while nodes fail under load, and checks that record against each promise. **This is a draft: the runs on the release's binary are still to come.**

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

On the record of one run, the mixed checker rejected all 75 edits of `mutations.py`, each under its expected check. The bulk checker rejected 14 edits, one for each of its checks, and noticed a flipped bit in each byte of a log entry.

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
