# Reservations, controls, history and returns

## The problem

A model-labelled trial of 0.3.0 as a clearing house's ledger found that a client cannot enforce a deadline: about 1,100 of 22,500 payments settled late during one failover.
One statement took 39 s, a euro account paid a yen account, and a payment of 100 was returned twice for 120. A plain transfer may lose at most 2% of its peak to the remedy.

## Invariants

1. A transfer's row is immutable, so a standby answers `TRANSFER.GET` at once. What changes later has its own key space.
2. A reservation has either a deadline row or an end row. The end row is immutable too.
3. The write that ends a reservation compares log time with the deadline. No answer depends on the expiry job.
4. `balance - reserved` never falls below the highest overdraft that the account has had, so a settlement needs no funds check.
5. An account holds the lengths of its history series, so a write never reads history.

`LedgerCheck` verifies 2 and 5, and the sums, in the scan of `verify`. It adds and subtracts hashes, so it needs no memory for each account.

## A command that does not name its accounts

`TRANSFER.SETTLE id` names only the id, but the executor never blocks, so every key must be prefetched.

| Option | Verdict |
|---|---|
| The executor finds the accounts, and repeats the prefetch | Correct, and kept as the fallback for a pipelined or transactional `RESERVE`. Alone, it runs each settlement twice on the serial thread, and a cold account stalls the whole queue |
| Keep open reservations in memory | Rejected: unbounded, and a failover must load them |
| The I/O thread first reads the committed row | Chosen. A client normally settles after the confirmation, so the row is visible |

The first draft looked for the accounts only when the command got that far. A `MULTI` of 7,000 pairs of `RESERVE` and `SETTLE` would then have run 7,000 times, for about a minute (calculated).
Now the lookup comes first and depends on no outcome, and a run continues past a step that lacks its accounts, so the second run is the last.
For the same reason these commands decode only two legs of the row: 15,000 returns of one large batch would have decoded 2 MB each.

## Expiry

| Option | Verdict |
|---|---|
| A heap of timers on the primary | Rejected: memory for each open reservation, and a load at each failover |
| Scan a snapshot that includes the tail | Rejected: it copies up to 128 MiB of tail under a lock, five times a second, even if nobody reserves |
| Scan the applied deadline rows | Chosen. It costs up to 1.5 s of delay for a deadline of under a second |

Each settled reservation leaves a tombstone. Without an upper bound the iterator would skip all those with a future deadline in each pass, so `StorageSnapshot` gained `scan_range`.
The lower bound may pass a time only once every reservation that was logged before that time is applied. The expirer proves that with a pair of log time and LSN; the store's own log time would do, but it stands still on an idle cluster.

## History

Entries and other changes are two series. With one, a page of a statement could have to skip a million reservations and releases. An entry holds `reserved` too, so a settlement needs no second row.
A page reads the applied rows with one iterator, and the rest from the tail by key. Positions are found by binary search.

A query from before the history was turned on is an error. Returning the entries that exist would be a statement that silently lacks some.

`LOG.POSITION` searches the frames. A logged time index would outlive a trimmed log, but would put a record into every consumer's feed each second; with an archive, no log is lost.

## Decisions on the interface

- A reservation's `status` is `reserved`. As `committed`, existing consumers of the feed would book money that has not moved.
- A lowercase currency is refused. It is immutable, and `eur` would never match `EUR`.
- `FORCE` is not part of a batch's identity, like `BEFORE`. It is stored, for auditors.
- A return cannot be returned, and an open reservation is `not returnable`.
- `ERR unknown reservation` and `ERR unknown transfer` are not permanent. So the node refuses a gateway's writes that are pipelined behind such an answer, and the gateway resends them once it has that answer. This costs one round trip for each such error. An `UNKNOWN` for every `SETTLE` at each crash would also keep the order, at a much higher price.

## Measurements

`benchmarks/clearing.py` on commit 05810568: six nodes on tmpfs on an idle 32-core AMD EPYC machine, 4 ms between the sites, payloads of 2 KB, and every answer checked. [The results](../measurements/results-0.4.0.md#reservations-and-history) list each run.

| Target | Measured | Verdict |
|---|---|---|
| No late settlement at 20,000 payments/s across a silent primary | None of 586,840 in three runs, with deadlines of 200 ms. 2% of the payments were declined as expired | Met |
| A plain transfer loses at most 2% of its peak | Not isolated. The whole release peaks 1% below 0.3.0 in one quiet pair of runs | Not shown |
| Reserve and settle cost at most 2.5 plain transfers | 2.6 and 3.0 by the peak; 1.4 and 1.5 by the CPU time of all nodes | Missed by the peak |
| History on both accounts costs at most 30% | The peak falls by 25 and 26%; the CPU time rises by 32 and 31% | Met by the peak, and just missed by CPU time |
| A page of 1,000 entries of a hot account takes under 10 ms | A median of 2.3 to 2.5 ms, or 7.2 ms for recent entries with the read barrier. The slowest of 200 took 8 to 16 ms | Met at the median only |
| A million simultaneous expiries delay no transfer by more than 1 ms | They take 25 to 26 s. The p99 of the worst second went from 5.8 to 10.4 ms in one run, and from 9.0 to 8.8 ms in the other | Missed in one of two runs |

Payloads hide much of the cost. Without them, a reservation and its settlement take 2.8 and 3.1 times the CPU time of a transfer. History then takes 2.1 and 2.4 times, and had gaps of 64 and 102 ms whose cause is unknown.
The peak of `reserve` left the nodes with half the CPU use of the plain peak. Each payment needs two round trips within the same window of requests, which may be its limit; a larger window was not tried.

## Bugs found before the release

The [audit](../audits/ledger.md) lists what was tested.

| Bug | Found by | Fix and test |
|---|---|---|
| A new primary aborted if its first tick preceded its standbys' clock reports: `Executor::handle_tick` read log time without a write budget. On a loaded machine it hit at least 7 tests of one run | Review, and then the cluster tests' logs. The simulator did not call `handle_tick` | The tick only marks its work as due, and a run with a budget does it. A budget check inside the tick would have starved expiry under flow control. `TickReadsLogTimeOnlyWithAWriteBudget` |
| `audit` showed a settled reservation as `reserved`, with the evidence for the record that moved no money | Review | It shows the record that ended the reservation, and prefers a node that has it. `PrefersTheEndOfAReservationToBetterEvidenceOfItsStart`, `test_clearing_commands.py` |
| The new key spaces moved the payload family's id from 5 to 9, so verification took each payload blob file of an upgraded store for damage | A later review of the store. The compatibility tests passed with the bug | New stores create the families in the old order; a test in `rocksdb_storage_test.cpp` |
| A gateway resent a `SETTLE` or `RETURN` that was pipelined before the write that creates its id, and it then moved money out of order | A later review | It gets `UNKNOWN`, and such a transaction is not resent. `test_resent_write_does_not_follow_the_later_write_that_creates_its_id` failed before the fix |
| That fix missed an id that another connection creates between two attempts. The resend then followed later writes, or split a transaction into two records | Its author; a later tester reproduced both | The rule above replaces the gateway's comparison of ids. A transaction of several writes with a `SETTLE` or `RETURN` is not resent. `test_resent_write_keeps_its_order_if_another_connection_creates_its_id` failed before the fix; `follow_undecided_write` |
| The manual lacked the overflow of `reserved`, and what a late or unreturnable return stores | The model | `docs/commands.md` |
