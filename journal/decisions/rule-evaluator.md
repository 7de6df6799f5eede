# One evaluator for commit, recovery and explanation

## Problem

The rule answers four questions: the commit LSN after each acknowledgement, whether a set of standbys is enough,
whether a recovery quorum has reported, and which failures an operator can afford. If the answers to the first and
the third ever disagree, a failover loses a confirmed write.

## Options

1. **Expand the rule into its minimal commit sets**, and answer everything from that list. Not built. The default
   rule has 7 of them for a primary in `main`, but `MAJORITY OF standbys` on 16 nodes has C(15, 8) = 6,435, each
   visited for every acknowledgement.
2. **A Boolean evaluator on bit sets beside an LSN evaluator.** Not built. It would speed up `rule explain`, but it
   is the second implementation that the problem warns of.
3. **One LSN evaluator** (chosen). A clause is the k-th highest LSN of its units (nodes, or sites), `AND` is a
   minimum and `OR` a maximum. A Boolean question gives the chosen standbys the highest LSN and tests for a nonzero
   result. The recovery quorum is one such question, because the rule is monotone: a commit set without a reporter
   exists exactly if the silent voters together satisfy the rule. Groups are resolved for every possible primary at
   parse time, so evaluation compares no strings and allocates nothing.

`rule explain` enumerates how many nodes fail in each class of interchangeable nodes (same site, same membership in
every node list), not which. For 16 nodes in 4 sites that is 500 combinations per primary instead of 32,768, and the
output reads "any 2 of (...)" instead of listing pairs. Beyond 2^18 combinations it refuses at once.

## Figures

The default rule, three runs each, on a shared 32-core machine at a load average of 20, so they are noisy. The
evaluation time includes drawing a random standby. The analysis covers every class of primary.

| Layout | One evaluation | Analysis |
|---|---|---|
| 6 nodes, 2 sites | 87 to 125 ns | 0.03 to 0.04 ms |
| 16 nodes, 4 sites | 470 to 512 ns | 1.5 to 1.7 ms |
| 16 nodes, 16 sites (no two interchangeable) | 449 to 579 ns | 450 to 481 ms |
| 64 nodes, 4 sites | 2.5 to 2.9 us | 0.9 to 1.1 s |

Even one frame per transfer at 40,000/s, acknowledged by five standbys, would cost 2.5% of a core, so the insertion
sort stayed.

## Details that were decided on the way

- `replayed` is the minimum of the flushed and the replayed LSN. Replay reads frames from memory and can run ahead
  of the flush, and the level promises both.
- `ANY 0` is refused. It would confirm writes that only the primary holds.
- Sites that differ only in letter case are refused in the configuration. `Main` beside `main` would make a local
  standby count as remote, and nothing would look wrong until the site was lost.

## Evidence

`tests/unit/rule/rule_property_test.cpp` compares every query with a Boolean model that shares no code with the
parser or the evaluator, over all subsets of 1,000 seeded clusters of 2 to 7 nodes.

## Other systems

How each would state "two standbys, at least one of them in another site than the primary's". This is a
model-written summary of the projects' documentation; the systems were not run for it.

| System | Notation | Can it state that rule? | Levels | When standbys are missing |
|---|---|---|---|---|
| sitelog | Clauses over groups, with `AND` and `OR` | Yes | Three; per standby and per clause | Refuses writes, unless `site_loss_rule` is set |
| PostgreSQL | One `ANY n (...)` or `FIRST n (...)` list | No; only a stricter list of names | Three; per transaction | Blocks. A cancelled wait exposes an unreplicated commit |
| openGauss | Several `ANY n (...)` lists, all required | Only a stricter form, as lists cannot overlap | As PostgreSQL | Degrades if `most_available_sync` is on |
| EDB Postgres Distributed | Commit scopes with `AND` and `NOT ORIGIN_GROUP` | Yes | Four; per clause | Degrades only by a `DEGRADE ON` clause |
| Patroni | A count of synchronous nodes | No; it has no sites | PostgreSQL's | Lowers the count |
| MySQL semi-synchronous | A count of replicas | No | One | Becomes asynchronous after a timeout |
| MongoDB | A write concern that counts distinct tag values | Yes, counting the primary | Journaled or not; per write | Waits until `wtimeout` |
| Oracle Data Guard | A protection mode, and a transport per standby | No; the count is one | Per standby | Degrades or shuts down, by mode |
| Kafka | `acks=all` with `min.insync.replicas` | No | One | The in-sync set can shrink into one site |
| TigerBeetle | A fixed quorum, 3 of 6 | Only by placing two replicas in each of three sites | One | Blocks |

sitelog takes overlapping clauses and groups relative to the primary from EDB, per-standby levels from Data Guard,
and the derivation of the failover condition from the commit condition from Vitess.
