# Admitting writes fairly

Forty pipelining connections could each hold 4 MiB, which exceeded the node's 128 MiB and gave everyone `BUSY`.

| Option | Finding |
|---|---|
| An equal share of the memory | Kept as the outer bound. It ends the `BUSY`, but 64 MiB is still 100 ms of queue |
| A fair queue before the executor | Not built: the queue that matters may be in the log, on the link or on a standby, which are all FIFO |
| A fixed small window | Not built: 32 transfers in flight cap one multiplexed connection at 7,000/s |
| **A shared window that follows the other connections' latency** | Chosen. Beside forty pipelines, p99 was 7.6, 7.3 and 8.2 ms with no `BUSY` |

The window grows by 3% each 10 ms, and falls to 60% when the mean latency leaves its baseline by 0.4 ms. Those values were reasoned and checked
in a queueing model (`write_admission_test`), not tuned. In that model, connections that started behind a standing queue took it for the baseline and
kept a p99 of 10.9 ms, so latency far below the baseline now shrinks the window too.

The model gives the pipelines over 120,000 of a spare 160,000/s. On the real machine they got only 35,000 to 43,000/s, probably because jitter
keeps the window near its floor.

Large writes are spaced instead, because each is indivisible. 7,500-leg batches gave a p99 of 7.9 ms at 10 µs a key (one run). At 20 µs, on
another machine, they gave 10.5 to 11.0 ms, so the doubling is not shown to help.

Replies that wait for a commit had a shared limit too: three transactions that read 50 MiB each made every transfer `BUSY`. That limit now
refuses only writes that can have large replies.

## Stalls

At 150,000/s a stall of 10 ms made ordinary connections deep, and [admission prolonged it](../measurements/tail-latency-at-150000.md). The code shows three reasons.
The window was computed for the few connections that were deep at first, and then divided among all. It stayed frozen for 500 ms once no shallow connection was left.
Its floor gave a deep connection just the rate of a shallow one, at which no backlog drains.

| Option | Finding |
|---|---|
| Open the window when shallow traffic disappears | Not built: a stall would then release real bulk loads too |
| A window from the highest recent rate, as in BBR | Not built: a backlog would drain only as fast as that window grows |
| **Burst credit** | Chosen. A backlog and a bulk load differ only in the connection's history |

A write below the deep threshold earns half its size, up to 4 MiB, and a write above it spends its size. Only a connection without credit becomes deep, and a deep one earns none.
The floor is now 1.5 times a shallow connection's bytes in flight, for each deep connection. The moving average of the shallow rate is deleted.

Alone this changed the p99 at 150,000/s from 1,954, 30 and 65 ms to 33, 38 and 16 ms; [the moves of connections](io-thread-costs.md) were the rest. Beside forty pipelines at 40,000/s, the p99 was
9.0, 8.5 and 8.4 ms with both changes, against 9.4, 8.2 and 8.7. The price is that a steady connection which starts a bulk load sends 4 MiB before it yields.

### Overload with burst credit

10,000 connections offered twice the preceding closed loop's rate for 7 s, with a timeout of 1 s. Six nodes on tmpfs, with link-time optimization, alternately; no answer was wrong.
The host withheld 3 to 7 cores, and the closed loop itself varied from 73,000 to 267,000/s. Rates are in thousands/s.

| In flight on each | Closed loop before | Overload | Closed loop after |
|---|---|---|---|
| 1 | 73, 215, 219 | 123, 198, 224 | 267, 200, 92 |
| 32 | 210, 170, 102 | 154, 137, 64 | 193, 221, 95 |

**With 32 in flight the target of 90% is missed, at 73, 81 and 63%.** An [earlier run](../measurements/tail-latency-at-150000.md#overload) on a quieter host had 99%.
The previous admission was not run on this host, so a regression is not excluded. Repeat both on a quiet one.

Another 64 connections sent 5,000/s throughout. Beside 1 in flight, their p99 was 50 to 170 ms. Beside 32 they got at most about 1,000/s, and waited up to 6.3 s.
Their p99 was at most 10 ms from the ninth or tenth second of their run on, and in one run from the eleventh. The overload ended in about the eighth, so that run may have exceeded 2 s.
