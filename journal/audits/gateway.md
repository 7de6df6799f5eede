# Audit of the gateway and the conditional writes

A model-labelled review, by a tester who wrote none of the code. It lists the promises of [the gateway's page](../../docs/gateway.md) and of
[conditions and deadlines](../../docs/commands.md#conditions-and-deadlines), reads the code behind each, and tests it on the processes of a local cluster.
The clients had no retry code. The machine was overloaded, so the fault runs had at most about 1,500 requests/s, and no latency target was checked.

## Bugs

All were in unreleased code.

| Bug | Reproduction | Cause | Outcome |
|---|---|---|---|
| One slow clock let late writes through after a failover | The successor's clock is a day behind. The gateway holds `BEFORE now+200ms SET` and a transfer for 3 s. Both succeeded in 2 of the 4 failovers to that node | Writes started after the first acknowledgement, and one sample gives log time no lower bound. The gateway delivers every held write into that first frame | Fixed: frames wait for a third clock if the first two disagree. Both writes then expired in 15 of 15 failovers, 9 of them to the slow node |
| Unbounded memory | Two clients pipeline 3,000 `TRANSFER.RESOLVE` of a transfer with a 1 MiB payload, and do not read. The gateway passed 3 GiB, most of it after it had closed them | Only request bytes bounded the writes in flight. A closed session counted as empty, but still stored each reply | Fixed: a peak of 242 MiB |
| A slow reader delayed other clients | 16 clients pipeline `GET`s of 60 KB and do not read. Other clients' p99 was 423 ms, and 18 ms on direct connections | 1,024 reads of each client could be in flight on a shared link | Fixed: 136 ms, and 121 ms directly, on a busier machine |
| Transfers were declined for good after `hold_timeout` | One pipeline has a funding transfer and 10,000 that spend it, during an outage that exceeds the timeout. 4,407 got `NOQUORUM`, and 5,594 `DECLINED` | Only the parsed 4 MiB failed together. The rest was still in the socket | Fixed: the connection closes after the errors |
| A live cursor was reported as expired | The standby that has the scan pauses for 0.7 s. The same cursor worked 2 s later | A node without links counted as tried | Fixed: it is awaited for 5 s |

Two differences from a direct connection stay. A write behind `LOG.READ BLOCK` fails if the client ends its input. `AFTER` with an epoch that does not exist yet gets
`TRYAGAIN` after `hold_timeout`, not after `read_timeout`.

## What held

| Promise | Check | Size | Violations |
|---|---|---|---|
| Every reply fits one serial history. Reads are linearizable, or on a standby never older than the connection's earlier ones. `WATCH`, `CHECK`, `IFEQ` and `IFVERSION` hold. A transfer gets no error before `hold_timeout` | Clients of every command family on two gateways, and on the nodes, against an independent model of the final log | 3 runs: 201,000 operations, 92 faults | 0 |
| No write is repeated or reordered. A refusal has no effect. No write is logged after its deadline | Six continuous pipelines, in which each transfer funds the next, mixed with `INCRBY`, `EXEC`, `BEFORE`, large writes and reads. Each write leaves a unique mark in the log | 4 runs: 217,000 requests, 50 faults | 0 |
| The replies and limits are those of a node | The same random valid and invalid commands on both, with TLS, RESP2, RESP3 and changes of user. Malformed input, and the largest requests | 16,000 commands; 150 byte streams | 0 |
| Roles are enforced, and none leaks | Eight clients on one gateway thread switch between four users and wrong passwords, and close with requests in flight. The log must have only the writers' keys | 11,400 replies, 5 faults | 0 |
| A drain answers every write that it executes | SIGTERM during four pipelines of `INCR`; the replies must equal the counters | 6 drains | 0 |
| Log time never decreases, and one clock that is ahead expires nothing | The primary's or a standby's clock is a day ahead or behind, through jumps, switchovers, crashes and restarts of all nodes | 9,000 writes | 0 |
| An idle connection costs at most 20 KiB | 3,000 connections without TLS | 2 KiB each | 0 |

The faults were crashes, pauses and isolation of the primary, crashes of its successor and of all nodes, switchovers, online changes, wiped nodes and sites, cut and slow links between the sites,
hung disks, outages of the monitors and etcd, commit timeouts, `BUSY`, resets of the gateway's links, and killed, paused and drained gateways.

The last run of each of the first two checks came after the gateway's fixes. To show that the second check can fail, it ran once with the mutations `ignore_write_order` and
`keep_read_behind_resend`, and reported four reordered writes and two wrong reads.

## Wrong guesses

- The first test of wrong clocks found nothing. Its late writes had deadlines below the old primary's last log time, which a successor inherits. Only a deadline *inside* the outage shows the bug.
- The first comparison with a direct connection reported hundreds of differences, because it assumed that `main1` was the primary. On the overloaded machine, `main2` had become the first one.
- One further round of the slow-clock test accepted the writes after the fix. Its switchover had been refused, so the round killed a standby, and the writes were in time.
- A sliced `MSET` on an abandoned link looked able to commit after the fence. The executor checks the fence again at the commit.

## Not tested

The targets for latency, throughput and 100,000 connections; stock client libraries and HAProxy, which the integration tests cover; a forced promotion or `store rebuild` under a running gateway;
password changes; and a network that delays or drops packets between a gateway and a node. The scripts of this audit are not in the repository.
