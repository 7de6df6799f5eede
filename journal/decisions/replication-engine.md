# One adaptive replication engine

## Problem

3b8567e sent five copies of the log, each over one fixed connection. Between virtual machines, 40,000 transfers/s had a p50 of 344, 785 and
2,054 ms in three runs (a fourth timed out), while a TCP-only prototype with one copy for each site and 16 flows had 12 to 22 ms in the same minutes.
A link that fits 1.15 copies carried 17,500/s.

## Design choices

| Question | Options | Choice |
|---|---|---|
| Who forwards | Standbys subscribe to each other; or each chunk names its destinations | The latter. A forwarder has no state, so the primary can change the route for every chunk, and a paused standby is bypassed in milliseconds |
| Unit of transfer | Frames; or byte ranges | Bytes. Reading from several holders at once then needs no frame boundaries, a large frame spreads over flows, and checkpoint files use the same code. The holder no longer verifies what it reads, so the receiver reports damage back |
| Live log as a subscription | The design asked for one mechanism | New log is pushed, and only gaps are requested. A subscription for each standby cannot express "one copy for these three" |
| Measuring delay | `TCP_INFO`; or acknowledgements | Acknowledgements, at most one a millisecond on a flow. The kernel's round trip sees neither a paused process nor a proxy |
| Flows | Always 16, as in the prototype; or one while it suffices | The latter. Sixteen cost an acknowledgement for each chunk, and are slower under loss |

The relay election for an empty site stayed (`source_selector`), as did the throttle. The engine did not make the code smaller: its first commit
added 3,760 lines and removed 1,760, tests included.

## What failed first

| Symptom | Cause | Change and its own gain |
|---|---|---|
| Between machines, p50 was 9.8 ms, and 7.4 to 7.9 with one copy and 16 flows forced | A queue counted only if every sample was late, and one fast sample ended it | 30% late samples count too: 7.5 ms on that host (one run each) |
| A 750 Mbit/s link passed in simulated time, and carried 27,400/s with real processes | One burst started a detour over the same link. Its resends (a budget of 10%) and trial copies used up the 15% of headroom, so the queue never drained | A detour starts at once only if the direct path delivers under half the log's rate: 40,000/s again |
| A 400 Mbit/s link carried 16,000 to 17,400/s of a possible 24,500 | Up to 50 ms of log was committed to sockets, and every change of route resent it | The scheduler holds what would queue for 10 ms, and the budget is 2.5%: 21,700/s |
| Gap requests could grow without backing off (found by reading) | Consecutive timeouts overwrote the offset by which a needless one is recognized | All recent offsets are kept. No measurable gain alone |
| On unlimited loopback, one copy and 16 flows stayed in use for 11 s | The backlog of a short pause looked like a queue | A queue must grow, or last 25 ms. Not measured alone |
| On an 8 Mbit/s link, flow control turned itself off | Newer chunks on 15 flows took the bandwidth of the oldest one, so the standby looked stalled (inferred) | A chunk that is 200 ms old holds the path. The test passes |
| A cluster with TLS started with the wrong primary | 85 handshakes on the core thread probably counted as pauses | They run on a pool |

## Packet loss

The first version lost on both counts. At 1% it carried 22,900/s, because a queue activated 15 CUBIC flows. At 0.1% p99 was 13.9 ms against 10.6, because
the second copy never returned: the idle path had reported no loss, and its ramp-up looked like a full link. A lossy path now keeps to BBR flows, loss
counts for the whole site, and one path's queue is ignored for 300 ms after the second copy starts.

| p99, ms, alternating | Before the engine (a688680) | Engine (577534a) |
|---|---|---|
| 0.1% | 8.20, 7.97, 8.13 | 8.26, 8.56, 8.49 |
| 1% | 10.66, 11.45, 10.54 | 11.76, 13.38, 10.97 |

So it is 4% and 10% worse than the code just before it. With one CUBIC connection at 0.1%, e865370 carried 8,000, 13,000 and 17,500/s.

## Bottlenecks on one machine

`benchmarks/run-suite bottlenecks bottleneck_faults` on an otherwise idle 32-core machine.

| Case | a688680, one run | 577534a: p99, ms | Gaps, ms: kill dr1, pause dr1, kill main2, pause main2 |
|---|---|---|---|
| Unlimited | p99 7.02, 5.68, 6.16 (three runs) | 36.2, 25.9, 6.85, 9.58, 9.09, 6.33 | 13, 5, 33, 7 |
| The same, two copies and one flow forced | | 5.79, 7.80, 6.16 | |
| Link 750 Mbit/s | 17,500/s (three runs) | 15.8, 8.44, 9.06 | 22, 18, 6, 7 |
| Path 20 Mbit/s | Not run | 7.50, 8.15, 9.60 | 20, 14, 6, 6 |
| Flows 30 MB/s | p99 158 | 7.34, 8.26, 7.29 | 14, 13, 3, 6 |
| One flow in four | p99 7.12; its one flow was not a slow one | 7.03, 6.04, 5.59 | 5, 82, 41, 44 |
| Egress 1,650 Mbit/s | 13,900/s | 7.91, 7.00, 7.46 | 15, 14, 5, 3 |
| Egress 5 Gbit/s, 120,000/s | Not run | 84.9, 299, 157, at the full rate | |
| Closed loop, thousands/s | 182, 250, 240 on 7.9 to 9.2 cores | 219, 233, 285 on 11.2 to 13.3 cores | |

## Separate machines

Commit fa55d8e, alternating with 3b8567e and the prototype, in the cases of `python3 -m benchmarks.machines latency peak` with shorter pauses between runs.
The primary rotates through the four hosts. No run of this cluster is left out. A first cluster was given up during development, because its primaries had 8 to 48% CPU steal;
there the first version of the engine had p50s of 29, 56 and 60 ms, and one run timed out.

| Variant | p50 / p99, ms, in order |
|---|---|
| 3b8567e | 7.1/17, 47/615, 17/157, 25/100, 20/101, 47/103, 139/239, 14/84, 32/149, 35/124, 182/270, 12/52 |
| Prototype | 5.3/10, 7.1/15, 5.1/8.0, 5.4/13, 5.5/12, 5.4/10, 5.6/13, 6.4/17, 8.5/20, 5.7/11, 6.6/17, 7.4/17 |
| Engine | 7.8/16, 9.1/19, 8.8/49, 10.4/31.2, 7.9/15, 7.4/12, 15/136, 12/33, 13/34, 10.3/19, 1355/2046 (41% steal), 15/29.6 |
| Engine, TLS | 8.8/20, 9.8/17, 9.2/58, 7.4/15, 11/25, 8.7/22, 18/88, 13/29, 9.1/17, 9.5/21, 1270/2597 (42% steal), 17/62 |
| Closed loop, thousands/s | 3b8567e: 65.3, 64.6, 55.4, 60.9. Engine: 98.8, 124.0, 74.5, 82.3 |

The engine's medians are 1.8 and 2.4 times the prototype's, which has no disk and whose client also picks flows by delay. In quiet runs the primary's own p50 was about
5 ms, and the client's hop added 2.5 ms. Ten minutes on 315d11e with a retention of 20 s: p50 9.2 and p99 88 ms, lags of 0.2 to 2.0 MB, and no change of epoch.

### Alternatives

Commits 3ed9441 to 577534a select these with environment variables; 4a826fe removes them. Each value is p50 / p99 in ms of one run, with another host as the primary.
CPU steal varied from 0 to 23% between runs, and decides more than most variants do.

| Variant | Runs |
|---|---|
| Default | 12.0/124, 7.7/15, 12.0/23 |
| Five copies | 15.8/51, 32/105, 7.0/16 |
| Always two copies across the link | 9.9/24, 10.4/32, 9.4/18 |
| One flow, still choosing the standby | 10.9/21, 8.8/18, 7.1/69 |
| Four flows | 11.5/36, 8.8/22, 9.0/97 |
| A fixed chain | 10.6/32, 8.0/15, 9.3/67 |
| BBR on all flows | 9.7/18, 7.6/14, 11.4/26 |
| An earlier default | 13.7/47, 7.5/14, 12.1/61, 6.6/14 |
| That without resends | 8.4/19, 8.1/15, 10.8/27, 7.4/15 |
| That without detours and gap requests | 11.5/26, 8.6/18, 11.7/65, 8.0/42 |
| That with CUBIC on all flows | 13.5/42, 8.5/18, 17.6/72, 16.8/66 |

These runs separate none of the variants. The choices rest on the bottleneck cases instead: one copy is needed at 750 Mbit/s, several flows under a cap on each, and a choice
for each chunk with resends when a forwarder pauses. Resends show no gain between machines, and BBR on all flows is at least as good as the mix, which would be simpler. A fixed resend timeout
was built but not run; it had made the prototype worse.

## Bursts on a full link

A search for the gaps with slow flows found something worse. On a 750 Mbit/s link, the backlog of a long stall did not drain. In a burst, only each flow's first
chunk asked for an acknowledgement. The others looked lost and the path looked starved, so resends and a detour used up the link's 15% of headroom.
Now the active flows share the 512 KiB between requests, and a chunk's age counts from its request. The two changes were measured only together.

| Stall, ms (`BurstTest`, simulated time) | 50 | 100 | 200 | 300 |
|---|---|---|---|---|
| p99 after eight times the stall, before | 12.4 | 12.9 | 165 | 1,712 |
| After | 4.8 | 4.7 | 4.8 | 4.8 |

50b8f76 has these variants, and 9ce2252 keeps the first.

| Variant | Result |
|---|---|
| Resend a chunk that a later one has overtaken | In simulated time, the gap when `dr1` pauses under a cap falls from 12.4-17.9 to 8.8-10.0 ms |
| A measured cost per byte for each flow | No gain with slow flows, and it made the burst above worse |
| A 16 times longer wait after a failed detour | No gain once the burst was fixed |
| Batches of 400 or 700 us; CUBIC for clients | No gain above the noise, below |

### On oversubscribed hosts

Two clusters of seven machines, with 0 to 34% CPU steal on the primary. Each value is the median p50 / p99, in ms, of eight alternating runs of 4 s. The worst p99 was 2.2 s.

| Series | Medians |
|---|---|
| 1 | Before the burst fix 33/383; after 17/82; CUBIC for clients 22/81; 400 us 33/151; both 25/149; 700 us 75/297; prototype 12/40 |
| 2 | After 27/102; 400 us 19/68; the same bytes as 2,500 transfers/s 12/41; no payload 13/37; prototype 10/38 |

With as few requests as the prototype has chunks, the engine is near the prototype. The primary then handles 22,000 packets/s and not 90,000. In one sample at 40,000/s, its core thread
used 100% of a core and the tunnel 87%. So the bottleneck on such hosts is probably the cost of the clients' packets, together with the core thread, of which sending chunks takes 31%.

## Packets at the primary

A later cluster had under 1% CPU steal, and the engine still took 7.6 to 18 ms at p50 where the prototype took 4.6 to 6.2. So steal was only part of the cause.
On the slower hosts the process that tunnels the primary's packets used 99% of a core. `ss -ti` counted these on a host that kept up:

| Packets/s | Sent | Received |
|---|---|---|
| Clients, with data | 36,400 | 40,100 |
| Clients, bare TCP acknowledgements | 8,900 | 6,600 |
| Standbys, with data | 13,700 | 13,400 |
| Standbys, bare | 3,700 | 3,500 |

The prototype's client sends 2,500 chunks a second and not 40,000 requests. Of sitelog's 126,000 packets, the 40,000 requests and at least 20,000 replies or acknowledgements
belong to the workload. What the primary controls is the number of frames: each costs two or three chunks, their acknowledgements, flushes, and a round of replies.
Frames 1.5 ms apart left 13,500 packets to and from standbys, and 85,000 for clients. Also, the core thread was at 100% because it sealed a frame whenever it could.

Each value is the median p50 / p99 in ms of alternating runs of 4 or 5 s, with each host as the primary in turn. The hosts drift, so only a row's values compare.

| Runs each | Before | Variants | Prototype |
|---|---|---|---|
| 4 | 15.2/82 | Only the chunks 0.7 ms apart 15.1/82; frames 0.7 ms apart 13.3/93; that with four flows and a third of the acknowledgements 17.3/94 | |
| 12 | 13.8/80 | Frames always 0.7 ms apart 12.1/51; 1.5 ms 12.6/53 | 5.9/48 |
| 12; the first "before" missed its start | 20.6/61 | **0.7 ms while every site has a queue 12.5/57**; that with chunks of 1 ms 15.8/57; 1.2 ms 16.4/78 | 6.2/30 |

A fixed interval would add 0.35 ms to every commit on a healthy network, so it applies only while a path to *every* site has a queue. A full link alone does not start it,
because fewer frames save no bytes. Whether "has a queue" means all 16 flows or more than one made no difference: 17.0/69 against 14.2/46 in one series, and 18.1/43 against 19.8/55 and 20.3/72 in the next.

Eight client connections instead of 64 gave 10.7/32 and 11.5/22 on the two hosts that were short of packets, and 608/914 and 77/479 on the two whose flows were slow. A stock client cannot
choose among flows as the prototype's does, so that part of the difference is beyond the server. Moving the data to tmpfs changed nothing (18.7/106 against 17.7/116).

## Pauses that looked like queues

On unlimited loopback p99 was 5.7 to 8.5 ms, and 5.7 to 5.8 with two copies forced. A log of the last 14 samples at each detection showed two mistakes.

- "The queue grows" was decided on the first acknowledgement after a pause of 2 ms, which is the latest of its burst. The rest of the burst would have shown that there was no queue.
  A burst now counts with its least delay, which costs one more acknowledgement before a real queue is seen.
- The fraction of late samples was averaged over 128 samples. Sixteen flows give five times as many, so 20 ms of jitter kept all flows in use, which kept the samples dense. It is now averaged over 128 ms.

My first version of the second change weighted every sample by at most 2 ms. An idle path then took seconds of probes to forget a bottleneck, and `DetourEndsAndSecondCopyReturnsWhenThePathRecovers` failed.
`ConsecutivePausesOfAStandbyAreNoQueue` fails on the old code. I had feared for the 750 Mbit/s link, where a trial of the second copy must end quickly; its p99 was 8.1 and 7.5 ms against 8.9 (one run).

## The figures of 46888a5

Seven new 8-core machines, with at most 4 to 26% CPU steal in a run, depending on the host. The cases are those of `python3 -m benchmarks.machines latency peak endurance` with shorter pauses and a drain of 3 s,
alternating with the prototype. No run is left out.

| Variant | p50 / p99, ms, in order |
|---|---|
| 3b8567e | 413/592, 315/539, 1015/3815, 588/720, 816/2200, 175/446, 220/426, 154/301, 770/2968, 532/746, 261/521, 226/440 |
| Prototype | 4.9/11, 5.3/10, 10.1/23, 5.7/11, 4.9/10, 5.5/14, 4.9/13, 4.7/10, 12.1/37, 4.9/18, 6.5/16, 11.1/36 |
| Engine | 16/73, 38/129, 41/117, 21/93, 14/48, 19/75, 14/139, 12/153, 21/242, 17/152, 13/67, 36/106 |
| Engine, TLS | 13/72, 21/78, 332/440, 36/185, 22/81, 26/85, 24/89, 21/90, 83/214, 21/79, 22/85, 100/221 |
| Closed loop, thousands/s | 3b8567e: 48.2, 43.3, 52.4, 43.0. Engine: 32.5, 56.6, 68.6, 78.7 |

In the 10 minutes, the primary `main1` had 11% steal, `dr1` 26% and the others 9 to 16%: p50 45 ms and **p99 21.5 s**, with no error. For four minutes the primary's own p50 was 119 to 824 ms and a standby was up to 274 MB behind;
afterwards 10 to 49 ms, and 1 to 2 MB at the end. The primary was not replaced, because the time was spent in the path.
The median of the per-second p99 over the last 340 s was 51 ms.

The prototype has no clients. The client's hop alone (two nodes on one host, data on tmpfs, no replication over the network) gave, in 11 runs: 3.0/11, 7.0/19, 9.9/34, 6.4/17, 4.6/14, 5.9/16, 7.5/19, 6.8/21, 3.2/13, 6.5/22
and 9.8/25, so medians of 6.5 and 19 ms. With the link's 4 ms that is 10.5 and 23 ms, already above 1.25 times the prototype on these hosts.

`benchmarks/run-suite bottlenecks`, three times on one machine. The first had no steal, but began as a runaway test process ended; the others had 1 to 6%.

| Case | p99, ms |
|---|---|
| Unlimited | 11.3, 7.0, 9.5 |
| Link 750 Mbit/s | 8.5, 12.4, 10.6 |
| Path 20 Mbit/s | 5.2, 9.7, 11.3 |
| Seconds until p99 is under 10 ms, when that cap starts under load | Not within the run (5% steal), 1.7, 0.6; and 0.1 on an earlier commit without steal |
| Flows 30 MB/s | 7.8, 12.9, 9.2 |
| One flow in four | 5.4, 12.9, 12.1. Gaps when a standby fails, before the last two changes: 4, 2, 2, 3 |
| Egress 1,650 Mbit/s | 6.1, 19.6, 11.7 |
| Egress 5 Gbit/s, 120,000/s | 7.8, 40, 123 |

## The bottlenecks on an idle machine

Those runs could not separate the engine from the steal. These are of 5bedbe4, whose engine is the same, on a fresh 32-core machine with at most 1.2% steal, alternating with 3b8567e. The manual now gives them. No run is left out.

| Case | p99, ms | Gap, ms: `dr1` killed, paused; `main2` killed, paused |
|---|---|---|
| Link 750 Mbit/s | 9.10, 9.54, 8.73 | 21, 11; 8, 4 |
| Path 20 Mbit/s | 5.90, 6.00, 6.15 | 10, 10; 8, 7 |
| Flows 30 MB/s | 8.29, 8.30, 7.87 | 9, 18; 5, 4 |
| One flow in four | 7.63, 5.89, 6.54 | 3, 8; 5, 3 |
| Egress 1,650 Mbit/s | 8.03, 7.93, 8.32 | 15, 9; 5, 5 |
| Egress 5 Gbit/s, 120,000/s | 27.7, 22.9, 11.1 | |
| Unlimited | 5.93, 5.69, 6.00 | |

When the path's cap started under load, p99 was under 10 ms after 0.005, 0.098 and 0.09 s. In the runs of 3 s with a fault, p99 was 10.6 to 12.7 ms on the 750 Mbit/s link, once 12.2 with capped flows, and otherwise under 10.

| Unlimited, with the same generator | 3b8567e | 5bedbe4 |
|---|---|---|
| p50, ms | 4.81, 4.83, 4.82, 4.80, 4.85, 4.81 | 4.85, 4.78, 4.70, 4.68, 4.77, 4.77 |
| p99, ms | 5.49, 6.91, 5.48, 5.35, 5.74, 5.65 | 6.38, 6.80, 5.55, 5.65, 5.81, 5.89 |
| Pipelined peak, thousands/s | 172, 256, 229 | 216, 296, 277 |

The medians of p99 are 5.57 and 5.85 ms: 5% more, where 3% is allowed. Both that and the higher peak are smaller than the old build's range. On a shared machine on the same day, two runs each gave 9.06 and 8.42 ms
(3b8567e, 4 to 5% steal), 6.06 and 5.58 (052218d) and 6.29 and 5.02 (9addf17, under 1%), so a bisection there would have measured the host.

## Open problems

- Between machines, the engine is 3 times the prototype at p50 and 8 times at p99. Untried: fewer replies and bare acknowledgements to clients, and replacing a primary whose own host queues towards every site.
- On unlimited loopback, p99 is 5 to 12% above that of 3b8567e. The cause is not established.
- On a saturated 8 Mbit/s link, a standby's contiguous log can stand still for 2 to 7 s ([flow control](flow-control.md)).
