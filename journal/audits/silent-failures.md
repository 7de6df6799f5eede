# Audit of fast failovers, partial network faults and the gateway

A model-labelled tester that wrote none of this code ran real processes, on four cores of a machine whose load average was 60 to 240.
So this audit judges safety and liveness, and no target in milliseconds. Timeouts are the defaults unless a row says otherwise.

**Result.** No run lost a confirmed write, gave a wrong answer, hung or looped. One run failed because its recorder timed out, and the findings are minor.
Most scenarios ran only one to eight times, which can miss a rare race.

## Promises

| Source | Promise | Check |
|---|---|---|
| Brief, guarantee 1 | Success only after the rule is met; that write survives any failover or the loss of a site | `no_lost_write`, `rule_unmet`, `audit` |
| Guarantee 2 | Without the rule, writes wait or are refused; an unknown outcome has one answer; the rule is weakened only after `site_loss_timeout` | `single_outcome`, `exactly_once`, `refusal_has_no_effect`, `rule_weakened` |
| Guarantee 3 | One history; a deposed primary confirms nothing | `prefix_logs`, `deposed_primary`, `verify` |
| Guarantee 4 | Reads are committed and fresh; writes are strictly serializable | `fresh_reads`, `committed_reads`, `strict_serializability` |
| Guarantee 5 | A new primary within 30 s; nodes rejoin unattended | `availability`, `rejoin` |
| Gateway | No write twice or out of order; before `hold_timeout`, no error but `UNKNOWN` for a write without an id; any other error means no effect | `gateway_errors`, `gateway_order`, `gateway_availability`, and all of the above |
| Failure detection | A brief pause causes one failover; a stall of a link or of every disk causes none; repeated ones back off; `history` names the cause | `brief_pause`; by hand |
| Changelog | An upgraded cluster keeps its timeouts | By hand |

## Black-box runs

The random faults had no silent power loss, isolation or loss of large packets. The new group `silent-faults` adds them in twelve scenarios.
Each run had two client processes at 60 actions/s, load through the gateway, and a random rule and levels.

| Build | Seeds | Scenarios | Result |
|---|---|---|---|
| 09af7d40 | 91001, 300 s | `failures`, `gateway` | Passed |
| 09af7d40 | 91002, 300 s | `reboots`, `procedures` | **Failed** `recorder` and `coverage`, and no other check. The final reads were still being answered when their timeout ended, with five clusters on four cores. Not repeated |
| 09af7d40 | 92001 to 92008, 60 s | `silent-faults` | Passed |
| 09af7d40 | 93001 to 93006, 60 s | Pauses near the timeout, a primary that resumes in the recovery, lease takeover, crashes during saves, `dr` at `received`, a cut segment without `salt` | Passed |
| 74faa4d5 | 94003 and 94004, 130 s | On volumes that lose unsynced writes: etcd rollback, rebuilt record, reboots, crashes during saves and rebuilds | Passed. A first try of 94003 was aborted by a bug in the new scenarios: a silent power loss keeps the volume busy |
| a749aae0 | 95001 to 95003, 130 s | Samples of seven groups, with 1,000 further transfers/s of 2 KB | Passed |
| a749aae0 | 96001 to 96003, 100 s | Five silent scenarios with `failure_timeout = "600ms"`, so that the backoff hardly applies | Passed |
| a749aae0 | 97001 to 97004, 60 s | A silent primary with other processes, with an impaired process, and during a command | Passed |

The histories have over 800,000 operations and 220 epochs. The longest gap while writes were promised was 17.9 s, when all four `main` nodes returned empty under `ANY 3`. The next was 7.9 s, for a partial network fault of the primary.

## By hand

| Test | Result |
|---|---|
| Every process pauses for 2 s; `dr` pauses for 0.4 s of every 0.8 s; every disk stalls for 0.8 s of every 1.5 s | No failover |
| The link between the sites loses large packets in both directions, for 35 s | Writes stop, and no failover. They resume 0.1 s after the heal |
| The same in one direction, each in turn | One failover to the other site, after 5.5 and 6.9 s |
| The primary and its first successor lose large packets; three of four `main` nodes cannot send to `dr` | One failover each, to an intact node, after 6.4 and 5.3 s |
| The primary's disk hangs while a `dr` node cannot send large packets; two monitors cannot send them while the primary pauses | One failover each |
| A switchover to a node that receives no large packets | It gives up; writes stop for 2.2 s |
| The monitors cannot hear each other, etcd is up to 400 ms away, and five primaries pause in turn | Five failovers, after 1.0 to 5.6 s. The fourth came from the slow-primary detector, sooner than the backoff of 5 s |
| Upgrade from 0.3.0 | No failover in a pause of 3 s, also after `store rebuild`. After `settings set timeouts.silence_timeout=300ms`, one |
| Six restores, each followed by kills or power losses within a second of `store rebuild` | All 2,000 transfers and payloads remain |
| Requests near the size limits; then transactions on hot counters with up to 20,000 cold keys, during slow reads, the return of an empty node, `verify` and a switchover | No needless failover. 1,152 increments, none lost or repeated. One `BUSY` reached the client; its wait was not timed |
| 146 MB of pipelined transfers, each funded by the previous one, wait at a gateway during a stalled commit; then a heal, a silent power loss or a switchover | No sign of reordering, and no hang. Errors came only in the round whose stall outlasted `hold_timeout` |
| The seven earlier reproductions | Six pass. The one for idle subscriptions missed a precondition three times: twice the idle connection to the primary had been closed, and once `init` timed out. A fourth try, on a749aae0 at a lower load, passed without a change of epoch. A needless failover would explain the two closes, but their logs were not kept |
| An hour at 200 transfers/s, which the author of the detection ran on 0a2c3fc7 | No failover, no error and no wrong answer in 720,000 transfers. The longest gap was 374 ms. The load average was 29 to 218, with a median of 104 |

## Findings

| Finding | Outcome |
|---|---|
| If the lease changes hands after a claim, `history` shows only "the claim of epoch 3 was abandoned". The real cause is only in a monitor's log | Reported, open |
| During a stalled commit, a gateway's backlog is refused and resent: 8,400 resends of 2,880 requests in 6 s | Reported, open. No effect on the replies was seen |
| If both `dr` hosts lose large packets, they are heard, so `site_loss_rule` does not apply and writes stop until the heal. `status` names both nodes | Safe. An operator must act |
| A primary that got 0.2 cores was replaced as slow, while other clusters shared its cores | As documented |
| A local cluster that 0.3.0 created has no gateway after `cluster up` of 0.4.0 | Open; it affects only test clusters |

## Not tested

The second audit, below, covers some of these.

- Any rate above about 1,000 transfers/s, and so flow control, a standby's hand-off of flushes, and every latency target.
- TLS in the black-box runs, three data sites, several gateways, HAProxy, and clients other than redis-py and the recorder.
- An etcd member that loses only large packets, which is a known issue.
- A crash at a chosen step of a save or truncation. The crashes were at random times on slow disks, and only two runs lost unsynced writes.
- Commits after a749aae0. The hour ran on an earlier build than the other tests.

## The second audit

Another model-labelled tester, which wrote none of this code, repeated the check on eight shared cores at a load average of 45 to 165. Each run had TLS and the default timeouts, ran once, and ended with `verify`.
No run lost a confirmed write or gave a wrong answer. A directed test reproduced one wrong answer of the gateway, which this tester then fixed.

| Build | Run | Confirmed | Result |
|---|---|---|---|
| 32a9e565 | Black box, seed 98101, `silent-faults`, 90 s, 44 faults | 1.05 million transfers of 2 KB, a median of 12,400/s | **Failed** `rule_unmet`, by a bug of the checker. The same history passes the corrected check |
| 32a9e565, patched to switch a standby's hand-off at random, because this machine does not reach its threshold | Black box, seed 98102, 80 s, 43 faults: kills, reboots and a lost site, on volumes that lose unsynced writes | 900,000 transfers of 2 KB, a median of 12,200/s | Passed. The hand-off has since been removed |
| With the fix below | Three data sites, 70 s, 18 faults: kills, silent power losses, pauses, switchovers, and the primary's site cut off or without power. Six gateway connections pipelined transfers, reservations, returns and blocks, each against its own sequential model. The script is not in the repository | 65,000 modelled writes with payloads of 1 byte to 1 MiB, beside 8,000 transfers/s | Passed: every reply and its order, 3,156 history pages and past accounts, all histories on all nodes, and 58,383 payloads. The longest wait was 5.2 s |
| 05810568 | Black box, seed 98103, 55 s, 15 faults | 360,000 transfers of 17 KB, a median of 4,100/s | Passed |
| 05810568 | `bench` in a closed loop for 16 s, with a killed primary and a power loss of a standby | 180,000 transfers of 12 KB, 135 MB/s | Passed |

| Finding | Outcome |
|---|---|
| A gateway's resent `SETTLE` or `RETURN` succeeded after later writes of its connection. A resent transaction with a `SETTLE` took effect in two records, which no document admitted | [Fixed](../decisions/reservations-and-history.md#bugs-found-before-the-release). A pipeline now pays a round trip, and a resend of its later writes, for each absent id. That cost is not measured |
| `rule_unmet` flagged a settlement that repeated an earlier decline, so any black-box test could fail by chance | [Corrected](changed-tests-ledger.md) |
| The black-box minimums for reservations depended on races | Each client now produces every counted outcome after the faults |
| `test_node_keeps_a_link_whose_replies_exceed_its_memory` required 24 MiB/s from threads at a low priority. With the nodes and the gateway stopped for 90% of the time, 8 of its 12 reads got `TRYAGAIN` or `BUSY` at `hold_timeout`, as documented. A failover alone caused no error. The original failure's logs were not kept, so this cause is probable and not proven | The test's `hold_timeout` is its clients' timeout, 120 s, with which that experiment had no error. It now also compares the values, requires one whole reply, and checks every node's log. With the processes stopped for 97% of the time, a client still timed out |

Not tested:

- Rates above 15,000 transfers/s. Only the last run was near the 128 MiB/s at which a path sends whole frames, and nothing showed whether that or the hand-off of small encrypted writes was active.
- The black-box checker on three data sites, and a site's permanent loss there.
- The new commands in the simulator's gateway clients and in the gateway's own simulation, and any sanitizer.
- Commits after 05810568.
