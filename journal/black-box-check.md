# Checking client histories without searching over orders

## Problem

The check must show strict serializability for histories of about 150,000 operations on nine accounts and seven
keys, with thousands of unknown outcomes, and must not depend on the implementation.

## Options

| Option | Result |
|---|---|
| A general linearizability search | Not built. It is exponential in the number of concurrent operations, and each unknown outcome stays concurrent forever. Transfers span accounts, so the history cannot be split by key |
| Inferring a dependency graph from values | Not built. It needs values that reveal their history, such as appended lists. Balances and declines do not |
| Taking the order from `LOG.READ`, and checking that order | Chosen. The system supplies the witness, and the checker only verifies it |

A wrong witness cannot produce a pass: each entry must equal the model's result for a request that was really
sent, and each reply must fit the order. Unique values lead from an entry to its request. `DEL` has no value, so a
`POSITION` is pipelined behind every operation; that also tests `POSITION`. A read gets the lowest state that real
time allows, which is exact because a lower choice never excludes anything later. Checking the short CI history takes
about 1.5 s.

## Evidence that it can fail

Edited copies of a recorded history cover each check. As an end-to-end test, a cluster was started with
`ANY 1 OF local` while the checker assumed the default rule; the link was cut, `main` wiped and `dr1` promoted by force.
The first version failed that run, but did not name the lost writes: its reference consumer had read them and then
got `BADPOSITION` forever. It now starts again, and the run reports 102 `no_lost_write` violations. `rule_unmet` no
longer uses the log, because the writes that it must catch are the ones that vanish.

## Mistakes in the check

- All seven log consumers ran in one process, with 500 entries for each read and a timeout of 1 s. On a loaded
  machine, 10 MB/s of large payloads stalled the reference log, and the checker called every later write lost. The
  per-node consumers had those entries, which showed that the product was right. Each consumer now has a process,
  and an incomplete reference log fails as `coverage`.
- A scan was compared with the total of all accounts. A standby correctly served a snapshot from before their
  creation. The expected total is now that of the scan's position.
- A wiped etcd member was started while its link was still cut, so it could not join.
- A node that redirected `LOG.READ` forever passed, because its live consumer had reached the end earlier. The
  second pass now has its own probe, `readable_log`.

## Findings in the product

- A standby beyond `max_log_bytes` never rejoined (seeds 2 and 4). Rebuilding from a checkpoint did not exist yet.
- A bit flipped in an older segment was not repaired (seeds 12 and 2). The node stayed a voter, its `LOG.READ` could
  not pass the frame, and `sitelog verify` failed. No answer was wrong.
