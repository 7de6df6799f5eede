# Isolating requests from each other

Two I/O threads did all socket work, handshakes and large replies for every writer. With 120,000/s offered on 10,000 connections beside
50,000 linearizable reads/s, they saturated at 90,700/s with a p99 of 1.3 s (one run; [the profile](client-io-uring.md#the-roofline)).

**Decision:** four groups of threads run the same loop, and a whole session moves to the group that its work needs. Handing single steps to
workers would have left the parsing, the reply's copy and the frees of a large request on the write thread. A move waits for the
session's writes in flight, so a session that is never idle stays on a bulk thread for 1 s.

## Steps

Single runs on tmpfs, 32 shared virtual cores.

- Four write threads held the 120,000/s, at a p99 of 13.5 ms with the reads, and 6.8, 6.6 and 18.1 without. Six raised the unpipelined peak from 198,000 to 230,000/s.
- At 40,000/s, two write threads used 0.85 cores and one 0.63, so the count follows the time that events wait for a pass. The first version
  released one thread every 2 s, and still used 1.02 cores after the burst that creates the accounts. It now tries every 200 ms, with a backoff.
- Replies to reads are produced only as the client reads them, unless a write waits behind them.
- Sixteen low-priority handshake threads raised the p50 of established connections to 6.8 ms during 10,000 handshakes; three gave 4.7 ms, and a p99 of 7.4
  against 5.1 without them. Only a burst that starts without steady writes, as after a failover, gets all sixteen.
- Each doubling of a threaded process's descriptor table blocked `dup` for 28 to 42 ms, so processes now grow it at start. The gaps of 33 and
  43 ms below may be that in the link emulator, which did not yet do so; this is untested.
- Pipelining clients that time out still lower the throughput, through reconnects and duplicates: 140,000/s against a peak of 198,000 with 8 in flight
  and a 200 ms timeout, and 194,000 against 230,000 with 32 and 1 s, after reads under congestion were cut from 64 to 8 KiB.

## Final runs

3b8567e and 4acefb6 alternately, on an otherwise idle machine: `benchmarks/measure.py --dir /dev/shm/m "NAME;;--poisson --warmup-seconds 1 --seconds 3 ..."`,
with the loads of `benchmarks/run-suite`. The disturbances followed the first case on one cluster.

| Case | 3b8567e | 4acefb6 |
|---|---|---|
| 40,000/s: p50, ms | 4.79, 4.68, 4.74 | 5.06, 4.67, 4.77 |
| p99, ms | 5.60, 5.34, 5.36 | 25.0, 25.5, 6.77 |
| Cores | 4.67, 4.50, 4.55 | 4.56, 3.48, 3.33 |
| Pipelined peak, thousands/s (steal) | 273 (0.6%), 274 (1.8%), 236 (0.1%) | 215 (3.4%), 170 (6.7%), 274 (0.3%) |
| 120,000/s with `AFTER` reads: p99, ms (steal) | Cut off by a time limit | 59 (11%), 295 (25%), 11.7 (0.8%) |
| With linearizable reads | | 20.7 (0.8%), 345 (23%), 11.8 (0.1%) |
| Unpipelined peak, thousands/s | | 220, 237, 212 |
| With 750,000/s offered and a 1 s timeout, which never expired | | 232, 231, 197 |

So the tail at 40,000/s was worse than before, and 120,000/s missed a p99 of 10 ms. No run lasted 60 s.

## Overload with timeouts

The 71 to 84% above were blamed on reconnects and duplicates. A profile of such a run (135,000/s) showed the write threads at 2.8 of 6 cores, the
generator at about 4 of 8, and each node's `log-prepare` thread at over 0.9 of one. The limit was [allocating segments in untouched memory](commit-stalls.md).
Admission is unchanged. With `payload_retention = "1s"`, which reuses memory, and
`bench --poisson --connections 10000 --pipeline 1 --max-in-flight 32 --timeout-ms 1000 --rate 750000`, one run each, in thousands/s:

| Version | Closed loop before and after | Overload | Its seconds |
|---|---|---|---|
| One spare segment, 8 s | 235, 248 | 217 | 148 to 270 |
| f262be6, 14 s | 248, 261 | 251 | 188 to 322 |

In the second run 3.7 million attempts timed out. Four of its 14 seconds were below 90% of the peak: three at 87 to 89%, and the last at 74%, which is
unexplained. The closed loop's own seconds ranged from 212 to 272.

Giving each connection a whole turn in FIFO order was considered and not built: that queue would be longer than the timeout, so nearly every reply would be late.
