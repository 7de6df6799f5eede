# The state of 0.4.0 after the work on silent failures

[The previous state](state-after-new-recovery.md) followed the new recovery.

## What is built

| Subject | State |
|---|---|
| Losses and wrong answers | The four open seeds and the suspected losses on damaged disks are fixed. Each later failing seed has a fix and a directed test |
| Silent and partial failures | Failover after 300 ms, saves off the core thread, record updates, judging by progress, shared lookups, and the backlog's drain. Two hangs remain [known issues](../../README.md#known-issues) |
| Gateway | It shares the node's event loop, and runs in the simulator and among the black box's fault targets |
| Throughput | Payloads are copied off the core thread, and fast paths send whole frames. The batched executor, the store and compression are not done |
| Ledger | Reservations, controls, history, returns and bounds, with a model test and fault tests |

## What is open, in order

1. **The tail at 150,000/s.** Write admission prolongs stalls, and a change of the thread count moves most connections; [both are traced](../measurements/tail-latency-at-150000.md). TLS with 10,000 connections is far from its target.
2. **The core thread** needs 2.3 µs for a transfer, and 600,000/s allows 1.67. [The next step](../decisions/scatter-gather-frames.md#what-remains) is a compact batch of prepared transfers. A standby's core thread binds from about 500,000/s.
3. **A remote standby that pauses during a backlog** costs 44 to 83 ms, against 50.
4. **The gateway's cost** is 51,000 to 57,000 requests/s for each core. A server that only echoes reaches 80,000 to 86,000 on the same machine, so the target of 100,000 is above the measured floor.
5. **Lines.** `consensus/`, `log/` and `node/` were meant to fall below 23,538. They have about 25,100, and `frontend/`, which came out of `node/`, has 2,700. A [repair with one owner](../decisions/repair-in-place.md) is designed and not built, and `config.h` is not split.
6. **CI's duration** is near its limit of 30 minutes. clang-tidy takes up to 200 CPU-minutes, two thirds of them in matching library headers, so it now runs beside the cluster tests. The black-box runs leave a tail of 3 minutes after the other cluster tests.
7. The [leads](leads.md).

## Not checked

- Nothing was measured on Intel, so the gain of `vzeroupper` and the cause of the old `path-20` miss are inferred.
- The fault tests ran at up to 15,000 transfers/s. At 150,000/s only the failure benchmark ran, which checks every answer and the balances, but records no history.
- No real etcd 3.6 read the new revocation list. No unit ran under systemd.
- The hour without a needless failover ran at 200 transfers/s, on an early commit of the detector.
