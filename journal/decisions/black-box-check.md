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

## Long runs at the full payload

A run of 30 minutes at 40,000 transfers/s of 2 KB has 144 GB of log, which seven consumers read, and 8.3 GB of ids on each node.

| Problem | Options | Choice |
|---|---|---|
| The log does not fit | Smaller payloads; expiry | Expiry after 10 or 20 s. The model accepts a missing payload only with `payload_expired`, and only after that time |
| The machines' own power loss covered 8 GiB, and none existed on one machine | A lower rate; an ext4 image for each node | Images. `EXT4_IOC_SHUTDOWN` without a log flush drops unsynced writes: of two files of 100 KB, the synced one survived and the other was empty. They also give real `ENOSPC` |
| Python decodes too slowly: 13 minutes for 70 s | Sampling; hashing | The consumers decode only the checked workload's transactions and hash the rest, on half a core each |
| Seven copies of the log are 670 MB/s, and a machine receives 450 | Sampling; a consumer on each node's host | The second. It finds the end of the run as a marker in the log |
| One `LOG.READ` at a time read 40 MB/s between machines | Pausing the load; concurrent ranges | Both. Confirmed positions are valid range boundaries. With pauses alone, a run confirmed a median of 21,900/s and paused for 553 of 1,864 s; with six ranges, 39,700/s and 4 of 1,373 s (that run also compressed XML payloads) |
| The checker's time and memory grow with the run | Checking rounds separately; fewer recorded operations | One history, with a third of the client rate, so that ids of the first minute are still retried in the last. 1.5 million operations take 2 minutes and 3 million about 3, with garbage collection off. It is linear, not bounded |

## Rejoining while faults continue

On separate machines the faults follow a schedule and never wait for the cluster. A wiped node stayed out for 29 minutes, and the run passed.

| Limit | Result |
|---|---|
| 90 s of wall-clock time, as on one machine | Rejected. It blames the product for the time in which the node or its source is down, and no constant fits a growing database |
| Time since the last fault | Rejected. With a fault every 15 s it never expires, and that is the case to catch |
| Undisturbed time, summed across faults, against 90 s plus the time for a copy | Chosen, before any run of the fixed build |

The copy is the retained log and twice the 115 bytes of each id, because a merge may rewrite them. Its rate is the target of 400 MB/s less the
80 MB/s of live log, shared among concurrent rebuilds. That gives 100 s at the start of a run and 140 s after 57 million transfers. The check
samples `sitelog status` every second and judges every absence, whatever its cause, so it needs no clock that is shared with the hosts.
A run of over ten minutes must be undisturbed for a fifth of its time, or the check would be vacuous.

On one machine, `rejoin` keeps its fixed 90 s. I expected a database of several gigabytes to exceed that, and a failure used to end the run. Raising
the limit would have weakened every short run, so the run now records the failure and continues. Seed 9550 thus kept its last eight minutes of faults.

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
- After `TRIMMED`, the second pass skipped to the end of the log, and so compared nothing (seed 7816). It now resumes at
  `log_start_lsn`, and discards the one digest that it began in the middle.
- The pause of the background load measured the lag against the clients' positions, and the clients stopped first. A last burst then
  trimmed the reference log unread (seed 9114).
- `link --heal` keeps the round trip, so every scenario after one with 100 or 200 ms ran at that delay. This is how seed 3712 found a
  copy that was limited by its window. It stays the default, and `--restore-round-trip` gives the other case.

## Findings in the product

- A standby beyond `max_log_bytes` never rejoined (seeds 2 and 4). Rebuilding from a checkpoint did not exist yet.
- A bit flipped in an older segment was not repaired (seeds 12 and 2). The node stayed a voter, its `LOG.READ` could
  not pass the frame, and `sitelog verify` failed. No answer was wrong.
