# The state of 0.4.0 after the work on silent failures

[The previous state](state-after-new-recovery.md) followed the new recovery. [The results](../measurements/results-0.4.0.md) have the measured figures beside their targets.

## What is built

| Subject | State |
|---|---|
| Losses and wrong answers | The four open seeds and the suspected losses on damaged disks are fixed. Each later failing seed has a fix and a directed test. Seeds 6200000 to 6219999 pass on bf29ea59 |
| Silent and partial failures | Failover after 300 ms, saves off the core thread, record updates, judging by progress, shared lookups, and the backlog's drain. Two hangs remain [known issues](../../README.md#known-issues) |
| Gateway | It shares the node's event loop, and runs in the simulator and among the black box's fault targets |
| Throughput | Payloads are copied off the core thread, and fast paths send whole frames, but **the peak equals that of 0.3.0**. The batched executor, the store and compression are not done |
| Ledger | Reservations, controls, history, returns and bounds, with a model test and fault tests |

## What is open, in order

1. **Other changes have used up the throughput gain.** With its speed changes switched off, this tree confirmed 258,000 to 278,000/s, and 0.3.0 about 300,000 on another host. One cause is the ledger:
   `measure_execution` in `ledger_benchmark` rose from 288 to 331 ns before it to 365 to 475 ns after it (three alternating runs on a busy machine, without link-time optimization). That is about 5% of the core thread, against a limit of 2%.
   Profile `Booking` and the larger `Account` and `Transfer`. Then compare the peaks of e2097e19 and fae97514, and of 86f15fb5 and its parent.
   One attempt at the first comparison decided nothing: with 18 to 34% steal, the two confirmed 54,000 to 122,000/s and 44,000 to 131,000/s.
2. **The tail at 150,000/s.** Write admission prolongs stalls, and a change of the thread count moves most connections; [both are traced](../measurements/tail-latency-at-150000.md). TLS with 10,000 connections is far from its target.
3. **The core thread** needs 2.3 µs for a transfer, and 600,000/s allows 1.67. [The next step](../decisions/scatter-gather-frames.md#what-remains) is a compact batch of prepared transfers. A standby's core thread binds from about 500,000/s.
4. **A remote standby that pauses during a backlog** costs 44 to 83 ms, against 50.
5. **The gateway's cost** is 51,000 to 57,000 requests/s for each core. A server that only echoes reaches 80,000 to 86,000 on the same machine, so the target of 100,000 is above the measured floor.
6. **Lines.** `consensus/`, `log/` and `node/` were meant to fall below 23,538. They have about 25,100, and `frontend/`, which came out of `node/`, has 2,700. A [repair with one owner](../decisions/repair-in-place.md) is designed and not built, and `config.h` is not split.
7. **CI exceeds its limit of 30 minutes:** over 31 with warm builds, beside other work. The directed simulator tests take 6 to 11 minutes a shard under AddressSanitizer, a third of it in `SiteReturnTest`; running two seeds of each still took over 4.
   The black-box runs leave a tail of 4 minutes after the other cluster tests. clang-tidy takes about 200 CPU-minutes, and runs beside the tests.
8. The [leads](leads.md).

## Built on branches, and not merged

None has had an independent test or a full CI. Each has its own journal entry, manual pages and list of changed tests.

| Branch | Content | Its author's result |
|---|---|---|
| `store` | Batches merged in memory, and partitions for time-ordered ids | About half the background CPU time; 2.6 to 3.8 µs a transfer with 100 million accounts |
| `site` | An empty site votes first, and fetches old payloads afterwards | The rule is met after 7 to 8 s instead of 104 s, with 8 MiB segments |
| `archive` | Upload, trimming, reads and `archive verify`. `archive-with-site` resolves its conflicts with `site` | Its speed is not measured. Restore to a time is not built |

## Not checked

- Nothing was measured on Intel, so the gain of `vzeroupper` and the cause of the old `path-20` miss are inferred.
- The fault tests ran at up to 15,000 transfers/s. At 150,000/s only the failure benchmark ran, which checks every answer and the balances, but records no history.
- No real etcd 3.6 read the new revocation list. No unit ran under systemd.
- The hour without a needless failover ran at 200 transfers/s, on an early commit of the detector.
