# Sentinel discovery

## Problem

Stock clients must find the new primary quickly, and each learns of a change differently. From the sources of
redis-py 4.3, ioredis 6.2 and node-redis 6.4:

| Client | Asks | Listens to |
|---|---|---|
| redis-py | `MASTERS`; skips an entry with `s_down` | Nothing |
| ioredis | `GET-MASTER-ADDR-BY-NAME`; tries the next monitor on a null | `+switch-master`, if enabled |
| node-redis | `MASTER`, `REPLICAS`, `SENTINELS`; skips `s_down` | `[-+]sdown`, `+slave` and others. Its pattern `switch-master` lacks the `+`, so it never matches |

## Decisions

- While no node serves, `GET-MASTER-ADDR-BY-NAME` returns a null. Redis returns the failed primary, which sends
  a client into a connection timeout if that host is silent, and lets a cut-off monitor mislead it.
- A connection that got that null gets `+switch-master` once a primary serves, which [Jedis needs](../audits/assumption-audit.md#second-pass-against-the-sources).
- The old primary is announced with `+slave`, so that node-redis sees a switchover.
- A change of primary is published in the same event that reveals it. Other changes wait up to 200 ms, because
  building the whole view after each message would be wasted work.
- Clients are served on their own thread: thousands of them reconnect exactly when a recovery is running.

## Result

Time until a `SET` succeeds, from the return of the command that caused the fault. One run on the local cluster
at a load average above 100; neither client reported an error.

| Fault | ioredis with `failoverDetector` | node-redis |
|---|---|---|
| Switchover | 331 ms | 321 ms |
| SIGKILL of the primary | 236 ms | 1,103 ms |
| SIGSTOP of the primary (5 s timeout) | 7,240 ms | 5,323 ms |

[stale-views.md](stale-views.md) has later runs, with more clients and faults.
