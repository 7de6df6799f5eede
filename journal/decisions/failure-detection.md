# Failure detection in 0.3 s

## The problem

A host that loses power sends no reset. Release 0.3.0 then waited for `failure_timeout`, 5.0 s, and at 150,000 transfers/s the backlog gave a p99.9 of 12.6 s.
Instant payment schemes reject a payment after 7 to 10 s. The recovery itself took only 40 to 65 ms, so the timeout was the whole problem.

## How to detect

| Option | For | Against |
|---|---|---|
| Lower `failure_timeout` to 300 ms | It existed, and gave gaps of 343 to 364 ms ([slow primary](slow-primary.md)) | It has no backoff, and acts on one monitor's timer. Every status then goes out each 30 ms. It also makes the primary refuse writes after 300 ms of silence or 260 ms of one slow flush, and makes readers stale |
| The monitor asks the standbys when its own timer expires | The textbook pre-vote | One more round trip, and the monitor's timer needs pings too |
| **The standbys push their votes** | No round trip. Only the primary sends more messages | The monitor must be able to tell a vote's age |

The chosen design adds a fast path (`SilenceMeter`, `SilenceDetector`), and keeps the old detector for whatever the votes do not settle. With `silence_timeout` at
`failure_timeout`, the fast path sends and decides nothing. We expected to delete the old detector's silence timer, but it is still needed: as the last step of the backoff, for upgraded
clusters, and for partial partitions.

- **A vote's age.** Each vote returns the monitor's own clock, as last heard, plus the time since. That is a lower bound of when the vote was made, and needs no synchronized clocks. Dating
  a vote by its arrival replaced a primary that had already resumed, if the link to the monitors was slow (`date_vote_by_arrival`).
- **No wait for a tick.** The monitor needs the last of five votes. With ticks of 20 ms, that one would be 17 ms late on average, so a standby sets an exact timer in the last tick.
- **Pings** are empty messages of 2 bytes. Ticks round their 30 ms up to 40 ms. They add 125 messages/s to the 870 of an idle cluster of six.
  Idle CPU with 5 s and with 300 ms was 0.21 and 0.16 cores for all nodes, and 0.18 and 0.20 for etcd. That is one run each on a busy machine, so the cost is below the noise.
- **A blocked primary** describes itself in its pings, which the votes relay. So it does not matter whether the active monitor hears it.
  The hard part is blame: a stall of a shared disk or of the link between the sites blocks commits too. The standbys must have had a plan during the whole blockage. One instant without it leaves that
  blockage to the old detector, because connections recover one by one, and the primary's may be the last.
- **An upgraded record** never gets the key by migration. With `5s` stored, `status` and `doctor` would have warned that every file differs, and raising `failure_timeout` would have had no effect.

## Fixed or adaptive

`benchmarks/stall_trace.py` recorded the stalls of a sleeping process and of a synced file, on a 32-core machine on which nine people built and tested. The load average ranged from about 15 to 145.
The table replays the first 48 minutes, as if each stall had hit only the primary. An adaptive timeout is a multiple of the longest stall of the last 10 minutes, with a minimum. All have the backoff.

Each cell has the needless failovers, the mean timeout in ms, and the share of the time in which the timeout was too long for a gap of 0.4 s.

| Trace, and its longest stall | Fixed 300 | 1.5 times, from 300 | 2 times, from 300 | Fixed 150 | 2 times, from 150 |
|---|---|---|---|---|---|
| On all cores, 97 ms | 0, 300, 0% | 0, 300, 0% | 0, 300, 0% | 0, 150, 0% | 0, 237, 0% |
| On four cores, 129 ms | 0, 300, 0% | 0, 300, 0% | 0, 308, 0% | 1, 150, 0% | 0, 250, 0% |
| At the lowest priority, 173 ms | 0, 300, 0% | 0, 304, 0% | 0, 337, 35% | 2, 280, 29% | 0, 298, 35% |
| The disk, 368 ms | 0, 300, 0% | 0, 300, 0% | 0, 300, 0% | 2, 150, 0% | 1, 267, 21% |
| Four cores, each stall doubled, 258 ms | 0, 300, 0% | 0, 343, 39% | 0, 427, 76% | 2, 494, 76% | 0, 421, 76% |
| The same, tripled, 387 ms | 4, 650, 39% | 0, 448, 76% | 0, 591, 100% | 2, 600, 100% | 1, 591, 100% |

**The fixed 300 ms stays.** On the four real traces it caused no failover and always met the target, and no other policy did better on all four. Adaptation prevents failovers only on the tripled trace. It pays for that on
the doubled one, where it misses the target for 39% of the time or more and prevents nothing. A needless failover costs about 50 ms on top of a stall that has already cost 300, so that is a poor trade.
The backoff is the adaptation that remains: it reacts to failovers, not to stalls that were harmless. The adaptive policies exist only in the replay, and were never built into the monitor.

Starting from 150 ms would have saved 50 to 60 ms on the two calmest traces, but it caused a failover on the disk's. Hosts like the last row should get a longer `silence_timeout`.

A real cluster of commit 0a2c3fc7 with the defaults ran on the same machine and its disk, at 200 transfers/s. It had no failover in an hour, at a mean load of 112 on 32 cores (at most 218). Its longest gap in confirmations was 374 ms.

A closed loop of 512 connections, with the whole cluster on four shared cores, had a p99 of 1 s and no failover in 25 s.

## etcd and the lease

The loss of the active monitor used to cost its lease, 2 s, or 1 s if the primary was lost too. Now another monitor takes the lease key by compare-and-swap once the holder has been silent for `silence_timeout` together with the
primary, or with its site. We rejected recoveries without the lease: the monitor that acquired it next would outbid the claim in progress, and the takeover costs only one write.

With an election timeout of 250 ms, etcd's election overlaps the 300 ms of silence. etcd drops a request that it has forwarded to a dead leader, so a monitor now resends every 60 ms for the first 750 ms, instead of every 200 ms.

**The design also had the monitors move etcd's leader to the witness site. That is not built.** The loss of the leader cost only 10 to 60 ms in the table below, and the loss of a site waits for 600 ms anyway.
A leader at the witness would add that site's distance to both writes of every ordinary failover. The configuration also does not say which endpoint is in which site.
An etcd with the default timeouts still takes 1 to 2 s when its leader fails.

## Results

`benchmarks/failure_gaps.py` at commit d395e75f, at 150,000 transfers/s on an otherwise idle 32-core AMD EPYC, with the data in memory. Each row has all three runs, through a gateway unless it says otherwise.
No run had an error, and each had exactly one failover. These runs precede the changes that drain a backlog faster.

| Fault | Target for the gap | Gap, ms | Longest wait of a transfer, ms |
|---|---|---|---|
| The primary loses power | 400 | 360, 345, **426**¹ | 459, 546, 924 |
| The same, with direct clients | 400 | 351, 334, 344 | 846, 821, 821 |
| With `main2` and `dr1` | 500 | 351, 343, 349 | 528, 510, 488 |
| With the active monitor and etcd's leader | 1,000 | 414, 361, 395 | 568, 471, 596 |
| Its disk hangs | 1,000 | 770, 740, 772 | 1,073, 1,050, 1,051 |
| It cannot send to the nodes | 1,000 | 356, 351, 359 | 582, 524, 611 |
| It receives nothing | 1,000 | 753, 775, 690 | 1,151, 1,089, 1,186 |
| Its site, of three | 1,000 | 641, 654, 643 | 769, 852, 795 |
| `main` is lost, with a `site_loss_timeout` of 1 s | 1,100 | 1,035, 1,034, 1,045 | 1,157, 1,165, 1,309 |
| `dr` is lost, likewise | 1,100 | 1,042, 1,061, 1,043 | 1,294, 1,201, 1,314 |

¹ A miss. The hypervisor took 5% of the CPU time in that run, and 81 ms passed between the fence and the activation.

`benchmarks/failover_steps.py` splits the recovery. These are the ranges of the other 29 runs:

| Step | Ends, in ms after the claim began |
|---|---|
| etcd has the claim, and the first node has the fence | 7 to 18 |
| The nodes have reported, the tail is copied, and etcd has the activation | 15 to 63; usually about 30 |
| The new primary serves | 17 to 66; at most 5 after the activation |

That is two writes to etcd and two or three round trips between the sites. The only timer left in it is the 20 ms for which a plan that could proceed waits for more voters.
Nodes that failed with the primary would have cost 300 ms, because they counted as reachable for a second. A fast failover now expires their statuses.

## Wrong guesses and bugs in the unreleased code

| What | Found by | Outcome |
|---|---|---|
| Only the active monitor expired those statuses. It then reached fewer nodes than the others, and gave up the lease 0.5 s after each failover | A simulator trace, in which another monitor made the second claim | Every monitor expires them when it sees the claim (`expire_on_one_monitor`) |
| We expected at most four failovers from stalls that follow the role | A directed test, which had five | Three are fast ones. The slow-primary detector adds its own, under its own backoff. The test now counts each kind |
| We expected a paused monitor to need the votes' dates | The mutation was not caught | Its overdue read of etcd happens to delay the claim until the newer votes are read. A slow link needs the dates, and has its own test |

## Not covered by the fast path

- A primary that receives nothing, on the same host as the active monitor. That monitor is still heard, so its lease has to expire.
- A rule that needs the old primary as a standby, and a round trip of over 0.3 s to the active monitor.
- An idle primary whose disk hangs. The fast path starts with its next write, or when it refuses writes.
