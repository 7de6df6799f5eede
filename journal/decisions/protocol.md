# The protocol and the architecture

These choices preceded the code, and this entry was written afterwards from the design. No alternative was built as a system, so most have
a reason and no measurement.

## Problem

Four nodes are in one site and two in the other, and a commit needs two standbys, one of them remote. Losing the larger site leaves two of
six nodes, which must still produce a primary that holds every confirmed transfer.

## Options

| Chosen | Instead of | Why |
|---|---|---|
| Epochs from a record in etcd, with a witness site | A majority of the data nodes, as in Raft | Two of six are no majority |
| Recovery waits until the silent nodes cannot satisfy the rule | A fixed count of reports | With any three reports as the quorum, the model below fails at seed 264 |
| Voters that follow the healthy standbys | Every member votes | A `dr2` that has been down for an hour would block the failover to `dr1` |
| A node that may have lost data abstains | Trusting every disk | The model fails at seed 51 |
| A restarted primary takes a new epoch | Resuming its own | Standbys can hold frames that it never flushed. The model fails at seed 7 |
| The rule weakens only to a `site_loss_rule` written in advance | Falling back to asynchronous replication after a timeout | A confirmation would no longer mean that the rule was met |
| One ordered log | Shards | Hot accounts would make most transfers cross shards, and [one thread](executor-throughput.md) executes over 1,000,000/s |
| Execution against an [uncommitted tail](tail.md) | Row locks held until the commit | PostgreSQL, which holds them, [falls](../measurements/comparisons.md) from 14,400 to 18,500/s on uniform accounts to about 1,300/s on skewed ones |
| A log of after-images | A log of commands | Standbys run no business logic |
| A standby acknowledges nothing past a gap | Acknowledging the live stream during a catch-up | A site loss would leave confirmed transfers behind a hole. The cost is [a stall](catch-up.md) |

## The model

An abstract, randomized model of commit, recovery, voters and suspects found no violation in 2,000,000 schedules, and one for each of 13
removed guards. It omits reads, rule changes, the store and liveness, and is not in this repository. The [simulator](simulator.md) replaces it,
and runs the real code.
