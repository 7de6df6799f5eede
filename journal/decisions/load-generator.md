# The load generator

## Problem

The headline figure is a p99 about 1 ms above a 4 ms link, through failovers, with every answer checked. The
generator shares a machine with the cluster, and must also reach 1,000,000/s, 10,000 connections and 100 million
accounts in bounded memory.

## Decisions

- **A write is a pure function of its number.** Its id, accounts, amount and payload come from a generator
  seeded by that number. A request in flight is 48 bytes, a retry or a read-back regenerates the 2 KB, and a
  backlog is only the part of the schedule that lies in the past. Generating a request takes 395-431 ns without
  a payload and 781-823 ns with one (`ledger_benchmark`, loaded machine). A shared pool of random bytes would be
  cheaper, but repeated slices compress, which would flatter link compression.
- **Zipf by rejection-inversion.** It needs no table, where a cumulative table for 100 million accounts would
  take 800 MB. Abseil's distribution requires an exponent above 1, so it cannot produce 0.99.
- **Its own reply parser.** hiredis allocates for each reply. This was not measured.
- **Polling instead of `+switch-master`.** A subscription to a paused or isolated monitor is silent, so polling
  is needed anyway. Every monitor is asked, and the highest epoch wins.
- **One probe after a refusal.** Otherwise a primary that answers `NOQUORUM` would receive up to 65,536 requests
  of 2 KB again and again.
- **`error_count` counts requests, not attempts.** A retry is the documented way through a failover and shows
  in the latency and in `retry_counts`.
- **The checks are tested against a server that lies**: a lost transfer, a double application, a changed payload
  byte, a duplicate with a new position, and a stale read.

## System calls at 1,000,000/s

Measured against a throwaway server that answers each request with a counter, for 3 s, with 8 threads and 64
connections, alternately. The load average was near 80 on 32 vCPUs, so latencies meant nothing (the p99 send lag
was 90-405 ms in both variants) and only CPU time is compared.

| Variant | Confirmed per second | User CPU, s | System CPU, s |
|---|---|---|---|
| Each request on the next connection, when due | 918k, 989k, 988k | 3.0, 2.8, 3.2 | 3.6, 6.9, 7.1 |
| 25 requests together on one connection | 969k, 972k, 988k | 3.2, 3.2, 3.3 | 2.1, 1.8, 2.4 |

The first design assumed that batches would form by themselves when a thread falls behind. They do, but only
once the thread is saturated, so the generator takes all the CPU that it can get: in an earlier run at a load
average near 50, its system time was 9.7 s. `--pipeline` now groups requests above 200,000/s. The first request
of a group waits up to 0.2 ms, which counts as latency. Lower rates are unchanged.

## The first confirmation after a failover

With TLS, a paused primary gave a gap of 5.7 s although the new one served after 5.1 s; without TLS the gap was
5.14 s. The generator opened all 64 connections at once, so the first handshake finished with the last, and then
it wrote its whole backlog before it read a reply. Connections now open in a slow start, and retries go out 256
at a time between reads. The two changes were measured only together.

| Gap at 5,000/s with TLS, alternately on one cluster, load average 70-100 | Runs, ms |
|---|---|
| All at once | 5883, 6088, 5721 |
| Slow start | 5228, 5213, 5222 |

The primary alternated between two nodes in step with the variants, so that is not controlled for.

## Timeouts and disturbing clients

A client that times out closes its connection and resends, as stock clients do. One probe for a whole thread after `BUSY` would
hide an overload, because 10,000 real clients do not coordinate. So with `--timeout-ms` only that connection backs off.

The disturbing clients run in the generator's process on threads of lower priority, with their own accounts, so the balance
checks still hold.

## Creating accounts

With 10,000 connections, each had one creation in flight. Now the accounts are created on 64 connections before the others
open, 128 to a write. I expected `MULTI` around those 128 to be faster, because it makes one log record. Alternately, on two nodes
at a load average of 70, with `bench --accounts 1500000 --seconds 0.001`:

| Variant | Seconds | The primary's CPU seconds |
|---|---|---|
| Pipelined, kept | 2.0, 1.7, 2.2 | 3.3, 3.4, 4.1 |
| In `MULTI` | 3.4, 2.1, 2.4 | 6.6, 3.5, 5.7 |

Two earlier pairs with 3,000,000 accounts disagreed: 3.5 and 10.1 s against 9.1 and 4.9 s.

## 10,000 connections with TLS

`bench --rate 120000 --poisson --connections 10000 --max-in-flight 1 --read-rate 50000 --timeout-ms 2000 --seconds 2.5` held both rates on
eight threads, with a send lag of 0.12 ms at p50 and 2.0 ms at p99 (one run, three nodes, idle machine).

After a failover they reconnected at only 1,800/s, at 3 ms of CPU on each side. I blamed OpenSSL 3.0's locks, and gave each thread
its own library context. That gained nothing: 4,000 handshakes took 14.1, 13.4 and 13.6 s of user time, against 12.9, 11.6 and 13.2 s.
The profile has 72% in `EC_POINT_mul`, because the host's OpenSSL configuration prefers P-384 for the key exchange. The
generator follows the host's configuration, as other clients there would, so on such a host it needs more `--threads`.

## Waiting between sends

At 40,000/s the generator uses 1.15 cores, 81% of them in system calls: 46% in `sendto` and 15% in `timerfd_settime`. The primary's write threads use
0.7 cores, 76% in system calls; 14% is waking the generator and 8% waking the core thread. So their own code leaves little to gain.
Commit 6fd081f has two other ways to wait. Single runs of 1.3 s on one cluster:

| Wait | p50, ms | p99, ms | p99 of the send lag, ms | Cores: generator | Write threads |
|---|---|---|---|---|---|
| For a timer or a reply; the default | 4.53, 4.50 | 5.12, 5.50 | 0.10, 0.11 | 1.13, 1.12 | 0.69, 0.70 |
| `nanosleep` for up to 100 µs; removed | 4.52 | 5.24 | 0.11 | 1.09 | 0.64 |
| Polling; kept as `--busy-poll` | 4.46 | 4.93 | 0.02 | 2.00 | 0.63 |

Polling changes the measurement and not the server, so both sides of a comparison must use the same setting.
TLS handshakes now run [on their own threads](tls-handshakes.md).

## The generator's own cost at 150,000/s

It used 5 cores on 64 connections, and 7 of its 8 threads with TLS on 10,000. Established sockets now use level-triggered epoll, which saves a failed read and an `epoll_ctl` for each TLS reply.
Above 50,000/s a thread also sleeps 100 µs between steps instead of waking for each event. That wait counts as latency. It also spares the node some wake-ups, so compare nodes only with one generator.

The gain is small, and was measured only for both changes together, on a noisy host: 3.8, 4.6 and 4.5 cores against 4.2, 4.6 and 5.6 on 64 connections, and 5.7, 6.5 and 5.1 against 6.6, 7.1 and 6.7 with TLS,
where both were overloaded. I had expected half. What remains is presumably the send, which on loopback includes the receiver's TCP work and wake-up.

The closed loop's window is now 16,384 requests, which allows 1,000,000/s at 16 ms. It costs 4.1 to 4.7 µs for each transfer, so eight threads should suffice for that rate; no cluster was fast enough to try.
The larger window raises the closed loop's latency, so pass `--max-in-flight 64` to compare with earlier releases. An XML payload takes about 2.8 µs more.

A time-ordered id first took its timestamp from the write's number and `--rate`, which fell behind the clock in a closed loop. Now the number itself is the scheduled time in microseconds.

## Disconnects on a new cluster

`AFTER` reads on a new cluster [were retried 58 to 170 times](../measurements/results-throughput.md#regressions) after a disconnect. No node had closed a connection.
For up to 0.2 s after `cluster up`, the monitors report some standbys as down; 0.3.0 reported none in one trial. When the list of standbys then grew, the generator spread its connections again by closing them, with their requests in flight.

**The fix is in the generator:** a connection whose address is still listed awaits its replies before it moves (`ConnectionPoolTest`). The local reproduction had 30 retries before it, and none in three runs after it.

The monitors' delay remains, and is harmless. A standby counts as up only once a view lists its token. A monitor builds its list when the primary starts to serve, which can be just before that, and then keeps it for 200 ms.
I first blamed the standby's heartbeat, and made it report its listing at once. **That change gained nothing here:** standbys were still down for 111 to 182 ms on a loaded machine, against 59 to 130 ms on a less loaded one before.
