# Clients of a process that is cut off

## Problem

After `link main all --cut` with `site_loss_rule`, `dr1` took writes while `monitor1` named `main1`, `main1` kept its connections,
and `main3` told consumers that the log had no new commits. On 3b8567e, even with the client settings below, eight of nine
clients had not resumed 17 s after the cluster. Only Jedis had, because it takes the address from any monitor's event.

## What each client needs

From their sources:

| Client | Leaves a node on | Tries the next monitor on |
|---|---|---|
| redis-py | A close, a timeout or `READONLY` | `s_down`, a connection error or `LOADING`; no other error |
| ioredis | A close, or `+switch-master`, after which it asks the same monitor again | A null or any error |
| go-redis | A close, a timeout, `READONLY`, or the event of its one monitor | A null or any error |
| Lettuce | A close only | A failed handshake only, not a null |
| node-redis | A close, `READONLY` or an event | Any error, but not `s_down` |

So a node must close connections, and a monitor must fail the handshake, with `LOADING`.

## Design

`consensus/record/epoch_evidence` keeps the last time at which no newer epoch existed. Acks from a commit set, an etcd read, or
heartbeats from all monitors set it. It is relayed with its age, so a site that is cut off cannot keep confirming itself, and all its processes
expire together. These options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Close connections whenever the rule cannot be met | During a cut between the data sites the primary is still the primary, and serves reads. With the monitors down, a 2 s fault of the link would lose every client until they return |
| Expire after 10 heartbeats | No successor exists before `failure_timeout` |
| Answer `READONLY` on a cut-off primary | Lettuce and ioredis ignore it, and it hides the failing clause |
| Close once, when the node becomes isolated | A client can get the address just before and connect just after. So a refused request also closes its connection |
| Let only etcd confirm a monitor | With etcd and the primary down, nobody could discover the standbys |

A primary cannot tell silent monitors from a cut. If all are silent and the rule cannot be met for `failure_timeout`, it drops
its clients, which then need a monitor to come back. Monitors that refuse connections are treated as stopped.

## Result

Seconds from the cluster's first confirmed write to the client's, median (maximum) of six runs with TLS and passwords, at a load
average of 30 to 45 on 32 cores. Each client sends under 200 transfers/s. The runs add D = 0, 180, 370, 550, 740 and 920 ms to both
timeouts, because a client's retry cycle otherwise meets the failover at the same phase every time.

```sh
python3 -m tests.integration.stock_clients.failover_matrix --client NAME COMMAND ... \
  --set timeouts.failure_timeout $((5000 + D))ms --set timeouts.site_loss_timeout $((10000 + D))ms
```

| Client | Crash | Pause | Paused site | Cut-off site |
|---|---|---|---|---|
| redis-py | 0.11 (0.14) | 0.08 (0.12) | 0.11 (0.52) | 0.13 (0.21) |
| redis-py-asyncio | 0.07 (0.09) | 0.06 (0.10) | 0.06 (0.08) | 0.06 (0.11) |
| ioredis | 0.07 (0.09) | 0.11 (0.17) | 0.08 (0.11) | 0.12 (0.30) |
| node-redis | 1.06 (1.35) | 0.66 (1.04) | 1.01 (1.44) | 0.26 (1.05) |
| go-redis | 0.07 (0.07) | 0.08 (0.19) | 0.14 (0.18) | 0.14 (0.19) |
| jedis | 0.08 (0.10) | 0.35 (0.65) | 0.15 (0.17) | 0.17 (0.20) |
| lettuce | 0.15 (0.17) | 0.10 (0.14) | 0.25 (0.40) | 0.13 (0.19) |
| redis-py7 | 0.08 (0.09) | 0.11 (0.12) | 0.07 (0.42) | 0.08 (0.15) |
| redis-py7-asyncio | 0.07 (0.07) | 0.04 (0.10) | 0.04 (0.07) | 0.05 (0.11) |

`redis-py` is 4.3.4, `redis-py7` 7.4.0, ioredis 6.2.0 and node-redis 6.4.0. go-redis 9.17.2, Jedis 5.2.0 and Lettuce 6.5.5 were compiled from their tagged sources, not taken from
their released packages. The Java ones lacked their optional integrations, and Lettuce ran on Netty 4.1.48 and Reactor 3.4.41,
which are older than it declares. The test suite runs none of those three.

## What went wrong

- **Jedis took 3.2 s after a pause** with one 2 s timeout. It redials the silent primary until an event arrives. A 300 ms timeout for
  the handshake, raised afterwards, gives at most 0.65 s.
- **node-redis never resumed from a paused site** with `scanInterval: 250`. A scan took 400 ms, and it starts again if another was
  requested meanwhile. Pings and a socket timeout did not help; an interval of 1 s did. Its fixed 1 s sleep keeps it above the target.
- **Lettuce could not connect** until TLS 1.3 was enabled explicitly.
- **The first test expected a read to succeed as soon as `/health` did** after the heal. A node refuses reads for up to 15 ms each time that it
  joins an epoch, so the test now retries on those two errors, and still fails on an empty page.
