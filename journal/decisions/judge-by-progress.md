# Judging paths, sources and monitors by their progress

## Problem

0.3.0 took a peer whose heartbeats arrived for one that works. An independent tester showed three hangs with a wrong MTU and a slow interface:
[a primary](../bugs/large-packet-loss-keeps-primary.md) and [a monitor](../bugs/monitor-without-large-packets-keeps-lease.md) that were never replaced, and
[a switchover](../bugs/switchover-from-slow-host-stops-writes.md) that stopped writes for 114 s. Neither the local cluster nor the simulator could inject these faults.

## The faults

| Fault | Options | Choice |
|---|---|---|
| A host that sends no reset | SIGSTOP, whose kernel still acknowledges and accepts; a cut in the emulator, which clients bypass; a firewall, which needs root; a socket filter, which drops only inbound packets | A `TCP_MD5SIG` key on the process's sockets, set through `pidfd_getfd`. Both ends then discard each other's segments. A silent power loss needs no emulator, so it works at any rate |
| Large packets are lost | Namespaces and a bridge; the emulator holds a large write | The emulator. It is harsher than a switch, because small writes that queue up count as one |

## Blocked paths

| Option | Verdict |
|---|---|
| The primary reports the standbys whose log stands still | It says nothing about the candidates. If the link between the sites is at fault, every candidate looks better, and failovers repeat for ever. Rejected by reasoning |
| Every idle probe is larger than a jumbo frame | It would find the fault before the first payment, but costs 10 KiB a second on each of up to 992 paths. Not built |
| **Each path judges its own deliveries, and is tested only on suspicion** | Chosen. The existing detector needed no change: its probe of a recovery just stops counting those paths |

Each detail has a mutation point, and a test that fails without it:

- The verdict survives a new session. A lost chunk ends its session after 5.5 s, and without this the blocked link between two sites moves the primary.
- Only a chunk of 10 KiB ends it, and a blocked path sends one itself. A deposed primary sends no log, so it would stay blocked for ever.
- Standbys test their idle paths while the primary refuses writes. The refusal begins after 2 s and a test takes 2 s, so the results precede the failover at 5 s.
- A candidate with any blocked path ranks lower. A standby that could not forward had still looked able to commit over its idle paths.

The fast detector does not use blocked paths. It would act after about 2.3 s instead of 5 to 7, but before the candidates are tested, and a saturated link can block a path too.

## Slow sources

A recovery kept the longest log if its holder was connected. Now the copy gets 1 s, and the plan then takes the least permitted end, which the recovery quorum already computed.
Estimating the copy's time from a rate was rejected, because a fenced node has no current rate. Always taking the shortest end would void writes that a copy of milliseconds keeps.

I expected a moving target: nodes that keep fetching from the slow source raise the least permitted end, so I ordered them to stop. No test failed without those orders,
because a slow source delivers in steps that the others copy in milliseconds. They were removed.

## Monitors

A failed write is either beaten by another or lost. The next read tells them apart: after a lost write the revision is unchanged. That, or a failed read, ranks a monitor
below those without such a fault, but a monitor that alone reaches a recovery quorum still ranks first. The mark expires after 10 s, because a monitor without the lease writes nothing that could clear it.

Padding the holder's periodic write to the size of the record would find the fault before a failover needs it, and save 3 s. It would also put the record into etcd's log every second, so it was not built.

## Results

One run each, on a heavily loaded machine, so only the seconds mean anything.

| With namespaces and a bridge | 0.3.0 | Now, s |
|---|---|---|
| The primary's port loses large frames | Over 60 s | 7.2, 7.2, 7.1 |
| The active monitor's port does, and the primary is killed | Over 60 s | 5.9; 6.2 at an MTU of 1,400 |

The first is 7 s and not 5 s, probably because the primary's own statuses exceed the MTU. The monitors then learn of its refusal from the standbys, which takes 2 s longer.

| With the emulator, at 200 transfers/s | Then | Longest gap, s |
|---|---|---|
| Large packets lost from, or to, `main2` | The primary is killed | 0.6, 0.8 |
| To and from `dr1` | The same | 1.0 |
| From, to, and both ways for the active monitor | The same | 3.2, 2.5, 0.6 |
| Both ways for an etcd follower; for its leader | The same | 0.4; 4.3 |
| From etcd's leader | The same | [Until the fault ends](../bugs/etcd-leader-without-large-packets.md) |
| 100 kbit/s for the active monitor; for etcd's leader | The same | 0.7; 13.5 |
| Large packets lost from `main2` | `switchover --to main2`, which succeeds and is undone | 9.3 |
| Large packets lost to `main2`; 1 Mbit/s to it | The same, which gives up | 2.4; 3.7 |
| Both ways for the primary | `member remove main4`, which moves the primary | 2.0 |

## A slow path between the primary and `dr`

With that path limited to 20 Mbit/s, nine runs on an Intel machine had a p99 of 27 to 429 ms at 40,000 transfers/s, and a p50 of about 16 ms. The first guess was that the slow path kept getting
chunks. It does not: `cluster traffic` showed 2 to 3 Mbit/s towards `dr`, and 10 Mbit/s **back**. Each standby acknowledges each flush in its own session with the primary, and no detour carries that.
16 ms is the round trip plus the emulator's full queue of 10 ms. A machine that seals twice as many frames would fill the path.

Only AMD EPYC machines were available, where the row passes unchanged. So a limit of 8 Mbit/s stands in for the Intel machine, whose cause is inferred and not measured.
Frames for a site are now collected for 0.4 ms. Each cell has the p99 in ms of three alternating runs, of 10 s in the first row and 5 s in the others.

| Limit | Before | Only during a detour | **Whenever the site gets one copy** |
|---|---|---|---|
| `main1` and `dr`, 20 Mbit/s | 7.9, 6.3, 6.4 | | 7.3, 7.1, 7.5 |
| The same on 10 cores | 6.3, 6.6, 5.7 | 6.7, 6.5, 6.1 | |
| 8 Mbit/s | 525, 505, 525 | 7.3, 7.2, 6.6 | |
| 8 Mbit/s, only from `dr` | 324, 531, 434 | 100, 110, 82 | 7.7, 8.2, 8.6 |
| The whole link, 750 Mbit/s | 8.1, 9.0, 8.8 | | 9.9, 8.2, 8.7 |

The acknowledgements fall from 10 to 3.7 Mbit/s. The median rises by 0.2 ms during a detour, and by 0.5 ms on the full link. A site with room for two copies is not affected.
Smaller acknowledgements were not tried, because on a real network 66 bytes of headers remain with each.

## Bugs found in the unreleased code

| Bug | Found by | Fix |
|---|---|---|
| A command whose activation was lost blamed a copy of the log, although the write could still arrive | `OperationWhoseActivationIsLostLeavesTheClusterWritable` | It reports an unknown outcome |
| The first test of a slow standby passed without the fix, because its chunks had left before the limit began | Its mutation | The limit applies from the start |
