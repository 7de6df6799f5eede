# The model of recovery: damaged logs, fallback views, barriers and changes of configuration

## Problem

The design of [recovery](../../docs/recovery.md) came with an abstract model of views, tokens and rollbacks. It marked several rules as argued but
not modelled: damaged logs, the fallback view, read barriers, and changes of the rule and the members. About half of the latest bugs of 0.3.0 had
come from earlier fixes, so those rules were to be checked before the code relied on them.

## Options

| Option | Why not, or why |
|---|---|
| TLA+ with TLC | Not tried. The interesting schedules need 4 to 6 nodes, two monitors and tens of steps, and the project would need another toolchain |
| Only the simulator | It runs the real policy, which is careful, so it rarely reaches a dangerous order. The rarest rule takes the model millions of schedules; the simulator runs about 4 seeds a second on a core |
| Extend the random model (chosen) | About 4,000 schedules a second on a core, arbitrary views, and a check of every set of reports that could arrive next |

The model of the failure detector was left out of the project, because that detector is not built yet.

## Flaws in the design

All were sent to the authors of the code before they wrote it, except the second. A mutation restores each flaw that still applies.

| Flaw | Failing sequence | Repair | Mutation |
|---|---|---|---|
| "After all possible repairs" had no definition | A is damaged at 5, B at 3, and C is rolled back to 2. All have reported, so the epoch starts at 5, although A and B together hold 10 | A reporter whose bound exceeds the end must have repaired up to the end | `skip_repairs` |
| That repair was too weak. **A wrong guess of mine**, which the model refuted once in 730,880 schedules | B fetches up to the end and reports, before it has read its own intact frames after that | The report says whether the node has read its own frame at `verified_lsn`. Since the next section, only a forced promotion needs that | None now |
| The fallback view of `store rebuild` ignores newer views, but the old primary may still run | D reports, is wiped and rejoins. The primary closes its view with nodes that report later, and then commits with D | Every eligible node reports once, and only later reports count | `rebuild_with_one_round` |
| The fallback view had no commit LSN | A node with a new token is listed before it has the older log, and then proves that this log does not exist | It takes the commit LSN of the newest reported view | `fallback_omits_commit_lsn` |
| etcd could accept a view after the rebuild | A delayed request writes a view that the lost etcd had closed | The rebuilt record is claimed from the start | `rebuild_unclaimed` |
| "The primary's end LSN lowers the bound" | A late heartbeat carries an end below what the node has acknowledged | Only a heartbeat to this process, and never below its own acknowledgements | `lower_bound_for_earlier_process`, `lower_bound_below_ack` |
| "The history limits both LSNs" did not say by which epoch | The damage hides the first frame of a later epoch, so the last intact frame's epoch cuts acknowledged log | By the epoch of the saved history | `limit_by_last_intact_entry` |
| A saved bound might replace a missing one | The node acknowledges more, and then its end is zeroed | Only the boot page replaces a missing bound | `trust_saved_bound` |
| A candidate's log can shrink after its report | It finds damage, and then leads from an LSN that it lacks | It leads only with the whole log | `lead_with_short_log` |

The model has no check of progress under damage, and so missed that the first repair can wait for ever. The simulator found that; see
[its entry](simulator-oracles.md).

The code departed from the design in one rule: a log without a bound keeps its directory id and reports an infinite `max_end_lsn`. The model follows the code.

## Two flaws that the model had excused

A model-labelled review of the code found two losses that the model's oracle had defined away. Both definitions were mine.

| The model assumed | The loss | The rule now | Mutation |
|---|---|---|---|
| A node that misreads a frame has lost it | The other holders are rolled back, and the proof by all reports voids a frame that is only unreadable for now | That proof waits for every eligible node whose bound exceeds the end | `accept_unreadable_log` |
| The operator acknowledges unproven survivors of `store rebuild` only if none was rolled back | The operator cannot know. Rolled-back survivors are then a quorum that voids the log of the others | Such a record needs the reports of all survivors, and keeps the longest log | `trust_unproven_tokens` |

## Results

2,000,000 schedules of the final model found no violation, and each of the 49 mutations of the protocol is caught. The four mutations of the guard are caught exhaustively.

Some mutations were out of reach at first: `accept_report_before_primary` and `rebuild_with_one_round` survived 300,000 schedules, and `attest_before_view` later 2,000,000.
All need a node that forgets its promise during a recovery. An action that wipes or rolls back a node right after its report, and rarer claims beside a slow monitor,
brought them within reach. The rarest, `fallback_omits_commit_lsn`, takes about 5,000,000 schedules. `make test` cannot search for them, so `mutation.h` keeps one catching seed for each.

## What it still omits

- Claim ids. So a rebuild is skipped if no node knows the last activation, since the record would reuse its epoch number.
- Read barriers through etcd, forced promotions, the known commit LSNs, and the copy of the tail to another site.
