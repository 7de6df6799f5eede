# The gateway and a silent primary on separate machines

## The questions

One machine cannot answer these, because its processes share a kernel, a clock and a loopback device without a packet cost.

1. When the primary's host goes silent and loses its unsynced writes, how long does a transfer wait, and does a real network's jitter cause needless failovers at a `silence_timeout` of 300 ms?
2. 10,000 direct connections had a p99 of 453 to 928 ms at 40,000/s in 0.3.0. Does a gateway on the client's host bring that within 1.5 times the batched load's?

The smallest cluster that answers them has seven machines: six nodes, and one for the load, the gateway and the third monitor.

**Setting.** Commit 676c7115 on seven AMD virtual machines of 8 cores, with 4 ms between the sites and 40,000 transfers/s of 2 KB, every answer checked. Traffic passes through tunnels that use
the machines' cores, and other tenants took up to half of a machine's CPU time, so the network is slower and less steady than a real one. The scripts are `benchmarks/machines`.

## A silent primary

The primary was cut off, and 0.3 s later lost its processes and its unsynced writes. It came back without its boot page.

| Path | Gap, ms | Longest wait, ms | Errors | Failovers | The old primary rejoined, and `verify` passed |
|---|---|---|---|---|---|
| Gateway | 429 | 843 | 0 | 1 | Yes |
| Gateway | 439 | 937 in the second of the fault, at p99 | 0 | 1 | Yes |
| Direct | 339 | Under 748 | Lost connections only | 1 | Yes |

The second run's longest wait was 1,268 ms, four seconds *before* the fault; the third had 631 ms at p99 before it too. Neither slowdown caused a failover. Their cause was not recorded; steal is likely, given the rows below.
The gateway's gap is about 90 ms longer than the direct one, against a target of 50.

## 10,000 connections

| Primary | Steal on it, or on the client's host | Batched, p99 in ms | Through a gateway | Direct |
|---|---|---|---|---|
| `main1` | Under 1% on the client's | 14.7 | 13.0 | 2,820 |
| `main2` | 34 to 50% | 7,827, at 19,000/s | 6,316, at 22,000/s | 9,798, at 14,000/s |
| `main3` | 11 to 24% on the client's | 40 | 282 | 802 |

On quiet machines the gateway equals the batched load, and is 200 times faster than direct connections. The other two rows measure the neighbours.
In the second, a primary with half its CPU time stolen stayed in its role for a minute while it confirmed half the load. Its own processes were nearly idle; the tunnel was the limit.

## The second run

**The questions.** The gateway now resends oldest first, and sends while it builds the backlog. Does that remove the 90 ms, which one machine never showed? And does the comparison of 10,000 connections hold in more than the one quiet round?

Commit bf29ea59, on seven other machines of the same kind. Every case had 15% steal or more on some machine.

| The silent primary, through a gateway | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Gap, ms | 424 | 388 | 398 |
| Longest wait, ms | 905 | 726 | 535 |

No run had an error or a second failover. Each old primary rejoined, and `verify` passed. The gap fell by about 30 ms, which three runs on noisy machines do not prove.

| Primary | Batched: p99 in ms, and the primary's steal | Through a gateway | Direct |
|---|---|---|---|
| `main1` | 29, 3% | 55, 8% | 6,001, 11% |
| `main2` | 74, 8% | 3,262, 52% | 3,684, 21% |
| `main3` | 230, 16% | 42, 9% | 5,595, 10% |

So the target of 1.5 times the batched load's p99 held in three of the six rounds, and the ratios range from 0.2 to 44. Steal changes more between two consecutive cases than the gateway could, so these machines
cannot decide that target. The gateway was faster than direct connections in every round, by 2.8 to 200 times except where the primary had half its CPU time stolen.

## The final check

**The questions.** The commit path, the store and the log's writes have changed since the runs above, and one machine can neither drop unsynced writes for real nor give each node its own network.

1. Does a real power loss of the primary, of either site or of all nodes lose a confirmed transfer, under load through a gateway?
2. What is the highest rate with a p99 of 20 ms through a gateway, and how does it compare with a probe that only moves the same bytes over TCP?

The same seven machines are the smallest cluster that answers them.

**Setting.** Commit 95922d0a on seven AMD machines of 8 cores, 2 ms apart inside a site and 4 ms between the sites. The gateway and the generator shared the seventh.

### Power losses

Each run offered 40,000 transfers/s of 2 KB for 25 s. The hosts were first cut off, and then lost their processes and their unsynced writes. They started again 4 to 5 s after the cut.

| Power loss of | Gap, ms | Longest wait, ms | Errors | Afterwards |
|---|---|---|---|---|
| The primary | 456 | 614 | 0 | `main2` was the primary, and `main1` rejoined |
| The site `main` | 5,674 | 6,062 | 0 | `dr1` was the primary |
| The site `dr` | 5,455 | 5,791 | 0 | The same primary and epoch |
| All six nodes | 7,663 | 7,977 | 0 | `main1` was the primary again, without `attest` |

Each run confirmed all of its 1,000,000 transfers, and the generator's read-backs and balances were right. `verify` then found six equal replicas. Each case ran once.
The last three gaps are mostly the outage itself: the default rule cannot be met without either site. Writes resumed 1 to 2 s after the hosts had started.

These machines cannot reboot, so the restart deleted each boot page by hand. It was in tmpfs, which a real reboot empties. The nodes of `main` logged new tokens; the other logs were not read.

### The highest rate

The product and a probe alternated three times at each rate, for 6 s. The probe sends the same bytes over 16 TCP flows, once to each site, and has no disk, ledger or gateway.
Each cell is p50 / p99 in ms. Other tenants took 0 to 18% of a node's CPU time.

| Transfers/s | sitelog, through a gateway, on disks | The probe |
|---|---|---|
| 10,000 | 9.7 / 18.5; 11.2 / 28.9; 8.2 / 11.9 | 6.6 / 10.4; 7.2 / 12.1; 6.9 / 10.6 |
| 20,000 | 12.7 / 39.5; 9.2 / 17.5; 11.2 / 91.5 | 7.3 / 11.0; 6.9 / 9.5; 7.1 / 11.4 |
| 40,000 | 12.7 / 40.6; 12.8 / 21.0; 14.6 / 28.4 | 7.5 / 11.1; 7.0 / 10.3; 8.5 / 18.0 |
| 80,000 | 28.1 / 214; 32.7 / 149; 131 / 376 | 17.3 / 64.3; 11.4 / 49.5; 12.6 / 64.4 |

**No rate kept a p99 of 20 ms in all three runs.** The median run kept it at 10,000/s, and the probe kept it up to 40,000/s. At 80,000/s the probe itself misses it threefold, so this network cannot show 150,000/s.
sitelog sustained 80,000/s, and no answer was wrong. Its p50 is 2 to 6 ms above the probe's up to 40,000/s. The flushes, the gateway and the guard's second local standby are the differences; their shares were not measured.
